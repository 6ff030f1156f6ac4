---
summary: A file that declared a near source was solved as if its beam were parallel
status: fixed
release: 0.6.0
---

# A cone beam was solved as parallel

**Found by** a review by a model. A source at 2.1 widths of the view gave five times the error, with no note.

**Cause.** The source's distance was not read, and the manual never said that the beam must be parallel.

**Fix.** The distance is read from any `NXsource` or group `source`, as a field or as a translation along the beam. A point at the rim of a view W pixels wide moves by W² / 8R for a source at R pixels. Over a quarter of a binned pixel, the run stops.

| That displacement, in pixels | 0.1 | 0.25 | 0.5 | 1 |
|---|---|---|---|---|
| Change of a volume of sharp balls, 1.5 to 4 pixels in radius: a full turn at 20° | 1.3% | 3.1% | 6.1% | 13% |
| The same, on an untilted half turn | 2.7% | 6.3% | 12% | 24% |

A limit of 0.1 would stop ordinary beamlines: 2,560 pixels of 6.5 µm at 25 m give 0.21. Declared turns and translations are let pass up to 0.4.

Without a pixel size or units the displacement is unknown. A source within 5 m, or a magnification over 1.1, then stops the run. A distance of 0 is a writer's placeholder.

**Not seen.** A cone beam in TIFF files, or in a file that doesn't declare it. The manual now says so.

**Tests.** `tests/scans/test_near_source.py`.
