"""`Operator.wrap`: the reuse policy and the cost model around a user's function."""

import functools
import logging
import time
from collections import OrderedDict, deque
from collections.abc import Callable, Container, Hashable
from itertools import compress
from typing import Any, NamedTuple

import numpy as np
import xxhash

from nearhit.cache import values
from nearhit.cache.keys.contrast import contrast_of_array, share_of_cap
from nearhit.cache.local.entry import Entry
from nearhit.cache.operator_entries import OperatorEntries, deadline_for, is_past
from nearhit.cache.policy.costs import PROBE_ROUNDS
from nearhit.cache.policy.declaration import DeclarationCheck
from nearhit.cache.policy.reuse import Decision, ReusePolicy
from nearhit.cache.policy.settling import SettlingWatch
from nearhit.cache.wrap.calls import Call, Function
from nearhit.cache.wrap.keeping import Keeper
from nearhit.cache.wrap.locations import MAX_LOCATIONS, Input, Location
from nearhit.cache.wrap.offers import NO_OFFER, Offer, Offers

log = logging.getLogger("nearhit.cache")

_SETTLING_CALLS = 2  # these also pay, once, for connections and first use of memory
_FLOATS = tuple(map(np.dtype, "fdFD"))
_LONG_GAP = 4  # bypassed calls, whose mean step would make the next look like a sharp bend


def _position(place: Location | None, site: Hashable) -> float:
    """A location's own number in [0, 1), which is the same on every client."""
    return place.position if place else xxhash.xxh32_intdigest(repr(site).encode()) / 2**32


class Hit(NamedTuple):
    """What it takes to withdraw a hit, should the last look at the clock find it late."""

    due: float
    place: Location
    used: list[Entry]
    worth: float
    counted: float  # when, by `perf_counter`
    overwritten: list[tuple[np.ndarray, np.ndarray]]  # `Call.endangered`


class _Miss(NamedTuple):
    """What it takes to keep a result once it has been computed. A bypassed call has no input."""

    place: Location
    started: float  # by `perf_counter`
    x: Input | None = None
    offer: Any = None
    decision: Any = None
    warming: bool = False


class Reuser:
    """Answers the calls of one operator's wrapped functions, from the cache or by computing."""

    def __init__(self, entries: OperatorEntries) -> None:
        self._entries, self._declared, self._counts = entries, entries.declared, entries.counts
        self._context = context = entries.context
        self._lock = entries.lock
        gates, announced = self._declared.gates, len(context.iterations or ())
        self._check = DeclarationCheck(announced) if gates.lag else None
        self._policy = ReusePolicy(gates, context.iterations, check=self._check)
        self._costs = entries.costs
        self._costs.settled = False
        self._settling = SettlingWatch(context.tolerance, gates, context.iterations)
        self._offers = Offers(entries, gates)
        self._keeper = Keeper(entries, self._offers, self._policy)
        self._locations: OrderedDict[Hashable, Location] = OrderedDict()
        self._idle_iterations = 0  # without a call
        self._calls = 0  # in this round
        self._touching = 0.0  # the arena's seconds that have been counted
        self._passed: deque[Location | None] = deque()  # of calls that are yet to be counted
        self._watched: Container[Hashable] | None = None  # that may not pass by; None for all
        self._warnings: set[str] = set()
        self._lookups = Function(lambda x: x, self._declared.name)
        self._misses: dict[Hashable, _Miss] = {}  # of lookups, that wait for their puts

    def wrap(self, function: Callable[..., Any], copy: bool) -> Callable[..., Any]:
        described, costs = Function(function, self._declared.name), self._costs
        alone, placed = described.takes_input_alone, described.takes_location_alone
        locations, passed, plain = self._locations, self._passed, np.ndarray

        @functools.wraps(function, updated=())
        def reusing(*args: Any, **kwargs: Any) -> Any:
            # A plain call that bypasses the cache runs with cold processor caches, where each
            # further function costs microseconds. So it only leaves a note, to be counted later.
            if (
                (shares := costs.shares)[0] < 1
                and (watched := self._watched) is not None
                and len(args) == 1
                and type(x := args[0]) is plain
                and x.dtype in _FLOATS
                and len(kwargs) == ("location" in kwargs)
                and (alone or (placed and kwargs))
                and type(location := kwargs.get("location")).__hash__ is not None
                and (place := locations.get((location,))) not in watched
                and (
                    not (share := shares[place is not None and place.streak > 0])
                    or (_position(place, (location,)) + costs.shift) % 1 >= share
                )
            ):
                passed.append(place)
                returned = [function(x) if alone else function(x, **kwargs)]
                if type(returned[0]) is not plain or returned[0].dtype not in _FLOATS:
                    values.check_result(returned[0], described.result_label)
                return values.private(returned)
            entered = time.monotonic()
            result, hit = self._call(entered, call := Call(described, args, kwargs), copy)
            if hit and is_past(hit.due):
                return self._withdraw(call, hit)
            return result

        del reusing.__wrapped__  # its signature is not the function's
        return reusing

    def look_up(
        self, entered: float, x: np.ndarray, location: Hashable, scale: float | None, copy: bool
    ) -> tuple[Any, Hit | None]:
        """The first half of a wrapped call."""
        call = Call(self._lookups, (x,), {"location": location, "scale": scale})
        result, outcome = self._ask(entered, call, copy)
        if isinstance(outcome, Hit):
            return result, outcome
        self._misses[call.site] = outcome
        return None, None

    def put(self, x: np.ndarray, y: np.ndarray, location: Hashable, scale: float | None) -> bool:
        """The second half. The input is keyed again, as it may have changed."""
        call = Call(self._lookups, (x,), {"location": location, "scale": scale})
        miss, began = self._misses.pop(call.site, None), time.perf_counter()
        if miss and miss.x is None:
            with self._lock:
                self._count_bypassed(miss.place, began - miss.started)
            return False
        if (now := Input.of(call, self._entries)) is None:
            return False
        result = values.take_apart(y, "the result")
        if miss and miss.x and miss.x.asked == now.asked:
            self._keeper.keep(call, result, miss.place, now, miss.offer, miss.decision)
        else:
            with self._lock:
                place = self._locations.get(call.site) or self._new_location(call)
            self._keeper.keep(call, result, place, now, NO_OFFER, None)
        return True

    def next_iteration(self) -> None:
        with self._lock:
            self._catch_up()
            self._offers.told_of_iterations = True
            if self._calls:
                self._next_round()
            else:
                self._idle_iterations += 1
                self._costs.skip_round()
            self._choose_watched()

    def finish(self) -> None:
        """Raise if a false declaration may have sent the solve off course."""
        done = self._costs.rounds + self._idle_iterations + bool(self._calls or self._passed)
        # Otherwise the rounds are just an estimate.
        counted = self._offers.told_of_iterations or len(self._locations) == 1
        check, self._check = self._check, None
        if check:
            check.finish(self._declared.name, done if counted else None)

    def report(self) -> dict[str, Any]:
        with self._lock:
            self._catch_up()
            return self._policy.report() | self._costs.report(self._counts)

    def _catch_up(self) -> None:
        """Catch up with the calls that have passed by, and with the arena. Hold the lock."""
        if (touching := self._entries.usage.touching) > self._touching:
            self._costs.record_background(touching - self._touching)
            self._touching = touching
        while self._passed:
            self._calls += 1
            self._count_bypassed(self._passed.popleft(), self._costs.recompute)

    def _count_bypassed(self, place: Location | None, seconds: float) -> None:
        self._counts.bypassed += 1
        self._costs.record(seconds, None)
        if place is not None:
            place.bypassed += 1
            place.streak = 0
            self._offers.forget(place)

    def _choose_watched(self) -> None:
        costs = self._costs
        watched = () if costs.settled else self._settling.watched(costs.rounds)
        self._watched = watched if self._offers.told_of_iterations else None

    def _call(self, entered: float, call: Call, copy: bool) -> tuple[Any, Hit | None]:
        result, outcome = self._ask(entered, call, copy)
        if isinstance(outcome, Hit):
            return result, outcome
        place, started, x, offer, decision, warming = outcome
        before = time.perf_counter()
        returned = call.compute()
        if x is None:
            if type(returned[0]) is not np.ndarray or returned[0].dtype.kind not in "fc":
                call.result(returned[0])  # refuses the same results as when the cache is in use
            with self._lock:
                self._count_bypassed(place, time.perf_counter() - started)
            return call.private(returned), None
        place.seconds = seconds = time.perf_counter() - before
        self._costs.record_recompute(seconds)
        self._keep(call, returned[0], place, x, offer, decision)
        result = call.private(returned)
        with self._lock:
            spent = time.perf_counter() - started - seconds
            if self._counts.lookups <= _SETTLING_CALLS:
                spent = min(spent, seconds)
            self._costs.record(seconds, spent, 0.0, warming)
        return result, None

    def _ask(self, entered: float, call: Call, copy: bool) -> tuple[Any, Hit | _Miss]:
        started, counts = time.perf_counter(), self._counts
        with self._lock:
            self._catch_up()
            costs, place = self._costs, self._locations.get(call.site)
            expected = place is not None or not costs.rounds
            if not self._offers.told_of_iterations:
                self._guess_round(place)
            self._calls += 1
            place = place or self._new_location(call)
            if not costs.settled:
                if self._settling.has_settled(place, call.inputs[0], costs.rounds):
                    costs.settle()
                self._choose_watched()
            allowed = costs.allows(place.position, place.streak > 0) and self._is_own(call, place)
        deadline = deadline_for(entered, call.inputs, len(call.inputs) > 1) if allowed else 0.0
        x = Input.of(call, self._entries) if allowed else None
        if x is None:
            return None, _Miss(place, started)

        offer = self._offers.repeated(place, x)
        stored = self._offers.read(call, place, x, offer, deadline, copy) if offer else None
        if offer is None or stored is None:
            too_late = offer is not None and is_past(deadline)
            offer = self._offers.find(x, deadline, self._others_have_newer(place))
            with self._lock:
                decision = self._decide(place, x, offer)
            if decision.reuse and not too_late:
                stored = self._offers.read(call, place, x, offer, deadline, copy)
            self._offers.remember(place, x, None if stored is None else offer)
            place.wanting = stored is None or offer.entries[0].node != self._context.store.node
        with self._lock:
            counts.lookups += 1
            place.streak += 1
            counts.near += bool(offer.entries)
            warming = expected and place.streak <= self._offers.depth
            if offer.entries or not warming:
                costs.record_nearness(bool(offer.entries))
        if stored is not None:
            overwritten = call.endangered()
            result = call.deliver(stored, offer.described[0].form)
            used = list(compress(offer.entries, offer.fit.used.tolist()))
            worth = place.seconds or self._costs.recompute or offer.entries[0].cost
            with self._lock:
                self._entries.count_hits([used])
                now = time.perf_counter()
                if call.function is not self._lookups:
                    self._costs.record(worth, now - started, saved=worth)
            return result, Hit(deadline + used[0].grace, place, used, worth, now, overwritten)

        return None, _Miss(place, started, x, offer, decision, warming)

    def _others_have_newer(self, place: Location) -> bool:
        """Likely if the location was elsewhere last round, or is shared and outruns its entries."""
        moved = self._costs.rounds - place.round > 1
        return moved or (place.wanting and self._counts.hits_remote > 0)

    def _withdraw(self, call: Call, hit: Hit) -> Any:
        """Undo a late hit and compute. The policy still counts it as reused, which errs safely."""
        for array, before in hit.overwritten:
            np.copyto(array, before)
        self.withdraw(hit)
        return call.private(call.compute())

    def withdraw(self, hit: Hit) -> None:
        self._entries.withdraw([hit.used])
        with self._lock:
            self._offers.forget(hit.place)
            self._costs.record(0.0, time.perf_counter() - hit.counted, saved=-hit.worth)

    def _guess_round(self, place: Location | None) -> None:
        """Count the rounds of a caller who doesn't."""
        if place and self._calls >= min(len(self._locations), MAX_LOCATIONS // 8):
            self._next_round()

    def _new_location(self, call: Call) -> Location:
        position = _position(None, call.site)
        # A solve with one location must not wait for its first probe.
        place = Location(position if self._locations else 0.0, call.function.run, call.unplaced)
        if not self._declared.per_location and self._locations:
            place.function = next(iter(self._locations.values())).function
        self._locations[call.site] = place
        if len(self._locations) > MAX_LOCATIONS:
            self._locations.popitem(last=False)
        return place

    def _is_own(self, call: Call, place: Location) -> bool:
        """Whether the entries at the call's location are those of its function."""
        if place.function is self._lookups.run:
            place.function = call.function.run
        if place.function == call.function.run or call.function is self._lookups:
            return True
        self._warn("a second function is called under this name, and will never be cached")
        return False

    def _next_round(self) -> None:
        self._calls = 0
        self._offers.next_round()
        self._costs.next_round()
        probes, rest = divmod(self._costs.rounds, PROBE_ROUNDS)
        if probes >= 3 and rest == 1 and (why := self._costs.why_aside(self._counts)):
            self._warn("%s", why, about="the cache is stepping aside for")

    def _warn(self, message: str, *details: object, about: str = "the operator") -> None:
        if message not in self._warnings:
            self._warnings.add(message)
            log.warning(f"{about} %s: {message}", self._declared.name, *details)

    def _decide(self, place: Location, x: Input, offer: Offer) -> Decision:
        sequence = place.sequence_of(x)
        if not self._declared.checked:
            near = bool(offer.entries)
            return Decision(sequence.path, 0, offer.fit, near, False, 0.0, 0.0, False, 0.0)
        now = self._costs.rounds
        # Calls may have gone to other clients, or past the cache.
        calls = max(now - sequence.round, place.bypassed - sequence.unseen + 1)
        if place.bypassed - sequence.unseen >= _LONG_GAP:
            sequence.path.interrupt()
        again = self._offers.told_of_iterations and sequence.round == now
        place.round = sequence.round = now
        sequence.unseen = place.bypassed
        travel = sequence.path.follow(x.encoded.key, calls)
        # A digest is no position, but an input that needs one is most often the zero at the start.
        place.search.follow(x.encoded.key * (not x.encoded.exact))
        size = 0.0  # its norm, less where most of that is background
        if offer.entries and not (offer.identical or x.encoded.exact):
            size = x.encoded.norm * share_of_cap(contrast_of_array(x.array))
        decision = self._policy.decide(
            sequence.path, now, travel, size, offer.fit, offer.identical, again, place.search.seen
        )
        place.bears_lag = decision.pooled
        if self._policy.doubt:
            self._warn("less is reused, since %s", self._policy.doubt)
        return decision

    def _keep(
        self, call: Call, returned: Any, place: Location, x: Input, offer: Offer, decision: Decision
    ) -> None:
        def input_changed() -> bool:
            now = Input.of(call, self._entries)
            return not now or now.encoded.digest != x.encoded.digest

        result = call.result(returned)
        if result is None or call.wrote_to_arguments(result[0], input_changed):
            self._warn("it has effects beyond its result, so it is not cached")
        else:
            self._keeper.keep(call, result, place, x, offer, decision)
