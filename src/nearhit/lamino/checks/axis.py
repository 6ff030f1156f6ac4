"""Weighing what the views' agreement and the sample's outline say about the axis."""

import numpy as np

from nearhit.lamino.checks.agreement import Agreement, Fit
from nearhit.lamino.checks.outline import Estimate, asymmetry, balance_axis, imbalance, mirror_axis
from nearhit.lamino.checks.sampling import is_arc
from nearhit.lamino.checks.symptoms import absorbs, shows_turning
from nearhit.lamino.sheets import is_featureless

_LOPSIDED, _AS_SYMMETRIC = 4.0, 1.5  # times the asymmetry of noise, or of a better axis
_UNBALANCED = 2.5  # times the imbalance of noise, or of another axis that fits
_PERIODIC = 3.0  # times noise: wrong axes fit a lattice this well by chance
_BEYOND_DOUBT = 6.0  # times the agreement that wrong axes have by chance
_EDGE = 0.4  # of the width: the part in which an axis near the detector's edge is looked for
_NOTICEABLE = 4.0  # times the agreement of noise
_AS_GOOD = 0.9  # of the best agreement
_THUMBNAIL = 32  # columns: an axis near the middle of so few is within a pixel or two of it
_RIM = 0.08  # of the width
_FEWEST_COLUMNS, _PAIRS = 20, 20_000


def find_axis(
    fit: Fit, views: np.ndarray, angles: np.ndarray, tilt: float, assumed: float
) -> Estimate | None:
    """The axis in the views' columns, or None if they hide it and the volume depends on it.

    Angles are in radians.
    """
    shown = _likeliest(fit, views, angles, tilt, assumed)
    if shown is None or is_arc(angles) or fit.agreement > _BEYOND_DOUBT * fit.chance:
        return shown
    # A lattice agrees with itself about many axes, but a full turn balances only about one.
    rivals = imbalance(views, np.r_[shown.axis, fit.peaks])
    return None if rivals[0] > _UNBALANCED * max(rivals.min(), 1) else shown


def _likeliest(
    fit: Fit, views: np.ndarray, angles: np.ndarray, tilt: float, assumed: float
) -> Estimate | None:
    shown = Estimate(fit.axis, fit.axis_error) if fit.is_clear else None
    if fit.agreement < _BEYOND_DOUBT * fit.chance and not is_arc(angles):
        shown = shown and _symmetric_peak(fit, views)
        shown = _near_an_edge(fit, views, angles, tilt, shown) or shown
    # Half a turn about an axis at the edge would measure next to nothing of the sample.
    inside = not is_arc(angles) or _RIM < fit.axis / views.shape[2] < 1 - _RIM
    shown = shown if inside else None
    if shown := shown or mirror_axis(views, angles) or balance_axis(views, angles):
        return shown
    # Less evidence is needed for the axis that was expected than for any of the others.
    expected = abs(fit.axis - assumed) < 1
    needed = 2.5 * fit.noise if expected else max(5 * fit.noise, 3.5 * fit.chance)
    if inside and fit.agreement > needed:
        return Estimate(fit.axis, fit.axis_error) if is_arc(angles) else _symmetric_peak(fit, views)
    lopsided = asymmetry(views, np.array([assumed]))[0] > _LOPSIDED
    moves = not is_featureless(views) and shows_turning(views, angles)
    moves = moves or fit.agreement > _NOTICEABLE * fit.noise
    # Only a full turn shows a wrong axis in its mean view, however faint the structure is.
    if is_arc(angles) and absorbs(views) and views.shape[2] > _THUMBNAIL:
        return None
    as_good_as_any = 1 - fit.at(assumed) > _AS_GOOD * fit.agreement > 0
    as_good_as_any = as_good_as_any and fit.chance < _PERIODIC * fit.noise
    return None if lopsided or (moves and not as_good_as_any) else Estimate(assumed, 0.0)


def _symmetric_peak(fit: Fit, views: np.ndarray) -> Estimate:
    """The best fit, unless the mean view of the full turn rules it out in favour of another."""
    axes = np.append(fit.peaks, fit.axis)
    lopsided = np.maximum(asymmetry(views, axes), 1)
    if lopsided[-1] > _LOPSIDED * lopsided.min():
        axes = axes[lopsided < _AS_SYMMETRIC * lopsided.min()]
        fit = fit._replace(axis=float(min(axes, key=fit.at)))
    return Estimate(fit.axis, fit.axis_error)


def _near_an_edge(
    whole: Fit, views: np.ndarray, angles: np.ndarray, tilt: float, rival: Estimate | None
) -> Estimate | None:
    """An axis that one side of the views fits better than the whole views fit any.

    Only the columns near such an axis are seen twice, while a lattice half agrees with itself
    across the whole detector.
    """
    _, height, width = views.shape
    columns, found, best = round(_EDGE * width), None, 1.1 * whole.agreement
    for first in (0, width - columns) if columns >= _FEWEST_COLUMNS else ():
        side = views[..., first : first + columns]
        spectra = Agreement(side, angles, height // 2, bool(tilt))
        fit = spectra.fit(spectra.pairs(tilt, min(_PAIRS, side.size // 4)), tilt)
        axes = np.array([first + fit.axis, rival.axis if rival else first + fit.axis])
        own, other = np.maximum(asymmetry(views, axes), 1)
        if fit.agreement > max(best, 5.5 * fit.noise) and own < _LOPSIDED * other:
            found, best = Estimate(first + fit.axis, fit.axis_error), fit.agreement
    return found
