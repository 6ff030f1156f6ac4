"""Checksums of results that stay where they were computed, and their keys in the same visit."""

import math
import time

import numpy as np

from nearhit.cache.local.entry import PIECE
from nearhit.cache.native import _copy, _key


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
    floats, rows = PIECE // results.itemsize, chosen.tolist()
    sums[:], seconds[:] = 0, 0
    together = 1 if keys.size else max(len(rows), 1)  # what was just folded is in the CPU's cache
    for start in range(0, results.shape[1], floats):
        for first in range(0, len(rows), together):
            turn = time.monotonic()
            pieces = [
                results[row, start : start + floats] for row in rows[first : first + together]
            ]
            if keys.size:
                lines = pieces[0].reshape(1, 1, -1)
                _key.fold(lines, start // _key.WIDTH, signs, seed, keys[first])
            # Copying a piece onto itself only reads it.
            tasks = [(piece, None, [(None, piece, None)], None) for piece in pieces]
            done = _copy.run(tasks, [start] * len(tasks), 0, PIECE, math.inf, False)
            for i, (checksum, ended) in enumerate(done, first):
                sums[i] ^= int.from_bytes(checksum)
                seconds[i], turn = max(seconds[i], ended - turn), ended
