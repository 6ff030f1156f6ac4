---
summary: Saturated air was taken for a detector gap, and one overexposed frame or pixel misled screening
status: fixed
release: 0.3.0
---

# Saturated air was taken for a detector gap, and one overexposed frame or pixel misled screening

Found by the independent test of clients and files, run by a model.

| How it showed | Cause | Fix |
|---|---|---|
| 18% of the pixels clipped: exit 0, and a volume 38% off | Any fixed value at the type's maximum marked a gap, which the saturation check skips | It is a ceiling if the flats times the declared exposure pass it, or if the pixels beside it come within 5% |
| One overexposed frame of 120 stopped the run as "20% saturated" | Five sampled frames were pooled before any was judged | If frames are left out, the check is made again on 15 that were kept |
| One overflowed pixel left out nine sound flats as "no beam" | The brightest flat was the measure | Levels skip the overflow marks of 32-bit counters, and a clipped or wild flat is left out first |

An overflow in one projection also made the values look like phase, and so switched off the search for a changing beam.

**Cost.** None for sound scans.

**Tests.** tests/scans/test_screening_pixels.py.
