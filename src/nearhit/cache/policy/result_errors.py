"""The cap on the error that a hit may leave: a share of the detail that the user declares.

The cache can't tell where an error will land, since its input may be a piece or a transform of the
unknown. So the cap is on the error's norm, which neither changes.

A solver without momentum partly forgets errors, so its cap is high, and on a blend's residual.
Its prior need not be convex, though, so that has a second cap, which follows the whole input.
FISTA may have no regulariser, and then its momentum keeps every error in a result.

Hits that alternate with misses are stable. Two in a row make FISTA's strongest directions ring, and
the ringing spreads from bright parts into dim ones.
`journal/decisions/own-solver/be-told-the-detail.md` has the measurements.
"""

import math

from nearhit.cache.keys.key import ROUNDING
from nearhit.cache.policy.each import Each
from nearhit.cache.policy.gates import Fit
from nearhit.cache.policy.solver_path import SolverPath

_MOST_VALUES = 64  # over which an error is taken to spread, however large the input
_OF_INPUT = 0.1  # the highest level, as a share of the input's norm
_FADING_CAP = 0.01  # of the level, for a residual without momentum; all may land on one value
_TIPPING = 3e-5  # the same as a share of the input; more can tip a value over a hard threshold
_CAP = 0.008  # of the level, for the error in FISTA's result
_UNBLENDED = 0.4  # of the cap: one entry always lags the same way, so its errors add up
_LEAST_GAIN = 0.03  # one miss can show far less than the next hit has
_IN_A_ROW = 1.5  # what a second hit adds to its error's weight
_AMPLE = 0.1  # of an input's norm: a level that bears a near miss's usual rounding
_SHRUNK, _START_FADES = 0.95, 0.05  # of the first norm that was seen; a power of time
_ROUNDED = 3e-7  # of a result, in single precision
_SLOWEST, _MEASURED_FROM = 6.0, 6  # see `follow`; the iteration
_STRETCHED = 1.5  # a power: the first iterations, when hits begin, show too little stretch
HORIZON = 50
"""A FISTA gets inexact results only in so many last iterations.

A threshold or a bound catches values that swing past it, or lets them pass. Over more iterations,
even a change in a last bit can so move a faint part by some percent, and no input shows it in time.
"""


def detail_norm(detail: float, values: int) -> float:
    """The norm of an error that is as strong as the `detail`, in an input of so many `values`."""
    return detail * math.sqrt(min(values, _MOST_VALUES))


def level(path: SolverPath, fit: Fit, detail: float) -> Each:
    """The norm that the caps are shares of, given the `detail_norm`. It also bounds the drift."""
    return path.each.fmin(_OF_INPUT * fit.norm, detail)


def is_shrinking(path: SolverPath) -> bool:
    """Whether its inputs overstate the answer's size, as after a start from noise."""
    return path.norm < _SHRUNK * path.first_norm


def follow(path: SolverPath, iteration: int, fit: Fit) -> None:
    """Take in a FISTA's call.

    By iteration `t` it has settled the directions that its step and the operator together weaken
    by less than about `t² / 6`, and moves along the next. If the operator alone weakens those far
    more, the step must make up for it, as one that differs by frequency does.
    """
    each = path.each
    path.run = each.where(path.reused, path.run + 1, 0.0)
    path.norm = each.mean(fit.norm * fit.norm) ** 0.5
    fading = ((iteration + 10) / (iteration + 11)) ** _START_FADES
    path.first_norm = path.first_norm * fading or path.norm
    if iteration >= _MEASURED_FROM:
        weakening = each.ratio(path.result_size, fit.norm * path.slope)
        stretch = each.where(each.isfinite(weakening), weakening * _SLOWEST / iteration**2, 1.0)
        path.stretch = each.maximum(path.stretch, stretch)


def contrast(path: SolverPath, fit: Fit, level: Each) -> float:
    """The share of a near miss's usual rounding that all the locations can bear."""
    each = path.each
    return float(each.least(each.fmin(each.ratio(level, _AMPLE * fit.norm), 1.0)))


def fading_load(path: SolverPath, fit: Fit, level: Each) -> Each:
    """How much of the cap each blend would use where errors fade."""
    each = path.each
    residual = each.maximum(fit.residual, ROUNDING * fit.norm)
    return each.ratio(residual, each.fmin(_FADING_CAP * level, _TIPPING * fit.norm))


def lasting_load(path: SolverPath, fit: Fit, level: Each, gain: Each) -> Each:
    """The same in FISTA. `gain` is a share of the operator's norm."""
    each = path.each
    # No stable step makes an error larger than the residual that it came from.
    gain = each.maximum(gain, each.fmin(each.maximum(gain, _LEAST_GAIN) * path.stretch, 1.0))
    error = fit.residual * gain * (1 + _IN_A_ROW * path.run**2)
    return each.ratio(error, _CAP * level * each.where(fit.several, 1.0, _UNBLENDED))


def rounding_load(path: SolverPath, fit: Fit, level: Each) -> Each:
    """The same for FISTA's later results, which are all rounded differently after any hit."""
    each = path.each
    size = each.fmin(level, path.weakest * fit.norm)
    return each.ratio(_ROUNDED * fit.norm * path.stretch**_STRETCHED, _CAP * size)


def precision_load(largest: float) -> float:
    """The same for the solver's own rounding, given its largest input as a multiple of the detail.

    A hit anywhere changes that rounding everywhere, as where one plane holds the slices' mean.
    """
    return _ROUNDED * largest / _CAP
