---
summary: The roll is also sought in views that keep their mean, which can refute a half turn's false axis too
status: open
release: 0.5.0
---

# Rolls were missed, and `auto` took an axis 10 columns off

- **Found by:** our own measurements. An independent review, run by a model, counted them as wrong answers. Partly mended.
- **How it showed:** Of 280 scans with a roll of 0.8° to 3°, 74 got a wrong roll or axis. A foil that is edge-on at an untilted half turn's ends moved the axis by 10 columns.
- **Cause:** Views are compared without their mean, which holds the detector's flaws. But it holds a round outline too, and over an arc it leaves a ghost in every view.
- **Fix:** Once the axis is known, the roll is sought again in whole views. It must gain more than noise, more than it gains about wrong axes, and not harm what moves.
  A half turn's ends don't show an axis that they contradict with their mean left in; the centre of mass then decides, or the run asks.

| Other seeds than the rule was chosen on | Before | Now |
|---|---|---|
| 50 rolled plain shapes: a wrong roll or axis | 19 | 6 |
| 150 rolled textured, opaque or moving samples: the same | 31 | 31 |
| 450 upright scans, 200 of them with slanting stripes that stand still: a false roll | 2 | 2 |
| 685 upright arcs, mostly with an opaque part: asked about a false roll | 5 | 6 |
| The same: an axis 10 columns off; 0.7 to 1.5 off | 2; 4 | 0; 4 |

**What failed**

- The held-out misfit of small solves under four rolls. On 52 missed rolls its median error was 0.72°, against 0.24° in whole views.
- An error from leaving out bands of frequencies. The agreement is jagged, so false rolls of 2° lay ten such errors from zero.
- The first limit asked about a false roll in 15 of those arcs. The gain must now be half as large again over an arc, and rods and drifting plates are left as they were. Those three changes were made on the seeds above.
- Waiving the veto where an arc already had a roll. An independent retest by a model found that still stripes then turned a right 1.5° into 0.82°.
- A mere veto on a full turn. In the same retest, nearly upright stripes gave 2 of 170 scans a false roll in silence. What moves must now gain there too. The table is from before these two changes.

## A veto by luck, which depended on the processor

A roll of 2° in a plain shape was found on some machines and missed on others. The first guess was AVX-512, but it was missed with AVX2 kernels too, and found with SSE.
Whole views showed it beyond doubt (agreement 0.96 against 0.81). What moves then vetoed it, with 0.075 upright against 0.065 rolled.
Those were each the best of all axes, at columns 77 and 46, where the axis is 81. So two lucky peaks were compared, and rounding chose the winner.

The veto now reads the agreement about the known axis. The roll is found with SSE, AVX2 and AVX-512 kernels, and none of 480 fresh verdicts changed, half of them on rolled scans.

## What is left

**Still open.** A ball, 25 photons, a tilted axis near the edge, or an untilted arc of under 180° can hide a roll. A found roll is now [asked about](../../decisions/geometry/the-roll-is-told.md), and an arc's axis is [refined by a residual](../../decisions/geometry/axis-by-residual.md).

**Cost.** About ten more comparisons. **Tests.** The last in `tests/lamino/test_axis_and_roll.py`, and `test_auto_accepts_no_false_axis` in `tests/recon/volumes/test_arcs.py`.

**Noise feigned a roll in whole views.** An independent tester, a model, saw a faint plate asked about a roll of 2.6°, which 0.5.0 had used in silence. It took 11 of 150 such plates, always at about 3° and of either sign.
The agreement has a shallow dip at 0, so both sides gain. The search without the mean already tried the opposite lean; this one didn't. Asking that the opposite lean be merely worse than none left 3. It must now lose as much as the roll gains, which leaves none. A true roll's peak loses three times as much there.
