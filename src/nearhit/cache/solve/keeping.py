"""Keeps each location's latest results in the store, and frees the others."""

import numpy as np

from nearhit.cache.local.entry import Entry
from nearhit.cache.local.metadata import Form
from nearhit.cache.operator_entries import OperatorEntries
from nearhit.cache.solve.locations import UNPLACED_HISTORY, Location, Offer
from nearhit.cache.solve.offers import Offers

Result = tuple[list[np.ndarray], Form]
"""The arrays of a result, and how it is made of them."""


class Keeper:
    """One operator's."""

    def __init__(self, entries: OperatorEntries, offers: Offers) -> None:
        self._store, self._per_location = entries.context.store, entries.declared.per_location
        self._offers, self._lock = offers, entries.lock

    def make_room(self, place: Location, offer: Offer, alone: bool = False) -> None:
        """Free what the location's next result replaces, so that it goes to the same memory."""
        with self._lock:
            if offer.identical:  # and audited, so the new result may be a correction
                self._store.supersede(offer.entries[0])
            self._release(place, 0 if alone else self._most(place) - 1)

    def borrow(self, place: Location, entry: Entry) -> None:
        """Count another client's entry among the location's, so that it needs no more searches."""
        with self._lock:
            if self._per_location and all(each.id != entry.id for each in place.entries):
                self._release(place, self._most(place) - 1)
                place.entries.append(entry)

    def abandon(self, place: Location) -> None:
        """Free all that the location holds. Hold the lock."""
        self._offers.forget(place)
        self._release(place, 0)

    def _most(self, place: Location) -> int:
        return UNPLACED_HISTORY if place.unplaced else self._offers.depth

    def _release(self, place: Location, kept: int) -> None:
        while len(place.entries) > kept:
            self._store.supersede(place.entries.popleft())
