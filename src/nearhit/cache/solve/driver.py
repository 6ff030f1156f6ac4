"""The gated lookup and put of one operator.

A call that `Admission` lets through is keyed once, in `ask`. That ends in a hit, or in a miss,
which the caller hands back to `tell` with the result that it has computed.
"""

import logging
import math
import time
from dataclasses import dataclass
from typing import Any

import numpy as np

from nearhit.cache import values
from nearhit.cache.keys.key import Encoded, as_floats, distance
from nearhit.cache.local.entry import Entry
from nearhit.cache.local.metadata import Form, Metadata
from nearhit.cache.operator_entries import OperatorEntries, deadline_for
from nearhit.cache.policy.declaration import BAD_AUDIT, PASSED_UP
from nearhit.cache.solve.admission import Admission
from nearhit.cache.solve.inputs import Input, RawInput
from nearhit.cache.solve.judge import Judge, Miss
from nearhit.cache.solve.keeping import Keeper, Result
from nearhit.cache.solve.locations import Answer, Location, Offer
from nearhit.cache.solve.offers import EXACT_FIT, NO_OFFER, Offers

log = logging.getLogger("nearhit.cache")

_ALWAYS_STORED = 64 << 10  # bytes
# A result is dear to store if it is so large, and was computed at over so many bytes a second.
_LARGE, _DEAR = 1 << 20, 5e8
_CHEAP = 3e7  # bytes a second, below which storing takes about 1% of the time


@dataclass(slots=True)
class Hit:
    """A verified result, and what it takes to withdraw it should the last look find it late."""

    stored: np.ndarray
    form: Form
    due: float
    place: Location
    used: list[Entry]
    answer: Answer | None
    is_first: bool | None = None  # as in `Miss`
    is_shared: bool = False  # whether it is another client's result for the same input
    was_given: bool = False  # whether it repeats a near hit of this iteration
    worth: float = 0.0
    since: float = 0.0  # by `perf_counter`: its time from then on has yet to be counted


class Driver:
    """Answers one operator's calls in a solve. Threads may share it."""

    def __init__(self, entries: OperatorEntries) -> None:
        self._entries, self._declared, self._counts = entries, entries.declared, entries.counts
        self._context, self._lock, self._usage = entries.context, entries.lock, entries.usage
        self._offers = Offers(entries)
        self.keeper = Keeper(entries, self._offers)
        self.admission = Admission(
            self._context, self._counts, self._lock, self.keeper.abandon, self._warn_aside
        )
        self._judge = Judge(self._declared, self._context.iterations, self.admission, self.warn)
        self._touching = 0.0, 0.0  # the arena's seconds that have been counted
        self._sees_repeats = False  # of an input within one iteration
        self._warnings: set[str] = set()
        if self._declared.why_exact != PASSED_UP:
            self.pass_up()

    def ask(
        self, entered: float, place: Location, request: RawInput, copy: bool, insist: bool = False
    ) -> Hit | Miss | None:
        """Look up an admitted call that began at `entered`. None if its input gets no key.

        Follow a hit with `count`, and then with the last look at the clock. With `insist`, the
        repeat of a near hit is read however late it is.
        """
        started = time.perf_counter()
        if self.admission.timed_round != self.admission.round:
            with self._lock:
                self.admission.time_round(started)
        if request.whole_identity:  # here, so that it counts as the cache's time
            request.identity = request.whole_identity()
        if (x := Input.in_time(request, self._entries)) is None:
            self.pass_by()
            return None
        outcome = self._look_up(place, x, deadline_for(entered), copy, insist)
        place.iteration = self.admission.iteration
        place.streak += place.unjudged != self.admission.round
        if isinstance(outcome, Hit):
            outcome.since = started
            return outcome
        if self._may_want(outcome):
            outcome.x.digest()  # now, since the function may change its input
        with self._lock:
            self._counts.lookups += 1
            self._counts.near += bool(outcome.offer.entries)
        outcome.spent = time.perf_counter() - started
        return outcome

    def pass_by(self) -> None:
        """Count an admitted call that was not looked up after all."""
        with self._lock:
            self._counts.bypassed += 1

    def leave_unjudged(self, place: Location) -> None:
        """`pass_by` for an input that was computed. Its repeats must not get a near hit."""
        self.pass_by()
        if self.admission.told:
            place.unjudged = self.admission.round

    def count(self, hit: Hit) -> None:
        """Count a hit that is ready to be returned."""
        place, counts = hit.place, self._counts
        del hit.stored  # letting go of it may run Python, so that can't wait for the last look
        worth = min(place.seconds) if place.seconds else self._usage.recompute or hit.used[0].cost
        with self._lock:
            counts.lookups += 1
            counts.near += 1
            self._entries.count_hits([hit.used])
            started, hit.since, hit.worth = hit.since, time.perf_counter(), worth
            if hit.is_first is None and hit.is_shared:
                self.admission.record_shared(place, hit.since - started, worth)
            elif hit.is_first is None:
                self.admission.record(place, worth, hit.since - started, worth)
            else:
                self.admission.record_exact(place, hit.is_first, worth, hit.since - started, worth)

    def withdraw(self, hit: Hit) -> None:
        """Undo a late hit. Its track still counts it as reused, which errs safely."""
        self._entries.withdraw([hit.used])
        with self._lock:
            if hit.answer and not hit.was_given:
                hit.answer.offer = None
            self.admission.withdraw(time.perf_counter() - hit.since, hit.worth)

    def _may_want(self, miss: Miss) -> bool:
        """As far as can be told before the result is known, which is taken to be as large."""
        seconds = min(miss.place.seconds, default=self._usage.recompute)
        return miss.audited is not None or self._is_worth_storing(
            miss, miss.x.keyed.nbytes, seconds
        )

    def wants(self, miss: Miss, size: int, seconds: float) -> bool:
        """Whether a result of `size` bytes, which took `seconds`, is to be stored."""
        return miss.x.has_digest and self._is_worth_storing(miss, size, seconds)

    def _is_worth_storing(self, miss: Miss, size: int, seconds: float) -> bool:
        """Until a location's steps are short enough for reuse, only its keys are followed."""
        if not self._context.cost_rule or size <= _ALWAYS_STORED or miss.place.schedule.paying:
            return True
        if miss.place.repeats:
            return True
        if size >= _LARGE and size > _DEAR * seconds > 0:
            return bool(miss.promising and miss.followed and self.admission.can_afford_more)
        if miss.promising is None:  # its first call, which others may repeat
            return self._sees_repeats or not size > _CHEAP * seconds > 0
        return miss.promising

    def tell(self, miss: Miss, result: Result | None, seconds: float, timed: bool = True) -> bool:
        """Take in a miss's result, which took `seconds`. True if it was stored.

        Unless `timed`, those are the mean for a batch of results.
        """
        started, stored = time.perf_counter(), False
        self.time(miss, seconds, timed)
        wanted = result and self.wants(miss, sum([y.nbytes for y in result[0]]), seconds)
        examined = (
            self.examine(miss, result) if result and (wanted or miss.audited is not None) else None
        )
        if examined and wanted:
            self.keeper.make_room(miss.place, miss.offer, bool(miss.is_first))
            entry = self._entries.put(miss.x.scope, miss.x.encoded.key, *examined)
            stored = self.adopt(miss, entry, examined[1])
        self.end(miss, seconds, time.perf_counter() - started)
        return stored

    def examine(self, miss: Miss, result: Result) -> tuple[np.ndarray, Metadata] | None:
        """Complete any audit. Returns what to store, if it is finite."""
        (arrays, form), audits = result, self._judge.audits
        key, size = self._gauged(arrays)
        if not (math.isfinite(size) or all(np.isfinite(y).all() for y in arrays)):
            return None
        if miss.audited is not None:
            where = self.admission.iteration, miss.x.request.location
            with self._lock:
                audits.judge(distance(key, miss.audited), size, miss.offer.identical, where)
            if audits.alarms:
                self.warn(BAD_AUDIT)
        y = values.joined(arrays)
        return y, Metadata(y.dtype.str, y.shape, miss.x.digest(), form)

    def _gauged(self, arrays: list[np.ndarray]) -> tuple[np.ndarray, float]:
        """The key and the norm of a result."""
        numbers = [as_floats(values.in_memory_order(y)) for y in arrays]
        return self._context.gauge.of(numbers[0] if len(numbers) == 1 else np.concatenate(numbers))

    def time(self, miss: Miss, seconds: float, timed: bool) -> None:
        """Learn what results take to compute. A first call may also have made plans."""
        if seconds and timed:
            miss.place.seconds = (*miss.place.seconds[-1:], seconds)
        if seconds:
            known = self._usage.recompute or seconds
            self._usage.recompute = known + (seconds - known) * (0.1 if timed else 1.0)

    def adopt(self, miss: Miss, entry: Entry | None, metadata: Metadata) -> bool:
        """Make a newly stored entry the location's latest. False if the store refused it."""
        if entry is None:
            return False
        place, x = miss.place, miss.x
        self._context.store.show_neighbours(entry)
        if self._declared.gated and miss.is_first is None:
            self._offers.note_products(place, x, entry)
        with self._lock:
            place.entries.append(entry)
            self._remember(place, x.scope, x.encoded, Offer([entry], [metadata], EXACT_FIT, True))
        return True

    def end(self, miss: Miss, seconds: float, spent: float) -> None:
        """Charge a miss, which has cost `spent` seconds since its lookup."""
        work = self._usage.recompute if not miss.place.seconds else seconds
        with self._lock:
            spent = max(miss.spent + spent - self._charge_arena(), 0.0)
            if miss.is_first is None:
                self.admission.record(miss.place, work, spent, 0.0, miss.promising is False)
            else:
                self.admission.record_exact(miss.place, miss.is_first, work, spent, 0.0)

    def next_iteration(self) -> None:
        with self._lock:
            self._charge_arena()
            self.admission.next_iteration()

    def finish(self) -> None:
        """Raise, once, if a false declaration may have sent the solve off course."""
        admission = self.admission
        is_counted = admission.told or len(admission.places) == 1  # or rounds are an estimate
        self._judge.ending.check(admission.last_called + 1 if is_counted else None)

    def report(self) -> dict[str, Any]:
        with self._lock:
            self._charge_arena()
            return self._judge.audits.report() | self.admission.report()

    def warn(self, message: str, *details: object, about: str = "the operator") -> None:
        """Once for each message."""
        if message not in self._warnings:
            self._warnings.add(message)
            log.warning(f"{about} %s: {message}", self._declared.name, *details)

    def pass_up(self) -> None:
        self.warn(self._declared.why_exact)

    def _warn_aside(self, why: str) -> None:
        if self._declared.why_exact not in self._warnings:  # which has said why
            self.warn("%s", why, about="the cache is stepping aside for")

    def _charge_arena(self) -> float:
        """Count the time that new memory has taken, and return the part that puts waited for."""
        last, self._touching = self._touching, (self._usage.touching, self._usage.touching_in_puts)
        self.admission.invest(self._touching[0] - last[0])
        return self._touching[1] - last[1]

    def _remember(
        self, place: Location, scope: bytes, encoded: Encoded, offer: Offer | None
    ) -> Answer | None:
        """Hold the lock. Unless iterations are marked, a second call begins the next one."""
        if not self.admission.told:
            return None
        return self._offers.remember(place, scope, encoded, offer, self.admission.round)

    def _look_up(
        self, place: Location, x: Input, deadline: float, copy: bool, insist: bool
    ) -> Hit | Miss:
        admission, offers = self.admission, self._offers
        now, is_shared, was_given = admission.round, False, False
        read: list[Entry] = []  # before this client's copies have taken their place
        place.size = x.keyed.nbytes
        with self._lock:
            answer = offers.repeated(place, x, now)
            is_first = not place.answers if place.unjudged == now else None
        if answer:
            self._sees_repeats = True
            if (offer := answer.offer) is None:
                return Miss(place, x, promising=True, is_first=is_first)
            was_given = not offer.identical and self._context.store.repeatable.hold(offer.used)
            until = math.inf if was_given and insist else deadline
            if (stored := offers.read(offer, until, copy)) is None:
                if not (was_given and time.monotonic() > until):
                    answer.offer = None
                return Miss(place, x, offer, promising=True, is_first=is_first)
            is_first = False if offer.identical and not place.unplaced else is_first
        elif is_first is not None:
            offer, stored, read = self._look_up_exactly(place, x, deadline, copy, is_first)
            with self._lock:
                answer = self._remember(
                    place, x.scope, x.encoded, None if stored is None else offer
                )
            if stored is None:
                return Miss(place, x, promising=True, is_first=is_first)
        else:
            store = self._context.store
            offer = offers.find(place, x, deadline, "paying" if store.in_cluster else "local")
            with self._lock:
                miss, reuse = self._judge.decide(place, x, offer)
                is_audit = reuse and self._declared.checked and self._judge.audits.is_due()
                if reuse and not (is_audit or offer.identical):
                    place.track.count_hit()
            if reuse and self._declared.gated and not offer.identical:
                offer = offers.corrected(place, x, offer)
            stored = offers.read(offer, deadline, copy) if reuse else None
            if is_audit and stored is not None:
                store.withdraw(offer.used[:1])
                result = values.rebuilt(stored, offer.described[0].form)
                miss.audited, stored = self._gauged(values.take_apart(result, "")[0])[0], None
            if stored is not None and not store.owns(offer.entries[0]):
                is_shared, read = offer.identical, offer.used
                offer = offer._replace(entries=list(map(store.own_copy, offer.entries)))
                self.keeper.borrow(place, offer.entries[0])
            kept = offers.lasting(offer, stored) if admission.told and stored is not None else None
            with self._lock:
                answer = self._remember(place, x.scope, x.encoded, kept)
            if stored is None:
                return miss
        form, used = offer.described[0].form, read or offer.used
        return Hit(stored, form, deadline, place, used, answer, is_first, is_shared, was_given)

    def _look_up_exactly(
        self, place: Location, x: Input, deadline: float, copy: bool, is_first: bool
    ) -> tuple[Offer, np.ndarray | None, list[Entry]]:
        """Without the gates. No such hit is audited, so there is none after a bad audit."""
        store = self._context.store
        offer = NO_OFFER if self._judge.audits.alarms else self._offers.identical(x, deadline)
        read = offer.entries
        stored = self._entries.read(read[0], deadline, copy) if read else None
        if stored is not None and not store.owns(offer.entries[0]):
            offer = offer._replace(entries=[store.own_copy(offer.entries[0])])
            self.keeper.make_room(place, NO_OFFER, is_first)
            self.keeper.borrow(place, offer.entries[0])
        return offer, stored, read
