---
summary: Hits came after 5 ms by the caller's clock, because of time before the lookup's first look at the clock and after its last
status: fixed
release: 0.3.0
---

# Hits came after 5 ms by the caller's clock

**Found by** the fault campaign (seeds 72 and 142: hits after 18.4 and 16.1 ms), on 64 machines (12 of 67,748 calls), and by [a record from outside](../../decisions/failures/checking-0.4.0-from-outside.md) (52 of 80,382 hits).
That record's script is lost, so its 32 hits without a wait for a core can't be traced any more.

## Where the time went

`benchmarks.cache.deadline` notes the caller's two readings of the clock and the lookup's first and last. With 20 nodes and clients on four busy cores, 21 of 37,089 hits were late.
None was late between the lookup's own looks, so no deadline grew, and garbage collection and page faults made only misses.

| Cause | Before | Fix | After |
|---|---|---|---|
| The last look passed at 4.99 ms. Calling and returning take 0.01 | 6 of those hits | A hit is due after 4.5 ms | 0 of 43,954 |
| Python ran another thread as the lookup was entered | 31 of 264,904 hits, beside a thread that always wants the interpreter | The function's `RESUME` instruction says that it comes from `yield from`, where Python doesn't switch | 0 of 235,898 |
| Inputs were freed after the last look, which can unmap memory or run a finalizer | Seen only in a test | They are freed before it | |
| The kernel took the core in the microseconds outside the two looks | 15 of 37,089 | None | 14 of 43,954 |

Half a millisecond is fifty times the usual need, and also covers a caller who frees its last result of 4 MB before reading the clock.
The changed instruction was tried on Python 3.11, 3.12, 3.13 and 3.15. On each, a pending signal ran first in 5,000 of 5,000 calls without it, and in none with it.
It broke `torch.compile`, and has since been [replaced](hits-were-late-again-beside-a-thread.md).

A new record from outside, with 18 nodes and 23 faults, then had none of 34,262 hits over 5 ms by the wall clock. On the old code it had 4 of 33,504.

## What failed

The last cause goes with the time outside the looks, so we tried to shorten that. Medians of 800 calls with cold processor caches:

| Entry | Before the first look, µs | After the last |
|---|---|---|
| **A Python method** | 2.3 | 2.6 |
| The same, with all work in an inner function and the last look in line | 2.0 | 1.5 |
| A C function that takes both looks | 4.0 | 0.6 |
| A callable made of `map`, `partial` and `property`, which reads the clock before any Python | 7.3 | 3.2 |

None comes near zero, and after a C function Python may switch threads in the caller. No function can keep the kernel from taking the core between its return and the caller's next instruction.
A caller that uses `lookup(*args)` has a switching point of its own there, too.

**Tests.** `tests/cache/test_deadline.py`. The earlier expected failure held the call up in a profiler's hook, which runs before any first statement. A pending signal replaces it, since Python serves that exactly where it switches threads.

## Still open

In the fault campaign at 749d70d5, with eleven runs side by side, seeds 162, 178 and 167 each got one late hit: after 6.1, 22.9 and 39.7 ms.
Waits for a core before the first look explain 0, 11.3 and 32.1 ms of those, which is not enough. All three came within 34 s, at a load of about 80.
A stall of the virtual machine, which a thread's CPU clock can count as work, would look like that, but nothing recorded one. They stand as failures.
The other 482 seeds passed, with 167 late hits that waits for a core explain, in about 470,000. No hit was wrong.

On a quiet machine of 32 cores, six runs of `benchmarks.cache.deadline --clients 8 --seconds 20` with paused and killed nodes had no late hit in about 81,000 lookups. A hit spent at most 0.87 ms outside its looks at the clock.
Of 18 late misses, 6 had lost their core, and 12 were late by their own work or page faults.

## What only the scheduler adds

Seed 199 of a later campaign had a hit after 22 ms. So `benchmarks.cache.deadline` now follows each hit with an empty function that only looks at the clock twice.
Twelve nodes and clients shared four cores with four busy loops, for 166,015 hits (`--clients 12 --seconds 120 --pause 0.002 --locations 300`):

| Outside the two looks | Median | Over 0.5 ms | Longest |
|---|---|---|---|
| A hit | 12 µs | 304 | 9.7 ms |
| The empty function | 4 µs | 71 | 8.9 ms |

30 hits were late, and 49 of 213,694 in another run. Each of the 79 would have been on time without its own thread's wait for a core, as the kernel counts it.
So the scheduler alone makes any function late, in proportion to the microseconds outside its looks. A lookup has three times as many, since [noting its entry](hits-were-late-again-beside-a-thread.md) runs through cold built-in callables.

| Tried or suspected | Result |
|---|---|
| A shorter chain of callables for that note | 7 µs in place of 12 with cold caches, against 2.5 for a plain first line. That thins late hits and ends none, and tests could no longer set the clock. Not kept |
| Freeing the copy that `out=x` needs, after the last look | 5 µs at 4 MB in 99 of 100 hits |
| Garbage collection as `wrap` binds its arguments | No late hit in 296,972, in a program whose heap keeps growing |
| Garbage collection in the campaign's recorder | None of 31,707 collections began in its timing code |
| The recorder's clock, which is Python and so can yield to a thread | No late hit in 234,899 beside a busy thread |
| The host stopping the machine | No stop of over 5 ms in 80 s of running, at that hour |

None of these reproduced a late hit without a wait for a core, so those four seeds stay unexplained. `test_a_lookup_that_loses_its_core_as_it_returns_is_a_miss` is expected to fail.

The recorder now keeps each late hit's story. In [seed 168 of a later campaign](../../decisions/failures/what-failures-cost-now.md#all-548-seeds), the lookup itself took 0.6 of 22 ms, and the thread was charged over 5 ms of work before it had entered the cache.
