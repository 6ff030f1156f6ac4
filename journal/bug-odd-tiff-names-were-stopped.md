---
topic: Bugs
summary: Sound TIFF scans, numbered in blocks or named with a temperature or a time, were refused with `--angle-step`
---

# Sound TIFF scans, numbered in blocks or named with a temperature or a time, were refused with `--angle-step`

Suspected by a review by a model, and found by trying 20 ways of naming files. 0.2.0 had read these.

| Names | Cause | Fix |
|---|---|---|
| `p_02_005`, a block and a file in it; degrees and minutes | A counter that starts again was a second scan | None: they still need `--angles-file` |
| `p_0009_20.9C` or `p_0017_8.5s`, where the second number leaps | Any evenly rising decimal was an angle, and its leap a lost file | Beside a perfect counter, it is an angle only if it rises by about `--angle-step` |

**Left as they are.** In `p_z900_0000`, one number falls while another rises, and either may count the files: `--skip-angles 0` confirms the order.
Names that hold only a time with a pause are those of a series that lost files, and need `--angles-file`.

**What failed.** Three or more equal, gapless blocks of up to 60° were taken for one scan. An independent retest, by a model, found that a half turn with two exposures at each angle has
the same names, and was then solved as a full turn, 40% off. That was undone.

**Cost.** None.

**Tests.** tests/scans/test_tiff_blocks.py, where the blocks are expected to fail.
