---
summary: A mesh is aligned by what doesn't repeat, against volumes of other views, and unbinned; views that disagree only by their noise stay where they are
status: stands
release: 0.4.0
---
# Aligning meshes, and not noise

`--align` [left views of a wide mesh over a pixel off](../../bugs/geometry/align-gave-a-steady-mesh-a-wobble.md) without a word. The errors of each view showed two faults:
a few views lay a whole period away, and the rest had a slow wobble. Scans here have 128 or 192 columns, from the ray projector. Errors are in pixels.

## Meshes

A family of wires is one line of frequencies, which only two views sample at each depth frequency. So the volume can follow almost any shift of it,
and only the vias say where a view is. But the wires have 85% of the slopes' power.

| Step | Steady mesh | Jitter of 2: rms, worst | Meshes with a view a period off, under jitter of 3 |
|---|---|---|---|
| Before | 0.09 | 0.82, 6.8 | |
| Matching with the spectrum's peaks cut to their surroundings | 0 | 0.14, 0.3 | |
| Going on while steps keep their direction | 0 | 0.08, 0.2 | 6 of 7 |
| Trying every shift against a volume of the other half of the views | 0 | 0.10, 0.3 | 5 of 10 |
| Preferring shifts of the usual size | | the same | 2 of 10 |
| Leaving a half's worst 15% out of its volume | | the same | 1 of 10 |

The first step passed for a fix until other meshes were tried. After the last, none of 18 fresh meshes had a view over 0.4 off. Before, one was silently 9 off,
and for 12 there is no figure, because the steady or the aligned volume was doubted.

A wobble of 0.1 still costs much, since these wires are sharp. Binning folds their harmonics into false patterns, so a mesh now gets a last, unbinned copy.
These are the volume's errors over a steady stage's, on six meshes, four of them the worst of those 18:

| True shifts | Binned by 2 | The same, with 100 rounds | **Unbinned** |
|---|---|---|---|
| 1.12 to 1.37 | 1.32 to 2.17 | 1.23 to 1.83 | 1.15 to 1.44, or 1.02 to 1.08 times the true shifts' |

So no search reaches 1.1 times the steady error here. The likely cause is that the simulated pixels sample sharp edges at points, which no interpolation can move.

**Cost.** A board's search takes about 2 s of CPU time in place of 1.4. A mesh's job takes three to five times as long as with given shifts, over the target of two.
Scans of over 256 columns are still binned, so a mesh as fine in their own pixels keeps the wobble. That was not measured.

**What failed**

- Cutting the peak at low frequencies too took a plain, noisy sample from 0.50 to 0.73. Sparing peaks within 30 or 300 times the misfit didn't cure that, and the second let a mesh stray again.
- Accepting a place that fits 5% or 10% better, in place of 20%, sent sound views away: 6 of 6 hard meshes failed.
- Holding out runs of three views in place of every other one: 3 failures against 2.
- Without the jump inside each round, a board under jitter of 6 ended 2.4 off, against 0.03. Before all this it was silently 3.9 off.
- More momentum changed nothing.

## Noise

An independent test, run by a model, found that steady scans at 300 photons got shifts of 0.34 to 0.48. The volume holds each view's own noise, so the rounds align that.

The two colours of a chequerboard give two shifts for each view, and their difference is the noise. After the search, that failed to tell the cases apart:
steady scans' shifts were 3 to 9 times it, and shaky ones' 9 or more. In the first round, the steady ones ask for at most 1.4 times it, and those with a pixel
of jitter or wobble for 1.7 or more. Under 1.5 only the axis may move. All four steady scans now get zeros, and the shaky ones what they had.

**Limit.** Noisy, wide, untilted layers show nothing along their rows. Their shifts ran to 27 before, and further with the wider search. A shift of over a quarter of the frame now stops the run.
