---
topic: Failures
summary: Before 0.4.0, 88 runs under faults on another projector's scans were checked against each promise
---
# Checking 0.4.0 from outside

## Method

The scans were exact line integrals of boxes and ellipsoids, written from the manual's geometry alone, with noise and up to 14 spheres of 15 to 35% contrast.
They had 144 to 448 columns, and one had 1,024 (1.1 GB, solved binned). Nodes ran on imitation machines on one overloaded host. Faults came at chosen moments of a job's progress.
Every progress report was recorded, and each volume was compared with an undisturbed `--no-cache` solve on one node. Most cached jobs were given `--tolerance 0.1`, since small scans are otherwise solved exactly.

88 runs gave volumes, after about 300 faults. 9 of them ran after the mirrored total and the changes for short solves.

## Verdicts

| Promise | Tried | Result |
|---|---|---|
| 1, 2: right hits, isolation | 20 nodes and clients, 3 scopes, uneven keys, 12 faults | Kept: 37,537 hits of 76,758 lookups, 2,082 from other nodes, none wrong or foreign |
| 3: deadline | The same | By the wall clock 109 hits took over 5 ms, and 5,849 lookups over 6 ms. Less all threads' waits for a core, which is generous, no hit did, and 5 misses (at most 15 ms) |
| 4: saved | Kills, wiped disks, all nodes killed, 2 racks of 3 lost in turn, pairs under `--copies 3`, drains | Kept: no epoch began below an announced save. Rolling restarts made only planned recoveries |
| 5: on course | Every instrument option, `--initial` and `--region` across kills, on private clusters and offloaded; batches; widening; 24 nodes in 5 groups; 2 slow nodes of 17 | Kept: at worst 0.09% drift, 0.11% over the sample, 1.6% of a sphere's contrast. Its limit on time was not checked |
| The exact volume | 34 runs: those options on standing clusters, `--config`, `jobs collect`, early reading under `mpirun` and an imitation `srun` | All equal to one node's |
| Encryption | One machine's 108 MB, decoded from `docs/wire.md` alone | 30 handshakes and 1,409 records verified; no path or field name in the clear |

## Again, on the final code

9 more jobs under faults, one on 68 nodes, broke no check: at worst 0.03% drift.
The 20 cache nodes gave 80,382 hits, 0 of them wrong or foreign. Hits over 5 ms even without their waits for a core: 32, of unknown cause.
So that run failed its check. The slowest lookup took 27 ms by that measure.

## Findings

- [A paused rank never ended](bug-a-paused-rank-never-ended.md). Mended, and checked again.
- An `--initial` file that was rewritten in place after the job began, with its size and date put back, was used unnoticed (2 runs, 2.5% off, not in the figures above). With its true date the job stops. Not mended.
- One job stopped at the third damage to its offloaded state, with an error that names no node. Two others went on after their third.
- Unexplained: at a load over 200, a private cluster of two lost a node as it started, with no fault. The job finished rightly on the other, and said that nothing was saved.
- Unexplained: two workers that were being slowed with SIGSTOP once ended by SIGHUP. The job recovered, and two repeats didn't show it.

## Not checked

Separate machines; a batch on a standing cluster; features under the noise.
Packets were not altered in flight, since the kernel refused that rule.

## Changed tests, judged by reading

| Change | Verdict |
|---|---|
| `test_partitions` compares members | Slightly weaker, as it passed endless repeats of a verdict. Those are now bounded |
| The rig's stricter checks of collection, rollback and the total | As strict, or stricter |
| `test_remote` allows a request from each thread | Still looser than the one request in all that it first allowed |
| The recorder checks the total's rows as passes receive them; damage goes to both files; the clock makes its iterator once | As strict |
