---
topic: Bugs
summary: Under a TV weight of 10, a cached solve of a noisy scan changes faint features by up to 35%, which is still open
---

# Strong TV moves faint features

- **Found by:** an independent test of [the one low limit](one-low-limit.md), which a model ran.
- **How it showed:** At `--tv-weight 10`, 200 photons and 160 iterations, 1 to 3 of 100 features of 300 millionths changed by over 10%, in each of six scans. The worst changed by 35%, against 4.2% at weight 1.
- **Cause:** Not the hits. On a like scan, patches moved by 228 millionths, and by 227 at tolerance 0. A last bit of the frames moved the exact solve by 13, 61, 107 and 187 at weights 1, 3, 5 and 10.
  The 16 bits of TV's dual may set that floor; this is inferred, not shown.
- **Fix:** None was tried. Such scans could be solved exactly, or the dual be finer.
- **Test:** `test_they_keep_it_in_a_noisy_scan_under_any_usual_weight`, an expected failure at weight 10: 30%, against 0.2% at weight 1.
