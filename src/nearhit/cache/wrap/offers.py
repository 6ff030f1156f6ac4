"""Finds the entries that could answer a wrapped call, and reads their blend."""

import math
from dataclasses import dataclass
from itertools import compress
from typing import NamedTuple

import numpy as np

from nearhit.cache import values
from nearhit.cache.keys.key import ROUNDING
from nearhit.cache.local.entry import Entry
from nearhit.cache.local.metadata import Metadata, read_metadata
from nearhit.cache.operator_entries import OperatorEntries
from nearhit.cache.policy import energy
from nearhit.cache.policy.each import Each
from nearhit.cache.policy.gates import CAUTIOUS, Fit, Gates, fit_blends, inner_products
from nearhit.cache.policy.reuse import AUDIT_SHARE
from nearhit.cache.wrap.calls import Call
from nearhit.cache.wrap.locations import MAX_LOCATIONS, Input, Location

_BLENDABLE = frozenset(np.dtype(code).str for code in "fdFD")
_SMALL_PAYLOAD = 4096  # bytes that an answer may keep alive outside the store
_MOST_REPEATS = round(1 / AUDIT_SHARE)  # of an answer, before the policy is asked again
# The fits of no entry, and of one whose input is the same.
_NO_FIT = fit_blends(np.zeros((2, 2)), 0.0, linear=False)
EXACT_FIT = fit_blends(np.ones((2, 2)), 0.0, linear=False)


class Offer(NamedTuple):
    """The entries near an input, and their best blend."""

    entries: list[Entry]
    described: list[Metadata]
    fit: Fit
    identical: bool


NO_OFFER = Offer([], [], _NO_FIT, False)


@dataclass(slots=True)
class _Answer:
    """The entries that give the result for one input, bit for bit."""

    asked: tuple[object, ...]
    offer: Offer
    repeats: int = 0


def _length(key: np.ndarray) -> Each:
    return math.sqrt(energy.product(key, key))


def are_alike(x: np.ndarray, y: np.ndarray) -> bool:
    """Whether a symmetric operator could make `y` from `x`."""
    return (x.size, x.dtype.kind) == (y.size, y.dtype.kind) and y.dtype.str in _BLENDABLE


class Offers:
    """Makes the offers for one operator, and remembers those that this iteration has accepted."""

    def __init__(self, entries: OperatorEntries, gates: Gates) -> None:
        self._entries, self._declared, self._context = entries, entries.declared, entries.context
        self._blends = self._declared.linear and self._declared.checked
        self.depth = max(gates.depth, CAUTIOUS.depth) if self._blends else 1
        """The most entries in an offer."""
        self.told_of_iterations = False
        self._answers: dict[Location, _Answer] = {}  # to the last calls, in this iteration

    def next_round(self) -> None:
        self._answers = {}

    def forget(self, place: Location) -> None:
        self._answers.pop(place, None)

    def repeated(self, place: Location, x: Input) -> Offer | None:
        """How the last call was answered, if it was in this iteration and had the same input.

        Such a call is no step of the solver's, and the solver expects the same answer.
        """
        answer = self._answers.get(place)
        if not answer or answer.asked != x.asked or answer.repeats >= _MOST_REPEATS:
            return None
        answer.repeats += 1
        return answer.offer

    def remember(self, place: Location, x: Input, offer: Offer | None) -> None:
        self.forget(place)
        if offer and self.told_of_iterations and len(self._answers) < MAX_LOCATIONS:
            entries = [self._own_copy(entry) for entry in offer.entries]
            if all(len(entry.payload or b"") <= _SMALL_PAYLOAD for entry in entries):
                self._answers[place] = _Answer(x.asked, offer._replace(entries=entries))

    def _own_copy(self, entry: Entry) -> Entry:
        """What came over the network may have been kept here."""
        store, usage = self._context.store, self._entries.usage
        if entry.node != store.node:
            for own in store.find(entry.scope, entry.key, 0.0, 1, math.inf, usage, "local"):
                return own if own.sums == entry.sums else entry
        return entry

    def find(self, x: Input, deadline: float, shared: bool) -> Offer:
        store, (key, norm, radius, exact, _) = self._context.store, x.encoded

        def within(radius: float) -> list[Entry]:
            usage = self._entries.usage
            return store.find(x.scope, key, radius, self.depth, deadline, usage, "paying")

        entries = within(radius)
        if shared and entries and entries[0].node == store.node:
            # Other clients are asked only for what this one lacks: here, something nearer.
            distance = float(np.linalg.norm(key - entries[0].key))
            nearer = within(0.99 * distance) if distance > ROUNDING * norm else []
            entries = [*nearer, *entries][: self.depth]
        if not entries:
            return Offer([], [], _NO_FIT._replace(norm=_length(key)), False)
        described = [read_metadata(entry.metadata) for entry in entries]
        same = [
            i
            for i, entry in enumerate(entries)
            if exact
            or (entry.key_bytes == key.tobytes() and described[i].input_digest == x.encoded.digest)
        ]
        if same:
            fit = EXACT_FIT._replace(norm=_length(key))
            return Offer([entries[same[0]]], [described[same[0]]], fit, True)
        blendable = (
            self._blends
            and len({(metadata.dtype, metadata.shape, metadata.form) for metadata in described})
            == 1
            and described[0].dtype in _BLENDABLE
        )
        keys = [entry.key for entry in entries]
        fit = fit_blends(inner_products(key, np.array(keys)), radius, blendable)
        return Offer(entries, described, fit, False)

    def read(
        self, call: Call, place: Location, x: Input, offer: Offer, deadline: float, copy: bool
    ) -> np.ndarray | None:
        store, usage, used = self._context.store, self._entries.usage, offer.fit.used.tolist()
        entries = list(compress(offer.entries, used))
        weights = list(compress(offer.fit.weights.tolist(), used))
        products = [(each.input_digest, each.products) for each in compress(offer.described, used)]
        corrected = (
            place.corrects_energy and not offer.identical and any(each for _, each in products)
        )
        whole = weights == [1.0]
        # A tensor can't be read-only. What is only copied on to `out` need not be copied twice.
        tensors = any(part.kind == "tensor" for part in offer.described[0].form.parts)
        copy = (copy and call.out is None) or tensors or corrected or not whole
        out = self._entries.space_for(entries[0], copy)
        if corrected:
            given = values.arranged(call.inputs, offer.described[0].form)
            blend_energy = energy.blend_energy(products, weights)
            if not (math.isfinite(blend_energy) and are_alike(given, out)):
                return None
        if whole:
            good = store.read(entries[0], out, deadline, usage=usage)
        else:
            good = store.blend(entries, weights, out, deadline, usage=usage)
        if good and corrected:
            norm = (
                x.encoded.norm if len(call.inputs) == 1 else math.sqrt(energy.product(given, given))
            )
            energy.correct(out, given, norm, blend_energy)
        return None if not good else out if copy else values.read_only(out)
