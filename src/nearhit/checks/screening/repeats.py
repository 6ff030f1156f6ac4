"""Rectangles of the detector that repeat their last counts, as photon noise never does."""

import numpy as np

from nearhit.checks.screening.dead_blocks import Box
from nearhit.checks.screening.jumps import sides

_TILES = ((4, 4), (1, 16), (16, 1))
_UNLIKELY = 45  # the negative logarithm of a chance
_LEAST_LIVE = 3  # views
_CALM, _LEAST_TILES = 6, 6  # pixels a side of a tile, and tiles
_MOST_TRIED = 16


def _full(marks: np.ndarray, tile: tuple[int, int]) -> np.ndarray:
    """Which tiles are wholly marked."""
    rows, columns = (size // side for size, side in zip(marks.shape, tile, strict=True))
    cut = marks[: rows * tile[0], : columns * tile[1]]
    down = np.asarray(cut.reshape(rows, tile[0], columns, tile[1]).all(axis=1))
    return np.asarray(down.all(axis=2))


def _change(one: np.ndarray, other: np.ndarray) -> tuple[np.ndarray, np.ndarray, float]:
    """Their difference over a level, that level, and what rounding alone may give."""
    one, other = one.astype("f8"), other.astype("f8")
    counts = not (one % 1 > 0).any()
    # In a difference of counts, each pixel's gain would look like noise.
    level = np.maximum(one + other, 1) if counts or np.nanmedian(one) > 20 else np.ones_like(one)
    return (one - other) / level, level, 1.4 if counts else 1e-4 * np.nanmedian(np.abs(one))


def is_plainly_noisy(one: np.ndarray, other: np.ndarray, counted: np.ndarray) -> bool:
    """Whether even the calmest tiles differ by white noise, where a sample's change is smooth."""
    change, level, rounding = _change(one, other)
    rows, columns = (size // _CALM for size in one.shape)
    change, level, counted = (
        part[: rows * _CALM, : columns * _CALM].reshape(rows, _CALM, columns, _CALM).swapaxes(1, 2)
        for part in (change, level, counted & np.isfinite(change))
    )
    whole = counted.all(axis=(2, 3))
    if whole.sum() < _LEAST_TILES:
        return False
    tiles = (change - change.mean(axis=(2, 3), keepdims=True))[whole] * level[whole]
    calm = np.argsort(tiles.var(axis=(1, 2)))[: max(_LEAST_TILES, len(tiles) // 4)]
    tiles, still = tiles[calm], (change[whole][calm] == 0).mean(axis=(1, 2))
    alike = max(np.mean(t[:, 1:] * t[:, :-1]) for t in (tiles, tiles.swapaxes(1, 2))) / tiles.var()
    return bool(still.max() < 1 / 3 and tiles.std(axis=(1, 2)).min() > rounding and alike < 0.15)


def is_noisy(one: np.ndarray, other: np.ndarray) -> bool:
    """Whether two frames differ all over, by more than rounding, and unlike in each pixel."""
    change, level, rounding = _change(one[:: 1 + len(one) // 64], other[:: 1 + len(one) // 64])
    bends = np.nan_to_num(np.diff(change, 2) * level[:, 1:-1])
    if bends.shape[1] < 2 or not np.median(np.abs(bends)) > rounding:
        return False
    return bool(np.mean(bends[:, 1:] * bends[:, :-1] < 0) > 0.4)


def share_a_tile(one: np.ndarray, other: np.ndarray) -> bool:
    """Without that, nothing is `frozen` in them."""
    same = one == other
    return any(_full(same, tile).any() for tile in _TILES)


def frozen(one: np.ndarray, other: np.ndarray, free: np.ndarray) -> list[Box]:
    """The rectangles that two noisy frames share. `free` marks pixels that must have noise."""
    same, found = one == other, []
    left = same & free
    for tile in _TILES:
        for _ in range(_MOST_TRIED):
            if not len(seeds := np.argwhere(_full(left, tile))):
                break
            top, start = (seeds[len(seeds) // 2] * tile).tolist()
            box = _grown(same, (slice(top, top + tile[0]), slice(start, start + tile[1])))
            left[box] = False
            values, count = np.where(free[box], one[box], np.nan), np.count_nonzero(free[box])
            alike = max(np.count_nonzero(np.diff(values, axis=axis) == 0) for axis in (0, 1))
            chance = (alike + 1) / count
            ends = all(same[side.outer].mean() < 3 / 4 for side in sides(box, same.shape))
            if -count * np.log(chance) > _UNLIKELY and chance < 1 / 2 and ends:
                found.append(box)
    return found


def is_all_or_nothing(same: np.ndarray) -> bool:
    """Whether a box has noise whenever it isn't frozen. `same` is the share that each view repeats.

    In frames without noise, a still part repeats too, until a moving one covers some of it.
    """
    live = same[same < 1]
    return bool(len(live) >= _LEAST_LIVE and live.max() < 2 / 3 and live.std() < 0.12)


def _grown(marks: np.ndarray, box: Box) -> Box:
    for _ in range(2):
        across, along = box
        holes = np.r_[-1, np.flatnonzero(~marks[:, along].all(axis=1)), len(marks)]
        after = int(np.searchsorted(holes, across.start))
        marks, box = marks.T, (along, slice(int(holes[after - 1]) + 1, int(holes[after])))
    return box
