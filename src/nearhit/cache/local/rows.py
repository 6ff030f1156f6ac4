"""Arrays `[locations, rows, ...]` that stay where they are, with a checksum for each row.

Every call verifies a row just before it builds on it, and seals it again while it is still in the
processor's cache. Differences are rounded to `bits` bits, with one 16-bit unit for 32 values.
"""

import math
from typing import NamedTuple

import numpy as np

from nearhit.cache.native import _rows

_SEAL, _CHECK, _SEND, _OPEN, _ANSWER, _TAKE, _CLOSE = range(7)
_BLOCK = 32
OWED_BITS = 16
HALF_BITS = 8
"""A near miss has room for two codes of this width, or one of twice as many."""
_FIRST = np.zeros(1, np.int64)


class Found(NamedTuple):
    """What a call found at each of its locations."""

    damaged: np.ndarray  # how many rows did not match their checksums
    seconds: np.ndarray  # the longest taken over 4 MB
    added: np.ndarray  # the squared norm of the difference that was added
    size: np.ndarray  # the squared norm of the sum


def code_bytes(width: int, bits: int) -> int:
    """Of one rounded row of `width` values."""
    return math.ceil(width / _BLOCK) * (2 + _BLOCK * bits // 8)


def near_miss_bytes(width: int) -> int:
    """The most that near misses hold for a row: its input, what is owed, and its codes."""
    return 4 * width + code_bytes(width, OWED_BITS) + 2 * code_bytes(width, HALF_BITS)


def flat_rows(array: np.ndarray) -> np.ndarray:
    """A view `[locations, rows, width]`. Each row must be contiguous."""
    view = array.view()
    view.shape = (*array.shape[:2], math.prod(array.shape[2:]))
    return view


class SealedRows:
    """The checksums of an array's rows. Threads may work on different rows at once."""

    def __init__(self, locations: int, rows: int, width: int) -> None:
        self._sums = np.zeros((locations, rows, 1), np.uint64)
        self._width = width

    def seal(self, kept: np.ndarray, places: np.ndarray, rows: slice = slice(None)) -> None:
        """Accept `kept[places]`, which are these `rows`."""
        _run(_SEAL, 0, math.prod(kept.shape[2:]), kept, self._sums[:, rows], None, None, places)

    def check(self, kept: np.ndarray, places: np.ndarray, rows: slice = slice(None)) -> Found:
        """Rows of another width than they were sealed with are damaged."""
        width = math.prod(kept.shape[2:])
        return _run(_CHECK, 0, width, kept, self._sums[:, rows], None, None, places)

    def send(
        self,
        held: np.ndarray,
        inputs: np.ndarray,
        codes: np.ndarray,
        bits: int,
        places: np.ndarray,
        rows: slice,
    ) -> Found:
        """`codes = round(inputs - held)`, and `held += codes`."""
        return _run(_SEND, bits, self._width, held, self._sums[:, rows], inputs, codes, places)

    def take(self, results: np.ndarray, codes: np.ndarray, bits: int, places: np.ndarray) -> Found:
        """`results += codes`."""
        return _run(_TAKE, bits, self._width, results, self._sums, None, codes, places)


class Owed:
    """What rounding has left out of the answers for one location, itself rounded to 16 bits."""

    def __init__(self, rows: int, width: int) -> None:
        self._width, words = width, math.ceil(code_bytes(width, OWED_BITS) / 4)
        self._codes = np.zeros((1, rows, words), np.float32)
        self._sums = np.zeros((1, rows, 1), np.uint64)
        _run(_SEAL, 0, words, self._codes, self._sums, None, None, _FIRST)

    def answer(self, result: np.ndarray, codes: np.ndarray, bits: int) -> Found:
        """`codes = round(result + owed)`, and `owed` becomes what that lost."""
        arrays = self._codes, self._sums, result[None], codes[None]
        return _run(_ANSWER, bits, self._width, *arrays, _FIRST)


def unpack(codes: np.ndarray, bits: int, out: np.ndarray) -> None:
    """Write the values of one location's `codes` to `out[rows, ...]`."""
    unpack_rows(codes[None], bits, out[None])


def pack_rows(values: np.ndarray, codes: np.ndarray, bits: int, places: np.ndarray) -> None:
    """`codes[places] = round(values[places])`. Neither has checksums."""
    _run(_CLOSE, bits, math.prod(values.shape[2:]), values, None, None, codes, places)


def unpack_rows(codes: np.ndarray, bits: int, out: np.ndarray) -> None:
    """Write the values of `codes[locations, rows]` to `out[locations, rows, ...]`."""
    _run(_OPEN, bits, math.prod(out.shape[2:]), out, None, None, codes, np.arange(len(out)))


def _run(
    action: int,
    bits: int,
    width: int,
    kept: np.ndarray,
    sums: np.ndarray | None,
    given: np.ndarray | None,
    codes: np.ndarray | None,
    places: np.ndarray,
) -> Found:
    found = np.zeros((len(places), len(Found._fields)))
    arrays = flat_rows(kept), sums, None if given is None else flat_rows(given), codes
    chosen = np.ascontiguousarray(places, np.int64)
    _rows.run(action, bits, width, *arrays, chosen, found)
    return Found(*found.T)
