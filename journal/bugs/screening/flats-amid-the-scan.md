---
summary: Flats taken amid a scan, or averaged over it, mis-scaled every view
status: fixed
release: 0.5.0
---
# Flats from mid-scan were taken for the start's

**Found by** an independent test of reading scans, which a model ran.

**How it showed.** With flats every 90° and a beam that fell by 10%, a TIFF folder or Data Exchange file gave 155% of the density, and NXtomo 100%. So did one averaged flat, and frames that had been divided by one.

**Cause.** Only an image key dated flats. Undated ones could lie only at the scan's ends. Air that matched the mean flat in mid-scan was taken for a light plate, and the beam was pinned to 100% at an end.

**Fix.** A counter that runs through the TIFF names dates them, and so does `theta_white`. Undated flats at three levels or more may lie evenly over the scan, if the projections fit that best. Air keeps its own level if it passes through every flat's and begins or ends as they do, or if a lone flat matches its mean. Air is also followed wherever it strays from the flats' line by more than its noise and 0.25%.

**A first attempt** only spread the undated groups evenly. That left uneven ones up to 19% off, though air was in view. A second let air overrule exact flats, because a trace of the sample put its level 0.25% off. So air is now matched to the flats at one end before they are compared.

**Two regressions,** which an independent retest by a model found. Fifty flats taken in one go under a decay were spread over the scan (119% to 174% of the density). Now only leaps of 0.5% part them, and such a group's nearer end gives the beam. And newly dated flats overruled the air after a top-up (80%). Air now keeps its level with dated flats too, and is never left brighter than the beam.

**Three more,** from a later independent test and a review, which models ran. `flat_before`, `flat_mid` and `flat_after` were spread over the scan in the order of their names, so a wide plate's beam was 6% off. Such words now date the flats, also in files of many frames, unless they are part of a sample's name (a retest by a model got 1.47 times the density from `rock_after_heating`); sorting the files otherwise would have changed the digest by which saved jobs are known. And a flat at every view's angle was taken for a writer's copy of the angles, which left the beam 10% off. Flats from just before the scan, on a stage that already spun, were dated at its end (1.29 times the density), so one short arc of angles now dates nothing.

**What is left.** A lone flat from the scan's end, behind a plain plate that absorbs half of the beam's fall, gives the counts of air and a mean flat. It is now read as that. Behind a wide sample, undated groups at uneven times are misplaced.

**Tests.** `tests/scans/test_flat_dates.py`.

**The dates were not part of a request,** as that test also found: a batch skipped a scan whose flats had been renumbered (0.53 of the density). Putting them in the id would orphan every stored job and batch, so volumes carry them as a label. A batch compares it, and a resumed job is held against a new reading (`tests/recon/command/test_same_request.py`).
