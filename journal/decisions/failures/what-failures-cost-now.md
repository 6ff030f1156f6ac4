---
summary: Each failure's cost against its target, what is left of etcd's outages, and a campaign and an hour's soak
status: stands
release: 0.6.0
---
# What failures cost now

`python -m benchmarks.state.failures`: a cached 512²×128 chip on four imitation machines of one Zen 5 core. Other work shared the cores.
**Undisturbed it took 42 to 52 s, and on three machines 39 to 66**, in three runs each. So only the figures within one run are sharp. Every volume was within 0.0005% of the undisturbed one.

| Failure | Target | Measured | Met? |
|---|---|---|---|
| A node lost in the set-up | A quarter is repeated | The first save came after 24 s in place of 16, and 5 s of that go on noticing | Yes in this run, at a fifth. [An earlier one](redoing-only-what-was-lost.md) had 30% |
| A node lost in the output | Only what was not confirmed | No iteration repeated; 66 s against 64 | Yes, once the last iteration is saved |
| The command's machine dies | The job finishes, and any machine fetches it | The solve ended without it, and `jobs collect` wrote the volume: 32 s in all | Yes, but nodes that can't see the output need that fetch |
| etcd away for 60 s | Progress shows, and the volume is delivered | The command ended after 33 and 36 s, while etcd was still away | Yes, after 10 s without progress |
| The same, and a node lost | Work within 5 s of etcd's return | 3.0 s; 20 iterations repeated | Yes |
| One disk at 10 MB/s | Saves go round it, and the job says so | 35 s, three saves, and the notice | Yes |
| One link at 100 Mbit/s | 1.3 times the three machines' time, and named | 1.06 and 0.78 times, left out before the set-up. Before the fix below, 1.6 | Yes, if it is slow from the start |
| One link loses 5% | The same | 1.23, 0.95 and 0.72 times; named, and kept | Only where iterations are long. [A small job took 2.0 times](#a-lossy-link-that-was-kept) |

The queue's targets [are met](../../../docs/performance/cluster.md#a-long-queue) on a small job. A high job also waits for the other's present iteration, or for the end of its writing.

## The slow link that the first test missed

Before the set-up, a link had to be slow and to stand out fourfold in each of two tests. But a new connection's first megabyte can take 40 ms on any link, against 96 ms on the slow one.
The set-up then ran through it, and the first save came after 34 s in place of 8. Only the second test now compares the links.

## A lossy link that was kept

An independent test, run by a model, had 240 iterations of a 160²×32 volume on four imitation machines, of which one lost 5% of its packets each way. It took 43.4 and 43.6 s, against 18.4 to 21.8 on three sound machines.
A lost last packet holds the team for [at least 50 ms](../iteration/slow-machines.md#links-and-work-judged-apart), which is little in an iteration of half a second, and doubled this one's 70 ms.
Leaving the node out would have paid, but it was only named. We suspect the price: the rule counts by how much its time in transit exceeds the next node's, and a loss stalls both ends. That was not confirmed, and is open.

## Going further while etcd is away

None of these was built.

| Option | Why not |
|---|---|
| The survivors form a team without the registry | Both sides of a partition could, and nothing would fence either's volume. That needs a consensus of our own |
| When etcd returns, commit the save that was waiting for it | We do so if the whole team has stopped. A survivor may be deleting that save's packs, so it would need a further round, and it gains at most one gap between saves |
| A shorter timeout for reading progress | An overloaded etcd would then look absent, and commands would give up on sound jobs. It gains 10 s of display |

## The campaign

Seeds 485 to 547 add suspension with and without a crash, steering, a loss in the set-up, a loss while etcd is away, bad links and a slow disk.
Four cores ran 158 of the 548 seeds, on three builds, with every new kind of fault among them. No save was lost, and no volume was wrong.

| Seed | Failure | Cause |
|---|---|---|
| 485, 486 | "No needless rollback" | The new check counted the preview's own first epoch |
| 107 | The scenario outran its job | Hits began in iteration 52, which left its last fault too few. Such scenarios now have 100 iterations |
| 110 | A right hit came after 33.4 ms | 27.0 ms were a wait for a core, on overloaded cores. The other 6.4 exceed the check's 6. That run recorded no more, but it looks like seed 168 below. Four later runs passed |

Writing these faults showed that a crash during a suspension was recorded as planned. The job now forms a team first, which records the crash.

### All 548 seeds

They ran on 38d3f696, on 8 to 14 cores of a machine whose load was about six times its cores. A seed takes about a core-minute, so the campaign is bound by cores and not by waiting.
There were 1,428 faults, 22,559 commits, 1,091 resumes and 1,453,020 lookups with 567,933 hits. No save was lost and no hit was wrong.
The 256 `--no-cache` volumes equalled the undisturbed ones, and 291 cached ones were within 5.4 millionths. Two seeds failed:

| Seed | Failure | Cause |
|---|---|---|
| 344 | A sound node was dropped after its link had been silent for 12 s, and four iterations were repeated | [The pause was counted in the next iteration](../iteration/slow-machines.md#links-and-work-judged-apart). Fixed since |
| 168 | A right hit came after 22.0 ms | The lookup took 0.6 ms. The other 21.4 passed before its first look at the clock, in a few bytecodes of the recorder. The kernel counted at least 5.4 of them as the thread's work, which the check never excuses. It charges interrupts that way, and perhaps stalls of the host. The check is unchanged |

On 8e12eead, with that fix, a second run of 33 seeds passed: these two, all with a silent or bad link, and 55, 110, 129 and 411. The other seeds did not run on the few small changes between those commits.

About 200 runs on earlier builds had found four more failures:

| Seed | Failure | Cause |
|---|---|---|
| 492 | `jobs finish` announced 33 iterations, and the job made 34 | [A large team looked drained](../job/steering.md#where-the-length-lives). Fixed |
| 55 | A right hit came after 18.3 ms, of which 10.6 were a wait for a core before the first look | Not recorded. Late hits now tell their story |
| 239 | "No hang" | One wait of the rig spanned two queued jobs. It now takes them as they end |
| 125 | The scenario outran its job | Hits begin after about 50 iterations, so every scenario that waits for them now has 100. And a job that saves in every other iteration no longer has any, so ten such seeds save every third or fourth. Entries are thus no longer damaged beside such frequent saves |

## The soak

`python -m benchmarks.state.soak`, for 62 minutes: 218 jobs of all priorities on four nodes with etcd, 245 cache clients and 146 faults. No volume was wrong, and no state stayed.
One command gave up after 120 s without a worker. The campaign had the same cores then, so new workers got 1.5% of one, and were killed again before they had started.

| Private MB | At first | After 15 minutes | At the end |
|---|---|---|---|
| Three cache processes | 18.0 | 20.5 to 22.3 | 21.5 to 22.3 |
| An agent that never kept the queue | 17.3 | 19.5 | 21.7 |
| The first node's agent | 17.3 | 33.0 | 35.1 |

- Cache processes keep closed clients for ten minutes. After that they stayed level, so their earlier doubling was most likely no leak.
- An agent that has to move the queue imports the solver's sizing, once: 13 MB.
- Of the other agent's growth, 2 MB lay in the C library's heaps for threads, of which it had 23 against a new agent's 17; 0.9 MB in the main heap; and 0.9 MB in Python's own.
  It rose in steps, most of them late in the run. That suggests peaks and not a leak, but an hour doesn't show that it is bounded.
- Open files and threads stayed level, and the registry had at most about 120 keys.

### Why the agents grew

`mallinfo2` and `tracemalloc` inside them showed that it was mostly memory that had been freed: 2.5 to 3 MB within four minutes, in the heaps of threads that had ended, while what was in use rose by 0.1.
An agent now has two heaps, and trims them when a job ends. A second soak, of 60 minutes, had 355 jobs, 254 clients and 142 faults. None failed, and no state stayed.

| MB | At first | After 15 minutes | After 30 | At the end |
|---|---|---|---|---|
| Private, of the agent that never kept the queue | 16.7 | 18.0 | 18.1 | 19.1 |
| The first node's | 16.7 | 31.3 | 31.4 | 32.0 |
| Freed but kept by the C library, in either | 0.2 | 0.5 to 0.6 | 0.4 to 0.7 | 0.5 to 0.7 |

One step of 0.5 MB in use, in the first row, is unexplained. Otherwise what is in use still rises by about ten small objects and 0.5 KB for each job.
Some of that is the job's row in the roster, which an agent keeps in order to tell others of its end. So an agent is not strictly bounded: it needs about 1 MB for each thousand jobs.
