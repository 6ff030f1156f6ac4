---
summary: Small or very noisy jobs took up to 1.14 times as long as with `--no-cache`
status: open
release: 0.3.0
---

# Small or very noisy jobs took up to 1.14 times as long as with `--no-cache`

An independent review of the journal and the manual, by a model, listed it: 0.2.0's own figures broke the promised 1.05.

Planning costs 1 to 3 ms an iteration, which is more than hits save in a small job, and a very noisy one has few hits and a wide state. An earlier rule that timed both ways gave 6% or 61% of hits by chance (`one-path.md`), so it was not restored.

The command now makes a new job exact, and says so (`recon/command/exact_choice.py`):

- if its grid is under 256 pixels wide and has fewer voxels than 256²×64; or
- if its noise is over 6% of its peak, which is where the state must be wide anyway, and its nodes share one machine's memory. Over sockets, near misses pay even with few hits.

A `--tolerance` that is given keeps the cache on. The job's id still follows from the tolerance that was asked for, and a stored run keeps its own problem. So the narrow saves of earlier releases resume as they were.

The tests' scans are all small. They set `NEARHIT_ALWAYS_CACHE`, so that none of them loses the cached path, and the fault tests give a tolerance.

Time over that of `--no-cache`, with default settings on a quiet 32-core machine. Each figure is a ratio of medians of three, taken three times in turn with 0.2.0.

| Scan | 0.2.0 | Now |
|---|---|---|
| 128²×32 | 1.14–1.22 | 0.97–0.99 |
| 224²×56 | 1.05–1.10 | 0.99–1.00 |
| 256²×64, untilted, 100 photons | 1.07–1.12 | 0.98–1.02 |
| 512²×128, the same | 1.07–1.09 | 1.00–1.02 |
| 256²×64, which keeps the cache | 1.01–1.07 | 1.07–1.11 |

**Cost.** Such jobs have no hits. On one or two cores, a scan of about 200 pixels might have gained a little.

**What remains.** The phantoms of 256 pixels keep the cache, since their hits are promised too. On 32 cores they gain nothing from it. Nor can the command know beforehand that a dense part or weak TV will take the hits.

Tests: `tests/recon/command/test_exact_choice.py`.

## With the one low limit

[Fewer hits](../../decisions/reuse/one-low-limit.md) brought the bug back for larger jobs. We looked for a count that tells where the cache pays on one machine.
These are chips with half as many views as columns, on 4 cores of a busy machine. Each ratio is between medians of three runs in turn, or of two for the last.

| Volume | 384²×16 | 512²×16 | 1024²×24 | 512²×48 | 320²×80 | 512²×128 | 384²×256 | 768²×96 |
|---|---|---|---|---|---|---|---|---|
| Hits | 11% | 10% | 6% | 16% | 21% | 23% | 25% | 22% |
| Time over `--no-cache`'s | 1.21 | 1.30 | 1.31 | 1.33 | 1.19 | 1.24 | 1.25 | 1.22 |

A slab under a sixteenth of its grid's width gets hardly any hits, so on one machine it is now solved exactly (`test_a_thin_job_keeps_the_cache_only_over_sockets`).

For the others the attempt failed. No width, thickness or number of planes gave under 1.05. Nor did they tell the jobs apart on a quiet machine with 32 cores,
where medians of six gave 1.07 for 384²×96, 1.05 for 512²×128, 1.04 for 640²×160 and 1.05 for 1024²×32.
The only rule that would hold is to turn reuse off on one machine altogether.

At 512²×128, 23% of hits gave 1.24. Even if a hit cost nothing and misses were all of the time, 1.05 would take 35% of hits.
`test_a_job_on_one_machine_is_exact_or_has_enough_hits_to_pay` asks for that, and is expected to fail.

## A race

No count tells where the cache pays, since that depends on the cores and their memory. So the solve now measures it (`engine/payoff.py`).
With [turns](../../decisions/reuse/turns.md), the steps before the first lead are exact ones on one machine, which gives their time for nothing. The nodes' seconds join each iteration's sum.
If the median of five or more steps with hits is no shorter, or no plane has led after 32 steps, all nodes go on exactly. That costs seven steps through the ledgers, and the keys until then.

The earlier clock chose a route for each iteration, and gave 6% or 61% of hits by chance. This one decides once, only ever towards the exact solve, and a save keeps its decision. `--cache on` has no clock.
Between machines and on a disk there is no race, since an exact step would move five times the bytes. The test above went with the count that it asked for. Tests: `tests/engine/test_payoff.py`.

A chip of 512²×128 on seven busy cores, in one run of each, left the cache after 3% of hits. It took 1.04 times as long as with `--no-cache`.

**Still open: offloaded jobs.** With `--memory 700M` that chip had 36% of hits and took 69 s, against 58 s exactly and 83 s in 0.5.0. A late iteration was as fast as an exact one, and an early one took twice as long.
Exact steps until the first lead should mend most of that, and would give the race its times. But a cached job's budget has no room for their whole planes and data term.

### On an idle machine

32 EPYC cores, fresh chips, and seconds from command to volume in three runs each:

| Build | 1024²×256, default | `--no-cache` | 512²×128, default | `--no-cache` |
|---|---|---|---|---|
| 0.5.0 | 53.1, 50.3, 43.0 | 43.3, 41.7, 43.6 | 8.2, 7.8, 8.2 | 7.8, 7.6, 7.8 |
| The race | 45.3, 46.6, 46.8 | 42.8, 42.8, 45.5 | 8.3, 8.4, 9.7 | 8.4, 8.5, 9.1 |
| It waits until 80% of the planes that ever rest can lead | 46.2, 45.8, 45.9 | 56.5, 50.0, 44.1 | 10.2, 9.7, 9.3 | 9.5, 9.2, 9.0 |
| And hits keep to the middle of the solve | 43.0, 45.5, 45.1 | 43.2, 49.8, 52.8 | 8.6, 8.4, 8.6 | 8.5, 8.4, 8.6 |

The first race still took 1.03 to 1.09 times as long. It began when 15% of the planes could lead, so its steps paid for the whole ledger and ended with 1% of hits.
In full swing a step takes 0.41 to 0.45 s, against 0.43 to 0.46 exactly. That is too close to call: a save beside the timed steps decides the race, and it was won once in three runs.
In the third row the slow exact runs waited 5 and 9 s for the disk as they wrote. Those of the fourth were not traced, so its ratios may flatter the default.

Offloaded, with `--nodes 2 --memory 400M`, the third row's build took 73.4, 77.2 and 77.2 s for the small chip, against 90.4, 83.7 and 87.6 exactly. So a tight limit gains, and only a loose one was seen to lose.

**The small exact job has become 0.7 s slower than 0.5.0's.** Screening, the survey and the examination now take 2.6 s of it. Which of the new checks costs that was not traced.
