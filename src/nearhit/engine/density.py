"""A volume's high density: just under its 99th percentile. Faint contrasts are shares of it."""

import numpy as np

from nearhit.engine.backend import Backend
from nearhit.lamino.geometry import Geometry
from nearhit.team.base import Team

_QUANTILE = 0.985
"""Under the 99th, so that no chance of the sample lets dense parts of less than 1% decide it."""
_LINES = 8192  # along x, spread evenly over the rows
_DROPPED_BITS = 20  # of a float32, which leaves eight bins in an octave
_BINS = 1 << (31 - _DROPPED_BITS)


def high_density(backend: Backend, team: Team, geometry: Geometry) -> float:
    """Collective. From a sample of the first volume as it is now, and rounded down."""
    random, crop = np.random.default_rng(0), geometry.crop
    rows = range(crop.start, crop.stop)
    heights = random.integers(geometry.nz, size=(len(rows), -(-_LINES // len(rows))))
    counts = np.zeros(_BINS)
    for lines in backend.sample(dict(zip(rows, heights, strict=True))):
        bins = np.abs(lines[:, crop]).view(np.uint32) >> _DROPPED_BITS
        counts += np.bincount(bins.ravel(), minlength=_BINS)
    below = np.cumsum(team.allreduce(counts))
    found = np.searchsorted(below, _QUANTILE * below[-1])
    return float(np.uint32(found << _DROPPED_BITS).view(np.float32))
