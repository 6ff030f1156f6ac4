"""Whether a fixed shadow lies on the rotation axis, before the axis has been found.

Without a tilt, opposite views are mirror images about the axis. Under one they show nothing.
"""

import numpy as np

_ROWS, _COLUMNS = 12, 256  # of the frames that are compared
_BETTER = 2  # a ratio of mean squares
_SURE = 4  # standard errors
_FACING = 2.5  # steps between views
_SLACK = 1.5  # pixels


def opposite_views(angles: np.ndarray) -> tuple[int, int]:
    """The first view, and the one that most nearly faces it."""
    return 0, int(np.cos(angles - angles[0]).argmin())


def facing(angles: np.ndarray, view: int) -> np.ndarray:
    """The few views that are about half a turn from this one."""
    off = np.abs((angles - angles[view]) % (2 * np.pi) - np.pi)
    return np.flatnonzero(off < _FACING * min(np.ptp(angles), 2 * np.pi) / len(angles))


def is_axis(column: float, pair: np.ndarray) -> bool | None:
    """None if the `pair` doesn't show it. It holds transmission, with NaN where that is unknown."""
    width = pair.shape[2]
    # Rows are averaged, or noise would hide a faint sample.
    starts = np.arange(0, pair.shape[1], 1 + pair.shape[1] // _ROWS)
    one, other = np.add.reduceat(np.nan_to_num(pair), starts, axis=1) / np.add.reduceat(
        np.isfinite(pair), starts, axis=1, dtype=int
    )
    step = 1 + width // _COLUMNS

    def misfit(doubled: int) -> float:
        at = np.arange(max(0, doubled - width + 1), min(width, doubled + 1), step)
        change = one[:, at] - other[:, doubled - at]  # its mean may be the beam's
        return float(np.nanvar(change)) if np.isfinite(change).sum() > 1 else np.inf

    own = min(map(misfit, range(round(2 * (column - _SLACK)), round(2 * (column + _SLACK)) + 1)))
    # Nearer to the sides, air would mirror air.
    others = np.array([misfit(doubled) for doubled in range(width // 2, 3 * width // 2, step)])
    noise = np.nanmean(np.diff(one, 2) ** 2) / 3
    if others.min() < np.median(others) / _BETTER**2:
        return bool(own < _BETTER * others.min())
    chance = 1 + _SURE * np.sqrt(2 / (len(one) * width / 2 / step))
    if others.min() * chance < own and others.min() < noise:
        return False  # a faint sample has its axis elsewhere
    return True if own < _BETTER * noise and width / 4 < column < 3 * width / 4 else None
