---
summary: An untilted sample whose top mirrors its bottom passes on its side
status: fixed
release: 0.3.0
---

# An untilted sample whose top mirrors its bottom passes on its side

- **Found by:** independent testing by a model. **Open.**
- **How it shows:** Ellipsoids with grains are solved about the wrong axis, with status 0. Of 142 mixed untilted scans on their side, many of them symmetric on purpose, 49 pass.
- **Cause:** The outline alone makes the views agree plausibly, so they are never tried the other way.
- **What failed:** Trying them anyway, and stopping if texture then agrees by over a half, and 1.5 times as well. A symmetric body that bobs looks like one that swings about a horizontal axis.

| Rule, each on fresh seeds | Further sound scans stopped | Of the 49, stopped |
|---|---|---|
| 1. Unless mass moves mostly between columns | 5 of 257 that bob or drift, and none of 1,478 others | not counted |
| 2. With each view's lift taken out too | 25 of 1,713, and none of 2,185 | about 14 |
| 3. And only if the upright views single out an axis and gain nothing from a drift | none of 1,714, and none of 2,188 | 10, but not the test's wide sample |
| 4. The same without rule 1 | none of 1,285, and 2 of 1,652 | not counted; the test's sample stops |

Rule 3 is the one to take up. It was undone because an untilted examination then took 76 MB in `test_a_scan_is_examined_within_the_memory_allowed`, where 66 MB are planned.

- **Also seen:** The existing rule stops 33 of those 1,714 sound scans, which move by up to two rows each way, as lying on their side.
- **Test:** An expected failure in `tests/lamino/test_short_untilted_arcs.py`.
