"""Sketching a solver's rows while it writes them, which saves reading them again."""

from concurrent.futures import Executor

import numpy as np

from nearhit.cache.keys.contrast import contrast_of_rows
from nearhit.cache.keys.key import Sketch


class RowSketch:
    """The keys `[m, K]` and the contrast of a node's `rows[r, m, n]`, gathered block by block.

    Each row must be in exactly one block. `start` counts from the node's first row.
    """

    def __init__(self, sketch: Sketch, first_row: int, images: int) -> None:
        self.keys = np.zeros((images, sketch.size), np.float32)
        self.contrast = np.zeros(4)
        self._sketch, self._first_row = sketch, first_row
        self._parts: list[np.ndarray] = []

    def add(self, rows: np.ndarray, start: int, pool: Executor | None = None) -> None:
        """Read a block."""
        self._parts.append(self._sketch.of_rows(rows, self._first_row + start, pool))
        self.finished(rows, start)

    def reader(self, start: int) -> object:
        """A native reader for a block's lines. Threads that share it must differ in `m`."""
        self._parts.append(keys := np.zeros_like(self.keys))
        return self._sketch.reader(self._first_row + start, keys)

    def finished(self, rows: np.ndarray, start: int) -> None:
        """End a block, whose every line the readers have had."""
        with np.errstate(all="ignore"):
            while self._parts:
                self.keys += self._parts.pop()
            self.contrast += contrast_of_rows(rows, self._first_row + start)
