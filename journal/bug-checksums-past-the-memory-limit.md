---
topic: Bugs
summary: Checksums of thin bands took a job 12% past --memory, so they now lie in an array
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

## What the plan still leaves out

- A block's padding to whole pages, the two-row last band, and the first iterations' 16-bit stacks. Here the blocks' buffers were 32 MiB, against about 14 planned.
- The data term's rows in a cached step that starts afresh.
- The 8 bytes for each piece: about 4 MiB here.

The plan's other allowances cover these in this job. Larger jobs near their least memory were not measured.
