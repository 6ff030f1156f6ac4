"""The small binned copy of a scan on which its geometry is examined."""

import math
from functools import cache

import numpy as np

_PIXELS = 32_768  # in a view
_VALUES = 3_000_000  # in the copy
_FEWEST_VIEWS, _MOST_VIEWS = 8, 256
_FEWEST_COLUMNS = 16
FEWEST_ROWS = 8
_REACH, _ROLL_OFF = 4, 0.35  # of the filter: pixels of the copy, and of their highest frequency
_CLOSE, _CLOSE_SHARE = (0.6, 2.0), 1 / 400  # pixels, and of the width


class Sampling:
    """Which frames make up the copy, and how they are binned. Angles are in radians.

    `effort` multiplies the size of the copy.
    """

    def __init__(self, angles: np.ndarray, height: int, width: int, effort: int = 1) -> None:
        self.height, self.width = height, width
        factor = math.ceil(math.sqrt(height * width / (_PIXELS * effort)))
        self.factor = min(factor, height, width)
        self.shape = height // self.factor, width // self.factor
        self.size = math.prod(self.shape)
        self.scan_angles = angles = np.asarray(angles, np.float64)
        self.views = choose_views(angles, min(_MOST_VIEWS * effort, _VALUES * effort // self.size))
        self.angles = angles[self.views]
        self.is_enough = len(self.views) >= _FEWEST_VIEWS and self.shape[1] >= _FEWEST_COLUMNS
        self.is_tall = self.shape[0] >= FEWEST_ROWS
        """Whether the copy has the rows to show a roll, a tilt or a depth."""
        self.close = float(np.clip(_CLOSE_SHARE * width, *_CLOSE))
        """The pixels by which a value that the user gave may move things, and still be kept."""

    def shrink(self, frame: np.ndarray) -> np.ndarray:
        """One `[row, col]` frame as a row of the copy. Thread-safe."""
        return binned_by(frame, self.factor).astype(np.float32).reshape(-1)

    def binned(self, position: float) -> float:
        """Where a row or a column of the detector lies in the copy."""
        return (position + 0.5) / self.factor - 0.5

    def unbinned(self, position: float) -> float:
        return (position + 0.5) * self.factor - 0.5


def binned_by(frame: np.ndarray, factor: int) -> np.ndarray:
    """A `[row, col]` frame with so many times fewer of each."""
    if factor == 1:
        return frame
    weights = _low_pass(factor)
    return _fewer_rows(_fewer_rows(frame, weights).T, weights).T


@cache
def _low_pass(factor: int) -> np.ndarray:
    """`[block, pixel]` weights of the blocks of `factor` pixels around one of the copy.

    Plain means would turn a fine lattice into a moiré, which no geometry explains. This filter, a
    root raised cosine, keeps such frequencies out and still leaves the noise white.
    """
    place = (np.arange((2 * _REACH + 1) * factor) + 0.5) / factor - _REACH - 0.5
    k = (np.arange(64) + 0.5) / 64 * (1 + _ROLL_OFF) * np.pi
    gain = np.cos(np.pi / 4 * np.maximum(k / np.pi - 1 + _ROLL_OFF, 0) / _ROLL_OFF)
    weights = np.cos(np.outer(place, k)) @ gain
    return (weights / weights.sum()).astype(np.float32).reshape(-1, factor)


def _fewer_rows(frame: np.ndarray, weights: np.ndarray) -> np.ndarray:
    count, factor = len(frame) // weights.shape[1], weights.shape[1]
    shares = weights @ frame[: count * factor].reshape(count, factor, -1)
    blocks = np.add.outer(np.arange(count), np.arange(-_REACH, _REACH + 1)).clip(0, count - 1)
    return np.sum(shares[blocks, np.arange(len(weights))], axis=1)


def around_the_arc(angles: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """The order of the angles, starting after their widest gap, and their distances from there."""
    order = np.argsort(angles % (2 * np.pi), kind="stable")
    turn = angles[order] % (2 * np.pi)
    start = int(np.diff(turn, append=turn[0] + 2 * np.pi).argmax()) + 1
    turn = np.roll(turn, -start)
    return np.roll(order, -start), (turn - turn[0]) % (2 * np.pi)


def nearest(angles: np.ndarray, targets: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """For each target, the index of the nearest angle round the circle, and how far off it is."""
    order = np.argsort(angles % (2 * np.pi), kind="stable")
    after = np.searchsorted(angles[order] % (2 * np.pi), targets % (2 * np.pi))
    both = order[np.stack([after - 1, after % len(order)])]
    off = abs((angles[both] - targets + np.pi) % (2 * np.pi) - np.pi)
    return np.where(off[0] <= off[1], both[0], both[1]), off.min(axis=0)


def usual_step(angles: np.ndarray) -> float:
    """The typical gap between neighbouring angles. Repeated angles count once."""
    gaps = np.diff(around_the_arc(angles)[1])
    return float(gaps @ gaps / gaps.sum()) if gaps.any() else 0.0


def is_arc(angles: np.ndarray) -> bool:
    """Whether the angles fall short of a full turn."""
    return 2 * np.pi - around_the_arc(angles)[1][-1] > 4 * usual_step(angles)


def choose_views(angles: np.ndarray, count: int) -> np.ndarray:
    """Views spread over the arc, in opposite pairs where there are any, and those at its ends."""
    if len(angles) <= count:
        return np.arange(len(angles))
    order, along = around_the_arc(angles)
    spread = np.arange(count - 4) * len(angles) // (count - 4)
    first = order[spread[along[spread] < np.pi]]
    # Where two views are equally near the opposite angle, take each side in turn.
    nudge = 1e-7 * (-1) ** np.arange(len(first))
    opposite, off = nearest(angles, angles[first] + np.pi + nudge)
    chosen = np.r_[first, opposite[off <= usual_step(angles)], order[:2], order[-2:]]
    if len(np.unique(chosen)) < 0.8 * count:  # the arc has gaps, so that few views have opposites
        chosen = np.r_[chosen, order[spread]]
    return np.unique(chosen)
