"""`Operator.wrap`: the gates, the closed loop and the cost rule around a user's function."""

from __future__ import annotations

import functools
import inspect
import logging
import math
import time
from collections import OrderedDict, deque
from collections.abc import Callable, Hashable
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np

from nearhit.cache.costs import STINT, CostRule
from nearhit.cache.course import Course, follow
from nearhit.cache.entry import Entry
from nearhit.cache.gates import Fit, fit_blends, inner_products, squared_errors
from nearhit.cache.key import ROUNDING, Encoded
from nearhit.cache.note import read_note
from nearhit.cache.scope import digest
from nearhit.cache.store import DEADLINE
from nearhit.errors import NearhitError

if TYPE_CHECKING:
    from nearhit.cache.operator import Operator

log = logging.getLogger("nearhit.cache")

_GRACE = 0.02
_SETTLING_CALLS = 2  # these also pay, once, for connections and first use of memory
_MAX_LOCATIONS = 1 << 15
# Calls without a location may interleave several sequences of inputs.
_UNPLACED_HISTORY = 32
_BLENDABLE = frozenset(np.dtype(code).str for code in "fdFD")


class _Trail:
    """What this client has seen at one location."""

    __slots__ = (
        "entries",
        "gain",
        "heading",
        "history",
        "keys",
        "location",
        "lot",
        "seconds",
        "seen",
    )

    def __init__(self, location: Hashable, depth: int) -> None:
        self.location = location
        self.lot = int.from_bytes(digest(location)[:4], "little") / 2**32
        self.history = _UNPLACED_HISTORY if location is None else depth
        self.keys: deque[np.ndarray] = deque(maxlen=self.history)
        self.heading: np.ndarray | None = None
        self.entries: deque[Entry] = deque()
        self.gain: float | None = None
        self.seconds = 0.0  # of its last computation
        self.seen = 0  # the last round in which it used the cache


class _Offer(NamedTuple):
    """Entries that could stand in for an input."""

    entries: list[Entry]
    weights: np.ndarray
    fit: Fit


class Reuser:
    """The state that the wrapped functions of one operator share."""

    def __init__(self, operator: Operator) -> None:
        self._operator = operator
        self._context = context = operator.context
        self._lock = operator.lock
        self._course = Course(context.gates, context.iterations)
        self._costs = CostRule(_GRACE if context.cost_rule else math.inf, context.iterations)
        self._trails: OrderedDict[Hashable, _Trail] = OrderedDict()
        self._norm = 0.0  # the most that the operator has been seen to amplify anything
        self._typical_gain: float | None = None
        self._told_of_iterations = False
        self._said_why = False
        self._calls = 0  # in this round, like the sums below
        self._steps = 0
        self._squares = np.zeros(3)  # of the step, the progress and the input

    def wrap(self, function: Callable[..., np.ndarray]) -> Callable[..., np.ndarray]:
        compute = _with_location(function)

        @functools.wraps(function)
        def reusing(x: Any, location: Hashable = None, scale: float | None = None) -> np.ndarray:
            return self._call(compute, x, location, scale)

        del reusing.__wrapped__  # its signature is not the function's
        return reusing

    def next_iteration(self) -> None:
        with self._lock:
            self._told_of_iterations = True
            if self._calls:
                self._next_round()

    def report(self) -> dict[str, Any]:
        with self._lock:
            return self._course.report() | {
                "seconds_saved": self._costs.saved,
                "seconds_spent": self._costs.spent,
                "stepped_aside": self._why_aside(),
            }

    def _call(
        self, compute: Callable[..., Any], x: Any, location: Hashable, scale: float | None
    ) -> Any:
        started = time.perf_counter()
        operator, tally = self._operator, self._operator.tally
        with self._lock:
            expected = location in self._trails or not self._costs.rounds
            trail = self._trail(location)
            warming = expected and len(trail.entries) <= operator.linear
            allowed = self._costs.allows(trail.lot)
        found = operator.encode(np.asarray(x), location, scale) if allowed else None
        if found is None:
            y = compute(x, location)
            with self._lock:
                tally.bypassed += 1
                self._costs.record(time.perf_counter() - started, None)
            return y

        scope, encoded = found
        deadline = time.monotonic() + DEADLINE
        # A location that was elsewhere last round has newer entries there than here.
        offer = self._find(scope, encoded, deadline, self._costs.rounds - trail.seen > 1)
        with self._lock:
            tally.lookups += 1
            tally.near += offer is not None
            self._follow(trail, encoded)
            passed, audited = self._admit(trail, offer) if offer else (False, False)
        if offer and passed and not audited and (y := self._read(offer, deadline)) is not None:
            remote = any(entry.node != self._context.store.node for entry in offer.entries)
            worth = trail.seconds or operator.traits.cost or offer.entries[0].cost
            with self._lock:
                tally.hits_remote += remote
                tally.hits_local += not remote
                self._costs.record(worth, time.perf_counter() - started, saved=worth)
            return y

        before = time.perf_counter()
        y = compute(x, location)
        trail.seconds = seconds = time.perf_counter() - before
        if not isinstance(y, np.ndarray | np.generic):
            raise NearhitError(f"{operator.name} must return one NumPy array, not {type(y)}")
        operator.traits.cost += (seconds - operator.traits.cost) * (
            0.1 if operator.traits.cost else 1.0
        )
        self._keep(trail, scope, encoded, np.asarray(y), offer, audited)
        with self._lock:
            spent = time.perf_counter() - started - seconds
            if tally.lookups <= _SETTLING_CALLS:
                spent = min(spent, seconds)
            self._costs.record(seconds, spent, 0.0, warming)
        return y

    def _trail(self, location: Hashable) -> _Trail:
        """The location's trail. Also counts the call, and the rounds of a caller who doesn't."""
        known = min(max(len(self._trails), 1), _MAX_LOCATIONS // 8)
        if self._calls >= known and not self._told_of_iterations and location in self._trails:
            self._next_round()
        self._calls += 1
        trail = self._trails.get(location)
        if trail is None:
            trail = self._trails[location] = _Trail(location, self._context.gates.depth)
            if len(self._trails) == 1:
                trail.lot = 0.0  # a solve with one location must not wait for its first probe
            elif len(self._trails) > _MAX_LOCATIONS:
                self._trails.popitem(last=False)
        return trail

    def _next_round(self) -> None:
        if self._steps:
            self._course.advance(self._costs.rounds + 1, *np.sqrt(self._squares / self._steps))
        self._calls = self._steps = 0
        self._squares[:] = 0
        self._costs.next_round()
        if not self._said_why and self._costs.rounds > 3 * STINT and (why := self._why_aside()):
            self._said_why = True
            log.warning("the cache is stepping aside for %s: %s", self._operator.name, why)

    def _why_aside(self) -> str | None:
        tally = self._operator.tally
        return self._costs.why_aside(tally.lookups, tally.near, tally.hits)

    def _follow(self, trail: _Trail, x: Encoded) -> None:
        """Add this input's distance from the location's last ones to the solver's step."""
        if x.exact:
            return
        # One fold of the key is enough for a mean over locations.
        gauge = self._context.gauge.size
        key = x.key[:gauge] * math.sqrt(len(x.key) / gauge)
        rounds = self._costs.rounds - trail.seen
        if trail.keys:
            changes = (key - np.array(trail.keys, float)) / max(rounds, 1)
            change = changes[(changes * changes).sum(1).argmin(), None]
            trail.heading, step, progress = follow(change, trail.heading)
            # A location that jumps beyond the tolerance is never reused, so its path is no warning.
            if step <= x.radius**2:
                self._squares += (step, progress, x.norm**2)
                self._steps += 1
        trail.keys.append(key)
        trail.seen = self._costs.rounds

    def _find(self, scope: bytes, x: Encoded, deadline: float, moved: bool) -> _Offer | None:
        operator = self._operator
        limit = self._context.gates.depth if operator.linear else 1

        def within(radius: float) -> list[Entry]:
            store = self._context.store
            return store.find(scope, x.key, radius, limit, deadline, operator.traits, "paying")

        entries = within(x.radius)
        if moved and entries and entries[0].node == self._context.store.node:
            # Other clients are asked only for what this one lacks: here, something nearer.
            distance = float(np.linalg.norm(x.key - entries[0].key))
            nearer = within(0.99 * distance) if distance > ROUNDING * x.norm else []
            entries = [*nearer, *entries][:limit]
        if not entries:
            return None
        notes = [read_note(entry.note) for entry in entries]
        blendable = (
            operator.linear
            and notes[0].dtype in _BLENDABLE
            and len({(note.dtype, note.shape) for note in notes}) == 1
        )
        gram = inner_products(x.key[None], np.array([[entry.key for entry in entries]]))
        fit = fit_blends(gram, x.radius, blendable)
        used = [entry for entry, use in zip(entries, fit.used[0], strict=True) if use]
        return _Offer(used, fit.weights[fit.used], fit) if used else None

    def _admit(self, trail: _Trail, offer: _Offer) -> tuple[bool, bool]:
        measured = self._typical_gain if trail.gain is None else trail.gain
        gain = measured / self._norm if measured is not None and self._norm else 1.0
        passed, audited = self._course.admit(offer.fit, np.array([gain]))
        return bool(passed[0]), bool(audited[0])

    def _read(self, offer: _Offer, deadline: float) -> np.ndarray | None:
        store, traits = self._context.store, self._operator.traits
        out = read_note(offer.entries[0].note).empty()
        if offer.weights.tolist() == [1.0]:
            good = store.read(offer.entries[0], out, deadline, traits=traits)
        else:
            good = store.blend(offer.entries, offer.weights, out, deadline, traits=traits)
        return out if good else None

    def _keep(
        self,
        trail: _Trail,
        scope: bytes,
        x: Encoded,
        y: np.ndarray,
        offer: _Offer | None,
        audited: bool,
    ) -> None:
        """Store a computed result, and learn from how wrong the offer would have been."""
        result_key, size = self._context.gauge.of(y)
        if not math.isfinite(size) and not np.isfinite(y).all():
            return
        measurable = not x.exact and math.isfinite(size)
        error = self._error(offer, result_key) if offer and measurable else None
        with self._lock:
            if measurable:
                self._norm = max(self._norm, size / x.norm)
            if offer and error is not None:
                self._learn(trail, offer.fit, error)
                if audited:
                    self._course.audited(trail.location, error, size, self._norm)
            oldest = trail.entries.popleft() if len(trail.entries) >= trail.history else None
        if oldest:
            self._context.store.supersede(oldest)
        if entry := self._operator.store(scope, x, y, result_key.tobytes()):
            trail.entries.append(entry)

    def _error(self, offer: _Offer, result_key: np.ndarray) -> float | None:
        keys = [read_note(entry.note).result_key for entry in offer.entries]
        if not all(keys):
            return None
        stored = np.frombuffer(b"".join(keys), np.float32).reshape(1, len(keys), -1)
        return math.sqrt(squared_errors(result_key[None], stored, offer.weights[None])[0])

    def _learn(self, trail: _Trail, fit: Fit, error: float) -> None:
        residual = float(fit.residual[0])
        if residual > 10 * ROUNDING * fit.norm[0]:
            trail.gain = gain = error / residual
            self._norm = max(self._norm, gain)
            # For locations never computed here: it leans to the worst that has been seen lately.
            self._typical_gain = max(gain, 0.9 * (self._typical_gain or 0.0) + 0.1 * gain)


def _with_location(function: Callable[..., Any]) -> Callable[[Any, Hashable], Any]:
    """`function` as one of an input and a location, whether or not it wants the location."""
    try:
        parameters = inspect.signature(function).parameters
    except ValueError:  # compiled functions need not have a signature
        return lambda x, location: function(x)
    if "location" in parameters:
        return lambda x, location: function(x, location=location)
    positional = (inspect.Parameter.POSITIONAL_ONLY, inspect.Parameter.POSITIONAL_OR_KEYWORD)
    if sum(p.kind in positional and p.default is p.empty for p in parameters.values()) == 2:
        return function
    return lambda x, location: function(x)
