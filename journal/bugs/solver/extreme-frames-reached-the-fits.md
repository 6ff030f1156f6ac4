---
summary: Frames near the top of single precision handed overflows to the fits, and level frames divided by zero; the reported LinAlgError was not reproduced
status: fixed
release: 0.6.0
---

# Extreme frames reached the fits

- **Reported:** One `LinAlgError` in 900 extreme solves by an independent test, run by a model. Neither its input nor its traceback was kept.
- **The search:** NumPy raises that error for an exactly singular system, and for a factorisation that doesn't converge, which nearly always means a value that isn't finite. The source has about 30 such calls.
  1,400 random extreme solves on 0.5.0 raised nothing. So we watched those calls for non-finite arguments and for conditions over 10¹⁴, in 1,300 more scans that were also screened and examined.
  They had 1 to 32 rows, bunched angles, tilts up to 80°, level or empty frames, and scales from 10⁻³⁸ to 10³⁷.

| Found | Scans | Mended by |
|---|---|---|
| Alignment handed overflows to `solve` and `lstsq`, from attenuations of 3·10¹⁷ on. It then blamed the geometry | 23 | The survey, which precedes every fit, refuses attenuations over 10¹⁵ and names the cause |
| The views' agreement had a noise of exactly 0 on level frames, which ended in `ZeroDivisionError` | 9 | Such views count as sharing nothing |
| No nearly singular system | 0 | The roll's 2×2 system was the only one without a ridge or a check of its rank. It now needs a condition under 10¹² |

- **Not known:** whether the reported error was one of these. The cache's search for mixtures of slices, which factorised users' inputs, has been deleted meanwhile.
- **Test:** `tests/lamino/test_extreme_scans.py`.
