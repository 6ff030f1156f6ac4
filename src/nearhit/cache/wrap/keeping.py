"""Stores the results that a wrapped function has computed, and learns from them."""

import math
import time
from collections.abc import Hashable

import numpy as np

from nearhit.cache import values
from nearhit.cache.keys.key import as_floats
from nearhit.cache.local.metadata import Form, Metadata
from nearhit.cache.operator_entries import OperatorEntries, deadline_for
from nearhit.cache.policy import energy
from nearhit.cache.policy.gates import compare_results
from nearhit.cache.policy.reuse import Decision, ReusePolicy
from nearhit.cache.wrap.calls import Call
from nearhit.cache.wrap.locations import UNPLACED_HISTORY, Input, Location
from nearhit.cache.wrap.offers import EXACT_FIT, Offer, Offers, are_alike


class Keeper:
    """Takes one operator's computed results to the store, and their audits to its policy."""

    def __init__(self, entries: OperatorEntries, offers: Offers, policy: ReusePolicy) -> None:
        self._entries, self._declared, self._context = entries, entries.declared, entries.context
        self._offers, self._policy, self._lock = offers, policy, entries.lock

    def keep(
        self,
        call: Call,
        result: tuple[list[np.ndarray], Form],
        place: Location,
        x: Input,
        offer: Offer,
        decision: Decision | None,
    ) -> None:
        """Store a computed result, and learn from how wrong the offer would have been."""
        arrays, form = result
        y = values.joined(arrays)
        numbers = y if y.dtype == arrays[0].dtype else np.concatenate(list(map(as_floats, arrays)))
        result_key, size = self._context.gauge.of(numbers)
        if math.isfinite(size) and decision:
            self._learn(call.location, offer, decision, result_key, x.encoded.exact)
        elif not np.isfinite(numbers).all():
            return
        products = self._products(call, place, x, y, form, result_key, offer)
        with self._lock:
            full = len(place.entries) >= (
                UNPLACED_HISTORY if place.unplaced else self._offers.depth
            )
            oldest = place.entries.popleft() if full else None
        if oldest:
            self._context.store.supersede(oldest)
        if offer.identical:  # and audited, so the new result may be a correction
            self._context.store.supersede(offer.entries[0])
        metadata = Metadata(
            y.dtype.str, y.shape, result_key.tobytes(), x.encoded.digest, form, products
        )
        if entry := self._entries.put(x.scope, x.encoded.key, y, metadata):
            place.entries.append(entry)
            self._offers.remember(place, x, Offer([entry], [metadata], EXACT_FIT, True))

    def _products(
        self,
        call: Call,
        place: Location,
        x: Input,
        y: np.ndarray,
        form: Form,
        key: np.ndarray,
        offer: Offer,
    ) -> energy.Products:
        """What `energy` needs of a new result `y`, whose key is `key`."""
        declared, store = self._declared, self._context.store
        if x.encoded.exact or not (declared.linear and declared.checked and place.corrects_energy):
            return ()
        given = values.arranged(call.inputs, form)
        if not are_alike(given, y):
            return ()
        own = energy.product(given, y)
        products = {x.encoded.digest: own}
        for entry, theirs in zip(offer.entries, offer.described, strict=True):
            if (
                theirs.products
                and theirs.result_key
                and (entry.node, theirs.dtype, theirs.shape) == (store.node, y.dtype.str, y.shape)
                and store.read(
                    entry,
                    stored := self._entries.space_for(entry, False),
                    deadline_for(time.monotonic(), [y]),
                )
            ):
                across = products[theirs.input_digest] = energy.product(given, stored)
                change = np.linalg.norm(key - np.frombuffer(theirs.result_key, np.float32))
                bound = float(np.linalg.norm(x.encoded.key - entry.key) * change)
                old = theirs.products[0][1]
                place.symmetric &= energy.may_be_symmetric(own, across, old, bound, y.dtype)
        return tuple(products.items()) if place.symmetric else ()

    def _learn(
        self, location: Hashable, offer: Offer, decision: Decision, key: np.ndarray, exact: bool
    ) -> None:
        # Results that were stored with `put` have no key, and teach nothing.
        unknown = np.full_like(key, np.nan).tobytes()
        keys = b"".join(metadata.result_key or unknown for metadata in offer.described) or unknown
        stored = np.frombuffer(keys, np.float32).reshape(-1, len(key))
        squares = compare_results(key, stored, offer.fit.weights, offer.fit.nearest)
        if exact:  # the norm of a digest says nothing of the operator's
            decision = decision._replace(fit=offer.fit._replace(norm=0 * offer.fit.norm))
        with self._lock:
            self._policy.learn(decision, 0, squares, [location])
