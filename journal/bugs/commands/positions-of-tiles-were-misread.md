---
summary: A lone y motor was taken for x, and ambiguous tables were read in one way without a word.
release: 0.7.0
status: fixed
---

# Positions of tiles were misread

**Found by** an independent test, which a model ran. A column of tiles was laid out as a row, 226 pixels off. Other tiles were stacked, since `tile_x` replaced `x_mm`, a still `y` was taken for a moving `z`, or `1,500` was read as 1.5.

**Cause.** Whichever motor moved became the first, the last fitting heading won, and every comma was a decimal point. Nothing checked that a table's tiles lay apart.

**Fix.** A lone y or z stays the second motor. A table that can be read in two ways is refused with its columns, before any tile is solved.
So are positions of any source that move by 8 pixels or less from tile to tile, as tiles' numbers and millimetres without a unit do.

**Not done.** Preferring the column that has a unit: `pixel_size_x (um)` would then beat `x`.
Of 168 variants of four tables, one was read otherwise than meant: `1.500` for 1500. Its tiles are then a thousand times too close, and refused for that.

**A bug that this fix bred,** found by an independent test, which a model ran. Any column could name the tiles, so pandas' index named `0.h5`, `1.h5` and so on, and under `--trust-motors` they lay 352 pixels off.
Bare numbers now come after other names, and last of all without a heading. Two columns that are as good and disagree are refused.

**Tests.** `tests/mosaic/test_motors.py`, `tests/mosaic/test_joining.py`.
