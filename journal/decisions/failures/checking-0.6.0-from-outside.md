---
summary: Before 0.6.0, an independent check by a model held a record of jobs, users' state and lookups under 254 faults against each promise
status: stands
release: 0.6.0
---
# Checking 0.6.0 from outside

A model that wrote none of the code made this check. Its recorder and checker share nothing with `tests/faults`, and are not in the repository.

## Method

The record is one script of 85 scenarios, which takes 20 minutes. Four run at once on two cores of a crowded machine, so every node lacks a core.
Each has real agents, commands and a registry (a folder or etcd), in namespaces of its own. Scans are 96 to 352 columns wide.

| Part | How |
|---|---|
| The record | Each job's progress, record and place in the queue, ten times a second; what each command printed; each answer that a user's program got |
| Two disks | For each save that it sees, the checker reads the packs itself, and counts the folders whose tiles match the manifest's XXH3 sums |
| The right volume | An exact volume must have the bits of an undisturbed solve on one node, and a cached one must be within 1% of that |
| Users' state | Each iteration has known bits, which the program overwrites as soon as `save` returns |
| Hits | Each result names its scope and its input, from which all its other bytes follow. Eight clients in three scopes ask for Zipf keys, with results of 1 KB to 4 MB |
| Links | veth pairs with nft and tbf. The kernel lacks netem, so a TAP relay delays, reorders and duplicates |
| Power loss | Disks, registry and output lie in ext4 images. A copy of an image lacks what was not synced, and the run goes on from the copies |
| Earlier releases | Each of the six was built from its commit, ran an exact and a cached job, and was killed after iteration 70. About half then lost one of their two disks |

## The promises, and what became of them

These are the counts on 39d9f3ef: 254 faults, 5,745 reports and 68 recoveries. No scenario failed.
After the last change to the source, the record was made again on a29ecb25: 85 scenarios and 246 faults, and none failed. Of its 36,900 lookups, 8 were misses of 6 to 7.4 ms, beyond their waits for a core.

| Promise | Tried | Result |
|---|---|---|
| Right hits, isolation | Nodes and cache processes killed, paused and cut off; loss; a paused etcd | Kept. None of 13,451 hits in 36,040 lookups was torn, too far or foreign. 468 came from other nodes |
| A lookup takes 5 ms, and no failure stalls it | The same | The slowest took 33 ms by the wall clock, and 592 took over 6 ms. Less the caller's waits for a core, 10 misses did and no hit. **Less those of all its threads, 2 misses did, at most 7.8 ms** |
| `linear` stays on course while chunks move | 8 solves in two scopes, under such faults | Kept: 2,708 hits, and at most 0.06% of drift |
| Saved means two disks | Every scenario on a standing cluster, one with full disks | Kept in all 473 saves that were read |
| No rollback | Leaders and members killed, paused, cut off and wiped; two racks of three in turn; two nodes under `--copies 3`; a flapping node; an old, empty or rotten disk that returns first; a restored registry; power loss | Kept. No epoch began below an announced save |
| The right volume | Those; offloaded jobs with a lost node or damaged files; `--out-on-nodes` | Kept. 50 exact volumes had the same bits, and 25 cached ones were within 0.0006% |
| Planned changes repeat nothing | Rolling restarts, a drain of all, suspension, a raised guest, SIGUSR1 under `mpirun` | Kept |
| The queue's order, `finish` and `set` | With lost nodes, a frozen leader, an absent etcd, and a registry that forgot a longer length | Kept. Each job made the iterations that its command had named |
| Only a user deletes unfinished state | Another job's `--restart` or cancel; an earlier launch that wakes and calls `finish`; another geometry | Kept. Ended jobs left no packs, where that was looked at |
| Users' own state | 35 launches on 1 to 3 ranks, also offloaded and after power loss | Kept. Each got the bits of its last confirmed save, or of a later one |
| The command's machine may be lost | With its scan, while solving; and once solved, with two disks in turn | Kept. `jobs collect` wrote the right volume elsewhere |
| Earlier saves resume | 12 jobs | Kept, within 0.0003% of that release's own exact volume. Cached iterations were done again, as the manual says |

## What failures cost

The rows marked "alone" had the two cores to themselves, on 2abe64cf. They are single runs, unless a range is given.

| Failure | Aim | Measured |
|---|---|---|
| A node of four is lost in the set-up | A quarter is repeated | The command sent 1.24 times the scan's bytes, with the protocol's own |
| A node is lost in the output | Only unconfirmed rows again | Right, but 16 MB is too little to show the cost |
| etcd is away | Progress shows, and the volume comes | Both, without its return |
| etcd is away for 12 or 60 s, and a node is lost | Work within 5 s of its return | 1.9 and 2.2 s alone; 4.4 and 5.3 s in the record |
| A disk takes 4 MB/s | Saves go round it, with a notice | Both |
| A link has 100 Mbit/s from the start | Named, and 1.3 times the time | Alone: left out, 23.0 s against 18.4 to 21.8 on the other three |
| It slows to that later | The same | Not named, also alone, in a cached job that sends only 1.6 MB an iteration |
| A link loses 5% each way | The same | **Missed.** Alone: named but kept, 43.4 to 43.6 s against 21.8, or twice the time. Iterations took 0.14 s in place of 0.07 |

## Findings

- With starved workers, 13 jobs of one record said that a healthy link loses packets, and one such notice hid that of a full disk. Needless repeats had counted as loss. Since 1062189c no job has said so.
- A drain beside only one other node ends with 0 and no warning, and leaves the save on one disk until a further node is up.
- A node that returns with another data folder leaves its packs in the old one.

My wrong alarms: two file systems had the same inode numbers; an earlier release that was run from its source took this one's version from the installed package;
and one scenario wiped a second disk before copies could be restored, which is not promised. That job waited and named the nodes.

## Changed tests, judged by reading

| Change since 282395f5 | Verdict |
|---|---|
| `no_rollback`, the trap for bands, damage to an offloaded total, 500 hits of 500 | Stricter |
| Time that a host steals counts as a wait for a core | As strict: work and any call that blocked are excused nothing new |
| Waiting for commands in the order in which they end; gates in place of long jobs; waiting until a pause holds; a lifted deadline where hits are counted | As strict |
| A cached job has three iterations, not one, to reach a planned save | Looser, with the product: it clears its debts first. The manual says so |
| Eleven seeds that damage hits save every third or fourth iteration | A changed workload. Damage is no longer tried beside saves in every first or second iteration, which now have no hits |
| The default tolerance gives the same volume | Narrower: it now fixes when the job saves, and runs over sockets |
| The cache spares a GPU's bus | Narrower: the set-up and four iterations are no longer counted |

## Not checked

Separate machines, large teams and large scans; etcd of several members; ageing, and hundreds of waiting jobs; batches, sweeps and GPUs; the time that reuse may cost.
These scans drift so little that they say nothing of faint features.
