"""How finely a near miss must be rounded, and when it is better sent whole."""

from typing import NamedTuple

import numpy as np

WHOLE = 32
WIDTHS = (2, 3, 4, 5, 6, 8, 10, 12, 16, WHOLE)
"""The bits that codes can have."""
_LEAST_ANSWER = 3  # an answer's error, unlike an input's, reaches what the operator doesn't see
_LOST = 1.8  # rounding to b bits loses about this over 2**b of a difference's norm
COARSEST = 4.0
"""The most that one piece's unit may be over the step that is allowed on the whole. See
`journal/bugs/reuse/dense-parts-overflowed-their-codes.md`."""


class Bits(NamedTuple):
    """The widths of one call's differences, on their way to the owners and back."""

    inputs: int
    answers: int


def fewest_bits(inputs: float, answers: float, allowed: float) -> Bits:
    """Those that round differences of these two norms, each to within the `allowed` error.

    Sixteen always do, unless no error is allowed or a norm is not finite.
    """
    most = WIDTHS[-2] if allowed > 0 and np.isfinite(inputs + answers) else WHOLE
    out, back = (min(first_within(WIDTHS, norm, allowed), most) for norm in (inputs, answers))
    return Bits(out, max(back, _LEAST_ANSWER))


def widened(bits: Bits, peaks: np.ndarray, errors: np.ndarray, widths: tuple[int, ...]) -> Bits:
    """At least these bits, and as far as the `widths` go, enough for the largest pieces.

    Both arrays are `[inputs or answers, location]`. The `peaks` are the norms that rounding would
    have lost of the last differences, with their largest value as its step.
    """
    with np.errstate(all="ignore"):
        levels = np.where(peaks > 0, peaks / errors, 0).max(axis=1) / COARSEST
    needed = (next((b for b in widths if 2 ** (b - 1) >= each), widths[-1]) for each in levels)
    return Bits(*map(max, bits, needed))


def first_within(
    widths: tuple[int, ...], norm: np.ndarray | float, allowed: np.ndarray | float
) -> int:
    return next((bits for bits in widths if np.all(_LOST / 2**bits * norm <= allowed)), WHOLE)
