---
topic: Bugs
summary: A noisy scan's volume has a haze in the air and too high a mean
---

# Noise turns into mass

- **Found by:** an independent review, run by a model. Still open.
- **Cause:** We had blamed the floor alone. But the logarithm of N photons is also 1/(2N) too high on average, and that is the larger part.

These are a chip's mean densities over the true one, at 25 photons and 64 pixels, with the volume's error in brackets. Grains and tissue are alike.

| Attenuation | The frames' own mean | The volume | Without the floor | With the floor's excess taken from the frames |
|---|---|---|---|---|
| 0.8 | 1.18 | 1.28 (0.59) | 1.14 (0.71) | 1.19 (0.58) |
| 0.2 | 1.61 | 2.02 (1.43) | 1.43 (2.09) | 1.69 (1.33) |
| 0.05 | 3.37 | 5.30 (4.80) | 2.64 (7.95) | 3.75 (4.12) |

- **What failed:** Leaving the floor out raises the error by 20 to 65%. Taking a uniform volume's shadow from the frames, until the masses agree, needs three more solves,
  and lowers the sample's own density from 0.97 to 0.85 of the truth at an attenuation of 0.2.
- **Not tried:** Adding half a photon before the logarithm. It needs the detector's gain, which the flats could give.
- **Test:** `tests/lamino/test_haze.py`, with an expected failure.
