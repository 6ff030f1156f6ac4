"""From the arguments of `nearhit.solve` to the engine's problem, by the rules of `recon`."""

import numpy as np
from msgspec.structs import replace

from nearhit.arrays.instrument import Frames, axis_of
from nearhit.checking import BadArgument, count, number
from nearhit.checks.outline import ask_for_outline, check_outline
from nearhit.engine.error_limits import check_tv_weights, tolerance_for
from nearhit.engine.payoff import Route, chosen
from nearhit.engine.problem import Problem
from nearhit.errors import NearhitError
from nearhit.lamino.solver.grid import solved_geometry
from nearhit.lamino.solver.survey import Survey
from nearhit.recon.job.options import MOST_BLUR, MOST_ITERATIONS, cache_mode
from nearhit.scans.sample_width import outline_of


def make_problem(
    frames: Frames,
    iterations: int,
    tv_weight: float,
    weighting: float,
    allow_negative: bool,
    cache: str,
    no_cache: bool,
    tolerance: float | None,
    detector_blur: float,
    sample_width: float | str | None,
    pixel_size: float | None,
) -> tuple[Problem, Survey]:
    """The problem, and the survey of a few of the frames from which its grid was chosen."""
    if count("iterations", iterations) > MOST_ITERATIONS:
        raise BadArgument(f"iterations must be at most {MOST_ITERATIONS}, not {iterations}")
    weights, weighting = (_not_negative("tv_weight", tv_weight),), number("weighting", weighting)
    tolerance = None if tolerance is None else _not_negative("tolerance", tolerance)
    if (blur := _not_negative("detector_blur", detector_blur)) > MOST_BLUR:
        raise BadArgument(f"detector_blur must be at most {MOST_BLUR:g} pixels, not {blur:g}")
    geometry = frames.geometry
    angles, tilt, axis = np.radians(geometry.angles), geometry.lamino_angle, axis_of(geometry)
    found, slab = frames.survey(), (geometry.slices, 0)
    try:
        mode = cache_mode(cache, no_cache)
        solved = solved_geometry(
            found, angles, tilt, geometry.detector, axis, slab, weighting, blur=blur
        )
        solved = replace(solved, outline=outline_of(sample_width, pixel_size))
        check_outline(solved.outline, found, tilt, solved.width)
        check_tv_weights(found, weights)
    except NearhitError as error:
        raise BadArgument(_with_keywords(str(error))) from None
    if sample_width is None:
        ask_for_outline(found, tilt)
    tolerance = None if mode == "off" else tolerance_for(tolerance, iterations)
    problem = Problem(solved, weights, int(iterations), not allow_negative, tolerance)
    return chosen(problem, found, mode == "on", Route.NEAR), found


def _with_keywords(message: str) -> str:
    for name in ("tv_weight", "sample_width", "pixel_size"):
        message = message.replace("--" + name.replace("_", "-"), name)
    return message


def _not_negative(name: str, value: float) -> float:
    if number(name, value) < 0:
        raise BadArgument(f"{name} must not be negative, but it is {value}")
    return float(value)
