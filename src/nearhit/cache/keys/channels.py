"""How much structure the faintest channel of an input has, from a sample of its values.

An unknown can hold several images, such as colours or materials. Errors are capped at a share of
its whole norm, which a bright one can make up alone, and the steps from one to the next pass for
`contrast`. So each possible channel is measured by itself: every index of a short axis, and every
set of values that a flat vector may interleave.

Its structure is the geometric mean of the differences in random pairs of its values. Each pair is
weighted by its smaller value, so that the edge to an empty margin doesn't count.

The sums are tables with a column for each channel. They add up over blocks of rows.
"""

import math
from functools import lru_cache

import numpy as np

_PERIODS = 5, 6, 7, 8  # which also part two, three and four channels
_AXES, _MOST = 3, 16  # short axes that are looked at, and the most channels along one
CHANNELS = _AXES * _MOST + sum(_PERIODS)
"""The columns of a table, of which some may be empty."""
_SAMPLES, _FEWEST = 2048, 64  # in all, and for a channel that is to be judged
_LASTS = 8  # calls at the most, and one in so many of those so far
_AMPLE = 0.06  # of the whole's root mean square: the least structure that bears the whole cap
_FAINT = 0.4  # below this share the cap falls steeply, since streaks and ringing pass for structure


def lifetime(iteration: int) -> int:
    """The calls that one measurement serves. A solve's first swings can pass for structure."""
    return min(1 + iteration // _LASTS, _LASTS)


def share_for_channels(x: np.ndarray) -> float:
    """How much of the cap on errors the faintest channel of a whole array can bear."""
    x = np.atleast_1d(x)
    return float(shares_for_channels(channels_of_rows(x[None], 0, len(x))[1]).min())


def no_channels(locations: int) -> tuple[np.ndarray, np.ndarray]:
    """`channels_of_rows` for inputs that can't be looked at."""
    return np.zeros((4, locations)), np.zeros((4, CHANNELS))


def channels_of_rows(x: np.ndarray, first_row: int, rows: int) -> tuple[np.ndarray, np.ndarray]:
    """The sums for each location of `x[locations, r, ...]`, and for the channels that they share.

    It holds some of an input's `rows`, from `first_row` on.
    """
    at, labels, partners = _sample(x.shape, first_row, rows)
    values = x.take(at) if x.flags.c_contiguous else x.flat[at]
    values = values.astype(complex if values.dtype.kind == "c" else float)
    with np.errstate(all="ignore"):
        sizes, gaps = np.abs(values), np.abs(values - values[partners])
        weights = np.minimum(sizes, sizes[partners]) * (gaps > 0)  # equal ones lie on a bound
        squares = np.broadcast_to(sizes * sizes, labels.shape)
        terms = None, squares.ravel(), weights.ravel(), (weights * np.log(gaps + 1e-300)).ravel()
        sums = [np.bincount(labels.ravel(), each, len(x) + CHANNELS) for each in terms]
        table = np.array(sums) * (x.size / max(len(at), 1))
    return table[:, : len(x)], table[:, len(x) :]


def shares_for_channels(sums: np.ndarray) -> np.ndarray:
    """How much of the whole input's cap on errors each channel can bear."""
    count, squares, weights, logs = sums
    with np.errstate(all="ignore"):
        shares = np.exp(logs / weights) / np.sqrt(squares.sum() / count.sum()) / _AMPLE
        shares = np.minimum(shares, (shares / _FAINT) ** 3)
    return np.where(count >= _FEWEST, np.fmin(shares, 1.0), 1.0)


@lru_cache(16)
def _sample(shape: tuple[int, ...], first_row: int, rows: int) -> tuple[np.ndarray, ...]:
    """Places in a flat array, and for every way to part them each one's column and partner."""
    size, random = math.prod(shape), np.random.default_rng(0)
    in_all = max(_SAMPLES, 2 * _FEWEST * shape[0])
    wanted = max(in_all * shape[1] // max(rows, 1), in_all // 4)
    at = random.choice(size, min(size, wanted), replace=False)
    location, within = np.divmod(at, max(size // shape[0], 1))
    whole, within = (rows, *shape[2:]), within + first_row * math.prod(shape[2:])
    short = [(n, math.prod(whole[axis + 1 :])) for axis, n in enumerate(whole) if 1 < n <= _MOST]
    labels, count = [location], shape[0]
    for channels, stride in *short[-_AXES:], *((period, 1) for period in _PERIODS):
        labels.append(count + within // max(stride, 1) % channels)
        count += channels
    partners = np.empty((len(labels), len(at)), np.intp)
    for row, order in zip(partners, np.argsort(labels, kind="stable"), strict=True):
        row[order] = np.roll(order, 1)
    return at, np.array(labels), partners
