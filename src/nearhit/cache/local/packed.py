"""The checksums and keys of results that the caller keeps out of memory, rounded to 16 bits."""

import numpy as np
from xxhash import xxh3_64_intdigest

from nearhit.cache.policy.key import Sketch

BITS = 16
"""For `rows.pack_rows`."""


class PackedEntries:
    """What is known of one packed result for each location, which is stored in pieces of rows.

    The caller seals each result as it is made, and checks each piece just before it is used.
    Threads may seal different locations at once.
    """

    def __init__(self, locations: int, gauge: Sketch) -> None:
        self._gauge = gauge
        self._sums: list[list[int]] = [[] for _ in range(locations)]
        self.result_keys = np.zeros((locations, gauge.size), np.float32)
        self.reusable = np.zeros(locations, bool)
        """Whether a result belongs to the key that the cache has for its location."""

    def seal(self, place: int, result: np.ndarray, pieces: list[np.ndarray]) -> None:
        """Accept `pieces` as the packed `result`."""
        self.reusable[place] = False
        self.result_keys[place] = self._gauge.of(result)[0]
        self._sums[place] = [_checksum(place, number, piece) for number, piece in enumerate(pieces)]

    def damaged(self, number: int, pieces: np.ndarray) -> np.ndarray:
        """For each location, whether `pieces[location]` is not its piece `number` as sealed."""
        return np.array(
            [
                self._sums[place][number : number + 1] != [_checksum(place, number, piece)]
                for place, piece in enumerate(pieces)
            ]
        )


def _checksum(place: int, number: int, piece: np.ndarray) -> int:
    return xxh3_64_intdigest(piece.data, place << 32 | number)
