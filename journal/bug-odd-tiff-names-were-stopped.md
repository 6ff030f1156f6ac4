# Sound TIFF scans, numbered in blocks or named with a temperature or a time, were refused with `--angle-step`

Suspected by a review by a model, and found by trying 20 ways of naming files. 0.2.0 had read these.

| Names | Cause | Fix |
|---|---|---|
| `p_02_005`, a block and a file in it; degrees and minutes | A counter that starts again was a second scan | Three or more equal, gapless blocks of up to 60°, within one turn, are one scan |
| `p_0009_20.9C` or `p_0017_8.5s`, where the second number leaps | Any evenly rising decimal was an angle, and its leap a lost file | Beside a perfect counter, it is an angle only if it rises by about `--angle-step` |

**Left as they are.** In `p_z900_0000`, one number falls while another rises, and either may count the files: `--skip-angles 0` confirms the order.
Names that hold only a time with a pause are those of a series that lost files, and need `--angles-file`.

**Cost.** Three scans of up to 60° each, numbered 1, 2 and 3 in one folder, pass as one.

**Tests.** tests/scans/test_tiff_blocks.py.
