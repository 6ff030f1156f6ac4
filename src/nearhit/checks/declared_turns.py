"""The geometry has one turn about a fixed axis, so a file must declare no other that matters."""

import numpy as np

from nearhit.errors import NearhitError
from nearhit.scans.scan import Scan

_HARMLESS = 0.4  # pixels that the frame's edge may move, as for translations


def check_declared_turns(scan: Scan) -> None:
    arc = min(np.ptp(scan.angles), 2 * np.pi)
    reach = max(scan.layout.projections.stack.shape[1:]) / 2
    for field in scan.layout.instrument.rotations:
        fits = len(field.values) == len(scan.layout.projections)
        values = field.values[scan.numbers] if fits else field.values
        if field.unit is None or not len(known := values[np.isfinite(values)]):
            continue
        span = np.ptp(known) * field.unit
        # A wider one is the scan's own turn, or a still stage whose readings straddle 360°.
        if span * reach > _HARMLESS and span < arc / 2:
            raise NearhitError(
                f"{field.origin} turns by {np.degrees(span):.3g}° during the scan, but a solve "
                "has one tilt and one roll. Choose projections in which it is still with "
                "--start-proj and --end-proj, or pass --no-checks to ignore it"
            )
