"""Buckets: where in the index a key is put, and where a search for it looks.

A scope of one location is one bucket. The single large scope of an operator that is the same
everywhere is cut into cells of a random grid over the direction and length of the key. Grid lines
are many times farther apart than an accepted difference reaches, so a search probes few cells.
The grid depends only on the scope and its spread: clients agree on it without training or messages.
"""

import math
from collections.abc import Sequence
from functools import lru_cache

import numpy as np

_AXES = 8
_CELL = 16.0  # in standard deviations of the largest accepted difference along one axis
_SHELL = 24.0  # thickness of a shell of key lengths, in accepted distances
_NEGLIGIBLE = 0.004  # chance of holding a given match below which a cell is not probed
_MOST_PROBES = 24
_MASK = (1 << 63) - 1


def bucket_of(scope: bytes) -> int:
    return int.from_bytes(scope[:8], "little") & _MASK


class Grid:
    def __init__(self, scope: bytes, width: int, spread: float) -> None:
        random = np.random.Generator(np.random.PCG64(list(scope)))
        spread = min(max(spread, 1e-5), 1.0)
        # Signs, unlike normal variates, are the same in every version of NumPy.
        bits = random.bit_generator.random_raw(width * _AXES).reshape(width, _AXES) & np.uint64(1)
        self._axes = (2.0 * bits - 1) / (_CELL * spread)
        self._shell = _SHELL * spread
        raw = random.bit_generator.random_raw(2 * _AXES + 2)
        self._shift = raw[: _AXES + 1] / 2.0**64
        self._factors = (raw[_AXES + 1 :] | np.uint64(1)).view(np.int64)
        self._base = bucket_of(scope)
        self._reach = np.append(np.full(_AXES, 1 / (_CELL * spread)), 0.5 / self._shell)

    def buckets(self, keys: np.ndarray) -> list[int]:
        return self._names(np.floor(self._place(keys)[0]))

    def probes(self, keys: np.ndarray, radii: Sequence[float]) -> list[list[int]]:
        """For each key, its own cell and then the likeliest neighbours."""
        places, norms = self._place(keys)
        cells = np.floor(places)
        inside = places - cells
        deviations = np.maximum(np.asarray(radii) / norms, 1e-30)[:, None] * self._reach
        margins = np.minimum(inside, 1 - inside) / deviations
        probes = [[name] for name in self._names(cells)]
        odds = [[1.0] for _ in probes]
        rows, axes = np.nonzero(margins < 2.7)
        steps = np.where(inside[rows, axes] < 0.5, -1, 1) * self._factors[axes]
        near = zip(margins[rows, axes].tolist(), rows.tolist(), steps.tolist(), strict=True)
        for margin, row, step in sorted(near):
            chance = 0.5 * math.erfc(margin / math.sqrt(2))
            for name, before in list(zip(probes[row], odds[row], strict=True)):
                after = before * chance / (1 - chance)
                if after > _NEGLIGIBLE and len(probes[row]) < _MOST_PROBES:
                    probes[row].append((name + step) & _MASK)
                    odds[row].append(after)
        return probes

    def _place(self, keys: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        wide = keys.astype(np.float64)
        norms = np.sqrt(np.einsum("ij,ij->i", wide, wide)) + 1e-100
        places = np.empty((len(keys), _AXES + 1))
        places[:, :-1] = wide @ self._axes / norms[:, None]
        places[:, -1] = np.log(norms) / self._shell
        return np.nan_to_num(places + self._shift, posinf=0, neginf=0), norms

    def _names(self, cells: np.ndarray) -> list[int]:
        return ((cells.astype(np.int64) @ self._factors + self._base) & _MASK).tolist()


_grid = lru_cache(256)(Grid)


def buckets(scopes: Sequence[bytes], keys: np.ndarray, spread: float | None) -> list[int]:
    """Where each key is put."""
    if spread is None:
        return [bucket_of(scope) for scope in scopes]
    if len(set(scopes)) == 1:
        return _grid(scopes[0], keys.shape[1], spread).buckets(keys)
    return [buckets([scope], keys[i : i + 1], spread)[0] for i, scope in enumerate(scopes)]


def probes(
    scopes: Sequence[bytes], keys: np.ndarray, radii: Sequence[float], spread: float | None
) -> list[list[int]]:
    """Where the matches of each key may be."""
    if spread is None:
        return [[bucket_of(scope)] for scope in scopes]
    if len(set(scopes)) == 1:
        return _grid(scopes[0], keys.shape[1], spread).probes(keys, radii)
    return [probes([s], keys[i : i + 1], radii[i : i + 1], spread)[0] for i, s in enumerate(scopes)]
