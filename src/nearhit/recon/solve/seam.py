"""Halos as near misses: a boundary row travels as a few bits of difference from the last one.

Both nodes hold both rows beside their boundary, and add the same differences to them. So they have
the same bits, and what rounding leaves out is part of the next difference.
"""

import numpy as np

from nearhit.cache.local.rows import SealedRows, code_bytes, pack_rows
from nearhit.cache.policy.rounding import WHOLE
from nearhit.lamino.solver.fista import AFTER

_ONE = np.zeros(1, np.int64)


def halo_bits(plane_bits: int | None) -> int:
    """A halo's errors all fall on two rows. With only the planes' bits they show as a seam."""
    return next((bits for bits in (8, 16) if bits >= 2 * plane_bits), WHOLE) if plane_bits else 0


class HeldRow:
    """One row `[1, z, x]` that two nodes hold alike, with checksums."""

    def __init__(self, values: np.ndarray) -> None:
        self.values = values
        _, self._lines, self._width = values.shape
        self._sums = SealedRows(1, self._lines, self._width)
        self._sums.seal(values, _ONE)

    def follow(self, row: np.ndarray, bits: int) -> np.ndarray:
        """Move towards `row`, which is used up. Returns the message for the other node's `take`."""
        message, size = row, code_bytes(self._width, bits)
        if size < row[0, 0].nbytes and not self._sums.check(self.values, _ONE).damaged.any():
            message = np.empty((1, self._lines, size), np.uint8)
            pack_rows(np.subtract(row, self.values, out=row), message, bits, _ONE)
        self.take(message, bits)
        return message

    def take(self, message: np.ndarray, bits: int) -> bool:
        """Add a difference, or accept a whole row. False if the sum is built on damage."""
        if message.nbytes == self.values.nbytes:
            self.values[...] = message.view(np.float32).reshape(self.values.shape)
            self._sums.seal(self.values, _ONE)
            return True
        codes = message.reshape(1, self._lines, -1)
        return not self._sums.take(self.values, codes, bits, _ONE).damaged.any()


class Seam:
    """The trial rows on both sides of one of a node's boundaries. They start as zeros."""

    def __init__(self, side: int, nz: int, n: int) -> None:
        self.rows = np.zeros((2, nz, n), np.float32)
        earlier, later = HeldRow(self.rows[:1]), HeldRow(self.rows[1:])
        self.own, self.other = (earlier, later) if side == AFTER else (later, earlier)
