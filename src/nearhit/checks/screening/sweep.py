"""One pass over every pixel of the projections, in pieces that are decoded together."""

from collections.abc import Callable
from dataclasses import replace

import numpy as np

from nearhit.scans.frames import BATCH_BYTES, Frames, in_threads

_LEAST_FRAMES = 8
_MOST_BYTES = 32 << 20
_ALIGNED = 16  # rows


def sweep(
    frames: Frames, measure: Callable[[np.ndarray, slice], np.ndarray], before: int = 0
) -> np.ndarray:
    """`[frame, figure]`: the sum of what `measure` gives for each band of rows of some frames.

    It also gets as many frames from `before` them, if there are any, and their figures are dropped.
    """
    height, width = frames.frame_shape
    depth, rows = frames.stack.decoded_together or (1, 1)
    line = width * frames.stack.dtype.itemsize
    count = -(-max(_LEAST_FRAMES, BATCH_BYTES // (height * line)) // depth) * depth
    rows = -(-max(_ALIGNED, _MOST_BYTES // (count * line)) // rows) * rows
    edges = np.flatnonzero(np.diff(frames.indices // count, prepend=-1, append=-2)).tolist()

    def piece(at: int) -> np.ndarray:
        start, stop = edges[at : at + 2]
        extra = min(start, before)
        total = np.zeros((), "f4")
        for top in range(0, height, rows):
            band = slice(top, min(top + rows, height))
            values = replace(frames, rows=frames.rows[band]).read(start - extra, stop)
            with np.errstate(all="ignore"):
                total = total + measure(values, band)[extra:]
        return total

    return np.concatenate(in_threads(piece, list(range(len(edges) - 1))))
