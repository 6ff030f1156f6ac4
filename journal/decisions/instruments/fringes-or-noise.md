---
summary: A volume that fits only the dark half of the detail is doubted, and three checks no longer take noise for a fault
status: stands
release: 0.4.0
---
# Fringes or noise

[Many fringed scans passed](../../bugs/screening/fringed-scans-passed-in-silence.md), and some sound, noisy ones were flagged. The checks' inputs were kept from solves of simulated scans of 64 or 96 pixels:
the phantoms, grains, fibres, foams and matrices. The limits were chosen on 250 fringed scans and 1,010 without fringes, many with 25 photons, dim flats, stripes,
jitter, a hardened beam or an axis 0.7 columns off. None of those 1,010 is doubted now, where 10 were. On fresh seeds:

| | Of | Before | Now |
|---|---|---|---|
| Fringed with an error over 1, and passed | 101 | 38 | 21 |
| Those among them with an error over 2 | | 13 | 2 |
| Fringed with an error under 1, and doubted | 86 | 7 | 11 |
| Sound, and doubted | 189 | 3 | 0 |
| Sound, and taken for a negative sample | 189 | 10 | 0 |
| Steady, and told to pass `--align` | 126 | 5 | 0 |
| With jitter of 0.5 or 1, and told so | 63 | 40 | 36 |

## Fringes under the open beam

They still need negative densities. A volume with a floor fits their dark halves, so its residual is one-sided: the mean is 0.35 to 0.9 of the scatter.
Noise gives up to 0.46, so the scatter must exceed the noise. Dim flats give up to 3, but leave under a quarter of the data's scatter. Jitter and a wrong axis
give up to 0.56, but their views disagree, which no fringed scan's did. The check uses the misfit's own pixels, and costs nothing.

Asking whether a phase filter makes the coarse solve fit better was not built: the binned copy of a large scan has no fringes, and any smoothing makes noise fit better too.

**A trial phase filter failed.** Paganin's filter of 1, 2 and 4 pixels was tried on the views of 480 harmfully fringed scans and 796 in contact, most of them of fine grains, fibres or pores.
Each measure's limit was put just above that of every sound scan:

| What the filter changes | Harmful scans found |
|---|---|
| The dark tail over the bright one | 87 |
| The detail's skew | 5 |
| The gradient's sparsity, the variance, or the height over a floor | 0 |

With a level spectrum as a second condition, the first found 19 of the 175 that a whole run passes when nothing is declared. A limit that found 50 doubted 19 of 400 sound scans.
Overlapping fringes are nearly Gaussian, as overlapping grains are, and a filter then changes both alike. A ninth of the cases was not worth another threshold.

**What still passes**

- Eight of the 21 are wide, tilted plates. On the first seeds, their residuals' mean was mostly 0.06 to 0.23 of the scatter, and that of sound fine grains up to 0.42. No limit divides them.
  Fringes that need no negative density are exactly the scan of a sample with dense rims.
- Eight have one flat, so that the noise is known only from above, and the fringes raise that bound.
- Five others miss one of the limits.

## False flags

| Flag | Cause | Now |
|---|---|---|
| The floor emptied a layer | Grains and fibres leave air in every slice: their shares of zeros differ by at most 0.46, and an emptied plate's by 1 | A doubt needs a difference of two thirds, and otherwise it is a notice. The 11 fringed scans that it had doubted also outshine the beam |
| A negative sample | A scintillator hides noise from neighbouring pixels | The noise between views counts too. At 2, 2.5 and 3 times it, 4, 1 and 0 of the 23 false stops remain. At 3, 9 of 753 negated scans pass, in place of 7 |
| Pass `--align` | The volume's own noise makes views disagree by up to 2.4 times chance | It takes 3 times. Two steady scans among the 1,010 still get it, where 21 did. A scan with too few rows to align never does |

Judging the floor's excess by the residual's scatter or the frames' noise failed: sound grains at 10° exceed the emptied plate in both.
8 of the 189 sound scans get the floor's notice, which truly says that the volume is denser than the scan allows.

**Tests.** `tests/recon/volumes/test_fringes_or_noise.py`.
