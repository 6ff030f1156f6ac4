"""The kernels of `entries.cu` for one grid. Their codes are those of `cache/local/codes.py`."""

import math

import numpy as np

from nearhit.backends.cuda.card import Array, Card
from nearhit.backends.cuda.programs import Program, grid_sizes
from nearhit.cache.local.codes import PIECE
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.operators.planes import piece_width

_PIECES, _LANES = 32, 8  # of a block, and of each piece


class Codec:
    def __init__(self, card: Card, g: Geometry) -> None:
        self._card, self._n, program = card, g.n, Program(card, ["entries.cu"], grid_sizes(g))
        self.send, self.pay, self.answer, self.take = (
            program.kernel(name, _PIECES * _LANES, 4 * _PIECES * _LANES)
            for name in ("send_planes", "pay_planes", "answer_plane", "take_planes")
        )
        self.only_plane = card.zeros((1,), np.int32)
        """The `wanted` planes of an array that holds one."""

    def grid(self, rows: int, planes: int) -> tuple[int, int]:
        """For the codes of so many."""
        return math.ceil(rows * piece_width(self._n) / PIECE / _PIECES), planes

    def plane_of(self, codes: Array, bits: int) -> Array:
        n = self._n
        plane = self._card.empty((n, n), np.complex64)
        self.take(self.grid(n, 1), plane, 0, n, 1, self.only_plane, codes, bits, True, None, None)
        return plane
