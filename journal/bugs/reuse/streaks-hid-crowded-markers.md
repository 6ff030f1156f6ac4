---
summary: In a short solve, or without the floor at zero, crowded markers never counted as a dense part
status: fixed
release: 0.3.0
replaced: Its fix, by [one-rule](../../decisions/reuse/one-rule.md)
---

# In a short solve, or without the floor at zero, crowded markers never counted as a dense part

- **Found by:** an independent retest of the fix for dense markers, run by a model.
- **How it showed:** With `--allow-negative`, or up to 20 iterations, faint contrast beside 25 to 400 markers on a limited arc ended 17 to 230% off. Drift stayed under 0.2%.
  In our own search, 35 of about 840 such scans were over 10%, many without a single hit.
- **Cause:** A dim part counted only from iteration 20, which a short solve never reaches, and only if it was under 0.3 of the ordinary level. The markers' streaks keep it
  above that until they clear, and without the floor they never do.
- **Fix:** A short solve is judged by its last inputs. The limit is 0.6 in solves of up to 40 iterations, and 1 without the floor (`error_limits.dimmest`).
  The limits were chosen on the traces of 1,360 random scans of 64 to 256 pixels, where they leave 5.7% at worst. Without the floor, 0.88 left 42%.
- **Later:** the retest of this fix found 12 to 49% with `--weighting 0`, where blur clears too late. A weak weighting now has the limit of 1 too. Of 500 such scans
  that leaves 3.3% at worst, and none of the 88 ordinary ones that fill the view loses a hit.
- **Wrong guess:** that counting from an earlier iteration would do. It caught no more.
- **Cost:** With the floor, none on the ordinary scans of that search but one narrow sample. Without it, samples that are narrower than the detector lose their few hits, and so does the
  phantom of particles from 256 pixels on: it repeats 20 to 30 iterations. Chip and tissue keep 61 to 66%.
- **Test:** `test_markers_count_although_their_streaks_never_clear`.
