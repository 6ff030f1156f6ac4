"""Projections to spectra on the card. `lamino/operators/spectra.py` defines them."""

import math
import threading

import numpy as np

from nearhit.backends.cuda.card import Card
from nearhit.backends.cuda.depth import CardDft
from nearhit.backends.cuda.gridding import LANES, gridding_program
from nearhit.backends.cuda.programs import blocks_for
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.operators.spectra import column_phases, plane_scales


class CardSpectra:
    """For any thread."""

    def __init__(self, card: Card, g: Geometry) -> None:
        self._card, self._shape = card, (g.planes, g.padded_width)
        self._even, row = g.padded_width + g.padded_width % 2, g.centre_row + g.row_offset
        layout = self._even, 4 * self._even * g.padded_height
        self._down = CardDft(card, g.padded_height, row, g.period, plane_scales(g), *layout)
        self._across = card.array(column_phases(g) / math.sqrt(g.padded_width), np.complex64)
        self._every_plane, program = card.array(np.arange(g.planes), "i4"), gridding_program(card)
        self._weigh, self._shorten = map(program.kernel, ("weigh_columns", "drop_last_column"))
        self._lanes = threading.Semaphore(LANES)

    def __call__(self, padded: np.ndarray, out: np.ndarray) -> None:
        """From padded `[view, row, col]` projections to `out[plane, view, column]`."""
        if odd := self._even - self._shape[1]:
            padded = np.pad(padded, ((0, 0), (0, 0), (0, odd)))
        for view, frame in enumerate(padded):
            with self._lanes:
                self._transform(frame, out[:, view])

    def _transform(self, frame: np.ndarray, out: np.ndarray) -> None:
        card, grid = self._card, (blocks_for(math.prod(self._shape)),)
        lines = card.empty((self._shape[0], self._even), np.complex64)
        self._down.forward(card.array(frame[None], np.float32), lines, self._every_plane)
        if lines.shape != self._shape:
            longer, lines = lines, card.empty(self._shape, np.complex64)
            self._shorten(grid, longer, lines, *self._shape)
        lines = card.fft(lines, (1,))
        self._weigh(grid, lines, *self._shape, self._across)
        card.download(lines, out)
