---
summary: Dead rows beside a band were solved as sample wherever a view's shift brought them in; all rows in reach are now searched
status: fixed
release: 0.7.0
---

# Dead rows beside a band were solved as sample

- **Found by:** an independent review, which a model ran, for `--align`. Reproducing it showed the same under given shifts.
- **How it showed:** A band of 24 rows bobbed by up to four, and rows beside it had died after the flats. Its end slices were 15 to 59 times off, with status 0. One such scan was told that its camera lay on its side.
- **Cause:** Only the rows that the *median* given shift brings in were searched, and only for blocks that are dead throughout.
- **Fix:** All rows that any given or found shift can reach are searched, also for blocks that die in mid-scan (`checks/screening/beside_band.py`).
  A sharp dark block is asked about only in the rows that the median shift brings in, as before. Further off it counts as dead unasked: if it is an opaque holder, it moves with the sample and never enters the band.
  Asking there would stop every aligned band that was chosen to leave its holder out.

| Dead rows, by backprojection | Worst slice before: given, aligned | Now |
|---|---|---|
| One | 59 and 39 times | 11 and 8% |
| Four | 16 and 34 times, or a false stop | 16 to 37% |
| Four, in half of the views | 17 and 31 times | 37 and 23% |

- **What is left** is the error of filling a gap that two views in five have in those slices. It equals that of a gap that the detector marks, and a note names the pixels.
- **Cost:** A band with vertical shifts or `--align` reads about 7 more frames of its rows, or 20 in a small scan. No sound scan is newly stopped.
- **Tests:** those of dead rows and of an opaque holder in `tests/recon/volumes/test_options_together.py`.
