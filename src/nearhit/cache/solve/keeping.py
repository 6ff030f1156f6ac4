"""Stores the results that a solve has computed, and learns from them."""

import math
import time
from collections.abc import Hashable

import numpy as np

from nearhit.cache import values
from nearhit.cache.keys.key import as_floats, distance
from nearhit.cache.local.entry import Entry
from nearhit.cache.local.metadata import Form, Metadata
from nearhit.cache.operator_entries import OperatorEntries, deadline_for
from nearhit.cache.policy import energy
from nearhit.cache.policy.gates import compare_results
from nearhit.cache.policy.reuse import Decision, ReusePolicy
from nearhit.cache.policy.weakness import weakest_share
from nearhit.cache.solve.inputs import Input
from nearhit.cache.solve.locations import UNPLACED_HISTORY, Location, Offer
from nearhit.cache.solve.offers import Offers, are_alike

_NAN = np.float32("nan").tobytes()

Result = tuple[list[np.ndarray], Form]
"""The arrays of a result, and how it is made of them."""


class Keeper:
    """Takes one operator's computed results to the store, and their audits to its policy."""

    def __init__(self, entries: OperatorEntries, offers: Offers, policy: ReusePolicy) -> None:
        self._entries, self._declared, self._context = entries, entries.declared, entries.context
        self._offers, self._policy, self._lock = offers, policy, entries.lock

    def examine(
        self, place: Location, x: Input, result: Result, offer: Offer, decision: Decision | None
    ) -> tuple[np.ndarray, Metadata] | None:
        """Learn how wrong the offer would have been. Returns what to store, if it is finite."""
        arrays, form = result
        y = values.joined(arrays)
        numbers = y if y.dtype == arrays[0].dtype else np.concatenate(list(map(as_floats, arrays)))
        key, size = self._context.gauge.of(numbers)
        if not math.isfinite(size):
            if not np.isfinite(numbers).all():
                return None
        elif decision:
            self._learn(x.request.location, offer, decision, key, x.encoded.exact)
            if self._declared.gates.lag and not x.encoded.exact:
                decision.path.weakest = weakest_share(arrays)
        if place.unjudged == place.answered >= 0 and self._declared.gated and place.symmetric:
            # It skipped the gates, and is not worth two more passes. No blend will take it.
            products: energy.Products = ((x.digest(), math.nan),)
        else:
            products = self._products(place, x, y, form, (key, size), offer)
        return y, Metadata(y.dtype.str, y.shape, key.tobytes(), x.digest(), form, products)

    def needs_input(self, place: Location) -> bool:
        """Whether `examine` reads the input, beside the result."""
        return self._declared.gated

    def make_room(self, place: Location, offer: Offer, alone: bool = False) -> None:
        """Free what the location's next result replaces, so that it goes to the same memory."""
        kept = 0 if alone else self._most(place) - 1
        with self._lock:
            if offer.identical:  # and audited, so the new result may be a correction
                self._context.store.supersede(offer.entries[0])
            self.release(place, kept)

    def borrow(self, place: Location, entry: Entry) -> None:
        """Count another client's entry among the location's, so that it needs no more searches."""
        with self._lock:
            if self._declared.per_location and all(e.id != entry.id for e in place.entries):
                while len(place.entries) >= self._most(place):
                    self._context.store.supersede(place.entries.popleft())
                place.entries.append(entry)

    def _most(self, place: Location) -> int:
        return UNPLACED_HISTORY if place.unplaced else self._offers.depth

    def release(self, place: Location, kept: int) -> None:
        """Free all but the location's latest results. Hold the lock."""
        while len(place.entries) > kept:
            self._context.store.supersede(place.entries.popleft())

    def abandon(self, place: Location) -> None:
        """Free all that the location holds. Hold the lock."""
        self._offers.forget(place)
        self.release(place, 0)

    def _products(
        self,
        place: Location,
        x: Input,
        y: np.ndarray,
        form: Form,
        gauged: tuple[np.ndarray, float],
        offer: Offer,
    ) -> energy.Products:
        """What `energy` needs of a new result `y`, whose key and norm are `gauged`."""
        store, (key, size) = self._context.store, gauged
        if x.encoded.exact or not (self._declared.gated and place.symmetric) or x.has_changed():
            return ()
        with self._lock:
            known = list(place.entries)
        given = values.arranged(x.request.arrays, form)
        place.symmetric = are_alike(given, y)
        own = energy.product(given, y) if place.symmetric else 0.0
        if len(x.request.arrays) == 1 and energy.is_unrelated(own, x.encoded.norm * size, y.size):
            place.symmetric = False
        products = {x.digest(): own}
        for entry, theirs in zip(offer.entries, offer.described, strict=True):
            alike = (theirs.dtype, theirs.shape) == (y.dtype.str, y.shape)
            if not (place.symmetric and alike and theirs.products and theirs.result_key):
                continue
            if math.isnan(old := theirs.products[0][1]):
                continue
            # An own entry needs no check here: this product is used only where it passes one.
            stored: np.ndarray | None
            if (pinned := store.pin(entry)) is not None:
                stored = theirs.over(pinned)
            elif (
                entry not in known
                or (stored := self._entries.read(entry, deadline_for(time.monotonic()), False))
                is None
            ):
                continue
            across = products[theirs.input_digest] = energy.product(given, stored)
            bound = distance(x.encoded.key, entry.key_bytes) * distance(key, theirs.result_key)
            place.symmetric = energy.may_be_symmetric(own, across, old, bound, y.dtype)
        return tuple(products.items()) if place.symmetric else ()

    def _learn(
        self, location: Hashable, offer: Offer, decision: Decision, key: np.ndarray, exact: bool
    ) -> None:
        # Results that were put before the solve began have no key, and teach nothing.
        unknown = _NAN * len(key)
        stored = [metadata.result_key or unknown for metadata in offer.described] or [unknown]
        squares = compare_results(key, stored, offer.fit.weights, offer.fit.nearest)
        if offer.audit_key is not None:
            squares = [distance(key, offer.audit_key) ** 2, *squares[1:]]
        if exact:  # the norm of a digest says nothing of the operator's
            decision = decision._replace(fit=offer.fit._replace(norm=0 * offer.fit.norm))
        with self._lock:
            self._policy.learn(decision, 0, squares, [location])
