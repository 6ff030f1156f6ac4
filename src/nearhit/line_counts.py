"""Lines of floats as 16-bit counts, with a unit for each line, as in `lamino/native/lines.h`.

| Unit | A count `c` is | Its value is |
|---|---|---|
| Positive | signed | `c * unit` |
| Negative | unsigned | `c * c * -unit` |

Squares suit lines without negative values. They are as fine at a line's peak, and finer below it.
"""

import numpy as np

_LARGEST, _LARGEST_SQUARE, _LEAST_UNIT = 32767, 65535.0**2, 1e-35


def to_floats(counts: np.ndarray, units: np.ndarray, out: np.ndarray | None = None) -> np.ndarray:
    """`units` lacks the last axis of `counts`, which are int16 in either case."""
    out = np.empty(counts.shape, np.float32) if out is None else out
    np.square(counts.view(np.uint16), out=out, dtype=np.float32)
    out[units > 0] = counts[units > 0]
    out *= np.abs(units)[..., None]
    return out


def to_counts(values: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Signed counts and their units."""
    units = np.abs(values).max(axis=-1) / np.float32(_LARGEST)
    return np.rint(values / np.maximum(units, _LEAST_UNIT)[..., None]).astype(np.int16), units


def peak(units: np.ndarray) -> float:
    """The largest magnitude in these lines."""
    signed, squared = float(units.max(initial=0)), -float(units.min(initial=0))
    return max(_LARGEST * signed, _LARGEST_SQUARE * squared)
