"""`Operator.wrap`: the reuse policy and the cost model around a user's function."""

import functools
import logging
import math
import time
from collections import OrderedDict, deque
from collections.abc import Callable, Hashable
from dataclasses import dataclass, field
from itertools import compress
from typing import Any, NamedTuple

import numpy as np

from nearhit.cache import values
from nearhit.cache.calls import Call, Function
from nearhit.cache.local.entry import Entry
from nearhit.cache.local.metadata import Form, Metadata, read_metadata
from nearhit.cache.operator_entries import OperatorEntries, deadline_for
from nearhit.cache.policy import energy
from nearhit.cache.policy.contrast import contrast_of_array, share_of_cap
from nearhit.cache.policy.costs import PROBE_ROUNDS
from nearhit.cache.policy.declaration import DeclarationCheck
from nearhit.cache.policy.gates import CAUTIOUS, Fit, compare_results, fit_blends, inner_products
from nearhit.cache.policy.key import ROUNDING, Encoded, as_floats
from nearhit.cache.policy.reuse import AUDIT_SHARE, Decision, ReusePolicy
from nearhit.cache.policy.scope import digest
from nearhit.cache.policy.settling import SettlingWatch
from nearhit.cache.policy.solver_path import LineSearchWatch, SolverPath

log = logging.getLogger("nearhit.cache")

_SETTLING_CALLS = 2  # these also pay, once, for connections and first use of memory
_MAX_LOCATIONS = 1 << 15
# Calls without a location may interleave several sequences of inputs.
_UNPLACED_HISTORY = 32
_LONG_GAP = 4  # bypassed calls, whose mean step would make the next look like a sharp bend
_SAME_SEQUENCE = 0.3  # the farthest that an input may be from the last, as a share of its norm
_BLENDABLE = frozenset(np.dtype(code).str for code in "fdFD")
_ONLY = np.zeros(1, int)  # the policy works on arrays of locations, and a call has one
_SMALL_PAYLOAD = 4096  # bytes that an answer may keep alive outside the store
_MOST_REPEATS = round(1 / AUDIT_SHARE)  # of an answer, before the policy is asked again
# The fits of no entry, and of one whose input is the same.
_NO_FIT = fit_blends(np.zeros((1, 2, 2)), 0.0, linear=False)
_EXACT_FIT = fit_blends(np.ones((1, 2, 2)), 0.0, linear=False)


@dataclass(slots=True, eq=False)
class _Sequence:
    """Inputs of one scope that follow one another closely."""

    scope: bytes
    path: SolverPath = field(default_factory=lambda: SolverPath(1))
    round: int = -1  # of its last input
    unseen: int = 0  # its location's count of bypassed calls, at that time


@dataclass(slots=True, eq=False)
class _Location:
    """What this client has seen at one location, with one set of further arguments."""

    position: float  # for `CostModel.allows`
    function: Callable[..., Any]  # the first that was called here
    unplaced: bool  # nothing but the input tells its calls apart
    entries: deque[Entry] = field(default_factory=deque)  # that this client made
    sequences: list[_Sequence] = field(default_factory=list)  # the latest last
    search: LineSearchWatch = field(default_factory=LineSearchWatch)
    seconds: float = 0.0  # of its last computation
    round: int = 0  # the last in which it used the cache
    symmetric: bool = True  # as far as its results have shown
    bypassed: int = 0
    streak: int = 0  # calls that have used the cache since the last that did not


class _Input(NamedTuple):
    """A call's input as the cache sees it."""

    scope: bytes
    encoded: Encoded
    array: np.ndarray

    @property
    def asked(self) -> tuple[object, ...]:
        """What two calls share if they ask for the very same thing."""
        return self.encoded.digest, self.scope, self.encoded.radius, self.encoded.key.tobytes()


class _Offer(NamedTuple):
    """The entries near an input, and their best blend."""

    entries: list[Entry]
    described: list[Metadata]
    fit: Fit
    identical: bool


@dataclass(slots=True)
class _Answer:
    """The entries that give the result for one input, bit for bit."""

    asked: tuple[object, ...]
    offer: _Offer
    repeats: int = 0


def _length(key: np.ndarray) -> np.ndarray:
    return np.array([math.sqrt(energy.product(key, key))])


def _are_alike(x: np.ndarray, y: np.ndarray) -> bool:
    """Whether a symmetric operator could make `y` from `x`."""
    return (x.size, x.dtype.kind) == (y.size, y.dtype.kind) and y.dtype.str in _BLENDABLE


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
        self._depth = (
            max(self._declared.gates.depth, CAUTIOUS.depth) if self._declared.linear else 1
        )
        self._locations: OrderedDict[Hashable, _Location] = OrderedDict()
        self._answers: dict[_Location, _Answer] = {}  # to the last calls, in this iteration
        self._told_of_iterations = False
        self._idle_iterations = 0  # without a call
        self._calls = 0  # in this round
        self._warnings: set[str] = set()

    def wrap(self, function: Callable[..., Any], copy: bool) -> Callable[..., Any]:
        described = Function(function, self._declared.name)

        @functools.wraps(function, updated=())
        def reusing(*args: Any, **kwargs: Any) -> Any:
            return self._call(time.monotonic(), Call(described, args, kwargs), copy)

        del reusing.__wrapped__  # its signature is not the function's
        return reusing

    def next_iteration(self) -> None:
        with self._lock:
            self._told_of_iterations = True
            if self._calls:
                self._next_round()
            else:
                self._idle_iterations += 1
                self._costs.skip_round()

    def finish(self) -> None:
        """Raise if a false declaration may have sent the solve off course."""
        done = self._costs.rounds + self._idle_iterations + bool(self._calls)
        counted = self._told_of_iterations or len(self._locations) == 1  # and not just estimated
        check, self._check = self._check, None
        if check:
            check.finish(self._declared.name, done if counted else None)

    def report(self) -> dict[str, Any]:
        with self._lock:
            return self._policy.report() | self._costs.report(self._counts)

    def _call(self, entered: float, call: Call, copy: bool) -> Any:
        started, counts = time.perf_counter(), self._counts
        with self._lock:
            costs, place = self._costs, self._locations.get(call.site)
            expected = place is not None or not costs.rounds
            if not self._told_of_iterations:
                self._guess_round(place)
            self._calls += 1
            place = place or self._new_location(call)
            if not costs.settled and self._settling.has_settled(
                place, call.inputs[0], costs.rounds
            ):
                costs.settle()
            allowed = costs.allows(place.position) and self._is_own(call, place)
        deadline = deadline_for(entered, call.inputs, len(call.inputs) > 1) if allowed else 0.0
        x = self._encode(call) if allowed else None
        if x is None:
            returned = call.compute()
            if type(returned[0]) is not np.ndarray or returned[0].dtype.kind not in "fc":
                call.result(returned[0])  # refuses the same results as when the cache is in use
            with self._lock:
                counts.bypassed += 1
                place.bypassed += 1
                place.streak = 0
                self._answers.pop(place, None)
                costs.record(time.perf_counter() - started, None)
            return values.private(returned) if call.out is None else returned[0]

        offer = self._repeated(place, x)
        stored = self._read(call, place, x, offer, deadline, copy) if offer else None
        if offer is None or stored is None:
            # A location that was elsewhere last round has newer entries there than here.
            offer = self._find(x, deadline, moved=self._costs.rounds - place.round > 1)
            with self._lock:
                decision = self._decide(place, x, offer)
            if decision.reuse[0]:
                stored = self._read(call, place, x, offer, deadline, copy)
            self._remember(place, x, None if stored is None else offer)
        with self._lock:
            counts.lookups += 1
            place.streak += 1
            counts.near += bool(offer.entries)
            warming = expected and place.streak <= self._depth
            if offer.entries or not warming:
                costs.record_nearness(bool(offer.entries))
        if stored is not None:
            result = call.deliver(stored, offer.described[0].form)
            used = compress(offer.entries, offer.fit.used[0].tolist())
            remote = any(entry.node != self._context.store.node for entry in used)
            worth = place.seconds or self._costs.recompute or offer.entries[0].cost
            with self._lock:
                counts.hits_remote += remote
                counts.hits_local += not remote
                self._costs.record(worth, time.perf_counter() - started, saved=worth)
            return result

        before = time.perf_counter()
        returned = call.compute()
        place.seconds = seconds = time.perf_counter() - before
        self._costs.record_recompute(seconds)
        self._keep(call, call.result(returned[0]), place, x, offer, decision)
        result = values.private(returned) if call.out is None else returned[0]
        with self._lock:
            spent = time.perf_counter() - started - seconds
            if counts.lookups <= _SETTLING_CALLS:
                spent = min(spent, seconds)
            self._costs.record(seconds, spent, 0.0, warming)
        return result

    def _guess_round(self, place: _Location | None) -> None:
        """Count the rounds of a caller who doesn't."""
        if place and self._calls >= min(len(self._locations), _MAX_LOCATIONS // 8):
            self._next_round()

    def _new_location(self, call: Call) -> _Location:
        position = int.from_bytes(digest(*call.site)[:4], "little") / 2**32
        # A solve with one location must not wait for its first probe.
        place = _Location(position if self._locations else 0.0, call.function.run, call.unplaced)
        if not self._declared.per_location and self._locations:
            place.function = next(iter(self._locations.values())).function
        self._locations[call.site] = place
        if len(self._locations) > _MAX_LOCATIONS:
            self._locations.popitem(last=False)
        return place

    def _is_own(self, call: Call, place: _Location) -> bool:
        """Whether the entries at the call's location are those of its function."""
        if place.function == call.function.run:
            return True
        self._warn("a second function is called under this name, and will never be cached")
        return False

    def _next_round(self) -> None:
        self._calls, self._answers = 0, {}
        self._costs.next_round()
        probes, rest = divmod(self._costs.rounds, PROBE_ROUNDS)
        if probes >= 3 and rest == 1 and (why := self._costs.why_aside(self._counts)):
            self._warn("%s", why, about="the cache is stepping aside for")

    def _warn(self, message: str, *details: object, about: str = "the operator") -> None:
        if message not in self._warnings:
            self._warnings.add(message)
            log.warning(f"{about} %s: {message}", self._declared.name, *details)

    def _encode(self, call: Call) -> _Input | None:
        """None if the input is not finite."""
        sketch = self._context.sketch
        array, encoded, identity = call.encode(sketch, self._context.tolerance)
        if encoded is None:
            return None
        scope = self._entries.scope(array, call.location, encoded.exact, *identity)
        return _Input(scope, encoded, array)

    def _repeated(self, place: _Location, x: _Input) -> _Offer | None:
        """How the last call was answered, if it was in this iteration and had the same input.

        Such a call is no step of the solver's, and the solver expects the same answer.
        """
        answer = self._answers.get(place)
        if not answer or answer.asked != x.asked or answer.repeats >= _MOST_REPEATS:
            return None
        answer.repeats += 1
        return answer.offer

    def _remember(self, place: _Location, x: _Input, offer: _Offer | None) -> None:
        self._answers.pop(place, None)
        if offer and self._told_of_iterations and len(self._answers) < _MAX_LOCATIONS:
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

    def _find(self, x: _Input, deadline: float, moved: bool) -> _Offer:
        store, (key, norm, radius, exact, _) = self._context.store, x.encoded

        def within(radius: float) -> list[Entry]:
            usage = self._entries.usage
            return store.find(x.scope, key, radius, self._depth, deadline, usage, "paying")

        entries = within(radius)
        if moved and entries and entries[0].node == store.node:
            # Other clients are asked only for what this one lacks: here, something nearer.
            distance = float(np.linalg.norm(key - entries[0].key))
            nearer = within(0.99 * distance) if distance > ROUNDING * norm else []
            entries = [*nearer, *entries][: self._depth]
        if not entries:
            return _Offer([], [], _NO_FIT._replace(norm=_length(key)), False)
        described = [read_metadata(entry.metadata) for entry in entries]
        same = [
            i
            for i, entry in enumerate(entries)
            if exact
            or (entry.key_bytes == key.tobytes() and described[i].input_digest == x.encoded.digest)
        ]
        if same:
            fit = _EXACT_FIT._replace(norm=_length(key))
            return _Offer([entries[same[0]]], [described[same[0]]], fit, True)
        blendable = (
            self._declared.linear
            and len({(metadata.dtype, metadata.shape, metadata.form) for metadata in described})
            == 1
            and described[0].dtype in _BLENDABLE
        )
        keys = [entry.key for entry in entries]
        fit = fit_blends(inner_products(key[None], np.array([keys])), radius, blendable)
        return _Offer(entries, described, fit, False)

    def _sequence(self, place: _Location, x: _Input) -> _Sequence:
        """The sequence that an input continues, or a new one."""
        reach = _SAME_SEQUENCE * x.encoded.norm if place.unplaced else math.inf
        nearest = None
        for each in place.sequences:
            if each.scope == x.scope and each.path.last is not None:
                distance = np.linalg.norm(x.encoded.key - each.path.last[0])
                if distance <= reach:
                    nearest, reach = each, float(distance)
        if nearest:
            place.sequences.remove(nearest)
        place.sequences.append(nearest or _Sequence(x.scope))
        del place.sequences[: -_UNPLACED_HISTORY if place.unplaced else -1]
        return place.sequences[-1]

    def _decide(self, place: _Location, x: _Input, offer: _Offer) -> Decision:
        sequence = self._sequence(place, x)
        now = self._costs.rounds
        # Calls may have gone to other clients, or past the cache.
        calls = max(now - sequence.round, place.bypassed - sequence.unseen + 1)
        if place.bypassed - sequence.unseen >= _LONG_GAP:
            sequence.path.interrupt()
        again = self._told_of_iterations and sequence.round == now
        place.round = sequence.round = now
        sequence.unseen = place.bypassed
        travel = sequence.path.follow(x.encoded.key[None], calls)
        # A digest is no position, but an input that needs one is most often the zero at the start.
        place.search.follow(x.encoded.key * (not x.encoded.exact))
        size = np.zeros(1)  # its norm, less where most of that is background
        if offer.entries and not (offer.identical or x.encoded.exact):
            size[0] = x.encoded.norm * share_of_cap(contrast_of_array(x.array))
        decision = self._policy.decide(
            sequence.path, now, travel, size, offer.fit, offer.identical, again, place.search.seen
        )
        if self._policy.doubt:
            self._warn("less is reused, since %s", self._policy.doubt)
        return decision

    def _read(
        self, call: Call, place: _Location, x: _Input, offer: _Offer, deadline: float, copy: bool
    ) -> np.ndarray | None:
        store, usage, used = self._context.store, self._entries.usage, offer.fit.used[0].tolist()
        entries = list(compress(offer.entries, used))
        weights = list(compress(offer.fit.weights[0].tolist(), used))
        products = [(each.input_digest, each.products) for each in compress(offer.described, used)]
        corrected = place.symmetric and not offer.identical and any(each for _, each in products)
        whole = weights == [1.0]
        # A tensor can't be read-only. What is only copied on to `out` need not be copied twice.
        tensors = any(part.kind == "tensor" for part in offer.described[0].form.parts)
        copy = (copy and call.out is None) or tensors or corrected or not whole
        out = self._entries.space_for(entries[0], copy)
        if corrected:
            given, blend_energy = values.joined(call.inputs), energy.blend_energy(products, weights)
            if not (math.isfinite(blend_energy) and _are_alike(given, out)):
                return None
        if whole:
            good = store.read(entries[0], out, deadline, usage=usage)
        else:
            good = store.blend(entries, weights, out, deadline, usage=usage)
        good = good and self._entries.in_time(entries[:1], deadline)
        if good and corrected:
            norm = x.encoded.norm if given is x.array else math.sqrt(energy.product(given, given))
            energy.correct(out, given, norm, blend_energy)
        return None if not good else out if copy else values.read_only(out)

    def _products(
        self, call: Call, place: _Location, x: _Input, y: np.ndarray, key: np.ndarray, offer: _Offer
    ) -> energy.Products:
        """What `energy` needs of a new result `y`, whose key is `key`."""
        declared, store = self._declared, self._context.store
        if declared.gates.lag or x.encoded.exact or not (declared.linear and place.symmetric):
            return ()
        given = values.joined(call.inputs)
        if not _are_alike(given, y):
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

    def _keep(
        self,
        call: Call,
        result: tuple[list[np.ndarray], Form] | None,
        place: _Location,
        x: _Input,
        offer: _Offer,
        decision: Decision,
    ) -> None:
        """Store a computed result, and learn from how wrong the offer would have been."""

        def input_changed() -> bool:
            return not (now := self._encode(call)) or now.encoded.digest != x.encoded.digest

        if result is None or call.wrote_to_arguments(result[0], input_changed):
            self._warn("it has effects beyond its result, so it is not cached")
            return
        arrays, form = result
        y = values.joined(arrays)
        numbers = y if y.dtype == arrays[0].dtype else np.concatenate(list(map(as_floats, arrays)))
        result_key, size = self._context.gauge.of(numbers)
        if math.isfinite(size):
            self._learn(call.location, offer, decision, result_key, x.encoded.exact)
        elif not np.isfinite(numbers).all():
            return
        products = self._products(call, place, x, y, result_key, offer)
        with self._lock:
            full = len(place.entries) >= (_UNPLACED_HISTORY if place.unplaced else self._depth)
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
            self._remember(place, x, _Offer([entry], [metadata], _EXACT_FIT, True))

    def _learn(
        self, location: Hashable, offer: _Offer, decision: Decision, key: np.ndarray, exact: bool
    ) -> None:
        # Results that were stored with `put` have no key, and teach nothing.
        unknown = np.full_like(key, np.nan).tobytes()
        keys = b"".join(metadata.result_key or unknown for metadata in offer.described) or unknown
        stored = np.frombuffer(keys, np.float32).reshape(1, -1, len(key))
        squares = compare_results(key[None], stored, offer.fit.weights, offer.fit.nearest)
        if exact:  # the norm of a digest says nothing of the operator's
            decision = decision._replace(fit=offer.fit._replace(norm=np.zeros(1)))
        with self._lock:
            self._policy.learn(decision, _ONLY, squares, [location])
