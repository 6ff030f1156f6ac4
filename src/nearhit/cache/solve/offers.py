"""Finds the entries that could answer a call in a solve, and reads their blend."""

import math
from collections import deque
from itertools import compress

import numpy as np

from nearhit.cache import values
from nearhit.cache.keys.key import Encoded
from nearhit.cache.local.entry import Entry
from nearhit.cache.local.index import within
from nearhit.cache.local.metadata import Metadata, read_metadata
from nearhit.cache.native._vectors import gram
from nearhit.cache.operator_entries import OperatorEntries
from nearhit.cache.policy import energy
from nearhit.cache.policy.each import Each
from nearhit.cache.policy.gates import CAUTIOUS, fit_blends
from nearhit.cache.policy.reuse import AUDIT_SHARE
from nearhit.cache.solve.inputs import Input
from nearhit.cache.solve.locations import Answer, Location, Offer
from nearhit.cache.store import Reach

_BLENDABLE = frozenset(np.dtype(code).str for code in "fdFD")
_MOST_REPEATS = round(1 / AUDIT_SHARE)  # of an exact answer, before the policy is asked again
_MOST_ANSWERS = 4096  # of one location in one round
_FREE_ANSWERS, _ANSWER = 2, 8 << 10  # those that a location's charge covers; each other's bytes
# The fits of no entry, and of one whose input is the same.
_NO_FIT = fit_blends([[0.0, 0.0]] * 2, 0.0, linear=False)
EXACT_FIT = fit_blends([[1.0, 1.0]] * 2, 0.0, linear=False)
NO_OFFER = Offer([], [], _NO_FIT, False)


def are_alike(x: np.ndarray, y: np.ndarray) -> bool:
    """Whether a symmetric operator could make `y` from `x`."""
    return (x.size, x.dtype.kind) == (y.size, y.dtype.kind) and y.dtype.str in _BLENDABLE


class Offers:
    """Makes and reads the offers for one operator."""

    def __init__(self, entries: OperatorEntries) -> None:
        self._entries, self._store, declared = entries, entries.context.store, entries.declared
        self._per_location = declared.per_location
        self._blends, self._checked = declared.gated, declared.checked
        several = declared.linear and declared.checked
        self.depth = max(declared.gates.depth, CAUTIOUS.depth) if several else 1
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
        own, handed = list[Entry](), list[Entry]()
        for entry in known:
            if entry.scope == x.scope and (entry.stored or not store.owns(entry)):
                (own if store.owns(entry) else handed).append(entry)
        if handed:
            own += store.reachable(handed, deadline, usage)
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
            return Offer([], [], _NO_FIT._replace(norm=_length(key)), False)
        described = [read_metadata(entry.metadata) for entry in entries]
        for entry, metadata in zip(entries, described, strict=True):
            if exact or (entry.key_bytes == key_bytes and _is_input_of(x, metadata)):
                return Offer([entry], [metadata], EXACT_FIT._replace(norm=_length(key)), True)
        blendable = (
            self._blends
            and described[0].dtype in _BLENDABLE
            and len({(each.dtype, each.shape, each.form) for each in described}) == 1
        )
        products = gram([key_bytes, *[entry.key_bytes for entry in entries]])
        return Offer(entries, described, fit_blends(products, radius, blendable), False)

    def identical(self, x: Input, deadline: float) -> Offer:
        """An entry for this very input, here or wherever it pays to look."""
        store, usage, key = self._store, self._entries.usage, x.encoded.key
        shown = store.neighbours(x.scope, key.tobytes(), usage)
        for entry in shown or store.find(x.scope, key, 0.0, 1, deadline, usage, "paying"):
            if _is_input_of(x, metadata := read_metadata(entry.metadata)):
                return Offer([entry], [metadata], EXACT_FIT, True)
        return NO_OFFER

    def read(self, x: Input, offer: Offer, deadline: float, copy: bool) -> np.ndarray | None:
        """The offer's result as it is stored, verified as it is copied or blended."""
        if offer.identical:
            return self._entries.read(offer.entries[0], deadline, copy)
        used = offer.fit.used
        entries, described = list(compress(offer.entries, used)), offer.described[0]
        weights = list(compress(offer.fit.weights, used))
        products = [(each.input_digest, each.products) for each in compress(offer.described, used)]
        if offer.corrects:
            given = values.arranged(x.request.arrays, described.form)
            if not math.isfinite(blend_energy := energy.blend_energy(products, weights)):
                return None
            weights = [energy.UNDERSIZED * weight for weight in weights]
        elif weights == [1.0]:
            return self._entries.read(entries[0], deadline, copy)
        out = described.empty()
        if not self._store.blend(entries, weights, out, deadline, self._entries.usage):
            return None
        if offer.corrects:
            if not are_alike(given, out):
                return None
            energy.correct(out, given, blend_energy)
        return out

    def as_returned(self, place: Location, offer: Offer) -> Offer:
        """The offer, saying whether a hit on it would now be corrected."""
        if offer.identical or not (self._blends and offer.entries and place.symmetric):
            return offer
        used = [(e.input_digest, e.products) for e in compress(offer.described, offer.fit.used)]
        if place.bears_lag:  # which can do without, as when its earlier inputs had few zeros
            return offer._replace(
                corrects=math.isfinite(energy.blend_energy(used, [1] * len(used)))
            )
        return offer._replace(corrects=any(products for _, products in used))

    def repaying(self, place: Location, x: Input, offer: Offer, gain: float, now: int) -> Offer:
        """The offer for a hit of round `now`, with the weights of a `repayment`. Hold the lock."""
        if not (place.bears_lag and offer.corrects and (fit := offer.fit).several):
            return offer
        repayment, key = place.sequences[-1].repayment, x.encoded.key
        stored = np.array([np.frombuffer(entry.key_bytes, key.dtype) for entry in offer.entries])
        aimed = fit_blends(gram([repayment.aim(key, now), *stored]), x.encoded.radius, linear=True)
        repayment.record(np.array(True), key, stored, np.array(fit.weights), gain, now)
        if aimed.used != fit.used:
            return offer
        return offer._replace(fit=fit._replace(weights=aimed.weights))

    def for_audit(self, x: Input, offer: Offer, deadline: float) -> Offer:
        """The offer with the key of what a hit would return, if its entries' keys don't give it."""
        if not offer.corrects or (blend := self.read(x, offer, deadline, True)) is None:
            return offer
        self._store.withdraw(offer.used[:1])
        return offer._replace(audit_key=self._entries.context.gauge.of(blend)[0])


def _question(scope: bytes, encoded: Encoded) -> tuple[bytes, bytes, float]:
    return scope, encoded.key.tobytes(), encoded.radius


def _is_input_of(x: Input, metadata: Metadata) -> bool:
    """For an entry whose key equals the input's."""
    return x.encoded.exact or metadata.input_digest == x.digest()


def _length(x: np.ndarray) -> Each:
    return math.sqrt(gram([x])[0][0])
