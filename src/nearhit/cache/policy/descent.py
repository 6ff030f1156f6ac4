"""Keeps an inexact result from making a FISTA's objective or gradient seem to grow.

Many a FISTA halves its step or restarts when one of them does, and until then makes the calls of a
plain one. So each error stays under the progress of one iteration. In iteration `t`, a step `s`
lowers the objective by about `norm × s² / t` or more, where `norm` is the operator's.
`journal/bugs/own-solver/a-halved-step-coasted-in-silence.md` has the measurements.
"""

import math

from nearhit.cache.policy.each import Each
from nearhit.cache.policy.gates import Fit
from nearhit.cache.policy.solver_path import SolverPath

_OF_CHANGE = 0.25  # of the change in the result over one step


def load(path: SolverPath, fit: Fit, step: Each) -> Each:
    """How much of the gradient's fall each blend would use. `energy` keeps its objective right."""
    each = path.each
    share = each.ratio(fit.residual * path.gain, _OF_CHANGE * path.slope * step)
    return each.where(fit.several, share, 0.0)


def most_rounding(path: SolverPath, values: int, iteration: int) -> Each:
    """What near misses may lose of inputs that have so many `values` in all.

    Their errors are noise, which reaches the objective only through its mean.
    """
    progress = path.each.ratio(path.step * path.step, path.norm * (iteration + 1))
    return math.sqrt(values) * progress
