"""What a small copy of a scan says about its geometry, before anything is solved.

Real data never fits the model well, so no misfit is too large in itself. A job stops only when
another explanation fits decisively better than the user's.
"""

import math
from concurrent.futures import Executor
from typing import NamedTuple

import msgspec
import numpy as np

from nearhit.lamino.checks.agreement import Fit
from nearhit.lamino.checks.axis import find_axis
from nearhit.lamino.checks.explanation import (
    SAME,
    Explanation,
    better_geometry,
    close,
    is_rolled,
    moved_by,
    outlines_roll,
    wrong_angles,
)
from nearhit.lamino.checks.finding import Finding
from nearhit.lamino.checks.outline import Lean
from nearhit.lamino.checks.roll import upright_with_white_noise
from nearhit.lamino.checks.sampling import Sampling, is_arc, usual_step
from nearhit.lamino.checks.slab.depth import Depths, find_depths
from nearhit.lamino.checks.slab.shadow import needed_depths
from nearhit.lamino.checks.symptoms import is_negative
from nearhit.lamino.sheets import is_featureless, is_sheet, stands_out

_WEAK = 0.25  # agreement: little of what the views show stays in them as the sample turns
_WIDEST_STEP = math.radians(7.5)  # between views: with fewer, streaks look like more of the sample
_UNCLEAR = 2  # slices by which structure may seem to pass a face, if the views barely agree
_THIN_SHEET = 0.7  # of a sheet's slab, which has no margin
_PAST_FACES, _PAST_SHARE = 2, 0.15  # pixels of the copy, and of a slab: more than a solve blurs
_THIN = 0.6  # of the depths that may hold the sample: a right slab is rarely less


class Given(NamedTuple):
    """The user's geometry, in degrees and prepared pixels. None asks for the data's own value."""

    tilt: float
    axis: float | None = None
    roll: float | None = None
    slab: tuple[int, int] | None = None
    """`(nz, z_offset)`."""
    nonnegative: bool = True


class Verdict(msgspec.Struct, frozen=True):
    """The geometry to solve with, and any reason not to solve."""

    axis: float
    roll: float
    slab: tuple[int, int] | None = None
    """`(nz, z_offset)` that holds the sample; None if the given one does, or all are needed."""
    finding: Finding | None = None
    guessed: bool = False
    """Whether `slab` is only that of the faint structure in a sheet."""


def examine(
    sampling: Sampling,
    copy: np.ndarray,
    given: Given,
    pool: Executor | None = None,
) -> Verdict:
    """`copy` holds `sampling.shrink` of each frame in `sampling.views`."""
    views = np.asarray(copy, np.float32).reshape(-1, *sampling.shape)
    axis = sampling.width / 2 if given.axis is None else given.axis
    roll = given.roll or 0.0
    if not sampling.is_enough:
        return Verdict(axis, roll)
    finding = Finding("negative") if given.nonnegative and is_negative(views) else None

    def unrolled(axis: float, roll: float) -> np.ndarray:
        return upright_with_white_noise(views, sampling.binned(axis), math.radians(roll))

    own = Explanation(sampling, unrolled(axis, roll), given.tilt, sampling.angles, pool)
    if roll and own.best.agreement < 0.5:  # the given roll may be too far off to search from
        plain = Explanation(sampling, views, given.tilt, sampling.angles, pool)
        if plain.best.beats(own.best.misfit):
            misfits = own.unrolled.misfit, plain.best.misfit
            return Verdict(axis, roll, finding=Finding("roll", plain.roll, misfits))
        del plain
    fit, wrong = own.unrolled, None
    rival = better_geometry(own, sampling, pool)
    unproved = moved_by(own.roll, sampling) > close(sampling) and not is_rolled(own, sampling)
    flaws = None
    if not rival and (unproved or not own.best.is_beyond_doubt):
        flaws = own.by_irregularities(sampling)
        rival = better_geometry(flaws, sampling, pool)
    if rival := rival or wrong_angles(own, sampling):
        return Verdict(axis, roll, finding=rival)
    if flaws and flaws.best.clarity > own.best.clarity:
        own = flaws
    del flaws
    if is_rolled(own, sampling):
        misfits, better = (own.unrolled.misfit, own.best.misfit), roll + own.roll
        pivot, irregular = own.best.axis, own.irregular
        # The estimate falls short by a few percent, so take a second look at upright views.
        del own
        nearly = unrolled(sampling.unbinned(pivot), better)
        own = Explanation(sampling, nearly, given.tilt, sampling.angles, pool, None, irregular)
        del nearly
        fit, better = own.plain_fit(), round(better + own.roll, 3)
        if given.roll is None:
            roll = better
        elif moved_by(better - roll, sampling) > close(sampling):
            wrong = Finding("roll", better, misfits)
    del own.spectra  # they are four times the size of the copy
    axis, wrong_axis = _settle_axis(fit, own, sampling, given.axis)
    vague = not (given.tilt and fit.is_beyond_doubt and fit.agreement > 0.5)
    del own
    if vague and not (wrong or wrong_axis):
        lean = outlines_roll(sampling, views, given.tilt, Lean(roll, sampling.binned(axis)), pool)
        if lean is not None and given.roll is None:
            roll = round(lean, 3)
        elif lean is not None:
            wrong = Finding("roll", lean)
    wrong = wrong or wrong_axis
    if wrong or not given.tilt:
        return Verdict(axis, roll, None, finding or wrong)
    trusted = fit.is_clear or not (is_sheet(views) and is_featureless(views))
    views = unrolled(axis, roll)
    # A single slice cuts any sample. A job tries one only to learn whether the depths are known.
    doubted = given.slab is not None and given.slab[0] > 1
    depths = _depths(sampling, views, given.tilt, axis, pool) if trusted or doubted else None
    if depths and not trusted:
        depths = depths._replace(faint=True)
    seen = sampling.height / math.cos(math.radians(given.tilt))
    if depths and fit.agreement < _WEAK and np.ptp(depths.whole) > 0.9 * seen:
        depths = None  # corners that pass through the views from outside blur into every depth
    # Where the views barely agree, their focus is too weak to refuse a slab that was given.
    if depths and given.slab and fit.is_clear:
        wrong = _too_thin(depths, given.slab)
    dense = usual_step(sampling.angles) < _WIDEST_STEP
    needed = not given.slab or bool(depths and dense and _may_cut(depths, given.slab, fit))
    if depths and given.slab and dense and _passes_both_faces(depths, given.slab, sampling.factor):
        needed = True
    if doubted and not (needed or wrong) and (cast := _cast(sampling, views, given, axis, depths)):
        depths, needed = cast, True
    if depths and depths.faint and given.slab and needed:  # there is no sure slab to solve instead
        wrong = Finding("cut sheet")
    slab = _slab(depths, sampling.height, given.tilt) if depths and needed else None
    return Verdict(axis, roll, slab, finding or wrong, bool(depths and depths.faint))


def _settle_axis(
    fit: Fit, own: Explanation, sampling: Sampling, given: float | None
) -> tuple[float, Finding | None]:
    assumed = sampling.width / 2 if given is None else given
    shown = find_axis(
        fit, own.views, sampling.angles, math.radians(own.tilt), sampling.binned(assumed)
    )
    if shown is None:
        return assumed, Finding("no axis", assumed) if given is None else None
    fit = fit._replace(axis=shown.axis)
    found, misfit = sampling.unbinned(fit.axis), fit.at(sampling.binned(assumed))
    off, error = abs(found - assumed), shown.error * sampling.factor
    if given is None:
        return (round(found, 3) if off > max(SAME, 2 * error) else assumed), None
    if off <= close(sampling) + 4 * error + (0 if fit.is_clear else sampling.factor):
        return given, None
    return given, Finding("axis", found, (misfit, fit.misfit) if fit.misfit < misfit else None)


def _depths(
    sampling: Sampling, views: np.ndarray, tilt: float, axis: float, pool: Executor | None
) -> Depths | None:
    column, row = sampling.binned(axis), sampling.binned(sampling.height // 2)
    depths = find_depths(views, sampling.angles, math.radians(tilt), column, row, pool)
    return depths and depths.scaled(sampling.factor)


def _cast(
    sampling: Sampling, views: np.ndarray, given: Given, axis: float, depths: Depths | None
) -> Depths | None:
    """The depths that cast the sample's shadow, if the given slab can't."""
    assert given.slab
    if depths and not depths.faint and (depths.sheet or _holds(given.slab, depths.whole)):
        return None
    if depths and depths.structure and _holds(given.slab, depths.structure):
        return None  # a sheet's rim says less than a clear solve that shows nothing outside
    column, row = sampling.binned(axis), sampling.binned(sampling.height // 2)
    low, high = (face / sampling.factor for face in _faces(given.slab))
    sheet = depths.faint if depths else is_sheet(views) and not stands_out(views)
    if sheet and is_arc(sampling.angles) and not (depths and depths.structure):
        return None  # less than a turn leaves structure in the mean view, which can mimic a rim
    still, tilt = views.mean(axis=0), math.radians(given.tilt)
    found = needed_depths(still, tilt, column, row, (low, high), sheet)
    return found and Depths(found, found, found, faint=sheet).scaled(sampling.factor)


def _faces(slab: tuple[int, int]) -> tuple[float, float]:
    nz, z_offset = slab
    low = z_offset - nz // 2 - 0.5
    return low, low + nz


def _holds(slab: tuple[int, int], depths: tuple[float, float]) -> bool:
    low, high = _faces(slab)
    return low <= depths[0] and depths[1] <= high


def _may_cut(depths: Depths, slab: tuple[int, int], fit: Fit) -> bool:
    """Whether the slab probably cuts the sample, though too little shows it to stop the job."""
    least = (
        _THIN_SHEET * (np.ptp(depths.whole) + 1) if depths.sheet else _THIN * np.ptp(depths.whole)
    )
    nz, z_offset = slab
    if depths.faint and (not fit.is_clear or fit.agreement < _WEAK):
        # Noise may look like structure beyond one face, but rarely beyond both.
        return nz < least and not any(_holds((nz + 1, z_offset), (z, z)) for z in depths.likely)
    slack = 0 if fit.is_clear else 2 * _UNCLEAR
    return nz < least and not _holds((nz + slack, z_offset), depths.likely)


def _passes_both_faces(depths: Depths, slab: tuple[int, int], pixel: int) -> bool:
    """Whether a small solve shows a faint sheet's structure on both sides of the slab."""
    if not (depths.faint and depths.structure):
        return False
    low, high = _faces(slab)
    below, above = low - depths.structure[0], depths.structure[1] - high
    # What seems to lie much further out is the streaks of a rim in view.
    least, most = max(_PAST_FACES * pixel, _PAST_SHARE * slab[0]), slab[0] + _PAST_FACES * pixel
    return min(below, above) > 0 and least < below + above < most


def _too_thin(depths: Depths, slab: tuple[int, int]) -> Finding | None:
    if _holds(slab, depths.sure):
        return None
    if depths.faint:
        return Finding("cut sheet")
    return Finding("slab", 2 * math.ceil(max(-depths.whole[0], depths.whole[1] + 1)))


def _slab(depths: Depths, height: int, tilt: float) -> tuple[int, int] | None:
    half = math.ceil(height / math.cos(math.radians(tilt)) / 2)
    first, end = max(round(depths.whole[0]), -half), min(round(depths.whole[1]) + 1, half)
    nz = end - first
    return (nz, first + nz // 2) if 0 < nz < 2 * half else None
