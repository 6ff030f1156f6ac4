"""Results in 16 bits, for entries that the caller keeps out of memory.

Each line, the last axis of a result, becomes whole multiples of its own unit, which follows them as
a float32. No value moves by more than 2⁻¹⁶ of its line's largest.
"""

import numpy as np
import xxhash

from nearhit.cache.policy.key import Sketch

PACKED_DTYPE = np.dtype(np.int16)
_UNIT = 2  # places that a line's unit takes
_LARGEST = np.float32(np.iinfo(PACKED_DTYPE).max)
_LEAST_UNIT = np.finfo(np.float32).tiny


def packed_shape(shape: tuple[int, ...]) -> tuple[int, ...]:
    return (*shape[:-1], shape[-1] + _UNIT)


def pack(values: np.ndarray, codes: np.ndarray) -> np.ndarray:
    """Overwrites the float32 `values`. A line with a value that isn't finite unpacks as such."""
    peaks = np.maximum(values.max(-1, keepdims=True), -values.min(-1, keepdims=True))
    with np.errstate(all="ignore"):
        units = np.maximum(peaks / _LARGEST, _LEAST_UNIT)
        values *= 1 / units
        np.rint(values, out=codes[..., :-_UNIT], casting="unsafe")
    codes[..., -_UNIT:] = units.view(PACKED_DTYPE)
    return codes


def unpack(codes: np.ndarray, out: np.ndarray) -> np.ndarray:
    out[...] = codes[..., :-_UNIT]
    with np.errstate(all="ignore"):
        out *= codes[..., -_UNIT:].view(np.float32)
    return out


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

    def seal(
        self, place: int, result: np.ndarray, codes: np.ndarray, pieces: list[np.ndarray]
    ) -> None:
        """Pack `result[rows, ...]` into `pieces` of its rows in turn, by way of `codes`.

        The result is overwritten.
        """
        self.reusable[place] = False
        self.result_keys[place] = self._gauge.of(result)[0]
        codes, sums = pack(result, codes), []
        for number, piece in enumerate(pieces):
            piece[...], codes = codes[: len(piece)], codes[len(piece) :]
            sums.append(self._checksum(place, number, piece))
        self._sums[place] = sums

    def damaged(self, number: int, pieces: np.ndarray) -> np.ndarray:
        """For each location, whether `pieces[location]` is not its piece `number` as sealed."""
        return np.array(
            [
                self._sums[place][number : number + 1] != [self._checksum(place, number, piece)]
                for place, piece in enumerate(pieces)
            ]
        )

    @staticmethod
    def _checksum(place: int, number: int, piece: np.ndarray) -> int:
        digest = xxhash.xxh3_64(seed=place << 32 | number)
        digest.update(piece.data)  # unlike the function for one call, this lets other threads run
        return digest.intdigest()
