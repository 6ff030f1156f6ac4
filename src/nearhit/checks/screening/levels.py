"""How bright each frame is, as the means of a coarse grid of patches.

A frame's levels depend on that frame alone, so any process may measure any frames.
"""

from dataclasses import replace
from functools import partial
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from nearhit.scans.frames import Frames, in_threads

_SAMPLED_ROWS = 32
_GRID = (4, 16)
_SMALLEST_PATCH = 8  # columns
_DEEP = 6  # rows of a patch, which a phase fringe can't fill


class Places(NamedTuple):
    """The row and the column of each of some patches, and how many rows of pixels one samples."""

    rows: np.ndarray
    columns: np.ndarray
    depth: int

    def exceed_a_fringe(self, patches: np.ndarray) -> bool:
        """Whether these cover more than the bright side of a level edge can."""
        rows, columns = np.unique(self.rows[patches]), np.unique(self.columns[patches])
        across = len(columns) > 0.75 * len(np.unique(self.columns))
        return bool((np.diff(rows) == 1).any()) or (across and self.depth >= _DEEP)


class Patches:
    """The grid for frames of one shape. Pixels that are not `usable` don't count."""

    def __init__(self, usable: np.ndarray) -> None:
        self._rows = slice(None, None, max(1, len(usable) // _SAMPLED_ROWS))
        self._usable = usable[self._rows]
        rows, columns = self._usable.shape
        down, across = min(_GRID[0], rows), max(1, min(_GRID[1], columns // _SMALLEST_PATCH))
        self._starts = np.arange(down) * rows // down, np.arange(across) * columns // across
        self.count = down * across
        self._counts, self._is_whole = self._sums(self._usable[None]), self._usable.all()

    def places(self, chosen: np.ndarray) -> Places:
        rows, columns = np.divmod(np.flatnonzero(chosen), len(self._starts[1]))
        return Places(rows, columns, len(self._usable) // len(self._starts[0]))

    def levels(self, frames: np.ndarray) -> np.ndarray:
        """`[frame, patch]`. A patch with no finite pixel is NaN."""
        return self._levels(frames[:, self._rows])

    def _levels(self, sampled: np.ndarray) -> np.ndarray:
        counted, counts = self._usable[None], self._counts
        if sampled.dtype.kind == "f":
            counts = self._sums(counted := counted & np.isfinite(sampled))
        elif sampled.dtype.itemsize >= 4:  # counters mark an overflow with their largest values
            counts = self._sums(counted := counted & (sampled < np.iinfo(sampled.dtype).max - 3))
        elif self._is_whole:
            return self._sums(sampled) / counts
        with np.errstate(all="ignore"):
            return self._sums(np.where(counted, sampled, 0)) / counts

    def _sums(self, values: np.ndarray) -> np.ndarray:
        strips = np.add.reduceat(values, self._starts[1], axis=2, dtype=np.float64)
        return np.add.reduceat(strips, self._starts[0], axis=1).reshape(len(values), -1)

    def measure(self, frames: Frames, columns: slice = np.s_[:]) -> np.ndarray:
        """The levels of all these frames. Those that are decoded together are read together."""
        batches = together(frames)
        if frames.reads_sparsely(self._rows.step):
            batches = replace(frames, rows=frames.rows[self._rows]).batches()
        read = partial(frames.read_every, self._rows.step)
        return np.concatenate(
            in_threads(lambda at: self._levels(read(*at)[:, :, columns]), batches)
        )


def thirds(attenuation: np.ndarray) -> np.ndarray:
    """Each view's light, middling and dark patches, which don't change as structure moves."""
    parts = np.array_split(np.sort(attenuation, axis=1), min(3, attenuation.shape[1]), axis=1)
    return np.stack([part.mean(axis=1) for part in parts], axis=1)


def together(frames: Frames) -> list[tuple[int, int]]:
    """Ranges of frames to read at once, so that nothing is decoded twice."""
    if (depth := (frames.stack.decoded_together or (1, 1))[0]) == 1:
        return frames.batches()
    edges = np.flatnonzero(np.diff(frames.indices // depth, prepend=-1, append=-2)).tolist()
    return list(pairwise(edges))


def cheap_band(frames: Frames) -> range | None:
    """Middle rows that can be decoded for every frame at a small part of the whole's cost."""
    together = frames.stack.decoded_together
    if together is None or 8 * together[1] > len(frames.rows):
        return None
    start = frames.rows[len(frames.rows) // 2] // together[1] * together[1]
    return range(start, start + together[1])
