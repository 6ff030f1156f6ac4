---
summary: Before 0.4.0, two checks held records of clients and jobs under faults, and another projector's scans, against each promise
status: stands
release: 0.4.0
---
# Checking 0.4.0 from outside

There were two checks. [The second](#the-second-check) has the final verdicts.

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

## Again, after further fixes

9 more jobs under faults, one on 68 nodes, broke no check: at worst 0.03% drift.
The 20 cache nodes gave 80,382 hits, 0 of them wrong or foreign. Hits over 5 ms even without their waits for a core: 32, of unknown cause.
So that run failed its check. The slowest lookup took 27 ms by that measure.

## Findings

- [A paused rank never ended](../../bugs/cluster/a-paused-rank-never-ended.md). Mended, and checked again.
- An `--initial` file that was rewritten in place after the job began, with its size and date put back, was used unnoticed (2 runs, 2.5% off, not in the figures above). With its true date the job stops. Mended before the second check.
- One job stopped at the third damage to its offloaded state, with an error that names no node. Two others went on after their third. Since mended.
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

## The second check

The projector, samples, solvers and recorders were written anew from the manual. They are not in the repository.

- **Scans:** exact line integrals of boxes and ellipsoids, in eleven families, 128 to 640 columns wide. Each has up to 40 spheres of 0.3 to 30% of their host's density, many under the noise.
  A sphere is judged against its exact contrast, or a quarter of its true one. `NEARHIT_ALWAYS_CACHE` kept the cache on for small scans, at the default tolerance.
- **Cache:** 12 or 18 nodes and clients, three scopes, Zipf keys, results of 1 KB to 4 MB. Nodes and cache processes were killed, paused and wiped. Each hit was matched with a recorded put.
- **Jobs:** 3 to 9 nodes, and up to four faults each: kills, pauses, drains, wiped and old disks, damaged packs and offloaded files, a lost rack, pairs under `--copies 3`, and all nodes at once.

All ran over loopback on one machine of 32 cores, at loads of 20 to 150. The last runs were on 0b322174.

| Promise | Verdict |
|---|---|
| 1, 2: right hits, isolation | Kept. None of 85,072 hits in three runs was torn, too far or foreign. 44,295 came from other nodes |
| 3: deadline | Kept for hits, but for waits for a core. Since 7a71ed89, 2 of 51,568 took over 5 ms by the wall clock (at most 7.3), and none without the caller's own waits. **25 of 131,002 lookups were misses that took over 6 ms** without those, at most 20 ms |
| 4: saved | Kept in 48 jobs, 10 of them on the last commit. No epoch began below an announced save, no pack was left, and every `--no-cache` volume equalled one node's |
| 5: drift | Kept: at worst 0.17%, and 0.21% over the sample |
| 5: faint contrast | **Broken in light parts, and narrowly in plain ones**: see below |
| 5: users' solvers | Kept. One of about 300 solves lost 14% of a contrast before 67171e62. None of 282 ended off course after it, 161 of them new |
| 5: no harm | **Broken for tiny calls**: 1.09 to 1.11 times the CPU time at 0.05 ms a call, 1.03 to 1.05 at 0.2 and 1 ms, and 1.01 to 1.03 from 2 ms. In `recon` the noise of a tenth was too large to judge |
| Earlier saves | 3bf9bc0's exact and cached jobs of a 1.2 GB scan resumed from iteration 20 on fewer nodes, and ended 0.001% and 0.01% off. Its examples run, but FISTA's get no hits without `channels=` |

### Faint contrast

| Scans | Code | Over 10% | Worst |
|---|---|---|---|
| A light box (1 to 20% of the density) beside a dense one | Before b7e3e60e | 6 of 20 | 373% |
| Four of those six | After | 0 of 4 | 3.7% |
| New seeds of all eleven families, short solves among them | After | 0 of 59 | 5.7% |
| A light pocket in a dense frame | After | 4 of 12 | 19%, and 26% at weight 3 |
| A wide plate with a light half | After | 4 of 8 | 22%, and 50% at weight 3 |
| Wide chips with wires of 9 times the body's density or more | After | 1 of 4 | 12%, from 64 views |
| A wide plate with a plain half, for 150 iterations | After | 1 of 1 | 10.4%, and 11.4% before |

So the mend holds for the shape that it was made for, and not for the whole kind. A scan's figure varies between runs: one gave 2.5, 2.7 and 10.2%.
That made me report a regression in the narrow state which repeats didn't bear out, although its drift had risen by up to half.

### Other findings

| Finding | Outcome |
|---|---|
| The mend for users' light parts costs hits on ordinary samples. Three bounded FISTAs on arcs of 120° fell from 40–53% to none, and the mean of 91 from 6.6 to 3.5% | Open |
| A scan of 1.2 GB resumed although three frames had been rewritten under its old date | Mended, and checked again, like `--initial` |
| `--align` gave steady, noisy scans shifts of up to 1.6 pixels | Mended, and checked again |
| After that mend, it gave a wide, untilted scan shifts of 111 pixels | It now stops |
| On wide, untilted plates it left over 0.3 pixels or stopped in 13 of 14 shaky scans, often all of the jitter. It always said so | Open |
| The measured tooth was told to pass `--align`, which refuses its two rows | Mended |
| 92 sound scans from 25 photons up | None was doubted. Five faint ones of 100 photons or fewer were asked for their axis |

The measured DIAD scan is rightly doubted: 2.6% of its pixels are over 3% brighter than the flats, and its noise is 0.6%.

Not checked: separate machines, partitions, etcd, encryption, launchers, and the widened hint for the slab.

### Changed tests

| Change | Verdict |
|---|---|
| The fault recorder checks the total row by row | As strict: every row must arrive, unchanged. A planted bug shows that it notices |
| Late damage to an offloaded total (86497624) | Was weaker, since each mended step was then rolled back. Damage now also falls in steps that are kept, and late damage must be mended bit for bit |
| DIAD's doubt (66cc8736) | Was weaker, since the default volume was no longer read. It is again |
| A lookup that loses the interpreter as it is entered | A pending signal replaces a profiler's hook, which runs before any Python statement. Narrower, but it is the real cause, on eight paths |
| A slow link behind relays, recorded anew | Stricter: it goes through the whole judge, and has a control |
| A FISTA that stops as it restarts | Slightly weaker: its seed may now pass by getting no hits, and one of three must still be refused |
| The warning for a restart | Now from a forced restart, not from natural ones |
| `cells` stays narrow, and `beads` widens in its place | Follows a change of design |
| The mesh of pitch 15 was dropped as that of 13 lost its xfail | It still passes, at 0.18 pixels |
