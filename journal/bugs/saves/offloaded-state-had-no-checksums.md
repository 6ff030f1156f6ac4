---
summary: A bit that flipped in offloaded state was computed on, and saved with a good checksum
status: fixed
release: 0.3.0
---

# A bit that flipped in offloaded state was computed on, and saved with a good checksum

**Found by** the independent review of the manual, run by a model.

**Cause.** Neither the paged nor the banded arrays verified what the disk gave back.

**Fix.** Both keep an XXH3 sum of each piece that goes out, and raise `DiskFailed` before a damaged one is used. A page's reads and evictions now keep their
order, and every user waits for the latest, so no page changes while it is summed.

A paged array may still be touched outside a `using`. A page that is found in memory is therefore not held against its sum: that would have stopped a sound
job. A probe in the solver's tests showed no such touch but the tests' own. Explicit reads into ordinary memory were considered. They would also cover a page that the
kernel swaps during its use, but any forgotten `using` would then read zeros in silence.

**Cost.** One pass of XXH3 over each byte moved. A page that is wanted again just after its release now waits for the write and the read. With all fixes of this release, `one_machine.py FOLDER 512:128:2:300M` takes 55.5 s instead of 38.7 (medians of three, in turn with 0.2.0); this fix was not timed alone.

**Test.** `tests/state/test_offload_damage.py`.

**A gap, mended later,** after a lead of a review by a model. A page had no sum until its first eviction, so a disk that gave back something other than zeros spoilt the start of the solve.
Pages now begin with the sum of zeros. The same review suspected that a failed last write could go unseen. It could only harm a read outside a `using`, so we forbade
all access to pages that were out, for one run of the tests under `--memory` and of six jobs at their least memory. Only the tests' own hooks touched any.
