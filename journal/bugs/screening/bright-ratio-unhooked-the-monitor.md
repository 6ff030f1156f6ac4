---
summary: --bright-ratio or separate flats mis-scaled a scan with a beam monitor
status: fixed
release: 0.5.0
---
# A given exposure ratio unhooked the monitor from the flats

**Found by** an independent test of reading scans, which a model ran.

**How it showed.** With a true monitor and a fall of 20%, a true `--bright-ratio` gave a sample in air 209% of its density, and a wide plate 128%. TIFF flats through `--flat-file-name` did the same to the plate.

**Cause.** The option also stood for "ignore the monitor's step from the flats", and so dropped the flats' readings and the check of that step. Flats without readings were given the projections' mean reading.

**Fix.** The option is only the exposures' ratio. The question about a doubtful step is answered with `--beam`. Flats without readings get those of the projections beside them: by their dates, by their own levels if they are from both ends, by the air, or else the start's. The digests of stored jobs are unchanged.

**A regression,** which an independent retest by a model found: nothing could override a false step behind a wide plate any more (39% of the density). With `--bright-ratio`, a step that no air confirms now stops the run, and `--beam` settles it.

**Tests.** `tests/scans/test_monitor.py`. Two older tests asserted the option's second meaning, and now assert the new one.
