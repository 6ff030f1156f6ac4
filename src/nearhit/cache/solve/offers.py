"""Finds the entries that could answer a call in a solve, and reads their blend."""

import math
from collections import deque

import numpy as np

from nearhit.cache import values
from nearhit.cache.keys.key import Encoded
from nearhit.cache.local.entry import Entry
from nearhit.cache.local.index import within
from nearhit.cache.local.metadata import Metadata, read_metadata
from nearhit.cache.native._vectors import gram
from nearhit.cache.operator_entries import OperatorEntries
from nearhit.cache.policy import energy
from nearhit.cache.policy.gates import DEPTH, Fit, fit_blend
from nearhit.cache.policy.watch import AUDIT_SHARE
from nearhit.cache.solve.inputs import Input
from nearhit.cache.solve.locations import Answer, Location, Offer
from nearhit.cache.store import Reach

_BLENDABLE = frozenset(np.dtype(code).str for code in "fdFD")
_MOST_REPEATS = round(1 / AUDIT_SHARE)  # of an exact answer, before the policy is asked again
_KEPT = 3  # results of an undeclared linear operator, whose solver may go back to an input
_MOST_ANSWERS = 4096  # of one location in one round
_FREE_ANSWERS, _ANSWER = 2, 8 << 10  # those that a location's charge covers; each other's bytes
EXACT_FIT = Fit([1.0], 0.0)
NO_OFFER = Offer([], [], Fit([], math.inf), False)


class Offers:
    """Makes and reads the offers for one operator."""

    def __init__(self, entries: OperatorEntries) -> None:
        self._entries, self._store, declared = entries, entries.context.store, entries.declared
        self._per_location = declared.per_location
        self._blends, self._checked = declared.gated, declared.checked
        self.depth = (
            DEPTH if declared.gated else _KEPT if declared.linear and declared.checked else 1
        )
        """The most entries in an offer."""

    def repeated(self, place: Location, x: Input, now: int) -> Answer | None:
        """How this input was answered, if it has come before in round `now`. Hold the lock.

        Such a call is no step of the solver's, and the solver expects the same answer.
        """
        if place.answered != now:
            self.forget(place)
        if (answer := place.answers.get(_question(x.scope, x.encoded))) is None:
            return None
        if answer.offer and answer.offer.identical:
            entry = answer.offer.entries[0]
            is_there = entry.stored or not self._store.owns(entry)  # or a near one might be taken
            is_due = answer.repeats >= _MOST_REPEATS and is_there
            if is_due or not _is_input_of(x, answer.offer.described[0]):
                return None
            answer.repeats += 1
        return answer

    def lasting(self, offer: Offer, result: np.ndarray) -> Offer:
        """An offer that gives this one's result again, whatever other clients do meanwhile."""
        repeatable = self._store.repeatable
        if offer.identical or repeatable.hold(offer.used):
            return offer
        copy = repeatable.copy(offer.used, result)
        return Offer([copy], [read_metadata(copy.metadata)], EXACT_FIT, False) if copy else offer

    def remember(
        self, place: Location, scope: bytes, encoded: Encoded, offer: Offer | None, now: int
    ) -> Answer:
        """Hold the lock."""
        count, question = len(place.answers), _question(scope, encoded)
        is_new = question not in place.answers
        has_room = count < _FREE_ANSWERS or self._store.room_for_records >= _ANSWER
        if place.answered != now or (is_new and (count >= _MOST_ANSWERS or not has_room)):
            self.forget(place)
        elif is_new and count >= _FREE_ANSWERS:
            self._store.charge(_ANSWER)
        place.answered = now
        if offer and not offer.identical:
            place.approximated = now
            self._store.repeatable.hold(offer.used)
        answer = place.answers[question] = Answer(offer)
        return answer

    def forget(self, place: Location) -> None:
        """Drop a round's answers. Hold the lock."""
        if (charged := len(place.answers) - _FREE_ANSWERS) > 0:
            self._store.charge(-charged * _ANSWER)
        place.answers.clear()

    def find(self, place: Location, x: Input, deadline: float, reach: Reach) -> Offer:
        """Among the location's own entries if any is near, and otherwise as far as `reach`."""
        store, usage, (key, _, radius, exact) = self._store, self._entries.usage, x.encoded
        earlier = []
        if self._per_location and place.round < 0 and not place.entries:
            # Its results will replace any that were put before the solve began.
            earlier = store.find(x.scope, key, math.inf, self.depth, deadline, usage, "local")
        with self._entries.lock:
            place.entries = place.entries or deque(earlier)
            known = list(place.entries)
        own = [each for each in known if each.scope == x.scope and each.stored and store.owns(each)]
        if borrowed := [each for each in known if each.scope == x.scope and not store.owns(each)]:
            own += [each for each in borrowed if store.can_fetch(each, deadline, usage)]
        entries = within(own, key, radius, self.depth) if own else []
        key_bytes = key.tobytes()
        is_new = all(entry.key_bytes != key_bytes for entry in entries)
        if is_new and (shown := store.neighbours(x.scope, key_bytes, usage)):
            entries = shown
        elif not self._per_location or not (entries or (place.streak and reach == "local")):
            entries = store.find(x.scope, key, radius, self.depth, deadline, usage, reach)
        elif self._checked and reach != "local" and is_new:
            # Another client may have had this very input, and no gate refuses that result.
            entries = store.find(x.scope, key, 0.0, 1, deadline, usage, reach) or entries
        if not entries:
            return NO_OFFER
        described = [read_metadata(entry.metadata) for entry in entries]
        for entry, metadata in zip(entries, described, strict=True):
            if exact or (entry.key_bytes == key_bytes and _is_input_of(x, metadata)):
                return Offer([entry], [metadata], EXACT_FIT, True)
        blendable = (
            self._blends
            and described[0].dtype in _BLENDABLE
            and len({(each.dtype, each.shape, each.form) for each in described}) == 1
        )
        products = gram([key_bytes, *[entry.key_bytes for entry in entries]])
        return Offer(entries, described, fit_blend(products, blendable), False)

    def identical(self, x: Input, deadline: float) -> Offer:
        """An entry for this very input, here or wherever it pays to look."""
        store, usage, key = self._store, self._entries.usage, x.encoded.key
        shown = store.neighbours(x.scope, key.tobytes(), usage)
        for entry in shown or store.find(x.scope, key, 0.0, 1, deadline, usage, "paying"):
            if _is_input_of(x, metadata := read_metadata(entry.metadata)):
                return Offer([entry], [metadata], EXACT_FIT, True)
        return NO_OFFER

    def note_products(self, place: Location, x: Input, entry: Entry) -> None:
        """For `corrected`, as an entry is about to join the location's."""
        entries, products = [*place.entries][1 - DEPTH :], dict[tuple[int, int], float]()
        if not x.has_changed():
            given = values.arranged(x.request.arrays, read_metadata(entry.metadata).form)
            for each in (*entries, entry):
                products[entry.id, each.id] = energy.product(given, self._entries.in_place(each))
        kept = {each.id for each in entries}
        place.products = products | {ids: v for ids, v in place.products.items() if ids[1] in kept}

    def corrected(self, place: Location, x: Input, offer: Offer) -> Offer:
        """The offer with the weights of `energy`. Its entries are verified as they are blended."""
        ids = [entry.id for entry in offer.entries]
        among = np.array(
            [[place.products.get((max(a, b), min(a, b)), np.nan) for a in ids] for b in ids]
        )
        if len(offer.used) < 2 or not np.isfinite(among).all():
            return offer
        given = values.arranged(x.request.arrays, offer.described[0].form)
        across = np.array([energy.product(given, self._entries.in_place(e)) for e in offer.entries])
        return offer._replace(fit=energy.corrected(offer.fit, x.encoded.norm, across, among))

    def read(self, offer: Offer, deadline: float, copy: bool) -> np.ndarray | None:
        """The offer's result as it is stored, verified as it is copied or blended."""
        entries, weights = offer.used, list(filter(None, offer.fit.weights))
        if weights == [1.0]:
            return self._entries.read(entries[0], deadline, copy)
        out = offer.described[0].empty()
        return (
            out if self._store.blend(entries, weights, out, deadline, self._entries.usage) else None
        )


def _question(scope: bytes, encoded: Encoded) -> tuple[bytes, bytes, float]:
    return scope, encoded.key.tobytes(), encoded.radius


def _is_input_of(x: Input, metadata: Metadata) -> bool:
    """For an entry whose key equals the input's."""
    return x.encoded.exact or metadata.input_digest == x.digest()
