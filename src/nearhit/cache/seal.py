"""Checksums of results that stay where they were computed, and their keys in the same visit."""

import math
import time

import numpy as np

from nearhit.cache import _copy, _key
from nearhit.cache.entry import PIECE


def seal(
    results: np.ndarray,
    chosen: np.ndarray,
    signs: np.ndarray,
    seed: int,
    sums: np.ndarray,
    seconds: np.ndarray,
    keys: np.ndarray,
) -> None:
    """Set the checksum of each of `results[chosen]`, and the longest time taken over a piece of it.

    Unless `keys` is empty, one fold of each result is added to its key.
    """
    floats = PIECE // results.itemsize
    for i, row in enumerate(chosen.tolist()):
        total, slowest = 0, 0.0
        for start in range(0, results.shape[1], floats):
            began, piece = time.monotonic(), results[row, start : start + floats]
            if keys.size:
                _key.fold(piece.reshape(1, 1, -1), start // _key.WIDTH, signs, seed, keys[i])
            onto_itself = piece, None, [(row, piece, None)], None  # which only reads it
            ((checksum, ended),) = _copy.run([onto_itself], [start], 0, PIECE, math.inf, False)
            total ^= int.from_bytes(checksum)
            slowest = max(slowest, ended - began)
        sums[i], seconds[i] = total, slowest
