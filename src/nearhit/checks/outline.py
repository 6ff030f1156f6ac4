"""Whether a scan needs its sample's width, and whether the given one can be true."""

import math

from nearhit.errors import NearhitError
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.solver.survey import Survey
from nearhit.questions import Answer, ask
from nearhit.scans.sample_width import UNKNOWN

LEAST_TILT = 5.0
"""Degrees. From here on, rays leave a wide sample through its faces, whatever its width."""
_LEAST_SIDE_SHADE = 0.1  # a sample that shades the sides less reads right to a few percent
_EVENLY_WIDE = 2  # detector widths, from which on the sides have 0.87 of the middle's shade
_EVEN_SIDE_SHADE = 0.6
_NARROWEST, _WIDEST = 0.8, 1000  # detector widths


def is_wide_and_level(survey: Survey, geometry: Geometry) -> bool:
    """Whether nearly level rays cross a sample that leaves the view, however little of it."""
    may_be_wide = survey.is_wide or len(survey.cut_at) > 1  # as a light plate is
    return geometry.wide and may_be_wide and abs(geometry.tilt) < math.radians(LEAST_TILT)


def needs_outline(survey: Survey, tilt: float) -> bool:
    """Nearly level rays fit a narrow, dense sample as well as a wide, light one."""
    return abs(tilt) < LEAST_TILT and bool(survey.grid) and survey.side_shade > _LEAST_SIDE_SHADE


def ask_for_outline(survey: Survey, tilt: float) -> None:
    """For a solve that was not given `--sample-width`."""
    if needs_outline(survey, tilt):
        ask(
            f"the sample is wider than the detector's view, and under {LEAST_TILT:g}° of tilt the "
            "scan doesn't show how wide, which its density depends on",
            Answer(
                {"sample_width": "WIDTH"},
                "with its diameter or its two sides (such as 2.5mm, 8x1.2mm, or 4000 in unbinned "
                "pixels)",
            ),
            Answer({"sample_width": UNKNOWN}, "if contrasts are enough"),
            advice="A width that is 5% too large makes the density up to 5% too low",
        )


def ask_if_too_wide(outline: tuple[float, ...], survey: Survey, tilt: float, columns: int) -> None:
    """The sides of so wide an even sample would absorb nearly as much as its middle."""
    if not (outline and survey.grid and abs(tilt) < LEAST_TILT):
        return
    if (widths := min(outline) / columns) >= _EVENLY_WIDE and survey.side_shade < _EVEN_SIDE_SHADE:
        ask(
            f"--sample-width is {widths:.2g} times the detector's view, but the sample's shadow "
            "fades toward the view's sides, as if it ended there",
            Answer({"sample_width": "WIDTH"}, "with its true width"),
            Answer({"no_checks": True}, "if it is a dense core in so wide a light body"),
        )


def check_outline(outline: tuple[float, ...], survey: Survey, tilt: float, columns: int) -> None:
    """The `outline` and the detector's `columns` are binned alike."""
    if not (outline and survey.grid):
        return
    widths = math.hypot(*outline) / columns
    if widths > _WIDEST or (widths < _NARROWEST and needs_outline(survey, tilt)):
        raise NearhitError(
            f"--sample-width is {widths:.2g} times the detector's view, "
            + ("whose two sides the sample shades" if widths < 1 else "which no beam gets through")
            + ". Check its unit: without mm or um it counts unbinned pixels"
        )
