---
summary: Faults of the beam, the exposure or the references give a wrong volume that no screening can find
status: open
release: 0.3.0
---

# Faults of the beam, the exposure or the references give a wrong volume that no screening can find

Listed by the manual, and still open.

| Fault | The sound scan with the same frames |
|---|---|
| Without air: a wrong exposure, a false step of the monitor, or flats from the end | Another thickness of sheet: an absorber thins Poisson counts just as a weaker beam does |
| A beam that changes as a turning plate would | That plate |
| A beam that is steadily 4% weaker than the flats', which reads 0.90 of the density under `--slices all` | The sample in a wide sheet that absorbs 4%. Taking that for air erased two thirds of the contrast of a true plate's voids |
| Counts of an even beam, scaled to 0–1 | The sample in a sheet |
| Transmission of a sheet, given as attenuation | A sheet with voids for grains. Only the noise's slope differs, which read noise shifts |
| An even light in every dark | A detector with more dark current, which the flats and projections have too |

Tests build the pairs of the first three rows from different samples, and find the same counts in every pixel. To mend or stop the one is to alter or stop the other.

Rows without light are likewise both dead rows and a wide foil that is opaque edge-on, and dead columns in the middle of a photon counter are also a rod. The run now [asks about both](../../decisions/reading/told-which-pixels-are-bad.md).

**Tests.** tests/scans/test_screening_limits.py, where all are expected to fail.

**Cost.** None, since nothing was changed.

## Asking about a steadily weaker beam

- **Found by:** an independent review, which a model ran: what the frames can't settle can still be asked.
- **Fix, in part:** A job asks if its clearest patches stand still at an attenuation of 0.01 to 0.1, and the pixels outside the sample's outline have that level too. `--beam steady` answers for a sheet, and `--air` with `--beam changing` for a weaker beam.
- **Gain:** Under a beam of 96%, 143 of 240 scans passed, and now 69. Of the same scans under the flats' beam, 147 pass, as before. A sample on a thin, plain sheet is asked about, since it has the same frames.
- **What failed:** The patches alone. Those at the rim of a round disc stand still at 3%, which stopped a sound scan in true air.
- **Still open:** Samples that leave no still patch or too few clear pixels, and beams that are over a tenth weaker, which is the shade of an ordinary plate.
  Undated flats are not asked about either: no option could answer, and dating them in the file does.
- **Test:** `test_a_steadily_weaker_beam_is_asked_about` in `tests/scans/test_screening_beam_evidence.py`.
