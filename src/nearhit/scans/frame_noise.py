"""A prepared pixel's whole noise, from two frames that should be alike.

One projection can't show it: a scintillator hides noise from neighbouring pixels, and phase fringes
pass for noise.
"""

import math
from contextlib import suppress

import numpy as np

from nearhit.errors import NearhitError
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.scan import Scan

_FEWEST_FLATS = 3  # one at each end of a scan is often a mean of many


def frame_noise(scan: Scan, preparer: Preparer, level: float) -> float:
    """In attenuation, of which the projections have this mean `level`.

    Without flats it comes from neighbouring views, and the sample's movement adds to it.
    """
    if scan.flats and len(scan.flats) >= _FEWEST_FLATS:
        flipped = tuple(axis for axis, flip in enumerate(scan.layout.flips, 1) if flip)
        with suppress(NearhitError):  # a flat that screening has let pass may still be blank
            raw = np.flip(scan.flats.read(0, 2), flipped)
            first, second = (preparer.prepare(flat[None], 0)[0] for flat in raw)
            if noise := _deviation(first, second):
                return noise * math.exp(max(level - float(first.mean()), 0) / 2)  # fewer photons
    views = np.argsort(scan.angles)[len(scan.angles) // 2 - 1 :][:2].tolist()
    pair = [preparer.prepare(scan.read_raw(at, at + 1), at)[0] for at in views]
    return _deviation(pair[0], pair[-1])


def _deviation(first: np.ndarray, second: np.ndarray) -> float:
    return math.sqrt(np.square(first - second, dtype="f8").mean() / 2)
