"""Follows the solver's path to each input, and applies the gates to what has been found for it."""

import math
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from nearhit.cache.native._vectors import moments
from nearhit.cache.operator_entries import Declaration
from nearhit.cache.policy.declaration import (
    FIXED_STEP,
    HAS_MOMENTUM,
    REACTION,
    RUNS_UP,
    rules_out_swings,
)
from nearhit.cache.policy.each import Each
from nearhit.cache.policy.result_errors import detail_norm
from nearhit.cache.policy.reuse import Decision, ReusePolicy
from nearhit.cache.policy.solver_path import SolverPath
from nearhit.cache.solve.admission import Admission
from nearhit.cache.solve.inputs import Input
from nearhit.cache.solve.locations import Location, Offer
from nearhit.cache.solve.offers import NO_OFFER

_LONG_GAP = 4  # bypassed calls, whose mean step would make the next look like a sharp bend
_ALONE = 3  # rounds; after a swing, the gates stay shut for longer than this
# Hits start once a step is about as short as the gates' cap, or sooner on a straight path.
_CAPS, _STRAIGHT = 2.0, 0.05
_CAPS_OF_RESULTS = 5.0  # the same, where the cap is on the error in the result


@dataclass(slots=True)
class Miss:
    """What is known of a call that is to be computed, for when its result comes."""

    place: Location
    x: Input
    offer: Offer = NO_OFFER
    decision: Decision | None = None
    promising: bool | None = None  # whether its step was short enough for reuse, if it had one
    followed: bool = True  # whether enough of its path has been seen for a hit to come next
    spent: float = 0.0
    is_first: bool | None = None  # if it skipped the gates: whether it began its location's round

    @property
    def is_audit(self) -> bool:
        return bool(self.decision and self.decision.audited)


class Judge:
    """Decides the calls of one operator. Hold the operator's lock."""

    def __init__(
        self,
        declared: Declaration,
        policy: ReusePolicy,
        admission: Admission,
        warn: Callable[[str], None],
        first_iteration: int,
    ) -> None:
        self._declared, self._policy, self._admission = declared, policy, admission
        self._warn, self._first_iteration = warn, first_iteration
        self.exact_only = declared.checked and not declared.gated
        """Whether only identical inputs hit: for want of a declaration, or since it is false."""

    def decide(self, place: Location, x: Input, offer: Offer) -> Miss:
        """The call as a miss. If its decision is to reuse, a good read turns it into a hit."""
        admission, policy, (key, norm, radius, exact) = self._admission, self._policy, x.encoded[:4]
        path, travel, again = self._follow(place, x)
        step, turn = math.sqrt(travel[0]), math.sqrt(travel[2])
        miss = Miss(place, x, offer, followed=path.seen_steps >= 2 or not step)
        if not self._declared.checked:
            miss.promising = None if path.change is None else step <= radius
            near = bool(offer.entries)
            miss.decision = Decision(path, 0, offer.fit, near, False, 0.0, 0.0, False, 0.0)
            return miss
        # An exact-match key is a hash, so treat that input as zero, which it usually is.
        position = 0 * key if exact else key
        if not self.exact_only and self._has_momentum(place, position):
            self.exact_only = True
            self._warn(HAS_MOMENTUM)
        if self.exact_only:
            is_near = bool(offer.entries) or 0 < step <= radius
            if is_near and not (offer.identical or self._declared.gated):
                self._warn(self._declared.why_exact)
            miss.promising = None if path.change is None else offer.identical or not step
            miss.decision = policy.decide(
                path,
                admission.iteration,
                travel,
                0.0,
                offer.fit,
                offer.identical,
                searching=True,
            )
            return miss
        place.search.follow(position)
        fading = policy.fading(admission.iteration)
        straight = path.seen_steps >= 2 and turn < _STRAIGHT * step
        if path.change is not None:
            gates = self._declared.gates
            # FISTA's gates wait for a smooth path. To store before then pays only in a scout.
            is_early = not (place.bears_lag or path.is_smooth or admission.has_many_locations)
            caps = _CAPS if is_early or not gates.lag else _CAPS_OF_RESULTS
            is_due = admission.iteration >= policy.opens - gates.depth
            short = step <= caps * gates.stride * norm * fading
            miss.promising = offer.identical or (is_due and step <= radius and (short or straight))
        waits = place.search.seen or (self._declared.solver == FIXED_STEP and place.swings.is_wary)
        if self._declared.solver == FIXED_STEP and place.swings.has_run_up:
            self._warn(RUNS_UP)
        only_watched = place.only_watched == admission.round
        # Chunks that take turns at one location would make the guessed iterations run ahead.
        only_watched |= self._declared.gates.lag and not (admission.told or path.seen_steps)
        # The key of an exact match is a hash, with no units.
        detail = 0.0 if exact else detail_norm(self._declared.detail / x.unit, x.keyed.size)
        seen = offer.identical, again, waits, admission.pace
        decision = policy.decide(path, admission.iteration, travel, detail, offer.fit, *seen)
        admission.wait_for(place, decision.excess, policy.opens)
        if decision.reuse and not offer.identical:
            if only_watched or decision.load > admission.bearable_load:
                decision, path.reused = decision._replace(reuse=False), False
            elif decision.pooled:
                place.watched_until = admission.round + REACTION
        miss.decision, place.bears_lag = decision, decision.pooled
        return miss

    def _has_momentum(self, place: Location, key: np.ndarray) -> bool:
        """Whether the location's inputs swing as those of its declared solver can't."""
        admission, sequence = self._admission, place.sequences[-1]
        iteration = self._first_iteration + admission.iteration
        if place.round != admission.round:
            place.alone_for = place.alone_for + 1 if sequence is place.leading else 0
            place.leading = sequence
        if rules_out_swings(self._declared.solver, iteration):
            place.swings.follow(key, admission.round)
        # Without a location, what seems a swing may be several chunks that take turns.
        return place.swings.seen and (not place.unplaced or place.alone_for >= _ALONE)

    def _follow(self, place: Location, x: Input) -> tuple[SolverPath, Each, bool]:
        """The input's path, what `follow` says of it, and whether this round has had it before."""
        admission, key = self._admission, x.encoded.key
        sequence, now = place.sequence_of(x), admission.round
        path, unseen = sequence.path, place.bypassed - sequence.unseen
        if unseen >= _LONG_GAP:
            path.interrupt()
        again = admission.told and sequence.round == now
        # Calls may have gone to other clients, or past the cache.
        travel = path.follow(key, max(now - sequence.round, unseen + 1))
        sequence.round, sequence.unseen = now, place.bypassed
        if self._declared.gates.lag and path.change is not None:
            path.count_spread(moments(path.change))
        if path.change is not None and not x.encoded.exact and math.isfinite(travel[0]):
            place.squared_step = travel[0]
        admission.squared_steps += place.squared_step
        return path, travel, again
