---
summary: A beam that sagged, or fell in an S, was taken for a leaning plate
status: replaced
release: 0.3.0
replaced: By [fitting-the-beam](../../decisions/reading/fitting-the-beam.md)
---

# A beam that sagged, or fell in an S, was taken for a leaning plate

**Found by** an independent retest of the scans, by a model. Behind a level, wide plate, a sag of 10% made the density 22% high, with no notice.

**Cause.** [The fix for leaning plates](a-leaning-plate-taken-for-the-beam.md) let the lean win even if it fitted 1.3 times worse than a beam. A sag is near cos θ, and an S is a line plus sin θ.

**Fix.** Over more than 200°, where the two explanations give different beams, the lean must fit twice as well as a parabola, and no S may fit. If the parabola fits better, the beam is followed.
Otherwise the run asks for `--beam`, even with flats at both ends.

**What failed.** Comparing an S's misfit with the lean's: a lean with a decay fits a true S better than a few fixed S curves do. The S is now held against the gap between the two beams.

**Result.** On a part of the retest's simulated scans that includes all its regressions, 54 wrong ones now ask, 13 are closer to the truth, 4 right ones ask and 1 is worse (a lean with a rising beam, over 270°).
The thresholds were chosen on these scans. Of 600 other scans with decays, 15 now ask, 13 of which were over 1% wrong, and none is worse.

**Cost.** Of 250 leaning plates with a steady or decaying beam, 17 that were right now ask, mostly over 270°. None became wrong. With both a lean and a decay, neither answer may be right.

**Still open.** 16 of those scans remain worse than before leans were fitted. 12 have a bell-shaped sag, which gives the same brightness as a lean. `--beam changing` doesn't help them. A 10% sag with 1% flicker, between NXtomo's flats, is left in as it was before.

**Tests.** `test_a_beam_that_is_like_a_lean_is_asked_about`. `test_a_sag_that_is_a_cosine_is_not_left_in` is expected to fail.

A last retest, run by a model, found that `--no-checks` takes the beam for steady wherever the run would now ask. Nine volumes under a changing beam were then far worse than before, with errors of up to 103%.
`--beam changing` restores them. We left that as it is, since an unchecked run corrects nothing that is unproven.
