"""The geometry has parallel rays, so a file must not declare a source that is too near for that."""

import math

import numpy as np

from nearhit.errors import NearhitError
from nearhit.scans.read.layout import Quantity
from nearhit.scans.scan import Scan

_HARMLESS_DISPLACEMENT = 0.25  # binned pixels, of a point at the rim of the view
_NEAREST_BEAMLINE_SOURCE = 5e6  # micrometres
_PLAIN_MAGNIFICATION = 1.1


def check_parallel_beam(scan: Scan) -> None:
    """Stop if the declared distance to the source makes the beam a cone."""
    instrument = scan.layout.instrument
    if not (source := instrument.source_distance):
        return
    distance = _length(source)
    if source.unit and scan.pixel_size:
        # A point that lies `d` nearer than the axis is magnified by `d / distance` more.
        rows = scan.layout.projections.stack.shape[1] / scan.source.bin_factor
        displacement = max(rows, scan.width) * scan.width / 8 / (distance / scan.pixel_size)
        if displacement <= _HARMLESS_DISPLACEMENT:
            return
        effect = (
            f"With pixels of {scan.pixel_size:g} µm at the sample, that moves details by "
            f"{displacement:.2g} pixels"
        )
        remedy = "Pass --pixel-size if that size is wrong"
    else:
        detector = instrument.distance
        is_comparable = detector and bool(detector.unit) == bool(source.unit)
        magnification = 1 + _length(detector) / distance if detector and is_comparable else 1
        is_near = source.unit and distance < _NEAREST_BEAMLINE_SOURCE
        if not (is_near or magnification > _PLAIN_MAGNIFICATION):
            return
        effect = "That may move details by many pixels"
        remedy = "Pass --pixel-size" if source.unit else "Give the distance its `units`"
        remedy += " so that this can be worked out"
    shown = f"{distance / 1000:g} mm" if source.unit else f"{distance:g}, in no known units,"
    raise NearhitError(
        f"{source.origin} puts the source {shown} from the sample, so the beam is a cone, but "
        f"nearhit solves only parallel beams. {effect}. {remedy}, or --no-checks to solve the scan "
        "as if the beam were parallel"
    )


def _length(declared: Quantity) -> float:
    """In micrometres if its units are known. A distance that can't be read is 0."""
    known = [abs(value) for value in declared.values.tolist() if value and math.isfinite(value)]
    return float(np.median(known)) * (declared.unit or 1) if known else 0.0
