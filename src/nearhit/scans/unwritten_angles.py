"""Telling angles that were never written from those of a stage that really returned to 0°.

Both are HDF5's fill value, next to an angle far from it. Only the frames can tell: if the stage
jumped there, the frames either side of the jump differ as much as others that far apart.
"""

from collections.abc import Iterable
from itertools import pairwise

import numpy as np

from nearhit.errors import NearhitError
from nearhit.scans.read.angles import REMEDY
from nearhit.scans.scan import Scan

_JUMP = 1.5  # usual steps
_LEAST_JUMP = 2.5  # more than a lost frame leaves. Near a symmetry, frames hardly differ
_ALIKE = 0.7
_MOST_JUMPS = 8
_RUN = 4  # frames
_PATCHES = 32  # each way


def check(scan: Scan) -> None:
    stored, angles = scan.layout.angles, scan.angles
    if stored is None or stored.fill is None or scan.source.corrections:
        return
    filled = (angles == stored.fill) | (angles == np.deg2rad(stored.fill))
    written = np.flatnonzero(~filled)
    if len(written) < 3 or not filled.any():
        return
    step = float(np.median(_apart(angles[written[1:]], angles[written[:-1]])))
    edges = np.flatnonzero(filled[1:] != filled[:-1])
    for edge in edges[-_MOST_JUMPS:].tolist():
        doubted, beside = (edge, edge + 1) if filled[edge] else (edge + 1, edge)
        onward = np.clip(2 * beside - doubted, 0, len(angles) - 1)
        local = 0 if filled[onward] else _apart(angles[onward], angles[beside])
        jumps = _apart(angles[doubted], angles[beside]) > _LEAST_JUMP * max(step, local)
        if (jumps and _did_not_jump(scan, doubted, beside, written[written != beside], step)) or (
            doubted == written[-1] + 1 and _turns_on(scan, doubted, written)
        ):
            number = scan.numbers[doubted]
            leave = f"--end-proj {number}" if doubted > beside else f"--start-proj {number + 1}"
            raise NearhitError(
                f"the angle of projection {number} in {stored.origin} seems never to have been "
                f"written: it is {stored.fill + 0:g}, but the frames show the stage elsewhere. "
                f"Leave such frames out with {leave}, or {REMEDY}"
            )


def _did_not_jump(scan: Scan, doubted: int, beside: int, others: np.ndarray, step: float) -> bool:
    angles = scan.angles
    reach, jump = _apart(angles[others], angles[beside]), _apart(angles[doubted], angles[beside])
    there = _apart(angles[others], angles[doubted])
    far = others[there.argmin() if there.min() <= _JUMP * step else np.abs(reach - jump).argmin()]
    near = others[np.abs(reach - step).argmin()]
    own = _patches(scan, beside)
    across, if_jumped, if_not = (_unlike(own, _patches(scan, at)) for at in (doubted, far, near))
    return across < _ALIKE * if_jumped and across < 2 * if_not


def _turns_on(scan: Scan, first: int, written: np.ndarray) -> bool:
    """Whether the frames from `first` on, all at one angle, differ like those of any angles."""
    if len(scan.angles) - first < _RUN:
        return False

    def usual(pairs: Iterable[tuple[int, int]]) -> float:
        return float(np.median([_unlike(_patches(scan, a), _patches(scan, b)) for a, b in pairs]))

    ranked = written[np.argsort(scan.angles[written] % (2 * np.pi))]
    picks = np.linspace(0, len(ranked) - 2, _RUN - 1).astype(int)
    close, far = (
        zip(ranked[picks], np.roll(ranked, -by)[picks], strict=True) for by in (1, len(ranked) // 4)
    )
    within = usual(pairwise(range(first, first + _RUN)))
    return within > 2 * usual(close) and within > usual(far) / 2


def _apart(first: np.ndarray, second: np.ndarray) -> np.ndarray:
    return np.abs((first - second + np.pi) % (2 * np.pi) - np.pi)


def _patches(scan: Scan, index: int) -> np.ndarray:
    """A frame's sums over patches, which hold little noise."""
    frame = scan.read_raw(index, index + 1)[0]
    frame = np.abs(frame) if frame.dtype.kind == "c" else frame
    sums = np.nan_to_num(frame.astype(float), posinf=0, neginf=0)
    for axis, length in enumerate(sums.shape):
        sums = np.add.reduceat(sums, np.arange(0, length, max(1, length // _PATCHES)), axis)
    return sums.ravel()


def _unlike(first: np.ndarray, second: np.ndarray) -> float:
    """The distance of two frames, whatever the beam's strength in each."""
    scale = np.linalg.norm(first) / (np.linalg.norm(second) or 1)
    return float(np.linalg.norm(first - scale * second))
