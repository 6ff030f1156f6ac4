"""The cap on the error that a hit may leave in a result, for a user's plain FISTA.

Such a solver may have no regulariser, so its momentum keeps every error. Its drift is then in
proportion to the errors in the results, however far the inputs were from their entries. So the cap
applies to the result, and is in proportion to the input's faintest structure.

Hits that alternate with misses are stable. Two in a row make the operator's strongest directions
ring, unless the solver's step is short, and the ringing spreads from bright parts into dim ones.
`journal/capping-the-results-error.md` has the measurements.

A bound at zero can hide a light part, and turns errors into directions that the operator doesn't
see, where they last. `journal/bug-a-light-part-drifts-in-scans-of-few-views.md` measures that.
"""

from typing import Annotated

import msgspec
import numpy as np

from nearhit.cache.keys.bulk import bulk_share, dim_share, empty_share, haze_level, rarer_sign_share
from nearhit.cache.keys.contrast import levels_in, share_for_lasting_errors
from nearhit.cache.keys.key import ROUNDING
from nearhit.cache.policy.each import Each
from nearhit.cache.policy.gates import Fit, Gates
from nearhit.cache.policy.solver_path import SolverPath

_EMPTY = 0.3  # of the values: if more are zero, a bound may be holding a light part there
_SOME_EMPTY = 0.1  # reached sooner, as a blend's entries must be measured before it is used
_BESIDE_EMPTY = 0.4  # of the cap, that such an input then gets at the most
_MOSTLY_EMPTY = 0.52  # of the values. Any less would cost ordinary solves too many hits
_UNBLENDED = 0.4  # of the cap: one entry always lags the same way, so its errors add up
_FAINT = 0.4  # a share under this is steepened
_LEAST_GAIN = 0.05  # one miss can show far less than the next hit has
_LEAST_HIDING_GAIN = 0.4  # an operator that passes on less also takes less of an error back
_HAZE, _HIDING_HAZE = 0.15, 0.08  # of the values: the faintest, whose level limits the errors
_CLEAR_HAZE = 0.158  # a `haze_level` that bears the whole cap
_NO_DIM_PART = 0.8  # a mean `dim_share`
_ONCE_DIM, _CLEARLY_DIM = 0.45, 0.2  # the same, at its lowest
_HIDING_ROUNDING = 1 / 16  # of the usual
_IN_A_ROW = 1.5  # what a second hit adds to its error's weight, where ringing does least harm
_SHORT_STEP = 0.45  # of the inverse of the operator's norm
_SHRUNK, _START_FADES = 0.95, 0.05  # of the first norm that was seen; a power of time
# A mean `dim_share` under this shows a part that errors can spoil: per iteration, and at the most.
_DIM_PER_ITERATION, _DIM_AT_MOST = 0.002, 0.55
_BOTH_SIGNS = 0.25  # a `rarer_sign_share`. Momentum takes fewer values past a bound at zero
_LONG_SOLVE = 120  # iterations, up to which one with a single sign is safe


def is_shrinking(path: SolverPath) -> bool:
    """Whether its inputs overstate the answer's size, as after a start from noise."""
    return path.norm < _SHRUNK * path.first_norm


def share_beside_zeros(levels: np.ndarray, ramp: float = 1e-9) -> float:
    """Of a cap. A light part that a bound holds at zero can't be told from air.

    It falls while the share of zeros rises by this `ramp`.
    """
    return 1 - (1 - _BESIDE_EMPTY) * min(max(empty_share(levels) - _EMPTY, 0.0) / ramp, 1.0)


def has_met_a_bound(levels: np.ndarray) -> bool:
    """Whether a bound has begun to hold values at zero, so that blends are worth correcting."""
    return empty_share(levels) > _SOME_EMPTY


def is_mostly_at_a_bound(levels: np.ndarray) -> bool:
    """Whether most values are zero, and the others have one sign."""
    return empty_share(levels) > _MOSTLY_EMPTY and rarer_sign_share(levels) <= _BOTH_SIGNS


def _steepened(share: float) -> float:
    """Streaks and blur pass for structure, so a small share overstates what is there."""
    return min(share, share * share / _FAINT)


class Structure(msgspec.Struct, array_like=True):
    """Follows how much of the cap the inputs at one place can bear. It travels with a chunk."""

    share: float = 0.0
    _dim: float = 1.0  # the inputs' mean `dim_share`
    _dim_total: float = 0.0
    _count: Annotated[int, msgspec.Meta(ge=0)] = 0
    _has_both_signs: bool = False
    _is_mostly_empty: bool = False
    _least_dim: float = 1.0
    _has_hidden: bool = False
    _haze: float = 1.0  # the share that a light part too small for `dim_share` can bear
    may_hide: bool = False  # whether a light part may lie among many zeros, unseen by `dim_share`

    def measure(self, sums: np.ndarray) -> None:
        """Take in an input's sums of `contrast`.

        The haze in empty space looks like a dim part, but comes and goes. So a dim part counts only
        as far as it has been there on average.
        """
        levels = levels_in(sums)
        dim = dim_share(levels)
        self._count, self._dim_total = self._count + 1, self._dim_total + dim
        self._dim = self._dim_total / self._count
        self._has_both_signs = rarer_sign_share(levels) > _BOTH_SIGNS
        self._is_mostly_empty = empty_share(levels) > _MOSTLY_EMPTY
        self.share = min(
            _steepened(share_for_lasting_errors(sums)),
            bulk_share(levels) ** 2,
            _steepened(max(dim, self._dim)) * share_beside_zeros(levels),
        )
        self._least_dim = min(self._least_dim, self._dim)
        shows_no_dim_part = self._dim > _NO_DIM_PART
        has_shown_one = self._least_dim <= (_CLEARLY_DIM if shows_no_dim_part else _ONCE_DIM)
        self.may_hide = empty_share(levels) > _EMPTY and not has_shown_one
        level = haze_level(levels, _HIDING_HAZE if self.may_hide else _HAZE) / _CLEAR_HAZE
        self._has_hidden |= self.may_hide
        is_unseen = self.may_hide or (self._has_hidden and shows_no_dim_part)
        self._haze = min(level, 1.0) ** 2 if is_unseen else 1.0
        self.share = min(self.share, self._haze)
        if self._has_both_signs and self._dim < _DIM_AT_MOST:
            self.share = 0.0  # under an L1 prior, even one hit can spoil such a part

    @property
    def least_gain(self) -> float:
        """The share of a blend's residual that counts as its error, whatever has been measured."""
        return _LEAST_HIDING_GAIN if self.may_hide else _LEAST_GAIN

    @property
    def share_of_rounding(self) -> float:
        """Of what a near miss may usually have."""
        return min(_HIDING_ROUNDING if self.may_hide else 1.0, self._haze)

    def bears_uncorrected(self, gain: Each) -> Each:
        """Whether a hit may do without the correction of `energy`, at the operator's `gain`."""
        return (self._haze == 1) & ((gain >= _LEAST_HIDING_GAIN) | (not self.may_hide))

    def is_fragile(self, iterations: int) -> bool:
        """Whether a prior may amplify the least error over a dim part, in so many `iterations`.

        They are 0 if not known. Values that swing through zero are the most sensitive, as a soft
        threshold catches them or lets them pass. Under a bound at zero, that takes a long solve.
        One of unknown length may be long, and its first hits do the harm, while the bound still
        hides the dim part among the zeros.
        `journal/bug-a-light-half-drifted-under-an-l1-prior.md` has the measurements.
        """
        if self._is_mostly_empty and not iterations:
            return True
        if self._has_both_signs:
            return self._dim < _DIM_AT_MOST
        limit = min(_DIM_PER_ITERATION * iterations, _DIM_AT_MOST)
        return iterations > _LONG_SOLVE and self._dim < limit


class ResultErrors:
    """The cap, for one solve through one operator."""

    def __init__(self) -> None:
        self._step_size = np.inf  # the solver's, as last measured

    def follow(self, path: SolverPath, iteration: int, fit: Fit) -> None:
        """Take in a call, whose step the path already holds."""
        each = path.each
        path.run = each.where(path.reused, path.run + 1, 0.0)
        path.norm = each.mean(fit.norm * fit.norm) ** 0.5
        fading = ((iteration + 10) / (iteration + 11)) ** _START_FADES
        path.first_norm = path.first_norm * fading or path.norm
        # From zero, the first step is the step size times the data term, which results approach.
        if path.first_step and (result := each.mean(path.result_size**2) ** 0.5):
            self._step_size = path.first_step / result

    def load(
        self,
        gates: Gates,
        path: SolverPath,
        fit: Fit,
        gain: Each,
        share: Each,
        fading: tuple[float, float],
        norm: float,
    ) -> Each:
        """How much of the cap each blend would use.

        `gain` is a share of the operator's `norm`. The inputs bear their `share` of the cap, and
        `fading` multiplies it now and at the solve's end.
        """
        each, (now, at_end) = path.each, fading
        stride = gates.blend_stride * share
        cap = gates.gain * stride * path.norm * now * each.where(fit.several, 1.0, _UNBLENDED)
        harm = 1.0 if self._step_size * norm < _SHORT_STEP else each.maximum(share, 1e-9) ** -3
        error = fit.residual * gain * (1 + _IN_A_ROW * harm * path.run**2)
        # Where rounding alone could fill the cap, any other result may change the solve's course.
        shut = stride * at_end < ROUNDING / 2
        return each.where(shut, np.inf, each.ratio(error, cap))
