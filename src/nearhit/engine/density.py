"""A volume's high density: its 99th percentile, which faint contrasts are measured against."""

import numpy as np

from nearhit.engine.backend import Backend
from nearhit.lamino.geometry import Geometry
from nearhit.team.base import Team

_QUANTILE = 0.99
_MOST_ROWS = 64
_MOST_HEIGHTS = 64
_DROPPED_BITS = 20  # of a float32, which leaves eight bins in an octave
_BINS = 1 << (31 - _DROPPED_BITS)


def high_density(backend: Backend, team: Team, geometry: Geometry) -> float:
    """Collective. From a sample of the first volume as it is now, and rounded down."""
    random, crop = np.random.default_rng(0), geometry.crop
    rows = np.sort(random.permutation(np.arange(crop.start, crop.stop))[:_MOST_ROWS])
    heights = np.sort(random.permutation(geometry.nz)[:_MOST_HEIGHTS])
    counts = np.zeros(_BINS)
    for lines in backend.sample(rows, heights):
        bins = np.abs(lines[:, crop]).view(np.uint32) >> _DROPPED_BITS
        counts += np.bincount(bins.ravel(), minlength=_BINS)
    below = np.cumsum(team.allreduce(counts))
    found = np.searchsorted(below, _QUANTILE * below[-1])
    return float(np.uint32(found << _DROPPED_BITS).view(np.float32))
