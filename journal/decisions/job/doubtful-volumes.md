---
summary: A doubted volume is written under another name, and a misfit near 1 beyond the flats' noise is a doubt
status: stands
release: 0.4.0
---
# Doubtful volumes

## Never discard a solve

The floor's check refused a volume after the last iteration, and handed its save to the same command with `--no-checks`. On one node, or without the
registry, there was no save, and the solve was lost. The check is also sometimes wrong, as for a mat of thin fibres.

Now the draft takes the name `NAME.doubtful.h5`, the job is done, and the report carries the reason. So a doubt reaches a command by every way that
a report does, and the take-over, the linking of saves and a message of the relay are gone.

- Refusing a new job because a doubtful file exists would block the usual next step, the same command with `--allow-negative`. So another job's volume takes the next free name.
- The *same* job is refused without `--overwrite`, or a scheduler that retries failed commands would fill the disk.
- The reason is not in the file. Its labels are written before its voxels, which are written while the misfit is measured.

## A misfit near 1

A board with Fresnel fringes ended with a misfit of 0.97, an error of 21 and no word. But 171 of 375 sound scans, many of them faint or at 25 photons,
also have a misfit over 0.8. All depends on knowing the noise. A volume is doubted if its misfit is over twice the noise, and over 0.8 with the noise
taken out of residual and data.

| The noise from | Result |
|---|---|
| Neighbouring pixels, times the flats' spread, as TV's limits use it | 15 of 225 sound scans doubted: behind a blur of 1.5 pixels it is a seventh of the truth, and normalised or small frames have no spread. Fringes also pass for noise |
| Neighbouring views | Safe, but the board moves between views: 0.84 of the data |
| The quietest of 25 patches of neighbouring views | 0.50 for the board, so that it passed |
| **Two flats**, prepared as projections are | 1 of 375 doubted, and the board is caught |

That one had no TV and `--weighting 1` at 25 photons: the floor turned its noise into mass, and its misfit was 1.07. One iteration can leave 0.91, and
a strong TV erases a faint sample. So only solves of 20 iterations or more, at a TV weight of 0.5 to 3, are judged.

Flats may be means of many frames. So with fewer than three, neighbouring views stand in, and the noise between pixels counts up to five times the flats'.
Scans without flats are therefore seldom doubted. Nor are weak fringes, whose misfit is 0.3 to 0.8.

## Why only 9 of 31 fringed scans were doubted

With the true noise, the same rule doubts 13 of those 31, and 19 with no margin at all: the rest are mostly noise. The margin of 2 was there because
the estimate lacked the mean flat's own noise. And a sound scan was doubted if its flats were means of 30 frames behind a blur of 1.5 pixels.

Noise is white or blurred, while the sample's movement between views grows with frequency. So the running minimum of the spectrum of their difference
bounds the noise. The fine pattern that all views share adds the flat's. On those 31 scans and 130 faint, sound ones:

| The noise from | Fringed scans doubted at a margin of 2, 1.4, 1.2 | Sound ones at 1.2, 1.1 |
|---|---|---|
| That bound alone | 3, 8, 11 | 0, 4 |
| At most the noise between pixels, or 5 times the flats' (blind to a blur) | 10, 13, 15 | 0, 6 |
| At most the noise between pixels, times the blur that the flats show | 7, 10, 13 | 0, 4 |
| **The same, and at most 7 times the flats'** | 9, 11, 14 | 0, 4 |

The margin is now √2. The bound is loose for a wide sample whose detail moves by pixels between views, so without flats such a scan still passes.
It is too low for frames that were sharpened, which matters only if they have no flats and are nearly all noise.

[The manual](../../../docs/performance/files.md#doubtful-volumes) has the figures on fresh seeds.
