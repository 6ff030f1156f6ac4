"""From the arguments of `nearhit.solve` to the engine's problem, by the rules of `recon`."""

import numpy as np
from msgspec.structs import replace

from nearhit.arrays.instrument import Frames, axis_of
from nearhit.checking import BadArgument, count, number
from nearhit.checks.outline import ask_for_outline, check_outline
from nearhit.engine.error_limits import check_tv_weights, tolerance_for
from nearhit.engine.problem import Problem
from nearhit.engine.settling import MOST_TO_SETTLE
from nearhit.errors import NearhitError
from nearhit.lamino.solver.grid import solved_geometry
from nearhit.lamino.solver.survey import DEFAULT_TV_WEIGHT, Survey
from nearhit.recon.job.options import MOST_BLUR, MOST_ITERATIONS, Auto, cache_mode
from nearhit.recon.start.held_out import StoreFor, choose_weight
from nearhit.scans.sample_width import outline_of


def make_problem(
    frames: Frames,
    iterations: int | Auto,
    tv_weight: float | Auto,
    weighting: float,
    allow_negative: bool,
    cache: str,
    no_cache: bool,
    tolerance: float | None,
    detector_blur: float,
    sample_width: float | str | None,
    pixel_size: float | None,
    store_for: StoreFor,
) -> tuple[Problem, Survey]:
    """The problem, and the survey of a few of the frames from which its grid was chosen."""
    settles, is_chosen = (isinstance(x, str) and x == "auto" for x in (iterations, tv_weight))
    most = MOST_TO_SETTLE if settles else count("iterations", iterations)
    if most > MOST_ITERATIONS:
        raise BadArgument(f"iterations must be at most {MOST_ITERATIONS}, not {iterations}")
    weight = DEFAULT_TV_WEIGHT if is_chosen else _not_negative("tv_weight", tv_weight)
    weighting = number("weighting", weighting)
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
        check_tv_weights(found, [weight])
        if is_chosen:
            weight = choose_weight(frames.__getitem__, solved, not allow_negative, store_for)
    except NearhitError as error:
        raise BadArgument(_with_keywords(str(error))) from None
    if sample_width is None:
        ask_for_outline(found, tilt)
    tolerance = None if mode == "off" else tolerance_for(tolerance, most)
    problem = Problem(
        solved, (weight,), most, not allow_negative, tolerance, mode == "auto", settles
    )
    return problem, found


def _with_keywords(message: str) -> str:
    for name in ("tv_weight", "sample_width", "pixel_size"):
        message = message.replace("--" + name.replace("_", "-"), name)
    return message


def _not_negative(name: str, value: object) -> float:
    if (checked := number(name, value)) < 0:
        raise BadArgument(f"{name} must not be negative, but it is {value}")
    return checked
