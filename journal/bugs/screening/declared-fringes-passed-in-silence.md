---
summary: Phase fringes spoilt a volume in silence, though the file declared the distance that makes them
status: open
release: 0.5.0
---

# Declared fringes passed in silence

- **Found by:** an independent review, run by a model. Mended where the file declares its energy, distance and pixel size.
- **How it showed:** A wide plate of grains, 50 mm before the detector, had several times the error of one in contact, and status 0.
- **Cause:** [The checks](../../decisions/instruments/fringes-or-noise.md) looked only for negative densities. Weaker fringes are the scan of a sample with dense rims, so no count proves them.
- **Fix:** The burden is reversed. If the declared wavelength times distance exceeds 0.15 binned square pixels, the volume is doubted unless the views rule fringes out.
  They do if their finest octave has under 4.5% of the power of that two octaves lower, beyond the noise. Two flats give the detector's blur. With fewer than three, nothing is ruled out.

We simulated 200 scans of 64 pixels at 5 to 150 mm, with δ/β of 10 to 300, and each again in contact. Fringes count as harmful from 1.5 times the error in contact.
Of the 128 with enough flats, these exceed the limit, whatever their distance. It was chosen on them:

| Limit | Harmful, of 81 | In contact, of 128 |
|---|---|---|
| 3% | 75 to 77 | 12 to 16 |
| 4% | 75 or 76 | 5 to 7 |
| 5% | 72 | 3 |

- **What failed:** The spectrum as proof, without a declaration. Fine grains level it too, and with one flat the fringes raise the estimate of the noise until nothing is left.
- **Cost:** About half of the scans whose declared fringes do little harm are doubted too, and so is any such file with one or two flats. The volume is kept.
- **Still open:** Files that declare nothing, arrays, and fringes that are weaker than the noise.
- **Tests:** `tests/recon/test_fringes_or_noise.py`, with an expected failure for a file that declares nothing.
