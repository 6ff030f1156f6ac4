"""How much structure the faintest channel of an input has, from a sample of its values.

An unknown can hold several images, such as colours or materials. Errors are capped at a share of
its whole norm, which a bright one can make up alone, and the steps from one to the next pass for
`contrast`. So each possible channel is measured by itself: every index of a short axis, every set
of values that a flat vector may interleave, and the real and imaginary parts.

Its structure is the geometric mean of the differences in random pairs of its values. Each pair is
weighted by its smaller value, so that the edge to an empty margin doesn't count.

A longer axis is more often space, where air is faint too. So an index along it limits hits only if
its values lie on a level, as those of air don't. Rounding spoils any dim channel beside a bright
one, so it is finer wherever a neighbour has far more structure.

A channel can also be faint at one location alone. So each location's parts, and its channels along
the last short axis, are compared with each other.

The sums are tables with a column for each channel. They add up over blocks of rows.
"""

import math
from functools import lru_cache

import numpy as np

_PERIODS = 5, 6, 7, 8  # which also part two, three and four channels
_AXES, _MOST = 3, 16  # short axes that are looked at, and the most channels along one
CHANNELS = _AXES * _MOST + sum(_PERIODS) + 2
"""The columns of a table, of which some may be empty."""
_SAMPLES, _FEWEST = 2048, 64  # in all, and for a channel that is to be judged
_LASTS = 8  # calls at the most, and one in so many of those so far
_AMPLE = 0.06  # of the whole's root mean square: the least structure that bears the whole cap
_FAINT = 0.4  # below this share the cap falls steeply, since streaks and ringing pass for structure
_ROUNDING = 2e-5  # of a complex input's norm: a smaller part is taken for rounding errors
_LONGEST = 256  # of the longer axes that are looked at
_JUMP = 4.0  # in structure, from a faint channel to its neighbour
_LEVEL = 0.25  # the most that the variance is of the mean square, for values on a level


def lifetime(iteration: int) -> int:
    """The calls that one measurement serves. A solve's first swings can pass for structure."""
    return min(1 + iteration // _LASTS, _LASTS)


def share_for_channels(x: np.ndarray) -> float:
    """How much of the cap on errors the faintest channel of a whole array can bear."""
    x = np.atleast_1d(x)
    short = shares_for_channels(channels_of_rows(x[None], 0, len(x))[1]).min()
    return min(float(short), shares_for_long_axes(long_axes_of_rows(x[None], 0, len(x)))[0])


def no_channels(locations: int) -> tuple[np.ndarray, ...]:
    """The tables of the next three functions, for inputs that can't be looked at."""
    return tuple(map(np.zeros, [(4, locations), (4, CHANNELS), (5, 0), (5, locations, 0)]))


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
        table = np.array(sums, float)
        if values.dtype.kind == "c":
            table[:, -2:] = _sums_of_parts(values, partners[0])
        table *= x.size / max(len(at), 1)
    return table[:, : len(x)], table[:, len(x) :]


def long_axes_of_rows(x: np.ndarray, first_row: int, rows: int) -> np.ndarray:
    """Likewise for each index of the longer axes, with an empty column around each axis."""
    whole, tables = (rows, *x.shape[2:]), [np.zeros((5, 0))]
    for axis, n in enumerate(whole):
        if _MOST < n <= _LONGEST and 4 * n * n < math.prod(whole):  # or it is an image's side
            tables.append(table := np.zeros((5, n + 2)))
            columns = table[:, 1 + (0 if axis else first_row) : -1][:, : x.shape[axis + 1]]
            if x.size:
                columns[:] = _sums_along(x, axis + 1)[:, : columns.shape[1]]
    return np.concatenate(tables, axis=1)


def local_channels_of_rows(x: np.ndarray, first_row: int, rows: int) -> np.ndarray:
    """Likewise `[sums, locations, channels]`, for the parts along the last short axis."""
    short = [(axis, n) for axis, n in enumerate((rows, *x.shape[2:]), 1) if 1 < n <= _MOST]
    axis, n = short[-1] if short else (x.ndim, 1)
    parts = 2 if x.dtype.kind == "c" else 1
    table = np.zeros((5, len(x), n * parts if n * parts > 1 else 0))
    if table.size and x.size:
        across = np.moveaxis(x[..., None], axis, -1)
        values = np.moveaxis(across, 0, -2)[_lines(across.shape[1:-1], 2 * _FEWEST)]
        values = np.ascontiguousarray(values, complex if parts == 2 else float).view(float)
        sums = _sums_of_lines(values, x.size * parts)
        if parts == 2:
            squares = np.repeat(sums[1, :, ::2] + sums[1, :, 1::2], 2, axis=1)
            sums[2:4, sums[1] < _ROUNDING**2 * squares] = 0
        table[..., parts * first_row if axis == 1 else 0 :][..., : sums.shape[2]] = sums
    return table


def shares_for_channels(sums: np.ndarray) -> np.ndarray:
    """How much of the whole input's cap on errors each channel can bear."""
    count, squares, weights, logs = sums[:4]
    with np.errstate(all="ignore"):
        shares = np.exp(logs / weights) / np.sqrt(squares.sum() / count.sum()) / _AMPLE
        shares = np.minimum(shares, (shares / _FAINT) ** 3)
    return np.where(count >= _FEWEST, np.fmin(shares, 1.0), 1.0)


def shares_for_long_axes(sums: np.ndarray) -> tuple[float, float]:
    """The same for the faintest channel along the longer axes: in hits, and in rounding."""
    if not sums.size:
        return 1.0, 1.0
    (_, squares, weights, logs, variances), shares = sums, shares_for_channels(sums)
    with np.errstate(all="ignore"):
        structure = np.exp(logs / weights)
        apart = np.fmax(np.roll(structure, 1), np.roll(structure, -1)) > _JUMP * structure
    on_a_level = variances < _LEVEL * squares
    return float(shares[on_a_level].min(initial=1)), float(shares[apart].min(initial=1))


def shares_for_local_channels(sums: np.ndarray) -> np.ndarray:
    """The same for each location's faintest channel, if another there has far more structure."""
    with np.errstate(all="ignore"):
        structure = np.exp(sums[3] / sums[2])
        apart = np.fmax.reduce(structure, 1, keepdims=True, initial=0) > _JUMP * structure
    shares: np.ndarray = shares_for_channels(sums).min(1, where=apart, initial=1)
    return shares


def _sums_of_parts(values: np.ndarray, partners: np.ndarray) -> np.ndarray:
    parts, norm = np.array([values.real, values.imag]), np.linalg.norm(values)
    sizes, gaps = np.abs(parts), np.abs(parts - parts[:, partners])
    weights = np.minimum(sizes, sizes[:, partners]) * (gaps > 0)
    weights[np.linalg.norm(parts, axis=1) < _ROUNDING * norm] = 0
    logs = weights * np.log(gaps + 1e-300)
    return np.array([[len(values)] * 2, [norm**2] * 2, weights.sum(1), logs.sum(1)])


def _sums_along(x: np.ndarray, axis: int) -> np.ndarray:
    across = np.moveaxis(x, axis, -1)
    values = across[_lines(across.shape[:-1])].astype(complex if x.dtype.kind == "c" else float)
    return _sums_of_lines(values, x.size)


def _sums_of_lines(values: np.ndarray, size: int) -> np.ndarray:
    """For `values[places, ...]`, which are a sample of so many."""
    with np.errstate(all="ignore"):
        sizes, gaps = np.abs(values), np.abs(values - np.roll(values, 1, 0))
        weights = np.minimum(sizes, np.roll(sizes, 1, 0)) * (gaps > 0)
        logs = weights * np.log(gaps + 1e-300)
        sums: np.ndarray = np.sum([np.ones_like(sizes), sizes**2, weights, logs, gaps**2 / 2], 1)
        return sums * (size / values.size)


@lru_cache(16)
def _lines(shape: tuple[int, ...], count: int = _FEWEST) -> tuple[np.ndarray, ...]:
    """Random places, in the order of their locations."""
    size = math.prod(shape)
    at = np.random.default_rng(0).choice(size, min(size, count), replace=False)
    return np.unravel_index(at[np.argsort(at // (size // shape[0]), kind="stable")], shape)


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
