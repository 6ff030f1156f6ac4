"""The pixels that the options or the file say are bad."""

from itertools import pairwise
from pathlib import Path

import numpy as np

from nearhit.errors import NearhitError
from nearhit.scans.corrections import Block
from nearhit.scans.exclusions import NO_MASK, blocks_text, parse_blocks
from nearhit.scans.read.layout import Layout, Mask
from nearhit.scans.source import ScanSource

_MOST_MASKED = 2 / 3  # of the frame


def told_mask(source: ScanSource, layout: Layout) -> Mask | None:
    """`--mask` or else the file's, with `--dead-blocks`. None if they mark no pixel."""
    shape = layout.projections.stack.shape[1:]
    mask = layout.read_mask() if layout.read_mask and not source.mask else None
    if source.mask and source.mask != NO_MASK:
        from nearhit.scans.read import masks

        mask = masks.from_file(Path(source.mask), shape, layout.flips)
    marks, origins = (mask.marks, [mask.origin]) if mask else (np.zeros(shape, bool), [])
    if blocks := parse_blocks(source.dead_blocks):
        origins.append("--dead-blocks")
    for block in blocks:
        top, bottom, left, right = block
        if bottom > shape[0] or right > shape[1]:
            raise NearhitError(
                f"--dead-blocks {blocks_text([block])} reaches beyond the {shape[1]} columns and "
                f"{shape[0]} rows of the frames; give columns first"
            )
        marks[top:bottom, left:right] = True
    origin = " and ".join(origins)
    if marks.mean() > _MOST_MASKED:
        raise NearhitError(
            f"{origin} would mask {marks.mean():.0%} of the frame. A mask is 0 for good pixels and "
            "anything else for bad ones; pass such a one with --mask, or --mask none"
        )
    return Mask(marks, origin) if marks.any() else None


def as_blocks(marks: np.ndarray, first_row: int = 0) -> tuple[Block, ...]:
    """Rectangles that cover the marked pixels, of frames that begin at this stored row."""
    if not marks.any():
        return ()
    changes = np.flatnonzero((marks[1:] != marks[:-1]).any(axis=1)) + 1
    blocks = []
    for top, bottom in pairwise([0, *changes.tolist(), len(marks)]):
        edges = np.flatnonzero(np.diff(marks[top], prepend=False, append=False)).reshape(-1, 2)
        blocks += [(first_row + top, first_row + bottom, a, b) for a, b in edges.tolist()]
    return tuple(blocks)
