"""Buckets: where in the index a key is put, and where a search for it looks.

A scope of one location is one bucket. The single large scope of an operator that is the same
everywhere is cut into the cells of a grid over the direction and the length of the key. Grid lines
are many times farther apart than an accepted difference reaches, so a search probes few cells. The
grid is fixed: clients agree on it without training or messages.
"""

import hashlib
import struct
from collections.abc import Sequence
from functools import cache

import numpy as np

from nearhit.cache.native import _grid

_AXES = 8  # of the direction; the logarithm of the length is one more
_CELL = 16  # in standard deviations of the largest accepted change
_SHELL = 24  # thickness of a shell of lengths, in accepted distances
_NEGLIGIBLE = 0.004  # odds of holding a match below which a cell is skipped
_MOST_PROBES = 24
_NAME = (1 << 63) - 1

_GRID = struct.pack(
    f"={3 * (_AXES + 1) + 1}d{8 * (_AXES + 1)}sQ",
    *[_CELL] * _AXES + [_SHELL],  # the size of a cell along each axis
    *[_CELL] * _AXES + [2 * _SHELL],  # the same in deviations of a match at the accepted distance
    *[0.382 * (axis + 1) for axis in range(_AXES + 1)],  # where the grid lines start
    _NEGLIGIBLE,
    hashlib.shake_128(b"strides").digest(8 * (_AXES + 1)),  # what a step adds to a cell's name
    _MOST_PROBES,
)


def homes(scopes: Sequence[bytes], keys: np.ndarray, spread: float | None) -> list[int]:
    """The bucket that each key belongs in. Without a `spread`, a scope is not partitioned."""
    return [own for (own,) in probes(scopes, keys, [0.0] * len(scopes), spread)]


def probes(
    scopes: Sequence[bytes], keys: np.ndarray, radii: Sequence[float], spread: float | None
) -> list[list[int]]:
    """For each key, the bucket that it belongs in, then others where its matches may be."""
    if spread is None and len(scopes) > 1 and scopes.count(scopes[0]) == len(scopes):
        return probes(scopes[:1], keys, radii, None) * len(scopes)
    names = [[int.from_bytes(scope[:8], "little") & _NAME] for scope in scopes]
    if spread is not None and names:
        axes, spread = _axes(keys.shape[1]), min(max(spread, 1e-5), 1.0)
        for row, (name,) in enumerate(names):
            names[row] = _grid.cells(_GRID, axes, spread, name, keys[row], radii[row])
    return names


@cache
def _axes(width: int) -> bytes:
    """Axes of random signs, which spread even a change in one float over all of them."""
    bits = np.frombuffer(hashlib.shake_128(b"axes").digest(_AXES * width), np.uint8)
    return np.where(bits & 1, 1, -1).astype(np.float32).tobytes()
