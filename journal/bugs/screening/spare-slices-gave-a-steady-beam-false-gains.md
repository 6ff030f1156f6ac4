---
summary: The beam's fit lets layers change freely, since tying them together feigned gains whenever the slab was thicker than the plate
status: fixed
release: 0.5.0
---

# Spare slices gave a steady beam false gains

- **Found by:** an independent review, run by a model, among the stated limits. That row called the gains harmless, but had looked only at the structure.
- **How it showed:** With `--slices all`, steady wide plates with a strip or large patches read up to 8% too light or too dense.
- **Cause:** [The fit](../../decisions/reading/fitting-the-beam.md) let layers differ only a tenth as readily as they changed together. A plate's parts were so spread over the whole slab, and what that left was mostly a cosine of twice the angle.
- **Fix:** Plain conjugate gradients. The tie had been chosen before the offsets were weighed against what the layers could feign, which now does its job.

Plates of 12 slices whose mean attenuation ends over 2% off, of 125 fresh ones. In brackets, over 5%:

| Slices | Steady: before | now | A decay: before | now | A lean: before | now |
|---|---|---|---|---|---|---|
| 12 | 0 | 0 | 1 | 0 | 4 | 1 |
| 24 | 8 | 0 | 9 | 3 | 26 (10) | 15 (4) |
| All | 37 (12) | 1 | 31 (10) | 1 | 53 (24) | 24 (7) |

With the true slab, half as many decays on arcs are asked about. Of 70 varied steady scans that either fit alters, none has its error from the truth raised by 1%.

- **Cost:** A lean under a straight decay is over 2% off in 54 of 172 full turns, against 46. One of 172 leans alone is now over 5% off.
  A retest by a model compared 252 scans with those before this and the fit of a lean beside a drift. 30 were better and 5 worse, by at most 2.1% of the density. Four of those have parts on both faces,
  and one of them is steady and in its true slab.
- **Failed, on 100 other plates:** Of the steady ones, 30 were wrong. Three times the iterations gave 31, and the best of three depths of the slab 30.
- **Earlier jobs:** One that a new job would not fit at all went on with its false gains. It now stops if they reach 2% of the attenuation.
- **Still open:** Small false gains remain in two of five such plates, with a note. Spare slices also let layers feign a lean, and so hide a true one.
- **Tests:** `test_spare_slices_give_a_steady_beam_no_false_gains`, and `tests/recon/test_earlier_solves.py`. The test of stripes and the beam compared two sortings of rounded counts, which alone differ by 1 to 2%.
  Its refilled scan is no longer rounded, and its limit fell from 2% to 0.5%.

**Since 0.6.0.** The beam is [fitted only if the user says that it changed](../../decisions/reading/asking-about-the-beam.md), so a steady one gets no gains.
