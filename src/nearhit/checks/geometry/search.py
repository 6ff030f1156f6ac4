"""The tilt, roll and angles under which the views agree best, near the given ones and far off."""

import math
from collections.abc import Iterable

import numpy as np
from msgspec.structs import replace

from nearhit.checks.geometry.agreement import Fit, lowest
from nearhit.checks.geometry.attempt import Attempt
from nearhit.checks.geometry.examiner import Ask, Compare, Ends, Look
from nearhit.checks.geometry.finding import Finding
from nearhit.checks.geometry.order import rival_angles
from nearhit.checks.geometry.sampling import Sampling, is_arc
from nearhit.checks.geometry.second_look import SecondLook, Where
from nearhit.checks.geometry.span import Likeness
from nearhit.lamino.geometry import is_full_turn

LEAST_TILT, _MOST_TILT, _MOST_ROLL = 4.0, 80.0, 12.0  # degrees, of those that are tried far off
_STRIDE = 2.5  # steps between the candidates that are tried far off
_ROUGH_PAIRS, _FINALISTS = 3000, 3
_MOST_STEPS = 16
_LIFT_STEP = 0.25  # rows of the copy
_LIFTS = (np.arange(-16, 17) * _LIFT_STEP).tolist()
_FAR_STEEPER, _FAR_ROLLED = 25.0, 10.0  # degrees, over which real structure stops agreeing
_GOOD = 0.7  # agreement
_ALIKE = 0.01  # agreement of whole views
_SPANS = "half turn", "full turn"
_SPAN_CAUTION = 2.0  # under a tilt
_REFUTED = 0.85  # of a geometry's misfit, in whole views
_WHOLE_JAGGED = 0.02  # of their misfit
_ARC_CAUTION = 1.5
_LOST_SHARE = 1.0  # of a roll's lead; a true one's peak loses three on the other side
_SAME_AXIS = 2.0  # columns of the copy


class Search:
    """Chooses the geometries to try. They are tried through `ask`, many at once."""

    def __init__(self, sampling: Sampling, ask: Ask, second: SecondLook) -> None:
        self._sampling, self._ask, self._second = sampling, ask, second
        self._rivals = rival_angles(sampling)
        self._known: dict[Compare, Attempt] = {}

    def tried(self, tasks: Iterable[Compare]) -> list[Attempt]:
        tasks = list(tasks)
        new = list(dict.fromkeys(task for task in tasks if task not in self._known))
        results = self._ask([*new]) if new else []
        for task, (*fit, about_assumed) in zip(new, results, strict=True):
            self._known[task] = Attempt(task, Fit(*fit), about_assumed)
        return [self._known[task] for task in tasks]

    def best(self, stated: Compare) -> tuple[Attempt, Finding | None]:
        """The stated geometry with the roll that suits it, or else a better one and its finding."""
        [own] = self.tried([stated])
        if not self._sampling.is_tall:
            other = _strongest([own, *self.tried(self._other_angles(stated))])
            return (other, self._finding(other, own)) if other.outdoes(own) else (own, None)
        width = self._sampling.shape[1]
        start, other = (own, own) if own.is_unbeatable else self._far_off(own)
        near = self._climb(start)
        near = own if self._is_lure(near, own) else near
        if other.strength > start.strength:
            far = self._climb(other)
            if far.task.tilt * stated.tilt < 0 and not self.shows_its_sign(far):
                far = self._mirrored(far)  # a perfect lattice is its own mirror image
            if far.task.rival is None and far.task.tilt * stated.tilt > 0:
                is_better = far.improves_on(near, width) and not self._is_lure(far, own)
                near = far if is_better else near
            elif self._replaces(far, _highest([own, near])) and not self._upholds(own, far):
                return far, self._finding(far, own)
        [rolled] = self.tried([replace(near.task, tilt=stated.tilt)])
        kept = _highest([own, rolled])
        if not self._overrules(near, kept):
            return own if self.refutes(own, rolled) else rolled, None
        if self.refutes(own, near) or self.refutes(kept, near):
            # A round outline fits any tilt, so it may have spoken against a false roll alone.
            [upright] = self.tried([replace(near.task, roll=stated.roll)])
            one, other = self.tried(replace(each.task, whole=True) for each in (own, upright))
            is_round = other.fit.agreement > one.fit.agreement - _ALIKE
            stops = is_round and upright.is_distinct and self._overrules(upright, own)
            if stops and not self._upholds(own, upright):
                return upright, self._finding(upright, own)
        elif not (self._upholds(own, near) or self._upholds(kept, near)):
            return near, self._finding(near, own)
        elif not rolled.is_textured:  # what misled the tilt may mislead the roll
            return own, None
        return own if self.refutes(own, rolled) else rolled, None

    def wrong_span(self, stated: Compare, rival: Attempt | None = None) -> Finding | None:
        """Whether a half turn is listed as a full one, or the reverse.

        A symmetric sample fits both spans, so the views must also tell left from right.
        Under a tilt, it is enough to outdo a `rival` which stops the job in any case.
        """
        rivals = [at for at, (cause, _) in enumerate(self._rivals) if cause in _SPANS]
        if not rivals:
            return None
        likeness = Likeness(*self._ask([Look("likeness")])[0])
        if not (stated.tilt or likeness.mirrors):
            return None
        own, other = self.tried([stated, replace(stated, rival=rivals[0])])
        if _highest([own, rival or own, other]) is not other or not other.outdoes(own):
            return None
        if not stated.tilt or (rival and other.outdoes(rival)):
            return self._finding(other, own)
        is_symmetric = likeness.may_repeat and is_arc(self._sampling.angles)
        if is_symmetric or not other.outdoes(own, _SPAN_CAUTION):
            return None
        # The mean view of a half turn leaves a ghost in each, so whole views must agree better too.
        one, two = self.tried(replace(each.task, whole=True) for each in (own, other))
        is_sure = two.fit.agreement > one.fit.agreement and self.shows_its_sign(other)
        return self._finding(other, own) if is_sure else None

    def peaks(self, stated: Compare) -> tuple[Attempt, Attempt]:
        """The best near the stated geometry and far from it, however little they gain."""
        [own] = self.tried([stated])
        start, other = (own, own) if own.is_unbeatable else self._far_off(own)
        return self._climb(start), self._climb(other)

    def despite_drift(self, rolled: Attempt, roll: float) -> Attempt:
        """The best near this `roll`, if a sample that rises or sinks explains more than `rolled`.

        Between opposite views, a roll lifts one side and lowers the other. So it makes up for a
        drift on the side that shows more. On a full turn, faces that move also stay behind when
        the mean view is taken away, and a roll hides that they disagree.
        """
        if rolled.task.tilt or not (self._sampling.is_tall and rolled.is_above_noise):
            return rolled
        if not (
            is_arc(self._sampling.angles) or rolled.task.mean_view or rolled.task.rival is not None
        ):
            [steadied] = self.tried([replace(rolled.task, steadied=True)])
            rolled = _highest([rolled, self._climb(steadied)])
        lifted = _highest(self.tried(replace(rolled.task, roll=roll, lift=at) for at in _LIFTS))
        width = self._sampling.shape[1]
        if lifted.task.lift and lifted.task.steadied:  # so many pairs tell a roll from a lift
            best = _highest([rolled, self._climb(lifted)])
            return best if best.improves_on(lifted, width) else lifted
        is_better = lifted.task.lift and lifted.improves_on(rolled, width)
        return self._climb(lifted) if is_better else rolled

    def in_whole_views(self, where: Where) -> Attempt | None:
        """Another roll about this axis, if the views with their mean surely agree better under it.

        The mean holds a round outline, and without it an arc's views hold its ghost. It also holds
        the detector's flaws, so what moves has a veto. A full turn's roll is used unasked, so
        there what moves must gain too.
        """
        moving = Compare(*where)
        start, upright = self.tried(replace(moving, roll=at, whole=True) for at in (where.roll, 0))
        best = self._climb(_highest([start, upright]))
        caution = _ARC_CAUTION if is_arc(self._sampling.angles) else 1.0
        if not (_leads(best, upright, caution) and self.shows_lean(best, upright, _LOST_SHARE)):
            best = upright
        is_same = abs(best.fit.axis - where.axis) < _SAME_AXIS
        if not (_leads(best, start) and is_same and (best.fit.shows_axis or not where.tilt)):
            return None
        both = self.tried([moving, replace(moving, roll=best.task.roll)])
        before, after = map(_about_its_axis, both)
        gain = after.fit.agreement - before.fit.agreement
        if is_full_turn(self._sampling.scan_angles):
            return best if after.is_above_noise and gain > _ALIKE else None
        return None if before.is_above_noise and gain < 0 else best

    def whole_ends_differ(self, best: Attempt) -> bool:
        """Whether a half turn's ends show another axis with their mean, as beside a thin foil."""
        [whole] = self.tried([replace(best.task, axis=best.fit.axis, whole=True)])
        return whole.fit.shows_axis and abs(whole.fit.axis - best.fit.axis) > _SAME_AXIS

    def shows_lean(self, rolled: Attempt, assumed: Attempt, more: float = 0.0) -> bool:
        """Whether the roll's lead, and this share `more`, is lost if the axis leans the other way.

        A plate that bobs, rows whose levels change, and noise disagree least under any roll at all.
        """
        [other] = self.tried([replace(rolled.task, roll=2 * assumed.task.roll - rolled.task.roll)])
        lead = rolled.fit.agreement - assumed.fit.agreement
        return other.fit.agreement < assumed.fit.agreement - more * lead or rolled.outdoes(other)

    def owes_to_the_air(self, rolled: Attempt, assumed: Attempt) -> bool:
        """Whether the roll's lead is lost without the air beside a half turn's ends.

        A roll moves the air's noise much further than it moves a small sample. In a single pair of
        views, some roll then makes that noise agree by chance.
        """
        task = rolled.task
        if task.tilt or task.rival is not None:
            return False
        rolls = task.roll, assumed.task.roll
        one, other = self._ask([Ends(roll, task.mean_view, task.lift) for roll in rolls])
        if not one:
            return False
        rolled, assumed = rolled._replace(fit=Fit(*one)), assumed._replace(fit=Fit(*other))
        return not rolled.improves_on(assumed, self._sampling.shape[1], caution=0)

    def _overrules(self, near: Attempt, given: Attempt) -> bool:
        """Whether a tilt of the same sign is far enough off, and good enough, to stop a job."""
        sampling, sines = self._sampling, np.sin(np.radians([near.task.tilt, given.task.tilt]))
        is_clear = near.is_real and near.fit.shows_axis
        is_better = near.overrules(given, sampling.shape[1]) if is_clear else near.outdoes(given)
        return bool(np.ptp(sines) * sampling.width / 2 > sampling.close and is_better)

    def _upholds(self, given: Attempt, better: Attempt) -> bool:
        """Whether the `given` tilt is right after all. A plain outline misleads the views."""
        if better.task.rival is not None or better.task.mean_view or not given.task.tilt:
            return False
        if self.refutes(given, better):
            return True
        # Turning the views smooths their noise, so both solves take the same roll.
        one = Where(given.task.tilt, given.task.roll, given.fit.axis)
        [level] = self.tried([replace(better.task, roll=one.roll)])
        other = Where(better.task.tilt, one.roll, level.fit.axis)
        return given.is_above_noise and self._second.prefers(one, other, gain=0)

    def refutes(self, plain: Attempt, better: Attempt) -> bool:
        """Whether `better` owes its lead to the mean view of an arc, which is no sample's shadow.

        Views are compared without their mean, since the detector's flaws stand still. Over an arc
        that leaves a ghost of a plain outline in each, which may fit a false geometry best.
        """
        if plain.task == better.task or not self._may_have_ghosts(plain, better):
            return False
        one, other = self.tried(replace(each.task, whole=True) for each in (plain, better))
        return 1 - one.fit.agreement < _REFUTED * (1 - other.fit.agreement)

    def refutes_axis(self, best: Attempt, axis: float | None) -> bool:
        """The same for the axis of `best`, against this one or any other."""
        if not self._may_have_ghosts(best):
            return False
        columns = best.fit.axis, best.fit.axis if axis is None else axis
        found, other = self.tried(replace(best.task, axis=at, whole=True) for at in columns)
        agreement = other.fit.agreement if axis is None else other.about_assumed
        moved = abs((other.fit.axis if axis is None else axis) - best.fit.axis)
        is_far = moved * self._sampling.factor > self._sampling.close
        return is_far and 1 - agreement < _REFUTED * (1 - found.about_assumed)

    def _may_have_ghosts(self, *attempts: Attempt) -> bool:
        return is_arc(self._sampling.angles) and all(
            each.task.tilt and each.task.rival is None and not each.task.mean_view
            for each in attempts
        )

    def _is_lure(self, other: Attempt, own: Attempt) -> bool:
        """Whether a distant geometry gains no more than a bare outline gives it.

        Over an arc, the mean view is no shadow of anything, so the views less their mean agree
        only in part under the true geometry. A round outline then prefers a steep tilt or a roll.
        """
        agreement = other.fit.agreement
        is_steep = abs(other.task.tilt) - abs(own.task.tilt) > _FAR_STEEPER and agreement < _GOOD
        is_rolled = abs(other.task.roll - own.task.roll) > _FAR_ROLLED
        is_modest = own.is_plausible and agreement < 2 * own.fit.agreement
        return is_arc(self._sampling.angles) and (is_steep or is_rolled) and is_modest

    def _replaces(self, far: Attempt, near: Attempt) -> bool:
        """Whether other angles, the other sign, no tilt or some tilt is right after all."""
        if near.task.tilt or far.task.rival is not None or not far.task.tilt:
            return far.outdoes(near)
        # Untilted views agree on some lines under any tilt, but equally under both of its signs.
        if self.shows_its_sign(far):
            is_slight = abs(far.task.tilt) < LEAST_TILT
            return far.outdoes(near) if is_slight else far.fit.agreement > near.fit.agreement
        return abs(far.task.tilt) > 2 * LEAST_TILT and far.outdoes(near)

    def _finding(self, better: Attempt, own: Attempt) -> Finding:
        misfits = better.misfits_against(own) if own.is_measured else None
        tilt = round(better.task.tilt, 2)
        if better.task.rival is not None:
            return Finding(self._rivals[better.task.rival][0], 0.0, misfits)
        is_level = abs(tilt) < LEAST_TILT and not self.shows_its_sign(better)
        return Finding("tilt", 0.0 if is_level else tilt, misfits)

    def _mirrored(self, attempt: Attempt) -> Attempt:
        return self.tried([replace(attempt.task, tilt=-attempt.task.tilt)])[0]

    def shows_its_sign(self, attempt: Attempt) -> bool:
        return attempt.outdoes(self._mirrored(attempt))

    def _other_angles(self, task: Compare) -> list[Compare]:
        # An untilted arc compares only its ends, which an interlaced order hardly moves.
        ends = not task.tilt and is_arc(self._sampling.angles)
        skipped = (*_SPANS, "order") if ends else _SPANS
        rivals = (at for at, (cause, _) in enumerate(self._rivals) if cause not in skipped)
        return [] if task.mean_view else [replace(task, rival=rival) for rival in rivals]

    def _far_off(self, own: Attempt) -> tuple[Attempt, Attempt]:
        """The best roll under the given tilt, and the best of other tilts and other angles."""
        task, step = own.task, _STRIDE * self._step(own)
        rough = replace(task, pairs=_ROUGH_PAIRS)
        least, most = np.sin(np.radians([LEAST_TILT, _MOST_TILT]))
        sines = np.arange(least, most, math.radians(step))  # the peak is equally wide in the sine
        tilts = [] if task.mean_view else np.degrees(np.arcsin(np.r_[sines, -sines])).tolist()
        rolls = np.arange(-_MOST_ROLL, _MOST_ROLL + step, step).tolist()
        attempts = self.tried(
            [replace(rough, roll=each) for each in rolls]
            + [replace(rough, tilt=each) for each in tilts]
        )
        rolled, tilted = attempts[: len(rolls)], attempts[len(rolls) :]
        best = [_strongest(rolled), *sorted(tilted, key=lambda each: -each.strength)[:_FINALISTS]]
        finalists = [replace(each.task, pairs=task.pairs) for each in best]
        steep = 90 - abs(task.tilt)  # other programs measure the tilt from the beam
        likely = [0.0, -task.tilt, steep, -steep] if task.tilt and not task.mean_view else []
        finalists += [replace(task, tilt=each) for each in likely]
        roll, *others = self.tried(finalists + self._other_angles(task))
        return _strongest([own, roll]), _strongest(others or [own])

    def _climb(self, start: Attempt) -> Attempt:
        """The peak above `start`, in the roll and, unless they are 0, in the tilt and the lift."""
        if not start.is_above_noise:
            return start
        task, stride = start.task, 1
        steps = {"roll": self._step(start)}
        if task.tilt and not task.mean_view:
            cos = math.cos(math.radians(task.tilt))
            steps["tilt"] = min(steps["roll"] / cos, abs(task.tilt) / 8)
        if task.lift:
            steps["lift"] = _LIFT_STEP
        sign = np.sign(task.tilt)
        least = min(abs(task.tilt), LEAST_TILT) / 1.3  # nearer to 0, any views agree

        def moved(by: dict[str, float]) -> Compare:
            return replace(task, **{name: getattr(task, name) + by[name] for name in by})

        for _ in range(_MOST_STEPS):
            ways = [{name: way * size} for name, size in steps.items() for way in (-stride, stride)]
            here, *around = self.tried([task, *map(moved, ways)])
            allowed = (each for each in around if least <= each.task.tilt * sign <= _MOST_TILT)
            best = _highest([here, *allowed])
            if best is here and stride == 1:
                break
            task, stride = best.task, stride // 2 if best is here else min(2 * stride, 4)
        else:
            return best
        vertex = {}
        for name, before, after in zip(steps, around[::2], around[1::2], strict=True):
            misfits = -np.array([each.fit.agreement for each in (before, here, after)])
            if misfits.argmin() == 1:
                vertex[name] = steps[name] * lowest(np.arange(-1, 2), misfits)
        return self.tried([moved(vertex)])[0]

    def _step(self, attempt: Attempt) -> float:
        """The degrees that part the compared phases by about half a radian."""
        return math.degrees(2 / (max(attempt.fit.steepness, 0.5) * max(self._sampling.shape)))


def _leads(best: Attempt, other: Attempt, caution: float = 1.0) -> bool:
    """Whether whole views surely agree better, and not just as much so about wrong axes."""
    fit = best.fit
    bias = _ALIKE + _WHOLE_JAGGED * (1 - fit.agreement)
    least = max(caution * bias, fit.noise, fit.second - other.fit.second)
    return best.is_strong and fit.agreement - other.fit.agreement > least


def _about_its_axis(attempt: Attempt) -> Attempt:
    """The attempt without a lucky peak about another axis, which says nothing about the roll."""
    if abs(attempt.fit.axis - attempt.task.axis) < _SAME_AXIS:
        return attempt
    fit = attempt.fit._replace(axis=attempt.task.axis, agreement=attempt.about_assumed)
    return attempt._replace(fit=fit)


def _highest(attempts: list[Attempt]) -> Attempt:
    return max(attempts, key=lambda attempt: attempt.fit.agreement)


def _strongest(attempts: list[Attempt]) -> Attempt:
    return max(attempts, key=lambda attempt: attempt.strength)
