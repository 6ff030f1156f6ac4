"""The level of structure in the faintest part of an input, which sets the cap on errors.

A hit's error spreads over the whole result. One that suits the input's norm can swamp a light part,
a faint channel, or weak structure on a bright background. So every value is read, and the *shown*
level is the least of any part:

- A *run* is eight neighbours along any axis. Its level is their standard deviation, and the six
  faintest runs count together.
- A *square* is two by two neighbours across any two axes. Its level follows from their range, and
  it shows a part that is too narrow for a run. Again the six faintest count together.
- A *slab* is a slice across any axis, or a few small ones. Its level follows from the range of its
  values, so it shows a sparse part too.
- A *mixture* of slices or of locations shows a light slice after a transform: see `mixtures`.

Equal neighbours mean that a bound or a prior holds them. It may be holding down a light part, which
nothing shows until later. So such an input also has a *hidden* level, a small share of its whole
structure. Its errors arise where held values meet free ones, so the fewer runs do that, the less
error the whole may have.

The *swinging* level is that of the runs with both signs, where a soft threshold may be at work.
"""

import math
from functools import lru_cache, partial
from itertools import combinations

import numpy as np

from nearhit.cache.keys.channels import Channels, taken_apart
from nearhit.cache.keys.key import as_floats
from nearhit.cache.keys.mixtures import has_slices, level_of, samples_across
from nearhit.cache.native._runs import scan, scan_squares

_RUN, _KEPT = 8, 6  # as in _runs.c
_SLAB, _FEWEST_SLABS = 1024, 8  # values in a slab, unless that leaves an axis too few
_OF_RANGE = 0.1  # the level of a slab
# If held and free values met in every run: of the standard deviation, and of the shown level.
_HIDDEN, _OF_SHOWN = 0.018, 4.0
_OF_SQUARE = 3.0  # times its range: on even noise that is about the level of the runs
_SAMPLES = 512  # of a flat vector, to find its axes
_SHARPNESS = 8  # a sum of such powers is close to its largest term
_CHANCE = 3 * _RUN, 1e-4  # values, and their share, in runs whose ties may be due to rounding

LEVELS = 3
Shares = tuple[float, float, float]


def faintest_levels(x: np.ndarray, channels: Channels) -> np.ndarray:
    """The shown, hidden and swinging level of each input `x[locations, ...]`. Infinite for none."""
    levels = np.full((LEVELS, len(x)), math.inf)
    for apart in taken_apart(x, channels) if x.size else ():
        each = _levels(as_floats(apart).reshape(-1, *apart.shape[2:]))
        levels = np.minimum(levels, each.reshape(LEVELS, len(x), -1).min(2))
    if x.size:
        levels[0] = np.minimum(levels[0], _mixed_levels(x))
    return levels


@np.errstate(all="ignore")
def faintest_shares(arrays: list[np.ndarray], channels: Channels) -> Shares:
    """The least levels of whole arrays, each as a share of its array's root mean square."""
    shares = np.array([1.0, math.inf, math.inf])
    for x in map(np.atleast_1d, arrays):
        named = channels % x.ndim + 1 if isinstance(channels, int) and x.ndim > 1 else channels
        if norm := float(np.linalg.norm(as_floats(x))):
            levels = faintest_levels(x[None], named)[:, 0]
            shares = np.minimum(shares, levels * math.sqrt(x.size) / norm)
    return float(shares[0]), float(shares[1]), float(shares[2])


@np.errstate(all="ignore")
def weakest_level(y: np.ndarray) -> float:
    """The root mean square of a result's weakest runs in memory. Zeros don't count.

    A solver may make up for an operator that is weak there with a step that is as much longer.
    """
    numbers = as_floats(y)
    runs = numbers[len(numbers) % _RUN :].reshape(-1, _RUN)
    squares = np.einsum("ij,ij->i", runs, runs)
    if len(squares := squares[squares > 0]) <= _KEPT:
        return math.inf
    return math.sqrt(np.partition(squares, _KEPT)[:_KEPT].mean(dtype=float) / _RUN)


@np.errstate(all="ignore")
def weakest_share(arrays: list[np.ndarray]) -> float:
    """The least such level of the arrays of single precision, as a share of its array's level."""
    norms = [(y, float(np.linalg.norm(y))) for y in map(as_floats, arrays) if y.itemsize == 4]
    return min([1.0, *(weakest_level(y) * math.sqrt(y.size) / norm for y, norm in norms if norm)])


@np.errstate(all="ignore")
def as_terms(levels: np.ndarray) -> np.ndarray:
    """Terms whose sum over the nodes gives the least of their `levels` to `least_of`."""
    return levels**-_SHARPNESS


@np.errstate(all="ignore")
def least_of(total: np.ndarray) -> np.ndarray:
    return total ** (-1 / _SHARPNESS)


def summable(levels: np.ndarray, share: float) -> np.ndarray:
    """The `faintest_levels` of one node's `share` of the inputs, in a form that adds up."""
    terms = as_terms(levels)
    terms[1] = share * np.where(np.isinf(levels[1]), 0, levels[1] ** 2)
    return terms


def levels_of_whole(total: np.ndarray) -> np.ndarray:
    """From the sum of `summable` over the nodes."""
    levels = least_of(total)
    levels[1] = np.where(total[1], np.sqrt(total[1]), np.inf)
    return levels


@np.errstate(all="ignore")
def _levels(arrays: np.ndarray) -> np.ndarray:
    count, size = len(arrays), arrays[0].size
    (levels, swinging), tied = np.full((2, count), math.inf), np.zeros(count)
    for shape in (axes := _axes(arrays)):
        thickness = max(min(shape[1] // _FEWEST_SLABS, -(-_SLAB * shape[1] // size)), 1)
        runs = np.tile([math.inf] * 2 * _KEPT + [0], (count, 1))
        slabs = np.tile([math.inf, -math.inf, 0], (count, -(-shape[1] // thickness), 1))
        scan(arrays, shape, thickness, runs, slabs)
        low, high, nonzero = slabs.transpose(2, 0, 1)
        whole = high.max(1) - low.min(1)
        # A few specks of haze in empty space are no part.
        ranges = np.where(nonzero >= _RUN, high - low, whole[:, None])
        of_slabs = _OF_RANGE * ranges.min(1, where=ranges > 0, initial=math.inf)
        levels = np.minimum.reduce([levels, of_slabs, np.sqrt(runs[:, :_KEPT].mean(1))])
        tied = np.maximum(tied, runs[:, -1])
        swinging = np.minimum(swinging, np.sqrt(runs[:, _KEPT : 2 * _KEPT].mean(1)))
    levels = np.where((whole == 0) & (high[:, 0] != 0), np.abs(high[:, 0]), levels)  # a constant
    is_held = tied > max(_CHANCE[0], _CHANCE[1] * size)
    spread = np.where(is_held, arrays.reshape(count, -1).std(1), 1.0) if is_held.any() else 1.0
    hidden = np.minimum(_HIDDEN * spread, _OF_SHOWN * levels) * tied / size
    for strides in combinations({inner for _, length, inner in axes if length >= _RUN}, 2):
        scan_squares(arrays, size, strides, squares := np.full((count, _KEPT), math.inf))
        levels = np.minimum(levels, _OF_SQUARE * squares.mean(1))
    return np.array([levels, np.where(is_held, hidden, np.inf), swinging])


def _mixed_levels(x: np.ndarray) -> list[float]:
    """Each location may be a plane, hold all the planes, or hold a chunk of them."""
    x = x if x.dtype.kind in "fc" else x.astype(float)
    levels = [level_of(samples_across(x.reshape(len(x), -1), 0))] * len(x)
    level = partial(level_of, sudden=x[0].squeeze().ndim < 2)
    for shape in _axes(x):
        if has_slices(x[0].size, shape[1]):
            samples = [samples_across(each.reshape(shape), 1) for each in x]
            pooled = level(*samples) if len(x) > 1 else math.inf
            levels = [min(a, pooled, level(b)) for a, b in zip(levels, samples, strict=True)]
    return levels


def _axes(arrays: np.ndarray) -> set[tuple[int, int, int]]:
    """The shape of one of the arrays as `(outer, length, inner)`, for each of its axes."""
    size, lengths = arrays[0].size, [n for n in arrays.shape[1:] if n > 1] or [1]
    axes = {(math.prod(lengths[:i]), n, math.prod(lengths[i + 1 :])) for i, n in enumerate(lengths)}
    if len(lengths) > 1:
        return axes
    # A flat vector hides its axes, whose strides divide its size. Likely ones are that of a square
    # image, that at which values are most alike, and the longest, which is a multiple of others.
    strides, places = _strides(size)
    if not len(strides):
        return axes
    flat = arrays.reshape(len(arrays), size)
    gaps = np.abs(flat[:, places + strides[:, None]] - flat[:, None, places])
    unlike = np.log(gaps + np.finfo(flat.dtype).tiny).mean((0, 2))
    likely = strides[np.r_[np.abs(np.log(strides**2 / size)).argmin(), unlike.argmin(), -1]]
    return axes | {(1, size // stride, stride) for stride in likely.tolist()}


@lru_cache(64)
def _strides(size: int) -> tuple[np.ndarray, np.ndarray]:
    """The divisors that leave room for a run, and places from which any of them can be tried."""
    low = np.arange(2, math.isqrt(size) + 1)
    divisors = np.union1d(low := low[size % low == 0], size // low)
    places = np.random.default_rng(0).integers(size - size // _RUN, size=_SAMPLES)
    return divisors[divisors <= size // _RUN], places
