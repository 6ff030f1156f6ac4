"""How much structure each declared channel of an input has, from a sample of its values.

An unknown can hold several quantities, such as colours or materials. Errors are capped at a share
of its whole norm, which a bright one can make up alone. So the user names them with `channels=`,
each is measured by itself, and the faintest sets the cap.

A channel's structure is the geometric mean of the differences in random pairs of its values. Each
pair is weighted by its smaller value, so that the edge to an empty margin doesn't count.
"""

import math
from enum import Enum
from functools import lru_cache
from typing import Any, Literal, TypeAlias

import numpy as np

from nearhit.errors import NearhitError


class NotGiven(Enum):
    """The default of `channels=`, for which `None` means something else."""

    NOT_GIVEN = "not given"


NOT_GIVEN = NotGiven.NOT_GIVEN
Channels: TypeAlias = int | Literal["complex"] | None
MEANING = (
    "the axis along which the input holds quantities of different scale, their number in a flat "
    'vector, "complex" for its real and imaginary parts, or None if it holds one quantity'
)

_SAMPLES, _FEWEST = 512, 128  # values of each channel: over all locations, and at each
_LASTS = 8  # calls at the most, and one in so many of those so far
_AMPLE = 0.06  # of the whole's root mean square: the least structure that bears the whole cap
_FAINT = 0.4  # below this share the cap falls steeply, since streaks and ringing pass for structure
_ROUNDING = 2e-5  # of a complex channel's norm: a smaller part is taken for rounding errors


def checked(channels: object) -> Channels:
    """What the user gave as `channels=`."""
    if isinstance(channels, int | np.integer) and not isinstance(channels, bool):
        return int(channels)
    if isinstance(channels, str) and channels == "complex":
        return "complex"
    if channels is not None:
        raise NearhitError(f"channels={channels!r} is not known. Give {MEANING}")
    return None


def lifetime(iteration: int) -> int:
    """The calls that one measurement serves. A solve's first swings can pass for structure."""
    return min(1 + iteration // _LASTS, _LASTS)


def share_for_channels(x: np.ndarray, channels: Channels) -> float:
    """How much of the cap on errors the faintest channel of a whole array can bear."""
    x = np.atleast_1d(x)
    if isinstance(channels, int):
        _check_fit(x.shape, channels)
        channels += x.ndim > 1 and channels >= 0  # for the axis of locations
    return float(shares_for_channels(channel_sums(x[None], channels, 0, len(x)))[0])


def channel_sums(x: np.ndarray, channels: Channels, first_row: int, rows: int) -> np.ndarray:
    """A table `[sums, locations, channels, parts]`, which adds up over blocks of rows.

    `x[locations, r, ...]` holds some of each location's `rows`, from `first_row` on. Locations are
    always measured apart. With `channels`, so are the real and imaginary parts.
    """
    if channels == "complex" and x.dtype.kind != "c":
        raise NearhitError(f'channels="complex" does not fit an input of {x.dtype}. Give {MEANING}')
    parts = 2 if channels is not None and x.dtype.kind == "c" else 1
    if not isinstance(channels, int) or channels in (0, -x.ndim):
        return _sums(x[:, None], parts)
    if x.ndim == 2:
        _check_fit((rows,), channels)
        return _sums_of_flat(x, channels, first_row, rows, parts)
    _check_fit((len(x), rows, *x.shape[2:]), channels)
    table = _sums(np.moveaxis(x, channels, 1), parts)
    if channels % x.ndim != 1:
        return table
    return np.pad(table, [(0, 0), (0, 0), (first_row, rows - first_row - x.shape[1]), (0, 0)])


def shares_for_channels(sums: np.ndarray) -> np.ndarray:
    """How much of the whole input's cap on errors the faintest channel at each location bears."""
    count, squares, weights, logs, variances = sums
    with np.errstate(all="ignore"):
        # A sparse channel may have no pair that counts, but its spread still bounds its structure.
        structure = np.fmin(np.exp(logs / weights), np.sqrt(variances / count))
        shares = structure / np.sqrt(squares.sum() / count[..., 0].sum()) / _AMPLE
        shares = np.fmin(np.minimum(shares, (shares / _FAINT) ** 3), 1.0)
        shares[squares < _ROUNDING**2 * squares.sum(-1, keepdims=True)] = 1.0
    least: np.ndarray = shares.min((1, 2), initial=1.0)
    return least


def _check_fit(shape: tuple[int, ...], channels: int) -> None:
    if len(shape) == 1 and (channels < 1 or shape[0] % channels):
        raise NearhitError(
            f"channels={channels} does not fit a flat vector of {shape[0]} values. "
            "Give the number of quantities in it, which must be of equal size"
        )
    if len(shape) > 1 and not -len(shape) <= channels < len(shape):
        raise NearhitError(
            f"channels={channels} is no axis of an input of shape {shape}. Give {MEANING}"
        )


def _sums_of_flat(x: np.ndarray, count: int, first: int, size: int, parts: int) -> np.ndarray:
    """Channels may lie end to end or be interleaved, so each layout is measured."""
    length = size // count
    within, channel = _sample((length,), len(x))[0], np.arange(count)[:, None]
    at = np.concatenate([channel * length + within, within * count + channel]) - first
    held = (at >= 0) & (at < x.shape[1])
    weight = length / max(len(within), 1)
    if held.all():
        return weight * _sums_of_sample(x[:, at], parts)
    each = [_sums_of_sample(x[:, None, a[h]], parts) for a, h in zip(at, held, strict=True)]
    return weight * np.concatenate(each, axis=2)


def _sums(x: np.ndarray, parts: int) -> np.ndarray:
    """For `x[locations, channels, ...]`."""
    values = x[..., *_sample(x.shape[2:], len(x))]
    return _sums_of_sample(values, parts) * (x.size / max(values.size, 1))


def _sums_of_sample(values: np.ndarray, parts: int) -> np.ndarray:
    """For `values[locations, channels, places]`, each of which is paired with the one before."""
    values = np.stack([values.real, values.imag], 2) if parts == 2 else values[:, :, None]
    values = values.astype(complex if values.dtype.kind == "c" else float)
    before = np.arange(values.shape[-1]) - 1
    with np.errstate(all="ignore"):
        sizes, gaps = np.abs(values), np.abs(values - values[..., before])
        weights = np.minimum(sizes, sizes[..., before]) * (gaps > 0)  # equal ones lie on a bound
        logs = weights * np.log(gaps + 1e-300)
        sums: np.ndarray = np.sum([np.ones_like(sizes), sizes**2, weights, logs, gaps**2 / 2], -1)
    return sums


@lru_cache(16)
def _sample(shape: tuple[int, ...], locations: int) -> tuple[Any, ...]:
    """Random places in one channel."""
    size = math.prod(shape)
    count = min(size, max(_SAMPLES // locations, _FEWEST))
    return np.unravel_index(np.random.default_rng(0).choice(size, count, replace=False), shape)
