---
summary: Checksums of thin bands took a job 12% past --memory, so they now lie in an array
status: fixed
release: 0.4.0
---

# Checksums took a job past its memory limit

A cached job of 1024²×256 on two nodes of four cores passed `--memory 280M` by 12%.

## The cause

We sampled the worker's resident size, its buffers and Python's allocations. The count of Python's objects rose from 0.27 to 1.1 million.
A scratch file kept each piece's checksum in a dictionary, at about 110 bytes. With one-row blocks, a stack has 271 × 512 pieces.
Up to three stacks are alive beside the held inputs, and the plan counted none of this. Less memory means thinner bands, and so more pieces.

## The fix

A banded array's pieces are regular, so their checksums now lie in an array, at 8 bytes each. Counting the dictionaries instead would have
taken 44 of the 114 MiB that this job can spend. Paged arrays keep theirs, since their pieces are whole rows.

| One run each, 48 views | Worker's peak | With 53 MiB for the other processes |
|---|---|---|
| Dictionaries | 261 MiB | 314 |
| Arrays | 217 | 270 |

`tests/state/test_banded.py` bounds the bytes for each piece.

## What the plan still left out

Other allowances covered the rest in that job, but not in a tall one, whose bands set its least memory. A trace of the worker's buffers at its peak showed:

- **Padding.** Each plane's part of a one-row block is rounded up to a page. An exchange's two disk buffers were 36 MiB each, for 10.6 MiB of planes. Its groups are now sized with that padding.
- **The last band's two rows**, which set the size of every block's buffer. The plan now counts them, padded too.
- **The cache's keys**, 4 KiB for each plane in up to six copies, and the 8 bytes of each checksum. The plan counts both.

The data term's rows in a fresh step were no omission, since that step has fewer bands.

A node's peak and its least `--memory`, in MiB, for cached jobs on two nodes. One run each:

| Volume | Before | Now |
|---|---|---|
| 128²×2048 | 267 of 244 | 239 of 291 |
| 256²×2048 | 338 of 298 | 298 of 360 |
| 512³ | 223 of 246 | |
| 1024²×256 | 262 of 292 | |

**Cost.** The least memory of slabs hardly changes. That of cached cubes rises by 10 to 15%: by 141 MiB for 2048³ on 64 nodes.
An earlier release's cube therefore [resumes without spare buffers](../upgrades/old-jobs-at-their-least-memory-were-refused.md).

**The examination** had also crept up to its allowance, with a worker's peak of 131.5 MiB where its test allows 130. Under `--memory` the heaps are now trimmed before each of its rounds,
and the outline's rings are made in place.

**Tests:** `tests/recon/room/test_planned_buffers.py`.
