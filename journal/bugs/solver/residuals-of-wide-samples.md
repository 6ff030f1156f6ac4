---
summary: Each view's residual counted a wide sample's filled rows, so neighbouring planes now make a window over the measured ones
status: fixed
release: 0.4.0
---
# The residuals of a wide sample

On a wide board from another projector, the report gave a median residual of 0.061 where the misfit's pixels gave about 0.025. Three views that had moved by 2 pixels stood at only
1.6 times the median, among others at 1.3.

A plane sums over all rows of the padded frame. Of a wide sample those include rows filled from the coarse solve, and rows onto which the period folds the grid's corners. Both fit badly.

| Tried | Result |
|---|---|
| Choosing rows, as the misfit does | Not built: it needs every plane in every view |
| A Slepian window over the measured rows, from neighbouring planes | 0.024 on that board. No change (0.070) on one whose frame is taller than the period |
| The same, without the rows that are folded onto | 0.023 and 0.022. The moved views stand at 3.5 times the median. Kept |

It projects up to 7 planes for each of the 8, and only for wide, tilted samples. The stored value has the same size.
