"""Projections averaged in square blocks of pixels, which is how the survey looks at a shadow."""

import math

import numpy as np

BLOCKS = 128  # across the detector


def in_blocks(projections: np.ndarray, most: float = math.inf) -> tuple[np.ndarray, int]:
    """The blocks' means, with the sign that makes the sample positive, and the pixels in each.

    None is over `most` pixels across.
    """
    views, height, width = projections.shape
    across = int(min(max(width // BLOCKS, 1), most))
    down = min(across, height)
    whole = projections[:, : height - height % down, : width - width % across]
    rows = whole.reshape(views, height // down, down, -1).mean(axis=2)
    blocks = rows.reshape(views, height // down, -1, across).mean(axis=3, dtype=float)
    return (blocks if blocks.sum() >= 0 else -blocks), down * across


def largest_around(blocks: np.ndarray) -> np.ndarray:
    """Of each block and its eight neighbours."""
    padded = np.pad(blocks, ((0, 0), (1, 1), (1, 1)))
    rows = np.maximum.reduce([padded[:, :-2], padded[:, 1:-1], padded[:, 2:]])
    return np.asarray(np.maximum.reduce([rows[..., :-2], rows[..., 1:-1], rows[..., 2:]]))
