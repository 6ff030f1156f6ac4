"""The transform along z, and along a projection's rows, on the card."""

import math

import numpy as np

from nearhit.backends.cuda.card import Array, Card
from nearhit.backends.cuda.programs import FftProgram, fft_length, row_bytes
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.operators.realdft import chirp, chirp_gains
from nearhit.lamino.operators.ztransform import convolved_scales

_LINES = 8  # of two columns each, so that a block reads 64 bytes in a row


class CardDft:
    """A `RealDft` from rows of `size` bytes, each beginning with `[sample, x]`, to `[row, p, x]`.

    Their `width` is even.
    """

    def __init__(
        self,
        card: Card,
        samples: int,
        origin: float,
        period: float,
        scales: np.ndarray,
        width: int,
        size: int,
    ) -> None:
        last, length, filled, extra = len(scales) - 1, round(period), samples, [None, None]
        is_plain = math.isclose(period, length) and samples <= length == fft_length(length)
        if not is_plain:
            length, filled = fft_length(samples + 2 * last), max(samples, 2 * last + 1)
            tables = chirp(np.arange(filled), period), chirp_gains(samples, last, period, length)
            extra = [card.array(table, np.complex64) for table in tables]
        sizes = dict(WIDTH=width, DEPTH=samples, PLANES=last + 1, ROW_BYTES=size)
        sizes["CHIRP"] = int(not is_plain)
        program = FftProgram(card, "depth.cu", sizes, length, filled, _LINES)
        self._forward, self._back = program.kernel("z_forward"), program.kernel("z_back")
        phases = np.exp(2j * np.pi * np.arange(last + 1) * origin / period)
        self._tables = card.array(scales / 2 * phases, np.complex64), program.roots, *extra
        self._blocks = math.ceil(width / 2 / program.lines)

    @classmethod
    def along_z(cls, card: Card, g: Geometry) -> "CardDft":
        """A solve's `ZTransform`, on bands of the state."""
        scales = convolved_scales(g)
        return cls(card, g.nz, g.nz // 2, g.convolved_period, scales, g.n, row_bytes(g))

    def forward(self, rows: Array, planes: Array, wanted: Array, part: int = 0) -> None:
        """Write the `wanted` planes of `ahead`, or of another `part` of the state."""
        grid = self._blocks, len(rows)
        self._forward(grid, rows, part, planes, wanted, len(wanted), *self._tables)

    def descend(
        self,
        planes: Array | None,
        rows: Array,
        data_term: Array | None,
        step: float,
        checks: Array | None = None,
        top: int = 0,
        part: int = 0,
    ) -> None:
        """`ahead -= step * (adjoint(planes) - data_term)`. See `z_back`."""
        grid = self._blocks, len(rows)
        self._back(grid, planes, rows, part, data_term, float(step), checks, top, *self._tables)
