"""Scans of phase, and their views as they would be solved."""

from functools import cache

import numpy as np

from benchmarks import phase_scans
from benchmarks.phase_scans import TILT, waves
from nearhit.checks.instrument import corrected
from nearhit.scans import open_scan
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.source import ScanSource

FITS, WIDE = 0.7, 2.5
DEGREES = np.arange(120) * 3.0


@cache
def lags(width):
    return phase_scans.sample(96, width)[1]


def wrapped(lines):
    return np.angle(waves(lines))


def prepared(folder, frames, tilt=TILT, checks=True, **options):
    """The views that would be solved, and the corrections."""
    options.setdefault("normalised", "complex" if frames.dtype.kind == "c" else "phase")
    path = phase_scans.write(folder / "s.h5", frames, DEGREES)
    with open_scan(ScanSource(str(path), **options)) as opened:
        scan = corrected(opened, checks, tilt=tilt)
        views, _ = Preparer(scan.source, scan.references()).prepare(scan.read_raw(0, 120), 0)
    return views, scan.source.corrections
