---
summary: Features far under the noise changed by over 10%, through ringing, early hits and the narrow state; such scans now get lower limits
status: fixed
release: 0.4.0
---

# Features far under the noise

## The problem

With the cache, 0.15% features in a plain disc at 1,000 photons changed by up to 45% of their contrast. So did light features beside markers of 10,000 times
at 2,000 photons (79%), and inside a shell on an arc of 130° (26%). The exact solve shows none of them. What is measured there is clutter, up to 50 times the
true contrast, and a feature fails where that clutter happens to cancel.

So one scan's worst feature says little. I filtered the whole difference from the exact volume with the contrast's own ball and shell, and took its root mean square
over the plain matter. **R** below is that over the same of the exact volume, in units of 1e-5. A feature fails with a chance of about R / 2,000.

## Where the errors come from

| R, with only | Disc | Six markers | Shell |
|---|---|---|---|
| An exact solve's data term changed by one float32 step | 1 | 0.4 | 0.2 |
| Hits | 89 | 21 | 62 |
| Rounding over sockets | 29 | 5 | 33 |
| The narrow state | 113 | 218 | 66 |

The first row is the floor: it changed these scans' worst features by 0.0 to 0.5%. So the failures were ours, and all three causes had to fall.

- **Hits make stiff modes ring.** The error's spectrum lies on the surface of the missing cone. Every tilted plane has modes of gain 0.35 to 0.5, which a life of three
  can't hold, so the rule rides the edge of stability. Hits in the last 20 iterations gave the disc 85, and any earlier 20 about 24.
- **Hits in the first ten iterations** gave the markers 16 of their 21, for 2 points of hits. The floor at zero keeps those errors.
- **The narrow state,** emulated part by part: the dual's ten bits gave the disc 105, in proportion to the noise. The volume's 16 bits gave the markers 220, because a marker
  sets its line's unit and small changes then round to nothing. The momentum's eight bits stick likewise.

## What was done

| Change | Gain by itself |
|---|---|
| A hit counts for more in the first six and the last ten iterations, and the limit from the step goes by the gain squared | 1.5 times less error for the same hits. Ordinary scans got that back as hits, and clean ones gained 3 points |
| A solve of under 80 iterations counts as the end of one of 80 | Half the error in 20 iterations, for 8 points |
| The limit follows the features that the views show, if those are faint: a scan of nothing else was made for what lies under the noise | The disc: R 150 → 20, hits 48 → 16% |
| Between grains, a body is taken to be there unless the clear rays rule it out. The limit then follows the square of the noise | 16 marker scans: a feature's chance to fail 3.4 → 0.02%, hits 23 → 2% |
| Arcs that lack directions get the plain body's limit, and untilted ones 0.15 of it | The shell: 26 → 3%, hits 31 → 12% |
| A wide state for all of these, without a tilt, and under `--detector-blur` | An independent test had found 59% beside small untilted markers, and 34% and a drift of 1.3% under blur |

Each 6 points of hits divide the error by about e, whatever is tuned. So one limit that is safe for every sample would cost every scan a third of its hits, and the
scans at risk had to be told apart. That adds constants, where I had hoped to remove some.

## What failed

All but the last two ran in an emulation of the plane stage, on five to eleven scans.

| Idea | Result |
|---|---|
| Taking back 1.5 times the last lead, which needs no memory | A third of the error in a model of one mode, but stable only to a gain of 0.35, not 0.45. On scans: 6 points fewer hits for the same error |
| Taking back only a part of it | Stable further: 2 points more, and 1.3 times the error |
| A second-order lead; repaying the lag exactly, or at once; lives planned at the miss | None left the same curve of error against hits |
| Fixed patterns of lives that are stable for the plane's stiffest mode | No ringing, but 23 to 31% of hits untilted, at more error than the rule's |
| Neighbouring planes taking turns, by error diffusion | 1 point stacked, none streamed |
| Judging the bend in the answers | The same curve |
| A search over 17 constants | The 1.5 above, nearly all from the two ends |
| Error diffusion in the dual | 1.5 times. A dither for the volume and the momentum gave 3 to 6 times beside markers, but doubles their largest error, and such scans are now wide |
| A limit in proportion to the noise between grains, which kept 20% of hits | 2 of 80 fresh scans failed, by 21 and 39% |
| A least limit for dense markers, which would also give grains in a halo hits | At 22% of hits, three of 40 scans passed 5% |

## Scans that lost their hits needlessly

- A phase filter's tail passed for a light part, and its smooth noise for gaps. The shades now skip two lengths of the tail, and take the air's level from its deepest
  negative patch. Filtered bodies in air went from 6–13% to 50–55% of hits. Measuring before the filter fails on real fringes, which outweigh the attenuation.
- The blur between crowded grains passed for a body. The rays further off now overrule it: 0 → 42–47%.
  Behind a scintillator too few are that far off, so those beside which no shade shows count too. That cleared both such scans of 256 pixels.
- A filter with repeated edges took a wide board's rim below zero, which passed for the noise of air. Noise must now take a twentieth of the air below zero: 0 → 51%.
- At 39 photons no feature shows, so a chip counted as a plain body. That limit now grows with the square of the noise, as between grains: 26 → 54%.

## What is left

A plain or light part of a sample that shows strong features elsewhere gets the usual limits. 0.15% features in a plain layer above a textured one reached 9% in 30 scans.
Grains in a wide halo or a filter's tail can't be told from markers in a light body, and get few hits.
