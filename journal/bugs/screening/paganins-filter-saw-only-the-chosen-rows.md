---
summary: A band is read with the rows that its phase filter reaches
status: fixed
release: 0.5.0
---

# Paganin's filter saw only the chosen rows

**Found by.** An independent test of scans and instruments, which a model ran.

**How it showed.** Eight rows, chosen with `--start-row` and `--end-row`, gave slices 38% off with status 0. The whole frame gave 2%.

**Cause.** Frames were cropped before the filter, which then mirrored the band.

**Fix.** `Scan.read_raw` and the references include the rows within the filter's reach, as far as the beam lights them, and the preparer crops afterwards. The band is now 2% off. It costs reading up to eight filter lengths more on each side. Screening still sees only the chosen rows.

Vertical shifts repeated a band's edge for the same reason, or were refused. The band now follows its image by whole rows. Stripe removal and gaps need the detector's own rows, so with those the edge is still repeated, and the run says so. We tried following the image with stripe removal too, on eight scans. Under faint stripes the outer slices went from 40% to 20% off. Under strong ones they didn't gain, and the inner slices went from 21% to 38%, so it was not kept.

**Test.** `tests/recon/volumes/test_options_together.py`.
