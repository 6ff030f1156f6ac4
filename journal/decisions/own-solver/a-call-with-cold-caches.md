---
summary: A call's arithmetic on keys is native, and its digest comes from the key's pass
status: stands
release: 0.4.0
---
# A call with cold caches

## The problem

A declared FISTA's call on 0.5 MB cost 1.7 ms, of which the passes over memory were 0.35. A transform empties the core's caches, so each distinct function of NumPy then takes 10 to 30 µs.
Times are rough: they are from one core of a busy Xeon, with a timer around each step.

| Step | Before, µs | After |
|---|---|---|
| Fitting a blend of four | 251 | 42 |
| Finding the entries, with their inner products | 96 | 70 |
| Following the path, its spread and any line search | 127 | 57 |
| Comparing a miss's result with its blend | 88 | 12 |
| The input's digest, in a miss | 52 | In the key's pass |

Side by side, a whole call went from 1.56–1.62 ms to 1.24–1.30. The solver's decisions are the same. The policy stays in Python, and is now most of a call: about 25 steps of 10 to 80 µs.

An unknown key is all NaN. The first native sum let such a key spoil a result's size even with a weight of zero, which lowered the operator's measured norm and cost two points of hits.

## The passes

Medians for 4 MB, in µs, in a bare loop on that machine. Runs differ by a fifth.

| Change | Before | After | Kept |
|---|---|---|---|
| The digest in the key's pass | 920 | 720 | Yes |
| Verifying prefetches into the second cache, from further ahead | 450–530 | 390–430 | Yes |
| A key in AVX-512, rotated in registers | 580–680 | 530–620 | No |
| Verifying the result in the key's pass | 1,030 | 1,040 | No |

So a hit of 4 MB is at its floor: the two passes take 0.85 to 1.1 ms, and Python 0.2.

## Trying all chunks early, again

With cheaper calls we once more put all of a FISTA's chunks on trial as soon as the scout's blend came within half a step. On a simulated clock, 16 chunks went from 35.5 to 37.2% of hits.
The speed went from 1.279 to 1.285 alone, and from 1.165 to 1.160 on four ranks. It was taken out. Without renewing results in shared iterations, hits rise by 1.7 points, and four ranks lose up to 2.5%.

## A large further argument

It was hashed to name the call's location, so a call that bypassed the cache paid for that too. A sample of 1,024 values now names the location. The whole array is hashed only for a lookup, where its time counts,
and that hash goes into the scope. On a simulated clock, a solve that took twice as long now takes under 1.05 times. Arrays that differ only outside the sample share a location, which costs hits and nothing else.

**Tests.** `tests/cache/test_vectors.py` and `test_large_arguments.py`.
