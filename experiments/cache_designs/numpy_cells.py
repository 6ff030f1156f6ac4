"""The grid of `cache.local.cells` in NumPy alone, timed against the native one that is used.

python -m experiments.cache_designs.numpy_cells
"""

import hashlib
import math
import timeit
from collections.abc import Sequence
from functools import cache, partial

import numpy as np

from nearhit.cache.local import cells as native

_AXES = 8  # of the direction; the logarithm of the length is one more
_CELL = 16  # in standard deviations of the largest accepted change
_SHELL = 24  # thickness of a shell of lengths, in accepted distances
_NEGLIGIBLE = 0.004  # odds of holding a match below which a cell is skipped
_MOST_PROBES = 24
_NAME = (1 << 63) - 1

_SIZES = np.array([_CELL] * _AXES + [_SHELL], float)
_DEVIATIONS = np.array([_CELL] * _AXES + [2 * _SHELL], float)  # in a cell, at the accepted distance
_OFFSETS = 0.382 * np.arange(1, _AXES + 2)
_STRIDES = np.frombuffer(hashlib.shake_128(b"strides").digest(8 * (_AXES + 1)), "<i8") | 1
# A cell and its neighbours, each as the axes along which a grid line is crossed.
_CROSSINGS = np.array(
    [[n >> axis & 1 for axis in range(_AXES + 1)] for n in range(2 << _AXES) if n.bit_count() <= 4]
)
_CROSSED = np.ascontiguousarray(_CROSSINGS.T, float)


def homes(scopes: Sequence[bytes], keys: np.ndarray, spread: float | None) -> list[int]:
    """The bucket that each key belongs in. Without a `spread`, a scope is not partitioned."""
    names = [int.from_bytes(scope[:8], "little") & _NAME for scope in scopes]
    if spread is None or not names:
        return names
    return (_cell_names(names, np.floor(_places(keys, spread)[0])) & _NAME).tolist()


def probes(
    scopes: Sequence[bytes], keys: np.ndarray, radii: Sequence[float], spread: float | None
) -> list[list[int]]:
    """For each key, the bucket that it belongs in, then others where its matches may be."""
    if spread is None or not scopes:
        return [[int.from_bytes(scope[:8], "little") & _NAME] for scope in scopes]
    places, accepted = _places(keys, spread)
    cells = np.floor(places)
    off_centre = places - cells - 0.5
    reach = np.fmin(np.fmax(radii / accepted, 1e-9), 1e9)
    deviations = _DEVIATIONS / reach[:, None]
    gaps = (0.5 - np.abs(off_centre)) * deviations  # to the nearest grid line
    # Nearly minus the logarithm of the odds that a normal deviate lies beyond the gap.
    surprise = (gaps * (1.5976 + 0.070566 * gaps * gaps)) @ _CROSSED
    rows, columns = np.divmod(np.flatnonzero(surprise < -math.log(_NEGLIGIBLE)), len(_CROSSINGS))
    columns = columns[np.lexsort((surprise[rows, columns], rows))]
    steps = np.where(off_centre < 0, -_STRIDES, _STRIDES)
    own = _cell_names(homes(scopes, keys, None), cells)
    names = ((own[rows] + np.vecdot(steps[rows], _CROSSINGS[columns])) & _NAME).tolist()
    found, start = [], 0
    for count in np.bincount(rows).tolist():
        found.append(names[start : start + min(count, _MOST_PROBES)])
        start += count
    return found


def _places(keys: np.ndarray, spread: float) -> tuple[np.ndarray, np.ndarray]:
    """Each key's coordinates on the grid, and the distance from it that the grid is sized for."""
    spread, wide = min(max(spread, 1e-5), 1.0), keys.astype(float)
    norms = np.sqrt(np.vecdot(wide, wide))
    if not (usable := (norms > 0) & (norms < math.inf)).all():
        wide[~usable], norms[~usable] = 0, 1
    places = wide @ _axes(keys.shape[1]) / norms[:, None]
    places[:, _AXES] = np.log(norms)
    return places / (spread * _SIZES) + _OFFSETS, spread * norms


def _cell_names(scope_names: list[int], cells: np.ndarray) -> np.ndarray:
    return cells.astype(np.int64) @ _STRIDES + scope_names


@cache
def _axes(width: int) -> np.ndarray:
    """Axes of random signs, which spread even a change in one float over all of them."""
    bits = np.frombuffer(hashlib.shake_128(b"axes").digest(width * (_AXES + 1)), np.uint8)
    return np.where(bits & 1, 1.0, -1.0).reshape(width, _AXES + 1)


def main() -> None:
    for count in (1, 64):
        keys = np.random.default_rng(0).standard_normal((count, 512), np.float32)
        query = [bytes(16)] * count, keys, (0.007 * np.linalg.norm(keys, axis=1)).tolist(), 0.007
        for name, design in (("NumPy", probes), ("native", native.probes)):
            seconds = min(timeit.repeat(partial(design, *query), number=1, repeat=2000))
            print(f"{name}, {count} keys: {1e6 * seconds:.1f} µs")


if __name__ == "__main__":
    main()
