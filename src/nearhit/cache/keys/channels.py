"""What `channels=` may declare, and how it divides an input.

An unknown can hold several quantities, such as colours or materials. Each is measured by itself,
and the faintest sets the cap on errors: see `parts`.
"""

from enum import Enum
from typing import Literal, TypeAlias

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
_ASLANT = 0.5  # radians


def checked(channels: object) -> Channels:
    """What the user gave as `channels=`."""
    if isinstance(channels, int | np.integer) and not isinstance(channels, bool):
        return int(channels)
    if isinstance(channels, str) and channels == "complex":
        return "complex"
    if channels is not None:
        raise NearhitError(f"channels={channels!r} is not known. Give {MEANING}")
    return None


def taken_apart(x: np.ndarray, channels: Channels) -> list[np.ndarray]:
    """`x[locations, ...]` as real `[locations, channels, ...]`, in each way that may be meant."""
    if not isinstance(channels, int) or channels in (0, -x.ndim):
        ways = [x[:, None]]
    elif x.ndim > 2:
        ways = [np.moveaxis(x, channels, 1)]
    else:  # end to end, or interleaved. One node's piece need not divide evenly
        count = min(channels, x.shape[1])
        x = x[:, : x.shape[1] // count * count]
        ways = [x.reshape(len(x), count, -1), x.reshape(len(x), -1, count).swapaxes(1, 2)]
    if x.dtype.kind != "c":
        return ways
    if channels is None:
        # Seen aslant to its main phase, so that neither that nor the one across it is lost.
        with np.errstate(all="ignore"):
            turn = np.exp(-1j * (np.angle(np.square(x).sum()) / 2 + _ASLANT))
            return [(each * complex(turn)).real for each in ways]
    return [part for each in ways for part in (each.real, each.imag)]


def check_fit(shape: tuple[int, ...], dtype: np.dtype, channels: Channels) -> None:
    """Raise unless an input of this shape and type can have these `channels`."""
    if channels == "complex" and dtype.kind != "c":
        raise NearhitError(f'channels="complex" does not fit an input of {dtype}. Give {MEANING}')
    if not isinstance(channels, int):
        return
    if len(shape) == 1 and (channels < 1 or shape[0] % channels):
        raise NearhitError(
            f"channels={channels} does not fit a flat vector of {shape[0]} values. "
            "Give the number of quantities in it, which must be of equal size"
        )
    if len(shape) > 1 and not -len(shape) <= channels < len(shape):
        raise NearhitError(
            f"channels={channels} is no axis of an input of shape {shape}. Give {MEANING}"
        )
