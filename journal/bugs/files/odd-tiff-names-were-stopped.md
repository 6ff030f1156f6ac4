---
summary: Sound TIFF scans, numbered in blocks or named with a temperature or a time, were refused with `--angle-step`
status: fixed
release: 0.3.0
---

# Sound TIFF scans, numbered in blocks or named with a temperature or a time, were refused with `--angle-step`

Suspected by a review by a model, and found by trying 20 ways of naming files. 0.2.0 had read these.

| Names | Cause | Fix |
|---|---|---|
| `p_02_005`, a block and a file in it; degrees and minutes | A counter that starts again was a second scan | The frames are asked: they must move as far across a block's end as within it, and clearly further in two steps |
| `p_0009_20.9C` or `p_0017_8.5s`, where the second number leaps | Any evenly rising decimal was an angle, and its leap a lost file | Beside a perfect counter, it is an angle only if it rises by about `--angle-step` |

**Left as they are.** In `p_z900_0000`, one number falls while another rises, and either may count the files: `--skip-angles 0` confirms the order.
Names that hold only a time with a pause are those of a series that lost files, and need `--angles-file`.

**What failed.** Three or more equal, gapless blocks of up to 60° were taken for one scan. An independent retest, by a model, found that a half turn with two exposures at each angle has
the same names, and was then solved as a full turn, 40% off. That was undone.

**Result.** Of 790 varied scans in blocks of ten, 261 are now read. In the others noise or symmetry hides a step, and they still need `--angles-file`. None of 3,950 with repeated exposures, scans or turns, or interlaced, is read. A retest by a model then found that scans taken back and forth were merged (41% off), so both double steps across a block's end must now move. The counts are from before that.

**Cost.** Up to 40 frames are read, only for such names.

**Tests.** tests/scans/test_tiff_blocks.py. Its frames were unrelated noise, and now show what their names say.
