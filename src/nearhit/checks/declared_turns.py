"""The geometry has one turn about a fixed axis, so a file must declare no other that matters."""

import numpy as np

from nearhit.questions import Answer, ask
from nearhit.scans.scan import Scan

_HARMLESS = 0.4  # pixels that the frame's edge may move, as for translations
_LAG = 0.1  # radians by which readings of the scan's own turn may stray from its angles


def check_declared_turns(scan: Scan) -> None:
    reach = max(scan.layout.projections.stack.shape[1:]) / 2
    for field in scan.layout.instrument.rotations:
        fits = len(field.values) == len(scan.layout.projections)
        values = field.values[scan.numbers] if fits else field.values
        if not len(known := values[np.isfinite(values)]):
            continue
        span = _span(known * (field.unit or np.pi / 180))
        is_own_turn = span >= _span(scan.angles) / 2
        if not field.unit:  # they may be radians
            is_own_turn |= not fits or _span(np.nan_to_num(values - scan.angles)) < _LAG
            is_own_turn |= fits and _span(np.nan_to_num(values + scan.angles)) < _LAG
        if span * reach > _HARMLESS and not is_own_turn:
            ask(
                f"{field.origin} turns by {np.degrees(span):.3g}"
                f"{'°' if field.unit else ', in no known units,'} during the scan, but a solve "
                "has one tilt and one roll",
                Answer(
                    {"start_proj": "N", "end_proj": "M"}, "for projections in which it is still"
                ),
                Answer({"no_checks": True}, "to ignore it"),
            )


def _span(radians: np.ndarray) -> float:
    """The shortest arc that holds them all."""
    places = np.sort(radians % (2 * np.pi))
    return float(2 * np.pi - np.diff(places, append=places[0] + 2 * np.pi).max())
