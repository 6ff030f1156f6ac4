"""TIFF files that are numbered in blocks, such as `p_02_005`.

Several scans, or several exposures at each angle, have such names too. Only the frames tell.
"""

from pathlib import Path

import numpy as np

from nearhit.scans.frames import Frames
from nearhit.scans.read.tiff_order import whole_numbers

_SEAMS = 8  # between blocks, that are looked at
_MOVING = 1.2  # how much more frames must differ over two steps than over one, in variance
_ALIKE = 0.15  # of that excess; a single step makes up a third or more


def is_one_scan(files: list[Path], frames: Frames, size: int) -> bool:
    """Whether the sample turns on evenly through blocks of this `size`, with no file missing."""
    fields, at = [field for field in whole_numbers(files) if np.ptp(field)], np.arange(len(files))
    if len(fields) != 2 or len(frames) != len(files) or len(files) <= 2 * size:
        return False
    for field, count, first in zip(fields, np.divmod(at, size), (size, 1), strict=True):
        if (field != field[0] + count * (field[first] - field[0])).any():
            return False

    def changes(start: int) -> list[float]:
        earlier, a, b, c, d = (
            frames.read(each, each + 1).astype(np.float32)
            for each in (start - size, *range(start - 2, start + 2))
        )
        ab, cd, ac, bd, bc, far = map(np.var, (a - b, c - d, a - c, b - d, b - c, earlier - c))
        # Where the stage turns back, one of the double steps leads nowhere.
        return [float(each) for each in ((ab + cd) / 2, bc, min(ac, bd), far)]

    starts = range(size, len(files) - 1, size)
    within, across, twice, far = np.mean([*map(changes, starts[:: 1 + len(starts) // _SEAMS])], 0)
    moves = min(twice, far) > _MOVING * within
    return bool(moves and abs(across - within) < _ALIKE * (twice - within))
