"""Checksums for the rows of arrays `[locations, rows, ...]` that stay where they are."""

import time
from typing import NamedTuple

import numpy as np
import xxhash

from nearhit.cache.local.codes import flat_rows
from nearhit.cache.local.entry import PIECE


class Found(NamedTuple):
    """What a check found at each of its locations."""

    damaged: np.ndarray  # how many rows did not match their checksums
    seconds: np.ndarray  # the longest taken over 4 MB


class SealedRows:
    """The checksums of an array's rows. Threads may work on different locations at once."""

    def __init__(self, locations: int, rows: int) -> None:
        self._sums = np.zeros((locations, rows), np.uint64)

    def seal(self, kept: np.ndarray, places: np.ndarray) -> None:
        """Accept `kept[places]`."""
        self._sums[places] = _checksums(kept, places)[0]

    def check(self, kept: np.ndarray, places: np.ndarray) -> Found:
        sums, seconds = _checksums(kept, places)
        return Found((sums != self._sums[places]).sum(1), seconds)


def _checksums(kept: np.ndarray, places: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    sums, seconds = np.zeros((len(places), kept.shape[1]), np.uint64), np.zeros(len(places))
    rows = flat_rows(kept)
    step = max(PIECE // (rows.shape[2] * rows.itemsize or 1), 1)
    for i, place in enumerate(places):
        for start in range(0, rows.shape[1], step):
            part, began = slice(start, start + step), time.monotonic()
            sums[i, part] = list(map(xxhash.xxh3_64_intdigest, rows[place, part]))
            seconds[i] = max(seconds[i], time.monotonic() - began)
    return sums, seconds
