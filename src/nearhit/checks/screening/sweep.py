"""One pass over every pixel of the projections, in pieces that other machines may take over."""

import zlib
from collections.abc import Callable
from dataclasses import replace
from itertools import pairwise
from typing import Literal, NamedTuple

import msgspec
import numpy as np

from nearhit.scans.corrections import Block, LeftOut
from nearhit.scans.frames import BATCH_BYTES, Frames, in_threads

_LEAST_FRAMES = 8
_MOST_BYTES = 32 << 20
_ALIGNED = 16  # rows

SweepKind = Literal["levels and sums", "sums", "steps", "repeats"]
Piece = tuple[int, int]
"""A range of the projections."""
Figures = list[np.ndarray]
"""Each is `[frame, figure]`."""


class Sweep(NamedTuple):
    """The pieces of a pass, and what reads and measures one, on any thread."""

    pieces: list[Piece]
    measure: Callable[[Piece], Figures]


class SweepOrder(msgspec.Struct, frozen=True):
    """What another process that has the scan open needs to make the same `Sweep`."""

    kind: SweepKind
    usable: bytes
    """From `packed_marks`, like `died`."""
    proof: bytes
    """`LineSums.proof`."""
    left_out: tuple[LeftOut, ...] = ()
    died: bytes = b""
    boxes: tuple[Block, ...] = ()


Readers = Callable[[Sweep, Callable[[], SweepOrder]], list[Figures]]
"""Measures every piece. It is also given the means to describe the sweep to others."""


def read_here(sweep: Sweep, _: Callable[[], SweepOrder]) -> list[Figures]:
    return in_threads(sweep.measure, sweep.pieces)


def joined(parts: list[Figures]) -> Figures:
    return [np.concatenate(each) for each in zip(*parts, strict=True)]


def in_bands(
    frames: Frames,
    measure: Callable[[np.ndarray, slice], np.ndarray],
    before: int = 0,
    needed: np.ndarray | None = None,
) -> Sweep:
    """Sums what `measure` gives for each band of rows of some frames that are decoded together.

    It also gets as many frames from `before` them, if there are any, and their figures are dropped.
    If it looks only at the rows that `needed` marks, most others are not read.
    """
    height, width = frames.frame_shape
    depth, rows = frames.stack.decoded_together or (1, 1)
    line = width * frames.stack.dtype.itemsize
    count = -(-max(_LEAST_FRAMES, BATCH_BYTES // (height * line)) // depth) * depth
    tallest = -(-max(_ALIGNED, _MOST_BYTES // (count * line)) // rows) * rows
    bands = [slice(top, min(top + tallest, height)) for top in range(0, height, tallest)]
    if needed is not None:
        bands = [part for band in bands for part in _runs(needed, band, max(rows, _ALIGNED))]
    edges = np.flatnonzero(np.diff(frames.indices // count, prepend=-1, append=-2)).tolist()

    def measure_piece(piece: Piece) -> Figures:
        start, stop = piece
        extra = min(start, before)
        total = np.zeros((), "f4")
        for band in bands:
            values = replace(frames, rows=frames.rows[band]).read(start - extra, stop)
            with np.errstate(all="ignore"):
                total = total + measure(values, band)[extra:]
        return [total]

    return Sweep(list(pairwise(edges)), measure_piece)


def _runs(needed: np.ndarray, band: slice, least_gap: int) -> list[slice]:
    """Ranges that hold the marked rows of a band."""
    rows = band.start + np.flatnonzero(needed[band])
    runs = np.split(rows, np.flatnonzero(np.diff(rows) > least_gap) + 1)
    return [slice(int(run[0]), int(run[-1]) + 1) for run in runs if len(run)]


def packed_marks(marks: np.ndarray) -> bytes:
    return zlib.compress(np.packbits(marks).data, 1)


def unpacked_marks(packed: bytes, shape: tuple[int, int]) -> np.ndarray:
    bits = np.frombuffer(zlib.decompress(packed), np.uint8)
    return np.unpackbits(bits, count=shape[0] * shape[1]).view(bool).reshape(shape)
