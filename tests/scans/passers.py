"""A rod that passes through the view."""

import numpy as np

from benchmarks import varied_scans
from tests.scans.screened import corrections_of

COLUMNS = np.arange(96) - 48


def rod(degrees, radius, reach, peak, turn=0.0):
    """`[view, row, column]` for an upright one, `reach` columns from the axis."""
    middle = reach * np.cos(np.radians(degrees + turn))[:, None, None]
    chords = np.sqrt(np.maximum(1 - ((COLUMNS - middle) / radius) ** 2, 0))
    return peak * chords * np.ones((16, 1))


def corrections_for(path, lines, degrees, dose=20_000):
    counts = varied_scans.detect(lines, degrees, [], dose, np.random.default_rng(0))
    varied_scans.VariedScan(*counts, degrees, 0, 48, 0, (0, 0), None, ()).write(path)
    return corrections_of(path)
