"""Results that the caller keeps out of memory, as bytes: their rounding, checksums and keys.

It runs at a86eac3, in `nearhit.cache.local`.
"""

import numpy as np
from xxhash import xxh3_64_intdigest

from nearhit.cache.keys.key import Sketch
from nearhit.cache.local.rows import code_bytes, flat_rows, pack_rows, unpack_rows

_BITS = 16


class Packing:
    """How float32 `[locations, rows, ...]`, with rows of `width` values, become bytes and back.

    They are rounded to 16 bits if the solver is `damped`. If not, the noise would build up wherever
    the operator is weak, so they stay whole.
    """

    def __init__(self, width: int, damped: bool) -> None:
        self._rounds = damped
        self.row_bytes = code_bytes(width, _BITS) if damped else 4 * width

    def pack(self, values: np.ndarray, codes: np.ndarray, places: np.ndarray) -> None:
        if self._rounds:
            pack_rows(values, codes, _BITS, places)
        else:
            codes[places] = flat_rows(values)[places].view(np.uint8)

    def unpack(self, codes: np.ndarray, out: np.ndarray) -> None:
        if self._rounds:
            unpack_rows(codes, _BITS, out)
        else:
            flat_rows(out)[...] = codes.view(np.float32)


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
