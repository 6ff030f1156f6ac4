"""How finely a near miss must be rounded, and when it is better sent whole."""

from typing import NamedTuple

import numpy as np

WHOLE = 32
WIDTHS = (2, 3, 4, 5, 6, 8, 10, 12, 16, WHOLE)
"""The bits that codes can have."""
_LEAST_ANSWER = 3  # an answer's error, unlike an input's, reaches what the operator doesn't see
_LOST = 1.8  # rounding to b bits loses about this over 2**b of a difference's norm
_UNDAMPED = 0.1  # of the allowance
_CLEAR = 0.5  # the `share_of_cap` of a sample that is not faint
_SHRINKING = 16.0
# Rounding, checking and adding up a difference takes about half as long as this many reads of it,
# and saves at most half of the journey.
_READS = 16.0


class Bits(NamedTuple):
    """The widths of one call's differences, on their way to the owners and back."""

    inputs: int
    answers: int


def is_ordinary(cap: float, contrast: float) -> bool:
    """Whether a solve with these shares of the cap has room to spare within the drift limits."""
    return cap >= 1 and contrast >= _CLEAR


def bits_for(
    distance: np.ndarray, allowed: np.ndarray, pooled: bool, damped: bool, ordinary: bool
) -> int:
    """The fewest bits that round differences of these norms to within the `allowed` errors.

    `pooled` locations are parts of one unknown, so only their total error matters. Only a `damped`
    solver uses up its allowance, and only an `ordinary` one to the last bit.
    """
    widths = WIDTHS[:-1] if pooled and damped and ordinary else (4, 6, 8, 10, 12, 16)
    if pooled:
        distance, allowed = np.array([np.linalg.norm(distance), np.linalg.norm(allowed)])
        allowed = allowed * (1 if damped else _UNDAMPED)
    return _first_within(widths, distance, allowed)


def fewest_bits(inputs: float, answers: float, allowed: float) -> Bits:
    """Those that round differences of these two norms, each to within the `allowed` error.

    Sixteen always do, unless no error is allowed or a norm is not finite.
    """
    most = WIDTHS[-2] if allowed > 0 and np.isfinite(inputs + answers) else WHOLE
    out, back = (min(_first_within(WIDTHS, norm, allowed), most) for norm in (inputs, answers))
    return Bits(out, max(back, _LEAST_ANSWER))


def _first_within(
    widths: tuple[int, ...], norm: np.ndarray | float, allowed: np.ndarray | float
) -> int:
    return next((bits for bits in widths if np.all(_LOST / 2**bits * norm <= allowed)), WHOLE)


def has_shrunk(norm: np.ndarray, largest: np.ndarray, pooled: bool) -> np.ndarray:
    """Where inputs are so much smaller than earlier ones that single precision's errors show.

    A sum of differences has the rounding errors of its largest terms.
    """
    if pooled:
        return np.full(len(norm), _SHRINKING * np.linalg.norm(norm) < np.linalg.norm(largest))
    return _SHRINKING * norm < largest


def differences_pay(travelling: float, reading: float) -> bool:
    """Given the seconds for one location to travel whole, and for one read of a node's piece."""
    return travelling > _READS * reading
