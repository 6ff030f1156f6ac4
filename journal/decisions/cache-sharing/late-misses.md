---
summary: A lookup brings in no pages of its arena, and what is left of late misses is mostly waiting for a core
status: stands
release: 0.4.0
---
# Late misses

## The problem

On 64 machines, 99.46% of lookups answered within 5 ms, against a target of 99.9%. A third of the slow ones had used [5 to 8 ms of their own processor time](chores-on-one-core.md), for no known reason.

`benchmarks.cache.deadline` shows two such kinds on a virtual machine, where the first touch of 4 MB took up to 18 ms:

- 9 to 13 ms with two or three page faults. The lookup had its result, and was keeping a copy in new huge pages of its arena. That also turned the hit into a miss.
- As long with hundreds of faults, which we put down to a new array for a result of 4 MB.

## The change

A lookup keeps a fetched result only in pages that are resident, and only if its deadline leaves the time. Otherwise a background thread brings the pages in, for the next fetch.
In these runs fetches also ended 0.5 ms sooner, as [a hit is now due](../../bugs/own-solver/a-hit-can-be-late-before-the-first-look.md) after 4.5 ms.

Twelve nodes and clients on four cores of an overloaded machine, about 45,000 lookups a run, old and new in turn:

| Lookups over 5 ms | Before | After |
|---|---|---|
| Mostly by their own work, in two runs | 60, 73 | 25, 27 |
| Of the first kind, in two more | 4, 2 | 0, 0 |
| Of the second kind | 4, 3 | 0, 3 |
| Even without the thread's waits for a core | 32, 28 | 9, 26 |
| By the wall clock, in all four | 1.8–4.1% | 1.1–4.1% |

## Shorter waits for the network lost

The earlier due time also cut by a tenth the longest round trip that a lookup waits for, and its time for a search. On a busy machine that cost many hits.
Medians of `benchmarks.cache.found --nodes 64 --results 1500`, in turn; each cell has the share found and the share within 5 ms:

| Waits | 7 runs | 9 runs, under more load |
|---|---|---|
| The old code | 98.5%, 99.73% | |
| All a tenth shorter | 93.9%, 99.93% | 71.5%, 99.67% |
| Only the round trip as before | | 91.9%, 99.73% |
| **The search too, and fetches end only 0.2 ms sooner** | 98.8%, 99.87% | 96.5%, 99.73% |

The chosen one's worst run found 53%, and the old code's 78%.

## The limit

Nine in ten of the rest waited while the core ran another program. On the 64 machines, other programs and the host alone made 0.37% of calls late, so no change to the client could reach 99.9% there. That run was not repeated.

Results' arrays that are touched ahead of need might end the second kind. We did not try that, for want of time.

**A paused shard** gets one request from a client in all, but for chores that ask before the first wait has ended. To exclude those, a lookup would have to wait for a thread of low priority.
So `tests/cache/test_remote.py` has both: one request in all while chores are held back for that wait, and at most one from each thread otherwise.

## What is left

With twelve clients and four busy loops on four cores, 4,205 of 185,406 lookups were late misses. All but 44 were so only by their own thread's waits for a core. Those 44 had mostly slept for the network or the interpreter.

We meant to give each lock in a lookup a deadline, and first timed them all. In 151,360 lookups under that load, none waited 2 ms for a lock, so there was nothing to cure.

One cause needs no overload. An input's key is one pass, which took 4.9 ms for 64 MB and 16 ms for 256 MB. Such an input can never hit, but its miss comes only after that pass. Breaking the pass off was not built.

`test_a_miss_is_prompt_too` and `test_so_is_one_that_loses_its_core` in `tests/cache/test_deadline.py` are expected to fail, on a clock that only they move.
