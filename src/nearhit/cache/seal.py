"""Checksums of results that stay where they were computed, and their keys in the same visit."""

import time

import numpy as np
import xxhash

from nearhit.cache import _key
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
        checksum, slowest = xxhash.xxh3_64(), 0.0
        for start in range(0, results.shape[1], floats):
            began, piece = time.monotonic(), results[row, start : start + floats]
            if keys.size:
                _key.fold(piece.reshape(1, 1, -1), start // _key.WIDTH, signs, seed, keys[i])
            checksum.update(piece.data)
            slowest = max(slowest, time.monotonic() - began)
        sums[i], seconds[i] = checksum.intdigest(), slowest
