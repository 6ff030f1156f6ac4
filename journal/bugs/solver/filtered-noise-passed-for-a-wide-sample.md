---
summary: Noisy phase-filtered air passes for a wide sample, but mending that left the densities as they were
status: open
release: 0.5.0
---

# Filtered noise passed for a wide sample

- **Found by:** suspected in an independent test of scans, run by a model, whose samples read 13 to 34% too dense. **Open.**
- **How it showed:** Behind Paganin's filter, 16 of 16 faint samples in air, at 50 or 300 photons, were taken to leave the detector.
- **Cause:** The rim's noise is measured between lines that are 4 pixels apart, and the filter reaches further.
- **Tried and undone:** Scaling that noise by what the filter makes of white noise, up to what the air's negative values show. Then all of 8 other samples in air fitted, and 16 wide ones stayed wide.
  But tilted ones still read 11 to 13% too dense, and untilted ones went from within 2% to 3 to 8% too dense. So the false width is not the excess's cause; the floor's haze probably is.
- **The most that any cure could gain:** We told the solver that 24 further samples in air fit, at 50 to 3,000 photons. The survey had cut 23 of them. Against a scan without noise, the error of the tilted ones
  fell from 0.33 to 0.30 on average, and that of the untilted ones rose from 0.24 to 0.27. The margin's fit takes up some of the haze. So a cure would leave the volumes no better, and could miss a faint wide sample.
  What remains is a larger grid and, untilted, a false note on the density.
- **Tried again, with propagated scans:** The rim's noise from how far it goes below zero, capped by the filter's exact gain for white noise. All 18 samples in air then fitted, where 16 had been cut.
  But 11 of 36 truly wide ones were then missed, at 50 and 300 photons. None of those in air is asked for its width. Nor does [propagating in the kernel](../../decisions/instruments/propagation-in-the-kernel.md) help.
- **Test:** `tests/lamino/test_filtered_air.py`, an expected failure.
