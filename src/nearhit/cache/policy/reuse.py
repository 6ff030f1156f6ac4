"""The reuse policy: which stored results a solve can afford. It does no I/O and reads no clock.

Fixed gates have a cliff: stale results make a solver with momentum oscillate, the oscillation
lengthens its steps, and longer steps open the gates further. So the gates are not given the step
itself but an *allowance*, which four measurements cut down:

- **Straightness.** Progress is the part of the step that continues the recent heading. An exact
  solve goes nearly straight, so oscillation closes the gates instead of opening them.
- **Bends.** Inner loops, line searches and restarts show as steps unlike the one before. The gates
  stay shut until the path has been steady for a few calls.
- **Stride.** Drift is about as large as the last allowances, so they are capped at a share of the
  input's size. The cap is higher while there are iterations left in which errors fade, and lower
  while the steps are much longer than the cap.
- **Trust.** The riskiest hits are now and then computed anyway. An error well beyond what the
  gates predicted cuts the allowance, and so does a solver that swerves after a hit. It recovers
  only through clean audits.

Every hit must also keep the cap on `result_errors`, which follows the declared detail.

A solver that is declared to be plain FISTA gets wider gates. It loses them for good if it turns
out to restart, to search along lines, or to call the operator more than once in an iteration.
"""

from collections import deque
from collections.abc import Sequence
from dataclasses import replace
from typing import Any, NamedTuple

import numpy as np

from nearhit.cache.keys.key import ROUNDING
from nearhit.cache.policy import descent, result_errors
from nearhit.cache.policy.declaration import DeclarationCheck, nears_a_restart
from nearhit.cache.policy.each import ONE, Each
from nearhit.cache.policy.gates import CAUTIOUS, Fit, Gates
from nearhit.cache.policy.solver_path import SolverPath

AUDIT_SHARE = 0.01
_AUDIT_ALARM = 2.0  # times the error that the gain gate allows
_LARGE_ERROR = 0.1  # of the result's size: an alarm, whatever the gates allowed
_AUDITS_KEPT = 4096
_BEND_MEMORY = 0.7  # from one call to the next
_GAIN_MEMORY = 0.9  # from one miss to the next
_SHARPEST_BEND = 4.0
_SWERVE = 2.0  # times the bend that shuts the gates
_SWERVE_PENALTY = 4.0
_RESTART = 0.4  # a step this much shorter than the last means that the momentum was dropped
_OPENING = 10  # iterations in which steps shrink that fast by themselves
_ROUNDING = {True: 0.5, False: 1e-4}  # of the step and the cap, where lag is borne and where not
_BEFORE_A_RESTART = 0.1  # of the allowance: about what a solver of unknown kind gets
# In FISTA, a chunk's step counts as this share of the others', up to this share of its own size.
_BESIDE, _SLOW = 0.3, 1e-3
_FULL_CAP_AT = 20  # the iteration, where errors don't fade
_USUAL_SOLVE = 150  # iterations; in a longer solve those errors grow for longer
_SHORT_SOLVE = 60  # a shorter one ends with long steps, before it has made up for its last errors
_INSENSITIVE_GAIN = 1.25  # the gain gate of a solver that scales its results far down
_WOBBLE = 2.0  # a power: how sharply the gates close when the path stops being straight
_DOUBTFUL = 0.1  # of full trust
_OVERRUN = (
    "it is past the `iterations=` given to `connect`, so only identical inputs hit. Give each "
    "solve a client of its own, and announce its whole length"
)


class Decision(NamedTuple):
    """What to do at each location of one call."""

    path: SolverPath
    iteration: int
    fit: Fit
    reuse: Each  # use the blend
    audited: Each  # it passed the gates, but is to be computed and compared
    allowed_error: Each  # in the result
    allowed_rounding: Each  # in the input of a near miss
    pooled: bool  # whether the locations share their allowances
    load: Each  # the share of its allowance that a hit would use
    gain: Each = 1.0  # the share of a residual that the operator passes on
    excess: float = 0.0  # the least load on the cap of `result_errors`, once that is well known


Lessons = tuple[float, bool, bool]
"""What a policy has learned of its operator and solver: the norm, and the check's two findings."""


class ReusePolicy:
    """Decides for one solve through one operator, and learns from the results that are computed.

    Under gates that allow lag, the locations of one `SolverPath` count as parts of one unknown,
    and share one allowance. Otherwise each location has its own.
    """

    def __init__(
        self,
        gates: Gates,
        iterations: range | None,
        norm: float = 0.0,
        check: DeclarationCheck | None = None,
    ) -> None:
        """`norm` bounds how much the operator amplifies any input. If 0, it is measured.

        With a `check`, the `gates` apply only once it finds the declaration plausible.
        """
        self.gates, self._check = gates, check
        self.doubt: str | None = None  # the last reason to think that the declaration is wrong
        self._iterations = iterations or range(0)
        self.opens = len(self._iterations) - result_errors.HORIZON if gates.lag else 0
        """The iterations that must be done before any result may be inexact."""
        self._norm, self._measures_norm = norm, not norm
        self.trust = 1.0
        self._audit_credit = 0.0
        self._audits: deque[tuple[int, object, float]] = deque(maxlen=_AUDITS_KEPT)
        self._audit_count = self._alarms = self._swerves = 0
        self._worst = 0.0
        self._least_straight = 1.0
        self._largest = 0.0  # norm of any input so far, over its `detail_norm`

    def decide(
        self,
        path: SolverPath,
        done: int,
        travel: Each,
        detail: float,
        fit: Fit,
        identical: bool = False,
        again: bool = False,
        searching: bool = False,
        pace: float = 0.0,
    ) -> Decision:
        """Judge the blends of a call that follows `done` iterations.

        `travel` is from `course.follow`, summed over nodes. `detail` is the inputs' `detail_norm`.
        `identical` says that the entry's input is known to have the same bytes, and `again`
        that these locations have already been called in this iteration. A solver that is
        `searching` along lines gets no approximate result. `pace` is the step of the unknown's
        other parts, where the caller decides for one at a time.
        """
        iteration = self._iterations.start + done
        path.count_smooth_steps(travel)
        restarted = self._check_declaration(path, done, travel, fit, again, searching)
        if self._gates_of(path).lag and (path.has_reused or (again and done >= _OPENING)):
            self._doubt_if(path, again, restarted and done >= _OPENING)
        if done > len(self._iterations) and self.gates.lag:
            self.doubt = _OVERRUN
        each, gates = path.each, self._gates_of(path)
        if detail:
            self._largest = max(self._largest, float(each.most(fit.norm)) / detail)
        level = result_errors.level(path, fit, detail)
        contrast = result_errors.contrast(path, fit, level)
        allowance, rounding = self._allowances(path, iteration, travel, fit.norm, pace, contrast)
        unit = self._norm if gates.lag else path.slope
        gain = each.ratio(path.gain, unit)
        # Where nothing has been measured, no error exceeds the norm, but any may exceed the slope.
        gain = each.where(each.isfinite(gain), gain, 1.0 if gates.lag else 1e6)
        load = gates.load(each, fit, gain, self.trust * allowance)
        on_cap = self._load_on_cap(path, done, fit, gain, level)
        load = each.maximum(load, on_cap)
        if self._check:
            load = each.maximum(load, descent.load(path, fit, each.sqrt(travel[0])))
        is_shut = each.isfinite(fit.residual) > each.isfinite(on_cap)
        rounding = rounding * (self.is_open(done) and not each.any(is_shut))
        passed = ((load <= 1) & (not searching)) | identical
        audited = self._choose_audits(path, passed, load)
        reuse = passed ^ audited
        path.reused = reuse & (not identical)
        path.has_reused |= gates.lag and bool(each.any(path.reused))
        allowed = each.full(path.locations, 0.0) if identical else gates.gain * allowance * unit
        is_known = gates.lag == self.gates.lag and path.seen_steps > gates.depth
        excess = float(each.least(on_cap)) if is_known and each.any(fit.several) else 0.0
        return Decision(
            path, iteration, fit, reuse, audited, allowed, rounding, gates.lag, load, gain, excess
        )

    def learn(
        self,
        decision: Decision,
        missed: Each,
        squares: Each,
        names: Sequence[object] | None = None,
    ) -> None:
        """Take in `compare_results` of the `missed` locations, summed over nodes.

        Audits are reported under the locations' `names`, by default their numbers.
        """
        path, fit, each = decision.path, decision.fit, decision.path.each
        errors, changes, sizes = map(each.sqrt, squares)
        residual, norm = each.at(fit.residual, missed), each.at(fit.norm, missed)
        path.result_size = each.put(path.result_size, missed, sizes)
        path.reused = each.put(path.reused, missed, False)
        telling = each.isfinite(residual + errors) & (residual > ROUNDING * norm)
        gains = each.ratio(errors, residual)
        # A miss has a smoother residual than a close blend, and so often shows too low a gain.
        gain, slope = each.at(path.gain, missed), each.at(path.slope, missed)
        gain = each.where(telling, each.fmax(gains, _GAIN_MEMORY * gain), gain)
        now = each.ratio(changes, distance := each.at(fit.distance, missed))
        slope = each.where(telling, now, slope)
        now = each.where(distance > ROUNDING * norm, now, np.nan)
        path.last_slope = each.put(path.last_slope, missed, now)
        path.gain = each.put(path.gain, missed, gain)
        path.slope = each.put(path.slope, missed, slope)
        if self._measures_norm and each.any(norm > 0):
            # Close to the keys' rounding, a gain is mostly noise.
            clear = each.where(telling & (residual > 10 * ROUNDING * norm), gains, 0.0)
            whole = each.where(norm > 0, each.ratio(sizes, norm), 0.0)
            self._norm = max(self._norm, each.most(each.fmax(clear, whole)))
        audited = each.at(decision.audited, missed)
        for i in np.flatnonzero(audited) if each.any(audited) else ():
            p, error, size = int(each.at(missed, i)), each.at(errors, i), each.at(sizes, i)
            relative = float(error / size if size else error > 0)
            self._audits.append((decision.iteration, names[p] if names else p, relative))
            large = _LARGE_ERROR * each.at(self._pooled(path, path.result_size**2), p)
            limit = np.fmin(_AUDIT_ALARM * each.at(decision.allowed_error, p), large)
            self._judge_audit(relative, float(error), float(limit))

    def is_open(self, done: int) -> bool:
        """Whether a result may be inexact after `done` iterations."""
        return not self.gates.lag or self.opens <= done < len(self._iterations)

    def fading(self, done: int) -> float:
        """How many times the cap on errors is allowed after `done` iterations, as they fade."""
        iteration = self._iterations.start + done + 1
        length = max(self._iterations.stop, iteration)
        if not self.gates.lag:
            return length / iteration
        share = min(length / _SHORT_SOLVE, 1.0) ** 2 * min(_USUAL_SOLVE / length, 1.0)
        # Momentum carries an error on for about as long as it has run.
        return share * _FULL_CAP_AT / iteration

    def lessons(self) -> Lessons:
        check = self._check
        return float(self._norm), bool(check and check.plausible), bool(check and check.insensitive)

    def take(self, lessons: Lessons) -> None:
        """Add what another client's policy has learned in the same solve."""
        norm, plausible, insensitive = lessons
        self._norm = max(self._norm, norm) if self._measures_norm else self._norm
        if self._check:
            self._check.plausible |= plausible
            self._check.insensitive |= insensitive

    def report(self) -> dict[str, Any]:
        """`audits` lists the latest as (iteration, location, error relative to the result)."""
        return {
            "audit_count": self._audit_count,
            "audit_alarms": self._alarms,
            "audit_error_max": self._worst,
            "audits": list(self._audits),
            "swerves": self._swerves,
            "least_straightness": self._least_straight,
        }

    def _load_on_cap(self, path: SolverPath, done: int, fit: Fit, gain: Each, level: Each) -> Each:
        """How much of the cap on `result_errors` each blend would use."""
        each, iteration = path.each, self._iterations.start + done
        sharpness = min((iteration + 1) / _FULL_CAP_AT, 1.0)  # at first, blur fills a light part
        if not self.gates.lag:
            load = result_errors.fading_load(path, fit, level)
            return load / (self.trust * sharpness**2)
        result_errors.follow(path, iteration, fit)
        if not self.is_open(done) or result_errors.is_shrinking(path):
            return each.full(path.locations, np.inf)
        now = self.trust * self.fading(done) * sharpness**2
        last = len(self._iterations) - 1
        # What shows now may be streaks, which will have faded by the end.
        at_end = self.fading(last) * (iteration + 1) / self._iterations.stop
        rounding = result_errors.rounding_load(path, fit, level)
        is_shut = each.maximum(rounding, result_errors.precision_load(self._largest)) > at_end
        lasting = result_errors.lasting_load(path, fit, level, gain)
        return each.where(is_shut, np.inf, lasting / now)

    def _gates_of(self, path: SolverPath) -> Gates:
        unproven = self._check and not self._check.plausible
        return CAUTIOUS if path.cautious or unproven else self.gates

    def _check_declaration(
        self, path: SolverPath, done: int, travel: Each, fit: Fit, again: bool, searching: bool
    ) -> bool:
        """Returns whether the solver has just restarted."""
        last, path.step = path.step, self._pooled(path, travel[0])
        if self._check:
            size = float(path.each.mean(fit.norm))
            restarted = self._check.follow(path, travel, size, self._norm, searching, again)
            self._check.follow_coasting(path, self._norm, self._iterations.start + done)
            self._check.follow_end(path, done)
            if self._check.insensitive and self.gates.gain < _INSENSITIVE_GAIN:
                self.gates = replace(self.gates, gain=_INSENSITIVE_GAIN)
            path.cautious |= searching
        else:  # a step of zero is the first after the path was interrupted
            restarted = path.each.any((path.step > 0) & (path.step < _RESTART * last))
        return bool(restarted)

    def _doubt_if(self, path: SolverPath, again: bool, restarted: bool) -> None:
        if again or restarted:
            path.cautious = True
            does = "calls it more than once in an iteration" if again else "restarts"
            self.doubt = f"it is declared to be in plain FISTA, but the solver {does}"

    def _pooled(self, path: SolverPath, squares: Each) -> Each:
        """The roots of `squares`, averaged first over the locations that share an allowance."""
        shared = path.locations > 1 and self._gates_of(path).lag
        return path.each.sqrt(path.each.pooled(squares) if shared else squares)

    def _allowances(
        self,
        path: SolverPath,
        iteration: int,
        travel: Each,
        size: Each,
        pace: float,
        contrast: float,
    ) -> tuple[Each, Each]:
        """For a hit, and for a near miss's rounding."""
        each, gates = path.each, self._gates_of(path)
        where, fmin, ratio = each.where, each.fmin, each.ratio
        step, progress, turn = (self._pooled(path, row) for row in travel[:3])
        moving = (step > 0) & (step < np.inf)
        straightness = where(moving, where(progress > step, 1.0, ratio(progress, step)), 1.0)
        bend = where(step + turn == 0, 1.0, fmin(ratio(turn, step), _SHARPEST_BEND))
        self._least_straight = min(self._least_straight, float(each.least(straightness)))
        if each.any(path.reused & (bend > _SWERVE * gates.bend)):
            self._swerves += 1
            self._distrust(_SWERVE_PENALTY)
        path.bend = each.maximum(bend, _BEND_MEMORY * path.bend)
        restarting = self._check and gates.lag and nears_a_restart(path, iteration)
        steady = moving & (path.bend <= gates.bend)
        share = straightness**_WOBBLE
        if restarting:
            share *= _BEFORE_A_RESTART if each is ONE else 0.0
        fading = self.fading(iteration - self._iterations.start)
        size = self._pooled(path, size * size) * fading
        cap = gates.stride * size
        if not gates.lag:  # with such long steps it will end unsettled, before its errors fade
            counted = fmin(step, cap * fmin(1.0, ratio(cap, step)))
        else:  # the cap is then on `result_errors`
            counted = max(step, min(_BESIDE * pace, _SLOW * size / fading)) if pace else step
        # Rounding is noise, not lag, and the next message makes up for it: no path is too bent.
        rounding = _ROUNDING[gates.lag] * contrast * (cap if gates.lag else size / fading)
        rounding = where(moving, fmin(rounding, _ROUNDING[gates.lag] * step), rounding)
        return where(steady, counted * share, 0.0), rounding

    def _choose_audits(self, path: SolverPath, passed: Each, load: Each) -> Each:
        """Those of the `passed` with the highest loads, as many as are due."""
        self._audit_credit += AUDIT_SHARE / self.trust * path.each.total(passed)
        if not (count := int(self._audit_credit)):
            return passed & False
        self._audit_credit -= count
        ranks = np.argsort(np.argsort(np.where(passed, -load, 1), kind="stable"))
        return passed & (ranks < count).reshape(np.shape(passed))

    def _judge_audit(self, relative: float, error: float, limit: float) -> None:
        self._audit_count += 1
        self._worst = max(self._worst, relative)
        if relative > 10 * ROUNDING and error > limit:
            self._alarms += 1
            self._distrust(2 * error / limit if limit else np.inf)
            if self.trust < _DOUBTFUL:
                self.doubt = f"an audit found a large error, {relative:.2g} of the result"
        else:
            self.trust = min(self.trust * 1.1, 1.0)

    def _distrust(self, factor: float) -> None:
        """Cut the allowance by `factor`, and audit more often: at the least trust, every hit."""
        self.trust = max(self.trust / factor, AUDIT_SHARE)
