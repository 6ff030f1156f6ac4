"""What `solver=` may declare, and a check that a solver is the plain FISTA it is declared to be.

No gate is safe for every solver, so without a declaration only identical inputs hit.

Some solvers stop at their first stale result, before anything else gives them away. So FISTA's
wider gates wait for evidence. Others behave as FISTA does until a stale result makes them shorten
their step or stop. That can't be undone, so it is reported when the solve ends.
"""

import math
import sys
from collections import deque
from collections.abc import Callable
from itertools import pairwise
from numbers import Real

from nearhit.cache.keys.key import ROUNDING
from nearhit.cache.policy.each import Each
from nearhit.cache.policy.gates import CAUTIOUS, CHECKED, Gates
from nearhit.cache.policy.motion import (
    Motion,
    coasts,
    drops_its_momentum,
    has_met_bounds,
    outruns_its_step,
    starts_again,
    undoes,
)
from nearhit.cache.policy.result_errors import HORIZON
from nearhit.cache.policy.solver_path import SolverPath
from nearhit.errors import NearhitError

PLAIN_FISTA, FIXED_STEP, UNCHECKED = "plain-fista", "fixed-step", "unchecked"
_CHOICES = (
    f"solver={FIXED_STEP!r} for ISTA, SIRT, primal-dual or ADMM without momentum or a branch on a "
    f"result, {PLAIN_FISTA!r} for FISTA with a fixed step and number of iterations and no "
    f"restarts (with `iterations=`), or {UNCHECKED!r} to make the tolerance the "
    "only gate"
)
PASSED_UP = (
    "a nearly equal input was computed again, since only identical inputs hit unless the solver "
    f"is declared. If one of them is true, give {_CHOICES}. The first two need a linear operator "
    "and `detail=`"
)
_DETAIL = "the faintest contrast that matters to you, in the units of the input's values"
NO_DETAIL = f"only identical inputs hit, since near hits need `detail=`: {_DETAIL}"
NO_ITERATIONS = (
    f"only identical inputs hit, since solver={PLAIN_FISTA!r} needs the number of `iterations=` in "
    "`connect`: a solve that may go on for long can amplify any error"
)
HAS_MOMENTUM = "its solver has momentum that was not declared, so only identical inputs hit"
RUNS_UP = "where its solver gathers speed as under momentum, only identical inputs hit"

_LARGEST = sys.float_info.max
_WEAK, _STRONGEST = 0.5, 0.75  # of the operator's norm
_EXPANDING = 1.5  # a denoiser that lengthened steps this much would diverge
_BEFORE, _AFTER = 5, 3  # steps that are compared, on each side of a fall
_SUDDEN = 0.5  # of the last step
_LASTING = 0.35  # of the shortest step before
_ABRUPT, _UNEVEN = 0.4, 3.0  # a fall in one step: of that step, and times the mean fall before
_SHEER = 0.7  # of that step: enough by itself, once the momentum is known to have been dropped
_NARROW = 0.4  # of the recent steps
_LATER, _DEEP = 8, 0.2  # a fall that takes this many steps must go this far
_SPAN = 10  # calls over which the momentum's fall is measured, to average out the errors of hits
_BRAKING = 2.5  # a power of the iteration; at 3, the gradient no longer drives the solver on
REACTION = _LATER + 2
"""Calls after a stale result in which a search or a restart that it causes can still show."""
_CONVERGED = 1e-3  # of the step at a restart: the solve has made up for it
_WITNESSES, _QUORUM = 9, 3  # the paths last followed; one in so many must show a restart
_LITTLE_MOMENTUM = 12  # iterations in which that of FISTA is at most 0.8
_MOTIONS = 3  # that are kept, with the one that led to them
_OUTWARD, _STILL = 0.5, 0.01  # the growth of the norm: of a step, and of its fastest
# Results that change by this share of the norm times the step, over the iteration squared, push a
# FISTA off its line within so many calls, or such a share of its iterations.
_FELT, _COASTING, _COASTING_SHARE = 6.0, 8, 0.15
_SLOWING = 0.6  # of the last step; FISTA slows down before it turns back, and a search does not


def gates_for(solver: str | None) -> Gates:
    """The gates for an operator that is declared to be used by `solver`."""
    if solver not in (None, PLAIN_FISTA, FIXED_STEP, UNCHECKED):
        raise NearhitError(
            f"solver={solver!r} is not known. Give {_CHOICES}. Leave it out for any other solver"
        )
    return CHECKED if solver == PLAIN_FISTA else CAUTIOUS


def checked_detail(detail: object, solver: str | None) -> float:
    """What the user gave as `detail=`, or zero if it was left out."""
    if detail is None:
        return 0.0
    if getattr(detail, "shape", None) == () and hasattr(detail, "item"):  # as a tensor's maximum
        detail = detail.item()
    if (
        isinstance(detail, bool)
        or not isinstance(detail, Real)
        or detail <= 0
        or not detail <= _LARGEST
    ):
        raise NearhitError(f"detail must be one finite number above 0, not {detail!r}: {_DETAIL}")
    if solver == UNCHECKED:
        raise NearhitError(
            f"solver={UNCHECKED!r} keeps no `detail=`, since the tolerance is its only gate. "
            f"Leave that out, or declare the solver as {FIXED_STEP!r} or {PLAIN_FISTA!r}"
        )
    return float(detail)


def is_gated(solver: str | None, linear: bool) -> bool:
    """Whether gates decide on near hits. Otherwise there are none, unless it is `UNCHECKED`."""
    return linear and solver in (PLAIN_FISTA, FIXED_STEP)


def rules_out_swings(solver: str | None, iteration: int) -> bool:
    """Whether a lasting swing in this iteration shows that the declaration is false."""
    return solver == FIXED_STEP or (solver == PLAIN_FISTA and iteration <= _LITTLE_MOMENTUM)


def _has_restarted(recent: list[tuple[float, bool]], within: int, after: int, share: float) -> bool:
    """Whether the last `within` steps hold a sudden fall, and the last `after` are still low.

    One fall is no proof: the step that makes up for a run of stale results is long in any FISTA.
    """
    steps = [step for step, _ in recent[-_BEFORE - within :]]
    if len(steps) < _BEFORE + within or max(steps[-after:]) >= share * min(steps[:_BEFORE]):
        return False
    falling = steps[_BEFORE - 1 :]
    at_once = any(b < _SUDDEN * a for a, b in pairwise(falling))
    return at_once or any(c < _LASTING * a for a, c in zip(falling, falling[2:], strict=False))


def _is_abrupt(path: SolverPath, within: int) -> bool:
    """Whether a fall in the last `within` steps is abrupt, and uneven or sheer.

    Plain FISTA can come to rest at the end of a swing, but does so evenly. And it can stop dead
    where values meet their bounds, but seldom do many at once.
    """
    steps = [step for step, _ in path.recent[-_BEFORE - within :]]
    floor = min(steps[:_BEFORE])  # a longer step may only have made up for stale results
    fall = max(min(a, floor) - b for a, b in pairwise(steps[_BEFORE - 1 :]))
    slowing = (steps[0] - steps[_BEFORE - 1]) / (_BEFORE - 1)
    return _is_spread(path) and fall > max(_ABRUPT * floor, min(_UNEVEN * slowing, _SHEER * floor))


def _is_spread(path: SolverPath) -> bool:
    """Whether many values make the path's steps. A few alone can move in any way."""
    return path.narrowness < _NARROW


def _after_hit(path: SolverPath, within: int, after: int) -> bool:
    """Whether a hit came soon enough to have caused the fall that `_has_restarted` found."""
    return any(hit for _, hit in path.recent[-_BEFORE - within :][: _BEFORE + within - after + 1])


def nears_a_restart(path: SolverPath, iteration: int) -> bool:
    """Whether a solver with restarts may be about to make one, which hits could keep it from.

    Left alone, FISTA's momentum fades as `iteration ** -3`. If it fades faster, the gradient
    opposes it and the objective rises, which are the usual criteria.
    """
    if len(path.speeds) <= _SPAN or iteration <= 2 * _SPAN:
        return False
    return bool(path.speeds[-1] < path.speeds[0] * (1 - _SPAN / iteration) ** _BRAKING)


def _has_just_dropped(path: SolverPath) -> bool:
    """Whether the latest step shows that the solver has dropped its momentum."""
    if len(path.motions) < _MOTIONS:
        return False
    stale = any(hit for _, hit in path.recent[-2:])
    return drops_its_momentum(path.motions) or (not stale and outruns_its_step(*path.motions[-2:]))


def _is_a_restart(path: SolverPath, within: int, size: float) -> bool:
    """Whether the fall that `_has_restarted` found was neither FISTA's own nor a dead stop."""
    steps = [step for step, _ in path.recent]
    moves_on = steps[-1] > max(_CONVERGED * max(steps), ROUNDING * size)
    has_dropped = path.since_drop < within and not _has_met_a_ball(path)
    return has_dropped and moves_on and _is_abrupt(path, within)


def _has_met_a_ball(path: SolverPath) -> bool:
    """Whether the norm grew at speed and now stands still. After a restart it would grow on."""
    growths = [b - a for a, b in pairwise(path.sizes)]
    if len(growths) <= _AFTER or max(growths) < _OUTWARD * max(step for step, _ in path.recent):
        return False
    return max(map(abs, growths[-_AFTER:])) < _STILL * max(growths)


def _turns_at_speed(path: SolverPath) -> bool:
    """Whether the step that the latest takes back was neither ringing nor the end of a swing."""
    if not _is_spread(path) or len(path.recent) < 2 or len(path.motions) < 2:
        return False
    (before, _), (trial, _) = path.recent[-2:]
    return trial > _SLOWING * before and path.motions[-2].carried > 0


def _has_rejected_a_step(path: SolverPath, size: float) -> bool:
    """Whether it went back to its last input or iterate, which `LineSearchWatch` can miss."""
    to_input = _turns_at_speed(path) and undoes(*path.motions[-2:])
    to_iterate = _is_spread(path) and len(path.motions) > _MOTIONS and starts_again(path.motions)
    return (to_input or to_iterate) and _step(path) > ROUNDING * size


def _follow_coasting(path: SolverPath, norm: float, iteration: int) -> None:
    """Measures the solver's step. One that has been shortened often leaves only the momentum."""
    if path.coasting == math.inf:
        return
    is_felt = _slope(path, path.last_slope) * iteration**2 > _FELT * norm
    ignores = (
        is_felt and len(path.motions) > 1 and coasts(path.motions[-2], path.motions[-1], iteration)
    )
    path.coasting = path.coasting + 1 if ignores else 0.0
    if path.coasting >= max(_COASTING, _COASTING_SHARE * iteration) and _is_spread(path):
        path.coasting = math.inf


def _step(path: SolverPath) -> float:
    return math.sqrt(path.each.mean(path.step * path.step))


def _slope(path: SolverPath, slopes: Each) -> float:
    """One figure for all locations, each weighted by its step. NaN if none is known."""
    each = path.each
    known = each.isfinite(slopes)
    weights = each.where(known, path.step * path.step, 0.0)
    weights = weights if each.any(weights) else 1.0 * known
    squares = each.where(known, slopes * slopes, 0.0)
    return math.sqrt(each.ratio(each.total(weights * squares), each.total(weights)))


class DeclarationCheck:
    """What one operator's calls have shown for and against `solver="plain-fista"`."""

    def __init__(self, iterations: int) -> None:
        """`iterations` is how many were announced."""
        self.plausible = False
        self.insensitive = False
        """Whether the solver moved smoothly along the operator's strongest direction. It must then
        scale the results far down, and their errors with them."""
        self.rounded = False
        """Whether a miss may have travelled with the coarse rounding that FISTA bears."""
        self.called_in = 0
        """The iterations in which the operator was called. Its client may have marked more."""
        self._iterations = iterations
        self._reused = self._searched = self._called_again = False
        self._went_on = self._began_anew = False  # at the announced end
        self._retreats: dict[SolverPath, int] = {}  # steps seen of each that is still in doubt
        self._witnesses: deque[SolverPath] = deque(maxlen=_WITNESSES)

    def follow(
        self, path: SolverPath, travel: Each, size: float, norm: float, searching: bool, again: bool
    ) -> bool:
        """Take in a call at the locations of one unknown. True if the solver has restarted.

        `size` is the norm of the inputs, and `norm` that of the operator.

        FISTA soon moves smoothly, along directions that its gradient hardly feels. A denoiser's
        result follows its input, and quasi-Newton steps are each unlike the last.
        """
        if path.is_smooth and not path.has_reused:
            slope = _slope(path, path.slope)
            self.plausible |= bool(slope < _WEAK * norm or slope > _EXPANDING)
            self.insensitive |= bool(slope > max(_STRONGEST * norm, _EXPANDING))
        self._reused |= path.has_reused
        self._called_again |= again
        motion = Motion(*(float(path.each.total(row)) for row in travel))
        path.motions = [*path.motions[-_MOTIONS:], motion] if path.seen_steps else []
        inexact = path.has_reused or self.rounded
        self._follow_retreat(path, searching and not path.searching and inexact)
        self._searched |= inexact and _has_rejected_a_step(path, size)
        path.searching |= searching
        # Across calls that weren't seen, a step is only a mean, and may fall by any amount.
        step, hit = _step(path), path.has_reused and bool(path.each.any(path.reused))
        path.recent = [*path.recent[-_BEFORE - _LATER :], (step, hit)] if path.seen_steps else []
        speed = math.sqrt(motion.momentum)
        path.speeds = [*path.speeds[-_SPAN:], speed] if path.seen_steps else []
        path.sizes = [*path.sizes[-_LATER - _AFTER :], size] if path.seen_steps else []
        # A drop that came before any inexact result is the solver's own.
        path.since_drop = 0 if inexact and _has_just_dropped(path) else path.since_drop + 1
        if inexact and path not in self._witnesses:
            self._witnesses.append(path)
        for within, share in ((_AFTER + 1, _LASTING), (_LATER + 1, _DEEP)):
            if _has_restarted(path.recent, within, _AFTER, share):
                caused = self.rounded or _after_hit(path, within, _AFTER)
                if caused and not path.step_at_restart and _is_a_restart(path, within, size):
                    path.step_at_restart = step
                return True
        return False

    def follow_coasting(self, path: SolverPath, norm: float, iteration: int) -> None:
        """After `follow`."""
        if path.seen_steps >= 2 and _step(path) and (path.has_reused or self.rounded):
            _follow_coasting(path, norm, iteration)

    def follow_end(self, path: SolverPath, done: int) -> None:
        """A second solve begins with a jump or a restart, and one that goes on doesn't."""
        beyond, inexact = done - self._iterations, path.has_reused or self.rounded
        if 0 <= beyond <= REACTION:
            self._went_on |= inexact and path.seen_steps >= 2 and not beyond
            self._began_anew |= not path.is_smooth and (inexact or not path.seen_steps)

    def _follow_retreat(self, path: SolverPath, begins: bool) -> None:
        """FISTA too takes a step straight back, where values meet a bound. Two more steps tell."""
        if begins and _turns_at_speed(path):
            self._retreats[path] = 1
        elif path in self._retreats:
            self._retreats[path] += 1
            if self._retreats[path] == _MOTIONS <= len(path.motions):
                del self._retreats[path]
                self._searched |= not has_met_bounds(path.motions)

    def finish(self, name: str, done: int | None, marked: bool) -> None:
        """Raise if a false declaration may have sent the solve off course."""
        if harm := self.harm(done, marked):
            raise NearhitError(
                f"the operator {name} is declared with solver={PLAIN_FISTA!r}, but "
                f"the solver {harm}, which plain FISTA never does. Reused results may have caused "
                "that, so its answer may be far off: solve again without `solver=`"
            )

    def harm(self, done: int | None, marked: bool) -> str | None:
        """What stale results may have made the solver do, now that it has `done` iterations.

        Unless they were `marked`, each call has counted as one.
        """
        # Where the steps leave a retreat in doubt, further calls show a search.
        once_each = not self._called_again if marked else done == self._iterations
        if self._searched or (self._retreats and not once_each):
            return "shortened its step in a line search"
        if self._shown(lambda path: 0 < _CONVERGED * path.step_at_restart < _step(path)):
            return "restarted"
        if self._shown(lambda path: path.coasting == math.inf):
            return "shortened its step to almost nothing, as in a line search"
        if self._reused and done is not None and done + 1 < self._iterations:
            return f"stopped after {done} of {self._iterations} iterations"
        if (
            self._went_on
            and not self._began_anew
            and done
            and self.called_in > self._iterations + HORIZON
        ):
            return f"went on for {self.called_in} iterations in place of {self._iterations}"
        return None

    def _shown(self, by: Callable[[SolverPath], bool]) -> bool:
        """A restart shows at most locations. Among many, one alone can look like it by chance."""
        return 0 < len(self._witnesses) <= _QUORUM * sum(map(by, self._witnesses))
