---
summary: A resume or a change of length rounded the whole volume and dropped the rounding's debts, which moved faint features by up to 26%
status: fixed
release: 0.6.0
replaced: Its open cases, by [three-more-ways-to-drop-debts](three-more-ways-to-drop-debts.md)
---
# Stopped solves dropped their debts

**Found** by a model's independent test, between machines, with features of 300 millionths put on some 500 of the worst spots of bead plates.

| Case | A feature's change | Cause | Fix | After |
|---|---|---|---|---|
| A resume just before the last iteration | 25% | A fresh start rounded the whole volume, to 16 bits at most | It sends whole floats, except after the step from zero | 1.2% |
| `jobs finish` at 24 of 80 | 26% | The solves were made anew, so the early, coarse rounding was never repaid | They go on under the new length's limits | 2.9%; 8.3% on the worst plate |
| A resume and then an early end | 10.7% | A save holds no debts | Rounding is finer from a range of 12 between the densest and the faintest shade, in place of 20 | 3.8% |
| The same on other plates, ending at 36 | 29% | The same | The next row's | 9.1% on the hardest plates that keep the cache |
| A resume at 24 of 80, on thin plates at 45° with ranges of 13 to 24 | 24% | The same | Above 20° a range over 12 is solved exactly. Up to 11.5 the worst was 7.6%, and at 20° it was 1.5% | 0 |
| A resume at 24 of 80, beside beads 121 times as dense | 17% | The same, on a plate where the data term's last bit alone gives 10.0% | By default a range over 28 is solved exactly | 0 |

**What failed.** Twenty closing iterations in place of twelve gave 35%, since a dropped debt doesn't fade. On the last plate, rounding 200 times finer still gave 10.7%.

Ending a resumed solve at 60 at the soonest gave 7.6%. It was built and dropped, since a crash would then move an end that `jobs finish` has announced.

**The cause** was that a save holds no debts. Those rules only kept the default away from it, and a second test found 68% after a crash at a tilt of 60°.
A solve now [clears its debts before each save](../../decisions/reuse/clearing-debts-before-a-save.md). They had been so large because [dense parts overflowed their codes](dense-parts-overflowed-their-codes.md). With both cures the 29% became 3.3%.
[The limits on the range stay](steep-tilts-moved-faint-features.md), since such samples have no margin even without a resume.

Debts are still dropped without notice when an entry is damaged, at the regular fresh starts under a TV weight of 0.3, and by a solve that is lengthened in its last two iterations. Each is one step's rounding, which wide codes keep within four times its allowance.

**The cost.** Solder balls and dense markers now lose the cache between machines. A resume's first iteration sends twice the bytes.

**Tests.** `tests/engine/test_changed_length.py` and `test_debts.py`.
