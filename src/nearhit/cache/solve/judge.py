"""Follows the solver's path to each input, and applies the gate to what has been found for it."""

import math
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from nearhit.cache.policy.declaration import PLAIN_FISTA, Declaration, Ending
from nearhit.cache.policy.gates import DEPTH, Gate
from nearhit.cache.policy.watch import Audits
from nearhit.cache.solve.admission import Admission
from nearhit.cache.solve.inputs import Input
from nearhit.cache.solve.locations import Location, Offer
from nearhit.cache.solve.offers import NO_OFFER


@dataclass(slots=True)
class Miss:
    """What is known of a call that is to be computed, for when its result comes."""

    place: Location
    x: Input
    offer: Offer = NO_OFFER
    promising: bool | None = None  # whether its step was short enough for reuse, if it had one
    followed: bool = True  # whether enough of its path has been seen for a hit to come next
    spent: float = 0.0
    is_first: bool | None = None  # if it skipped the gate: whether it began its location's round
    audited: np.ndarray | None = None  # the key of the result that a hit would have given


class Judge:
    """Decides the calls of one operator. Hold the operator's lock."""

    def __init__(
        self,
        declared: Declaration,
        iterations: range | None,
        admission: Admission,
        warn: Callable[[str], None],
    ) -> None:
        self._declared, self._admission, self._warn = declared, admission, warn
        self._gate = Gate(declared.solver == PLAIN_FISTA, iterations)
        self.audits, self.ending = Audits(), Ending(declared, iterations, warn)

    def decide(self, place: Location, x: Input, offer: Offer) -> tuple[Miss, bool]:
        """The call as a miss, and whether a good read is to turn it into a hit."""
        admission, track, (key, _, radius, exact) = self._admission, place.track, x.encoded
        if not place.streak or place.round < admission.round - 1 or place.scope != x.scope:
            track.interrupt()
        place.scope = x.scope
        track.follow(track.measure(key))
        miss = Miss(place, x, offer, followed=track.bend < math.inf or not track.step)
        is_near, reuse = track.step <= radius, offer.identical
        if not self._declared.checked:
            promising, reuse = is_near, bool(offer.entries)
        elif not self._declared.gated or exact:  # whose key is a hash, with no units
            promising = offer.identical or not track.step
            if (offer.entries or is_near) and not (promising or self._declared.gated):
                self._warn(self._declared.why_exact)
        else:
            detail, done = self._declared.detail / x.unit, admission.iteration
            promising = reuse or (is_near and self._gate.is_promising(track, detail, done))
            if offer.entries and not reuse and admission.is_on_the_beat:
                reuse = self._gate.admits(track, offer.fit, detail, done)
            if not (promising or place.schedule.paying):
                admission.rest_until(place, self._gate.opens - DEPTH)
            self.ending.follow(track, done)
        miss.promising = promising if track.step < math.inf else None
        return miss, reuse and not self.audits.alarms
