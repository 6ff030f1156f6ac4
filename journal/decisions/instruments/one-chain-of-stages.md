---
summary: Every reader passes frames through one chain of stages, in which shifts are Fourier phases and Paganin's filter comes before the logarithm
status: stands
release: 0.4.0
---

# One chain of stages

Five files each undid the roll, so shifts would have had to be added five times, and a reader that was forgotten would have examined another scan than was solved.

**The chain** (`stages/chain.py`) works on plain arrays, and each stage states its scratch, which a test holds against `tracemalloc`. It has two halves, because stripes and gaps
belong to the detector's pixels and must be treated before anything moves. The geometry's checks still turn their small copies themselves, since they try many rolls.

Errors are on the wide boards of 192 columns, where a steady stage gives 0.237.

| Choice | Instead of | Why |
|---|---|---|
| Shifts move the frame: whole pixels by indexing, fractions by FFT | Phases on the solver's spectra, which would be free | The margin's fill, the checks, the gaps and the trials all need placed frames. Error 0.242 at 1.3 pixels, and 0.246 for shifts of up to 10 |
| The same | Splines | They blur by an amount that depends on the fraction, and so change the noise from which TV's weight is taken |
| Paganin's filter after binning, by cosine transform | Before binning, or with padding | It is linear in the transmission, and mirroring needs no padding. 0.374 at 50 mm, against 0.38 by hand |
| Found shifts are stored with the settled geometry | Finding them again on resuming | The saves fit no others |

With the filter, only a pixel above four times the open beam can be hot. At 100 mm, 763 sound pixels had been "repaired", and now none are.
That still took up to 19,600 foci for hot pixels at 150 to 300 mm, so the limit also rises with each frame's own fringes.
