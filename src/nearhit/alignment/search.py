"""Every view's shift, by projection matching from coarse to fine.

A few hundred binned views are aligned with one another. The rest are then matched to the volumes
that those gave, and each half of them is aligned again alone, as a check.
A view has thousands of pixels, so its shift is found to a small part of one.
"""

import math
from collections.abc import Callable, Iterator
from concurrent.futures import Executor
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from nearhit.alignment.matching import RESOLUTION, Model, is_negligible
from nearhit.alignment.plan import Plan, Window
from nearhit.alignment.repeats import is_mostly_lattice
from nearhit.alignment.strays import cross_checked
from nearhit.checks.geometry.examine import Given, Verdict, examine
from nearhit.checks.geometry.examiner import Examiner
from nearhit.checks.geometry.sampling import Sampling, binned_by
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.rigid_moves import without_rigid_moves
from nearhit.lamino.solver.misfit import spread
from nearhit.parallel import parallel_map
from nearhit.stages.chain import MOST_SHIFT
from nearhit.stages.shifts import moved

_SETTLED, _ROUGHLY_SETTLED = 0.004, 0.012  # pixels of a copy: the finest, and the others
_MOST_ROUNDS, _MOST_FITS = 32, 4
_AXIS_COLUMNS = 40  # on a copy so narrow, jitter doesn't hide the axis
_SOME_VIEWS = 13
_MOST_APART = 0.45  # pixels of the finest copy; journal/bugs/geometry/align-left-a-slow-wobble.md
_CONFIRMING = 0.3  # the same pixels: a half that comes so near on any copy needs no finer one

Cut = Callable[[Window, np.ndarray], np.ndarray]
"""Gives a window of each of these views."""


class Found(NamedTuple):
    shifts: np.ndarray
    """`[view, 2]` in the scan's pixels, along columns and rows. All zero for a steady stage."""
    doubt: str
    """Any reason not to trust them."""


class _Fit(NamedTuple):
    """The views of a plan's copies, aligned with one another."""

    scan: Geometry
    """With any roll that was found."""
    shifts: np.ndarray
    """In pixels of the finest copy, on an upright detector."""
    models: dict[int, Model]
    """By level."""
    is_settled: bool
    only_looks: bool
    """Whether the views share only fine detail, which shows if they have moved but not how far."""


def find_shifts(
    plan: Plan,
    scan: Geometry,
    copies: Iterator[np.ndarray],
    pool: Executor,
    *,
    cut: Cut | None = None,
    knows_axis: bool = True,
    knows_roll: bool = True,
    check: Callable[[], None] = lambda: None,
) -> Found:
    """`copies` gives the frames of each of the plan's `batches`, binned by its `factor`.

    The shifts leave the sample where it is on average. If `scan` has the axis that the user gave,
    they put the axis there, and otherwise they leave that too where it is on average.
    """
    finest = next(copies)
    if not knows_axis and (axis := _shown_axis(plan, scan, finest, pool)) is not None:
        scan = replace(scan, axis=axis)
    fit = _coarse_to_fine(plan, scan, finest, pool, knows_roll, check)
    scan, models, only_looks = fit.scan, fit.models, fit.only_looks
    shifts = np.zeros((len(plan.angles), 2))  # in pixels of the finest copy
    shifts[plan.views] = fit.shifts
    is_fitted = plan.enough in models and fit.is_settled and not only_looks
    is_refuted = is_fitted and _halves_differ(plan, fit, finest, pool, check)
    is_settled = fit.is_settled
    del finest, fit
    for views, copy in zip(plan.batches()[1:], copies, strict=True):
        for level in models:
            start, angles = shifts[views] / level, plan.angles[views]
            shifts[views] = models[level].match(_binned(copy, level, pool), angles, start) * level

    shifts = without_rigid_moves(shifts, plan.angles, scan.tilt, keep_axis=knows_axis)
    doubt = ""
    if plan.enough not in models:
        doubt = "they share no detail"
    elif is_negligible(shifts / plan.enough / (1 + only_looks)):
        shifts[:] = 0
    elif only_looks:
        doubt = "they have moved, but share only fine detail, which a regular sample repeats"
    elif not is_settled:
        doubt = "their shifts don't settle"
    elif is_refuted:
        doubt = "the odd and the even views, each aligned alone, give other shifts than all do"
    elif np.any(np.abs(shifts) > MOST_SHIFT * np.array(plan.shape[::-1])):
        doubt = "some would move by over a quarter of the frame"
    shifts *= plan.factor
    if cut and shifts.any() and not doubt:
        models.clear()
        shifts = _in_a_window(plan, scan, cut, shifts, pool, check)
    return Found(_turned(shifts, scan.roll), doubt)


def _coarse_to_fine(
    plan: Plan, scan: Geometry, finest: np.ndarray, pool: Executor, knows_roll: bool,
    check: Callable[[], None], will_do: Callable[[np.ndarray], bool] = lambda _: False,
) -> _Fit:  # fmt: skip
    """It ends early once some level's shifts `will_do`."""
    angles, shifts = plan.angles[plan.views], np.zeros((len(plan.views), 2))
    models: dict[int, Model] = {}
    change, has_strays = math.inf, False
    only_looks = False
    for level in plan.levels:
        # Binning folds a lattice's harmonics into false patterns, which pull its views askew.
        if level < plan.enough and (
            only_looks or _is_still(shifts / 2) or not is_mostly_lattice(finest)
        ):
            break
        frames, start = _binned(finest, level, pool), shifts / level
        if level == plan.enough and not knows_roll:
            verdict = _examined(moved(frames, -start), angles, Given(math.degrees(scan.tilt)), pool)
            scan = replace(scan, roll=math.radians(verdict.roll))
            start = _turned(start, -scan.roll)
        geometry = plan.geometry(scan, level)
        limit = _SETTLED if level <= plan.enough else _ROUGHLY_SETTLED
        # Fine detail alone may repeat, so it can show that views haven't moved but not how far.
        only_looks = level == plan.enough < plan.levels[0] and not models
        for _ in range(_MOST_FITS):
            model = Model(geometry, pool)
            fitted = model.fit(frames, start, limit, 1 if only_looks else _MOST_ROUNDS, check)
            if not fitted:
                break
            found, change = fitted
            models[level], shifts = model, found * level
            if will_do(shifts):
                return _Fit(scan, shifts, models, False, only_looks)
            if only_looks or _is_still(found):
                break
            start = cross_checked(frames, found, geometry, pool)
            if not (has_strays := not np.array_equal(start, found)):
                break
    return _Fit(scan, shifts, models, change <= RESOLUTION and not has_strays, only_looks)


def _halves_differ(
    plan: Plan, fit: _Fit, finest: np.ndarray, pool: Executor, check: Callable[[], None]
) -> bool:
    """Whether the odd and the even views, each aligned alone, both find other shifts than all do.

    One half may stray by itself, since it has fewer views.
    """
    if _is_still(fit.shifts / plan.enough) or not (halves := plan.halves()):
        return False

    def differs(views: np.ndarray, half: Plan) -> bool:
        def apart(shifts: np.ndarray) -> float:
            moves = without_rigid_moves(shifts - fit.shifts[views], half.angles, fit.scan.tilt)
            return float(moves.std(axis=0).max())

        again = _coarse_to_fine(
            half, fit.scan, finest[views], pool, True, check, lambda at: apart(at) < _CONFIRMING
        )
        can_tell = half.enough in again.models and not again.only_looks
        return can_tell and apart(again.shifts) > _MOST_APART

    return all(differs(views, half) for views, half in halves)


def _shown_axis(plan: Plan, scan: Geometry, finest: np.ndarray, pool: Executor) -> float | None:
    """In a coarse copy. About another axis a mesh's views would settle whole periods apart, so
    for a mesh finer ones are tried too."""
    given = Given(math.degrees(scan.tilt), roll=math.degrees(scan.roll))
    first, *finer = [n for n in plan.levels if plan.shape[1] // n >= _AXIS_COLUMNS] or [1]
    for level in first, *finer:
        if level < first and (level < plan.enough or not is_mostly_lattice(finest)):
            break
        frames, angles = _binned(finest, level, pool), plan.angles[plan.views]
        if (axis := _examined(frames, angles, given, pool).axis) is not None:
            return (axis + 0.5) * level * plan.factor - 0.5
    return None


def _in_a_window(
    plan: Plan, scan: Geometry, cut: Cut, shifts: np.ndarray, pool: Executor,
    check: Callable[[], None],
) -> np.ndarray:  # fmt: skip
    """A mesh's shifts without the wobble that binning has given them. Others stay as they are."""
    if not ((window := plan.window(scan)) and (placed := window.around_axis(scan))):
        return shifts
    window, geometry = placed
    if not is_mostly_lattice(cut(window, spread(len(shifts), _SOME_VIEWS))):
        return shifts
    model = Model(Plan(plan.angles, *window.shape).geometry(geometry, 1), pool)
    found = shifts / window.factor
    fitted = model.fit(cut(window, plan.views), found[plan.views], _SETTLED, _MOST_ROUNDS, check)
    if not fitted or fitted[1] > RESOLUTION:
        return shifts
    found[plan.views] = fitted[0]
    for views in plan.batches()[1:]:
        found[views] = model.match(cut(window, views), plan.angles[views], found[views])
    change = without_rigid_moves(found * window.factor - shifts, plan.angles, scan.tilt)
    return shifts + change if np.abs(change).max() < plan.factor else shifts


def _is_still(shifts: np.ndarray) -> bool:
    return is_negligible(shifts - shifts.mean(axis=0))


def _binned(frames: np.ndarray, level: int, pool: Executor) -> np.ndarray:
    if level == 1:
        return frames
    return np.array(parallel_map(lambda frame: binned_by(frame, level), frames, pool), np.float32)


def _examined(frames: np.ndarray, angles: np.ndarray, given: Given, pool: Executor) -> Verdict:
    """Only for its axis and roll. The checks judge the scan once it is aligned."""
    sampling = Sampling(angles, *frames.shape[1:])
    copy = np.array([sampling.shrink(frame) for frame in frames[sampling.views]])
    return examine(sampling, given, Examiner(sampling, copy, pool).do)


def _turned(shifts: np.ndarray, roll: float) -> np.ndarray:
    """From an upright detector to one with this roll."""
    sin, cos = math.sin(roll), math.cos(roll)
    return shifts @ np.array([[cos, sin], [-sin, cos]])
