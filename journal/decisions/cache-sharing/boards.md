---
summary: Clients on one machine post their keys in shared memory, and a moving chunk keeps its scout
status: stands
release: 0.4.0
---
# Boards, and why moving chunks gave no remote hits

## The problem

On the skewed load, sharing gained no more than private caches, and over sockets 0.1% of hits were remote. There were four causes.

1. **That load has no near hits at all.** Its inputs differ in a head that is 1,000 times as bright as the rest, and the guards for bright parts refuse such a FISTA. Even 30 slow chunks that stay put got none,
   against 68% with `--plain`. So a chunk's result from the last iteration is of no use to its next owner.
2. **What can be shared is an identical input within one iteration.** By count that takes the slowest client from 51% of hits to 79%. But keys reached the others up to a quarter of a second late.
3. **Over a socket, a result of 2 ms is not worth fetching.** That stands.
4. **Chunks of 20 ms, whose notes do travel, ran out of budget.** See below.

## Boards

Each client posts its new entries in a table in shared memory. It maps the tables of clients on its machine, which it learns of from their keys in the index. A lookup reads one word of each.
Four clients of one job, single runs on a busy machine:

| Design | Hits |
|---|---|
| Private caches | 48–49% |
| Keys through the index | 54% |
| Boards, for calls that skip the gates | 55% |
| For gated calls too | 60% |
| **Also chosen by size, and tried together** | 66% |

Boards alone did little. A location that a client calls once gains only if the others store it, and none would start. Now all try that in iterations 2, 4, 8 and so on, once a tenth of first calls hit.
Such hits had also passed for proof that the gates pay, which sent every location through them. The remaining 13 points are mostly results of 2 and 4 MB, which cost more to store than sharing saves.

On 32 cores, with eight jobs and ten iterations, shared caches went from 0.93 to 1.25 times the uncached speed, and private ones from 1.03 to 1.15. That is the one quiet pair of three, and includes [cheaper calls](../own-solver/a-call-with-cold-caches.md).

## Chunks whose notes travel

A FISTA whose chunks all move got 0 to 2% of hits, against 31 to 35% without the cost rule. It spent its loss budget on all chunks in the first dozen iterations, when nothing can hit,
and the chunks that stood in for the scout rested like any others. Now about one chunk a client is followed without rests, and no other until the first hit. That gave 19% on the same busy cores.
The note also carries what is known of the input's structure, which each new owner had measured afresh, without its history.

**Tests.** `tests/cache/test_boards.py`, `test_exact_repeats.py` and `test_a_fista_whose_chunks_move_can_still_afford_its_first_hit`.
