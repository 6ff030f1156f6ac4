"""Weighing what the views' agreement and the sample's outline say about the axis."""

import math
from typing import NamedTuple

import numpy as np

from nearhit.lamino.checks.agreement import Agreement, Fit
from nearhit.lamino.checks.outline import (
    Estimate,
    asymmetry,
    balance_axis,
    imbalance,
    in_the_air,
    mirror_axis,
    overlap_axis,
)
from nearhit.lamino.checks.sampling import is_arc
from nearhit.lamino.checks.specks import focuses_elsewhere
from nearhit.lamino.checks.symptoms import absorbs, shows_a_lattice, shows_turning
from nearhit.lamino.sheets import is_featureless

_LOPSIDED = 4.0  # times the asymmetry of noise
_UNBALANCED = 2.5  # times the imbalance of noise, or of the best axis
_PERIODIC = 3.0  # times noise: wrong axes fit a lattice this well by chance
_NOTICEABLE = 4.0  # times the agreement of noise
_AS_GOOD = 0.9  # of the best agreement
_THUMBNAIL = 32  # columns: an axis near the middle of so few is within a pixel or two of it
_RIM, _RIM_OF_AN_ARC = 0.08, 0.15  # of the width
_WEAK = 0.2  # agreement
_SUSPECT = 0.2  # of the agreement that the noise allows
_SIDES = 0.55, 0.3  # of the width: the parts in which an axis near an edge is looked for
_FEWEST_COLUMNS, _PAIRS, _PLACES = 18, 100_000, 256
_APART = 1.5  # columns between two candidates that are not the same one
_LEAD, _OVERWHELMING = 1.2, 6.0  # standard deviations by which the best axis beats the next
_ABOVE_LUCK = 1.3  # standard deviations above the best that noise gives among the possible axes
_AT_THE_SEAM = 3.0  # standard deviations; the noise of a single pair of views is overestimated
_ALONE = 0.6  # of the best axis's strength: its lead over the next
_SUPPORTED = 0.25  # of the best agreement among all frequencies
_EXPECTED = 2.5  # standard deviations that suffice for the axis that was assumed


class _Candidate(NamedTuple):
    strength: float
    """Its agreement, in standard deviations of noise."""
    estimate: Estimate
    suspect: bool
    """Whether the views agree far less than their noise allows, as where a corner leaves them."""


def find_axis(
    fit: Fit, views: np.ndarray, angles: np.ndarray, tilt: float, assumed: float
) -> Estimate | None:
    """The axis in the views' columns, or None if they hide it and the volume depends on it.

    Angles are in radians.
    """
    if not tilt and (at_the_edge := overlap_axis(views, angles)):
        return at_the_edge
    best, arc = Estimate(fit.axis, fit.axis_error), is_arc(angles)
    if arc:
        plausible = _RIM_OF_AN_ARC < fit.axis / views.shape[2] < 1 - _RIM_OF_AN_ARC
    else:  # untilted, the rim of a round sample is the same in every view, and agrees with itself
        plausible = bool(tilt or imbalance(views, np.r_[fit.axis])[0] < _UNBALANCED)
    if fit.is_beyond_doubt and plausible and fit.agreement > _WEAK:
        return best
    shown = _winner(views, angles, tilt, assumed)
    if not (shown and _same(shown, best)):
        mirror = mirror_axis(views, angles)
        shown = shown if shown and mirror and _same(shown, mirror) else mirror or shown
    if shown := shown or balance_axis(views, angles):
        return best if _same(best, shown) and best.error < shown.error else shown
    # Only a full turn shows a wrong axis in its mean view, however faint the structure is.
    if arc and absorbs(views) and views.shape[2] > _THUMBNAIL:
        return None
    if asymmetry(views, np.r_[assumed])[0] > _LOPSIDED:
        return None
    if absorbs(views) and not arc and imbalance(views, np.r_[assumed])[0] > _UNBALANCED:
        return None
    moves = not is_featureless(views) and shows_turning(views, angles)
    moves = moves or fit.agreement > _NOTICEABLE * fit.noise
    as_good_as_any = 1 - fit.at(assumed) > _AS_GOOD * fit.agreement > 0
    if moves and not (as_good_as_any and fit.chance < _PERIODIC * fit.noise):
        return None
    lattice = absorbs(views) and views.shape[2] > _THUMBNAIL and shows_a_lattice(views)
    if lattice or (not arc and focuses_elsewhere(views, angles, tilt, assumed)):
        return None
    return Estimate(assumed, 0.0)


def _same(one: Estimate, other: Estimate) -> bool:
    return abs(one.axis - other.axis) < _APART


def _winner(views: np.ndarray, angles: np.ndarray, tilt: float, assumed: float) -> Estimate | None:
    """The axis that fits clearly better than all the others that the outline allows."""
    width, arc = views.shape[2], is_arc(angles)
    found = _candidates(views, angles, tilt, 0, width)
    if _lead(found) > _OVERWHELMING and not arc:
        return max(found).estimate
    rim = width * (_RIM_OF_AN_ARC if arc else _RIM)
    places = np.linspace(rim, width - rim, min(width, _PLACES))
    if arc:  # half a turn about an axis at the edge would measure next to nothing of the sample
        found = [each for each in found if places[0] < each.estimate.axis < places[-1]]
        possible = 1.0
    else:
        # Only the columns near an axis at the edge are seen twice, and the rest add noise.
        for columns in {max(round(side * width), _FEWEST_COLUMNS) for side in _SIDES}:
            for first in (0, width - columns) if columns < width else ():
                found += _candidates(views, angles, tilt, first, columns)
        axes = np.r_[[each.estimate.axis for each in found], places]
        lopsided = np.where(in_the_air(views, axes), np.inf, imbalance(views, axes))
        allowed = lopsided < _UNBALANCED * max(lopsided.min(), 1)
        possible = allowed[len(found) :].mean()
        found = [each for each, keep in zip(found, allowed, strict=False) if keep]
    if not found or _lead(found) < (_OVERWHELMING if max(found).suspect else _LEAD):
        return None
    strength, estimate, _ = max(found)
    needed = math.sqrt(2 * math.log(max(possible * width / 2, 2))) + _ABOVE_LUCK
    if arc and not tilt:
        # Only the two ends are compared, and a lattice looks quite different a step further on.
        if _lead(found) < _ALONE * strength and shows_a_lattice(views):
            return None
        needed = _AT_THE_SEAM
    if abs(estimate.axis - assumed) < 1:
        needed = min(needed, _EXPECTED)
    return estimate if strength > needed else None


def _candidates(
    views: np.ndarray, angles: np.ndarray, tilt: float, first: int, columns: int
) -> list[_Candidate]:
    """The axes about which the irregular things that move in these columns agree."""
    part = views[..., first : first + columns]
    if not tilt and not is_arc(angles):
        part = part - part.mean(axis=0)
    spectra = Agreement(part, angles, views.shape[1] // 2, bool(tilt))
    pairs = spectra.pairs(tilt, min(_PAIRS, part.size))
    whole, fit = spectra.fit(pairs, tilt), spectra.fit(pairs, tilt, irregular=True)
    # The strong frequencies must agree too: in a smooth sample, the weak ones are the window's.
    least = _SUPPORTED * (1 - whole.misfits.min())
    peaks = (fit._replace(axis=float(axis)) for axis in fit.peaks if 1 - whole.at(axis) > least)
    return [
        _Candidate(
            each.agreement / each.noise,
            Estimate(first + each.axis, each.axis_error),
            1 - whole.at(each.axis) < _SUSPECT * spectra.expected,
        )
        for each in peaks
    ]


def _lead(found: list[_Candidate]) -> float:
    if not found:
        return 0.0
    strength, best, _ = max(found)
    others = (each.strength for each in found if not _same(each.estimate, best))
    return strength - max(others, default=0.0)
