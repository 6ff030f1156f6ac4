"""`lookup` and `put` in a solve: keeps each miss until its result is put, and times that."""

import threading
import time
from collections.abc import Hashable, Iterator
from contextlib import contextmanager

import msgspec
import numpy as np

from nearhit.cache import values
from nearhit.cache.local.metadata import Form, Metadata
from nearhit.cache.operator_entries import OperatorEntries
from nearhit.cache.solve.admission import MAX_LOCATIONS
from nearhit.cache.solve.driver import Driver, Hit
from nearhit.cache.solve.inputs import Input, RawInput, site_of
from nearhit.cache.solve.judge import Miss


class Pending:
    """One operator's lookups that have missed, by location. None stands for one that bypassed."""

    def __init__(self, entries: OperatorEntries, driver: Driver) -> None:
        self._entries, self._driver = entries, driver
        self._misses: dict[Hashable, Miss | None] = {}
        self._in_batch = False  # whether several have been waiting at once
        self._batch = 0.0, 0  # the seconds and the puts since the last lookup
        self._thread = threading.local()  # `left`: when the caller last left the cache

    def look_up(
        self, entered: float, x: np.ndarray, location: Hashable, scale: float | None, copy: bool
    ) -> tuple[np.ndarray | None, Hit | None]:
        """Follow a hit with the last look at the clock."""
        driver, outcome = self._driver, None
        if place := driver.admission.admit(site_of(location), location is None):
            outcome = driver.ask(entered, place, RawInput([x], location, scale), copy)
        if isinstance(outcome, Hit):
            result = values.rebuilt(outcome.stored, outcome.form)
            driver.count(outcome)
            return result, outcome
        self._abandon(self._misses.pop(location, None))
        if len(self._misses) >= MAX_LOCATIONS:
            self.next_iteration()
        self._in_batch, self._batch = bool(self._misses), (0.0, 0)
        self._misses[location] = outcome
        self._thread.left = time.perf_counter()
        return None, None

    def put(self, x: np.ndarray, y: np.ndarray, location: Hashable, scale: float | None) -> bool:
        seconds = self._since_left(location)
        miss = self._claim(x, location, scale, seconds)
        result = values.take_apart(y, "the result")
        stored = miss is not None and self._driver.tell(miss, result, seconds, not self._in_batch)
        self._thread.left = time.perf_counter()
        return stored

    @contextmanager
    def putting(
        self, x: np.ndarray, like: Metadata, location: Hashable, scale: float | None
    ) -> Iterator[np.ndarray]:
        """The caller's block may overwrite `x`."""
        driver, keeper, seconds = self._driver, self._driver.keeper, self._since_left(location)
        miss, began = self._claim(x, location, scale, seconds), time.perf_counter()
        expected = min(miss.place.seconds, default=1e-9) if miss else 0.0
        if miss is None or not (driver.wants(miss, like.size, expected) or miss.is_audit):
            yield (y := like.empty())
            seconds += time.perf_counter() - began
            if miss:
                driver.tell(miss, None, seconds, not self._in_batch)
            else:
                driver.admission.bypassed_seconds += time.perf_counter() - began
        else:
            miss.x.request.arrays = [x.copy("K")] if keeper.needs_input(miss.place) else [x]
            keeper.make_room(miss.place, miss.offer, bool(miss.lag))
            with self._entries.putting(miss.x.scope, miss.x.encoded.key, like) as draft:
                entered = time.perf_counter()
                yield (y := like.over(draft.payload))
                computing = time.perf_counter() - entered
                driver.time(miss, seconds := seconds + computing, not self._in_batch)
                examined = keeper.examine(
                    miss.place, miss.x, ([y], Form()), miss.offer, miss.decision
                )
                draft.metadata = msgspec.msgpack.encode(examined[1]) if examined else None
            if examined:
                driver.adopt(miss, draft.entry, examined[1])
            driver.end(miss, seconds, time.perf_counter() - began - computing)
        self._thread.left = time.perf_counter()

    def next_iteration(self) -> None:
        while self._misses:
            self._abandon(self._misses.popitem()[1])

    def _abandon(self, miss: Miss | None) -> None:
        if miss:
            self._driver.end(miss, min(miss.place.seconds, default=0.0), 0.0)

    def _since_left(self, location: Hashable) -> float:
        """The seconds for which the caller has been computing this result, if it had missed.

        In a batch, nothing shows which result they went into, so each gets an equal share.
        """
        now = time.perf_counter()
        if site_of(location)[0] not in self._misses:
            return 0.0
        seconds, puts = self._batch
        self._batch = seconds + now - getattr(self._thread, "left", now), puts + 1
        return self._batch[0] / (puts + len(self._misses))

    def _claim(
        self, x: np.ndarray, location: Hashable, scale: float | None, seconds: float
    ) -> Miss | None:
        """The miss that a put completes, or None if the cache has stepped aside for it.

        An input that has changed since its lookup, or had none, is keyed now.
        """
        admission, started = self._driver.admission, time.perf_counter()
        if location in self._misses and self._misses[location] is None:
            del self._misses[location]
            admission.bypassed_seconds += seconds
            return None
        miss, request = self._misses.pop(location, None), RawInput([x], location, scale)
        if miss and (not miss.x.has_digest or miss.x.is_still(request, self._entries)):
            miss.x.request = request
            miss.spent += time.perf_counter() - started
            return miss
        self._abandon(miss)
        if (keyed := Input.of(request, self._entries)) is None:
            return None
        keyed.digest()
        with self._entries.lock:
            place = admission.place((location,), location is None)
        return Miss(place, keyed, promising=True, spent=time.perf_counter() - started)
