---
summary: The home-made checksums collided on sparse data, so a hit could return another input's result
status: fixed
release: 0.5.0
---
# A hit returned another input's result

**Found by** two independent tests, run by a model. An undeclared operator that marks beads got another frame's mask in 127 of 600 calls, also between processes.
Its `lookup` took a moved mask for the stored one in 217 of 1,000. Some patterns of damage to nearly empty offloaded state passed 3% of the time.

**Cause.** The checksum multiplied each word by a mask that grew linearly with its position, so marks that moved together cancelled. Its tests used random floats.
It alone told a reader that an entry's memory had been reused. The two other home-made sums were linear too: `recon`'s missed marks that
moved within a piece, and the GPU's missed any two flipped signs and any swapped rows.

## The fix

| What | Now |
|---|---|
| Results, a split operator's rows, offloaded state | XXH3-64, from `xxhash` |
| An input's digest | XXH3-128 |
| `recon`'s tables, which are checked inside native loops | CRC-32C, by the processor's instruction |
| Entries on a GPU | NH, the hash of UMAC, with a key for each pixel |

A result is also followed by a stamp, its entry's id. The owner erases it before the memory is reused, and a reader checks it after reading, also over a socket.
So a replaced entry is a miss even if the same bytes were written there. That lets a blend verify its sources where they lie, after it has read them.
It now learns which source was bad, and no longer discards the sound ones too.

Nothing stored depends on the old sums: saves always had XXH3, and the others lived in memory or in nameless scratch files. The protocol's version went from 4 to 5.

## What it costs

Processor time on one core of a busy AMD EPYC, the lower of two runs in turn with c0dbacf1:

| Milliseconds | Before | After |
|---|---|---|
| Copying a 4 MB result | 0.24 | 0.32 |
| Blending three | 0.49 | 0.87 |
| Adding 32 MB to a 16-bit table | 3.6 | 4.5 |
| Checking 32 MB of a split operator's 4 KB rows | 1.4 | 4.2 |

An entry takes up to 64 bytes more. That showed that eviction counted a victim's size and not the space that it frees, and so could evict one too many. The GPU's sums have not been timed.

**Tests.** `tests/cache/test_checksums.py`, on sparse, boolean, constant, permuted and sign-flipped data under 2,000 seeds, and
`test_no_step_that_builds_on_a_damaged_entry_returns` in `tests/cuda/test_solves.py`.
