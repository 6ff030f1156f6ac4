"""The views that face one another. Without a tilt, they are mirror images about the axis."""

import numpy as np

_FACING = 2.5  # steps between views


def facing(angles: np.ndarray, view: int) -> np.ndarray:
    """The few views that are about half a turn from this one."""
    off = np.abs((angles - angles[view]) % (2 * np.pi) - np.pi)
    return np.flatnonzero(off < _FACING * min(np.ptp(angles), 2 * np.pi) / len(angles))
