"""`lookup` and `put` in a solve: keeps each miss until its result is put, and times that."""

import threading
import time
from collections import Counter, deque
from collections.abc import Hashable, Iterator, Sequence
from contextlib import contextmanager
from itertools import count
from typing import Any

import msgspec
import numpy as np

from nearhit.cache import values
from nearhit.cache.identity import name_of
from nearhit.cache.local.metadata import Form, Metadata
from nearhit.cache.operator_entries import OperatorEntries
from nearhit.cache.solve.admission import MAX_LOCATIONS
from nearhit.cache.solve.driver import Driver, Hit
from nearhit.cache.solve.inputs import Input, RawInput
from nearhit.cache.solve.judge import Miss
from nearhit.cache.solve.keeping import Result

_TICKETS = count()


class _Thread(threading.local):
    def __init__(self) -> None:
        self.left = 0.0  # when the caller last left the cache
        self.unplaced: deque[Hashable] = deque()
        """The tickets of its misses without a location. Its puts pair with them in turn."""


class Pending:
    """One operator's lookups that have missed, by location. None stands for one that bypassed."""

    def __init__(self, entries: OperatorEntries, driver: Driver) -> None:
        self._entries, self._driver = entries, driver
        self._lock = threading.Lock()  # of the next five
        self._misses: dict[Hashable, Miss | None] = {}
        self._left_out: list[Hashable] = []  # locations for which the last batch had no time
        self._unasked: Counter[Hashable] = Counter()  # the names of such, which a put works out
        self._in_batch = False  # whether several have been waiting at once
        self._batch = 0.0, 0  # the seconds and the puts since the last lookup
        self._thread = _Thread()

    def look_up(
        self, entered: float, request: RawInput, copy: bool, goes_on: bool = False
    ) -> tuple[Any, Hit | None]:
        """Follow a hit with the last look at the clock. A batch `goes_on` after its first input."""
        driver, outcome, unplaced = self._driver, None, self._thread.unplaced
        while unplaced and request.location is None and not goes_on:
            with self._lock:
                earlier = self._misses.pop(unplaced.popleft(), None)
            self._abandon(earlier)
        if place := driver.admission.admit(request.site, request.location is None):
            outcome = driver.ask(entered, place, request, copy)
        if isinstance(outcome, Hit):
            result = values.rebuilt(outcome.stored, outcome.form)
            driver.count(outcome)
            return result, outcome
        if outcome:
            outcome.x.let_go()  # no put may ever come
        if len(self._misses) >= MAX_LOCATIONS:
            self.next_iteration()
        waiter: Hashable = request.site
        if request.location is None:
            unplaced.append(waiter := next(_TICKETS))
        with self._lock:
            earlier = self._misses.pop(waiter, None)
            self._in_batch, self._batch = bool(self._misses), (0.0, 0)
            self._misses[waiter] = outcome
        self._abandon(earlier)
        self._thread.left = time.perf_counter()
        return None, None

    def leave_out(self, locations: Sequence[Hashable]) -> None:
        """A batch had no time for these, so their puts must ask whether to use the cache."""
        with self._lock:
            self._left_out = list(locations)

    def put(self, request: RawInput, result: Result) -> bool:
        miss, seconds = self._claim(request)
        stored = miss is not None and self._driver.tell(miss, result, seconds, not self._in_batch)
        self._thread.left = time.perf_counter()
        return stored

    @contextmanager
    def putting(self, request: RawInput, like: Metadata) -> Iterator[np.ndarray]:
        """The caller's block may overwrite the input."""
        driver, keeper = self._driver, self._driver.keeper
        (miss, seconds), began = self._claim(request), time.perf_counter()
        expected = min(miss.place.seconds, default=1e-9) if miss else 0.0
        if miss is None or not (
            driver.wants(miss, like.size, expected) or miss.audited is not None
        ):
            yield (y := like.empty())
            seconds += time.perf_counter() - began
            if miss:
                driver.tell(miss, None, seconds, not self._in_batch)
            else:
                driver.admission.bypassed_seconds += time.perf_counter() - began
        else:
            keeper.make_room(miss.place, miss.offer)
            with self._entries.putting(miss.x.scope, miss.x.encoded.key, like) as draft:
                entered = time.perf_counter()
                yield (y := like.over(draft.payload))
                computing = time.perf_counter() - entered
                driver.time(miss, seconds := seconds + computing, not self._in_batch)
                examined = driver.examine(miss, ([y], Form()))
                draft.metadata = msgspec.msgpack.encode(examined[1]) if examined else None
            if examined:
                driver.adopt(miss, draft.entry, examined[1])
            driver.end(miss, seconds, time.perf_counter() - began - computing)
        self._thread.left = time.perf_counter()

    def next_iteration(self) -> None:
        with self._lock:
            misses, self._misses = self._misses, {}
            self._left_out, self._unasked = [], Counter()
        for miss in misses.values():
            self._abandon(miss)

    def _abandon(self, miss: Miss | None) -> None:
        if miss:
            self._driver.end(miss, min(miss.place.seconds, default=0.0), 0.0)

    def _claim(self, request: RawInput) -> tuple[Miss | None, float]:
        """The miss that a put completes, and the seconds for which the caller has been computing.

        There is no miss if the cache has stepped aside for it. An input that has changed since its
        lookup, or had none, is keyed now. In a batch, nothing shows which result the seconds went
        into, so each gets an equal share.
        """
        admission, started = self._driver.admission, time.perf_counter()
        waiter: Hashable = request.site
        seconds, unplaced = 0.0, self._thread.unplaced
        if request.location is None:
            waiter = unplaced.popleft() if unplaced else None
        with self._lock:
            self._unasked.update(map(name_of, self._left_out))
            self._left_out, name = [], name_of(request.location)
            waited, unasked = waiter in self._misses, name in self._unasked
            if waited or unasked:
                total, puts = self._batch
                self._batch = total + started - (self._thread.left or started), puts + 1
                seconds = self._batch[0] / (puts + len(self._misses) + len(self._unasked))
            miss = self._misses.pop(waiter, None)
            if unasked and not (waited and name is None):
                self._unasked[name] -= 1
                if not self._unasked[name]:
                    del self._unasked[name]
        if miss is None and (waited or (unasked and not self._admit_late(request))):
            admission.bypassed_seconds += seconds
            return None, seconds
        if miss and (not miss.x.has_digest or miss.x.is_still(request, self._entries)):
            miss.x.request = request
            miss.spent += time.perf_counter() - started
            return miss, seconds
        self._abandon(miss)
        if (keyed := Input.of(request, self._entries)) is None:
            return None, seconds
        keyed.digest()
        with self._entries.lock:
            place = admission.place(request.site, request.location is None)
        if place is None:
            return None, seconds
        return Miss(place, keyed, promising=True, spent=time.perf_counter() - started), seconds

    def _admit_late(self, request: RawInput) -> bool:
        """Whether to store the result of an input that was left out. The gates have not seen it."""
        place = self._driver.admission.admit(request.site, request.location is None)
        if place and self._entries.declared.gated:
            self._driver.leave_unjudged(place)
            return False
        return place is not None
