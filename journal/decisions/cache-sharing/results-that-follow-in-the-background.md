---
summary: A moved chunk's note and result are fetched by a thread while the other chunks are computed, since two round trips don't fit in a lookup
status: stands
release: 0.6.0
---

# Results that follow in the background

## The problem

On one machine, a chunk that moved to another client kept its hits. On real machines, with a round trip of about 2 ms, there were no remote hits at all, and the local ones fell from about 50% to 21%.
The note takes one round trip, and the result that it names takes another. A lookup has 4.5 ms for both, and is not even begun unless they are expected to fit. Without its note, a chunk also loses its plan and must be measured again.

With 470 chunks a client, one machine failed in the same way: 93 notes of 14 KB did not arrive in 3 ms.

## The options

| Option | Outcome |
|---|---|
| Ask for 16 notes under each deadline | Built first. On one machine remote hits rose from 3.3% to 4.5%, and between machines it can't help |
| Give the note and the result a deadline each | Not built. A chunk could wait 9 ms, and 512 KB alone take 4.7 ms there |
| **A thread brings both, while the chunks that have stayed are computed** | Chosen. The moved chunks are looked up last, and wait for the thread for 3 ms at most |

Notes are sent by a thread too. A payload that comes in this way is verified as it is read, like any other. It is fetched only if the work at both ends is less than computing it.

`benchmarks.cache.solvers --moves 0.2` on four machines, with two runs before and three after:

| Size | Solver | Hits before | Speed | Hits after | Speed |
|---|---|---|---|---|---|
| 256 | FISTA | 20–22% | 1.08–1.22 | 39% + 9% remote | 0.96–1.52 |
| 256 | ADMM | 20–22% | 1.07–1.09 | 43% + 10% | 0.93–1.44 |
| 128, with 1,024 views | FISTA | | 1.13–1.21 | 39% + 9% | 1.03–1.41 |
| 128, with 1,024 views | ADMM | | 0.98–1.06 | 45% + 10% | 1.54–1.59 |

The machines differed between the two sets, and equal solves took from 23 to 37 s. So the hits are the better evidence.

## What it costs

The moved chunks are judged as a call of their own, so the tolerance is a share of their typical norm and not of all chunks'. A caller who passes one chunk at a time has nothing to hide the fetch behind, and gains only on a fast network.
