---
summary: Air must have noise and no moving texture, and the command looks at every view of phase
status: stands
release: 0.7.0
---

# Evidence for air, and for sound views

**The problem.** [Levelling](levelling-phase.md) took whatever was flat for air, and looked for faults in four views. Padding, light plates and media passed, and so did jumps of a turn.

**The method.** Simulated scans of 128×96 pixels and 12 to 200 views, as complex, wrapped or unwrapped phase. The prepared views were compared with the true line integrals.

| Scans | 0.6.0 | Now |
|---|---|---|
| 144 sound ones in air or wide, with six kinds of noise: stopped | 4 | the same 4 |
| Of those, wrong | 10, all light plates beside a bead | 0 |
| 36 wide plates beside a bead: taken for air | 36 | 0 |
| 24 even media with pores: taken for air | 20 | 0; 14 are asked for the sign |
| 200 sound ones with spikes, halos, cloudy air, gaps or few views: stopped | 5 | the same 5, and 1 more is relative |
| 20 whose air holds a slowly drifting artefact: stopped | 0 | 16, for the sign; `--air` settles it |
| 104 with rims, jumps, codes or markers: wrong | 70 | 0 |
| 24 with views of smooth nonsense: wrong | 21 | 5, all wide, with 60 views |

## A texture that turns

| Test of the cells at the sides | Wide plates beside a bead that passed, of 36 |
|---|---|
| Neighbouring views correlate | 12. Between 60 views a grain leaves its cell |
| The same at the best shift of up to 6 cells, in four parts of each side, against distant views | 1, with sparse grains |
| The same in all flat cells, and not only in the quietest | 0 |

Distant views give the spread by chance, so noise may be smooth. The views must be levelled on the quietest cells: a pillar's faint edge otherwise tilts the plane, smoothly in angle, and that passed for a texture.

**Not done:** telling a drifting artefact from a texture by the direction in which it moves. An untilted sample's texture moves both ways at once, and relative densities are the safe mistake.

## Hollows

Nothing is lighter than air, so a hollow below the sides shows a medium. Judging it by the peak repeated the first mistake, since a bead hides faint pores, and it took one dense sample's halo for a hollow.
A hollow now has to be deeper than the noise and a fifth of the matter within three cells. All 12 media with a bead and pores are then relative, and no sample with a halo is.

## Jumps

A jump is a step within 0.6 radians of whole turns, in an otherwise even slope. A face that is seen edge on may cast one, so a view is cleared if it fits its neighbours better as it is than unwrapped anew.
Such views are not mended in silence: that would be a guess, and would change the frames of a resumed job.

Shifting wrapped phase spreads each jump over several pixels. Unwrapping the whole frame anew then made neighbours differ more (3.9 against 2.6), and the turns of a binned copy far less (0.31).
That alone stopped 14 of 24 sound scans of steep structure, whose differences also shrink once they are wrapped. They grow less alike, though, and shifted scans more so. Both conditions together stopped none of those, and all 24 shifted ones.

## Failed views

Comparing each view with the median of eight neighbours stopped 13 sound scans, at the ends, where the neighbours lie to one side.
Now the views are cut into runs wherever two neighbours are far less alike than usual, and a short run is spoilt if it resembles no view nearby. The residual after the solve was not used, since it comes too late to ask.

## A fixed ramp in phase that is given as attenuation

Over a whole turn a tilted wedge slopes every way, so an even slope in the mean view is no matter. That found 77 more of 131 ramps of 0.3, and 49 of 131 ramps of 0.1. The rest lie on domes, edges and beads, whose mean view is no plane.
It stopped 1 of 181 sound scans, a wide block that was thicker than the frame shows. A ramp that drifts is much like a turning wedge, and still passes.

**Cost.** The command unwraps every view once more: 13 core-seconds in place of 1.1 for 400 views of 1024×768.

**Tests.** `tests/scans/test_phase_views.py`, `tests/scans/test_raw_phase.py`.
