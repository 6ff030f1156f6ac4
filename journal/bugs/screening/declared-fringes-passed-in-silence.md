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

## Asking where nothing is declared

The same ratio is no proof, but it is a reason to ask. `--propagation-distance 0` answers that the scan was in contact. Of 120 fresh scans, each with and without propagation, these are asked or doubted:

| Limit | Harmful, of 73 | Mild, of 47 | In contact, of 120 |
|---|---|---|---|
| None, as before: only light above the open beam | 10 | | 0 |
| 4.5%, as for a declared distance | 60 | 21 | 10 |
| 7% | 55 | 16 | 6 |
| **10%** | 51 | 10 | 1 |
| 15% | 39 | 9 | 0 |

The checks after the solve doubt some more. A measured tooth has 0.07%. The room for noise went from 1.2 to 1.5 times its power, since pure noise in a small scan exceeded the first.

- **Still open:** Arrays, fringes that are weaker than the noise, and those of a scan with few views and no flats.
- **Tests:** `tests/recon/volumes/test_fringes_or_noise.py`, with an expected failure for normalised frames.
