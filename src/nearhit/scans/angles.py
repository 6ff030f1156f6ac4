"""Turning stored angles into one angle in radians for each projection, without guessing."""

import re

import numpy as np

from nearhit.errors import NearhitError
from nearhit.scans.frames import Frames
from nearhit.scans.layout import AngleList
from nearhit.scans.source import AngleUnits, ScanSource

_TWO_TURNS_IN_RADIANS = 4 * np.pi + 0.1
_REMEDY = "pass --angles-file FILE, --angles-path DATASET or --angle-step DEGREES"


def units_named(text: str) -> AngleUnits | None:
    """The angle unit that a label names, if it names exactly one."""
    words = set(re.findall(r"[a-z]+|°", text.lower()))
    degrees = bool(words & {"°", "deg", "degs", "degree", "degrees"})
    radians = bool(words & {"rad", "rads", "radian", "radians"})
    if degrees == radians:
        return None
    return "degrees" if degrees else "radians"


def projection_angles(
    stored: AngleList | None, projections: Frames, chosen: range, source: ScanSource
) -> AngleList:
    """The angles of the chosen projections, in radians."""
    if source.angle_step is not None:
        steps = source.angle_step * np.arange(len(projections))
        stored = AngleList(steps, "degrees", "--angle-step")
    if stored is None:
        raise NearhitError(f"found no angles for {source.path}; {_REMEDY}")
    values = _one_for_each(stored, projections, chosen, source)
    finite = values[np.isfinite(values)]
    values = values[chosen.start : chosen.stop]
    if len(bad := np.flatnonzero(~np.isfinite(values))):
        raise NearhitError(
            f"the angle of projection {chosen.start + bad[0]} in {stored.origin} is "
            f"{values[bad[0]]}; {_REMEDY}"
        )
    if np.ptp(values) == 0:
        raise NearhitError(f"every chosen angle in {stored.origin} is {values[0]:g}; {_REMEDY}")
    units = source.angle_units or stored.units
    if units is None and np.ptp(finite) <= _TWO_TURNS_IN_RADIANS:
        raise NearhitError(
            f"the angles in {stored.origin} run from {finite.min():g} to {finite.max():g} "
            "and state no units; pass --angle-units radians or --angle-units degrees"
        )
    radians = values if units == "radians" else np.deg2rad(values)
    return AngleList(radians, "radians", f"{stored.origin}, in {units or 'degrees'}")


def _one_for_each(
    stored: AngleList, projections: Frames, chosen: range, source: ScanSource
) -> np.ndarray:
    values, count = stored.values, len(projections)
    if source.skip_angles is not None:
        if not 0 <= source.skip_angles <= len(values) - chosen.stop:
            raise NearhitError(
                f"--skip-angles {source.skip_angles} doesn't leave {chosen.stop} of the "
                f"{len(values)} angles in {stored.origin}"
            )
        return values[source.skip_angles :][:count]
    if len(values) == count:
        return values
    if len(values) == projections.stack.shape[0]:
        return values[projections.indices]
    problem = f"{stored.origin} has {len(values)} angles for {count} projections"
    if len(values) > count:
        raise NearhitError(
            f"{problem}; pass --skip-angles 0 if the surplus is at the end, "
            f"--skip-angles {len(values) - count} if it is at the start, or --angles-file FILE"
        )
    raise NearhitError(
        f"{problem}; {_REMEDY}, or --skip-angles 0 --end-proj {len(values)} "
        "if they belong to the first projections"
    )
