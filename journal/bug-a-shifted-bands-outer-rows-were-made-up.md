---
topic: Bugs
summary: A band that can't follow its vertical shifts stops the run, if the rows beside it matter
---

# A shifted band's outer rows were made up

**Found by.** Our own tests of options together.

**How it showed.** With stripe removal or gaps, vertical shifts spoilt a band's outer slices, with only a note.

**Cause.** Stripes and gaps belong to the detector's rows, so such a band can't follow its image, and its edge is repeated.

**Fix.** Nine views are read both ways. If the repeated rows change them by over 2%, beyond their noise, the run stops and names the remedies. Reading a margin through those corrections would avoid the stop, and was not built.

**Test.** `test_a_band_whose_outer_rows_would_be_made_up_stops` in `tests/recon/test_options_together.py`.
