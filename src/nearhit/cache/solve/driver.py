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

from nearhit.cache.keys.key import Encoded
from nearhit.cache.local.entry import Entry
from nearhit.cache.local.metadata import Form, Metadata
from nearhit.cache.operator_entries import OperatorEntries, deadline_for
from nearhit.cache.policy.declaration import HAS_MOMENTUM, PASSED_UP, DeclarationCheck
from nearhit.cache.policy.momentum import OPENING
from nearhit.cache.policy.reuse import ReusePolicy
from nearhit.cache.solve.admission import Admission
from nearhit.cache.solve.handover import Handover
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
        gates, iterations = self._declared.gates, self._context.iterations
        self._check = DeclarationCheck(len(iterations or ())) if gates.lag else None
        self._policy = ReusePolicy(gates, iterations, check=self._check)
        self._offers = Offers(entries)
        self.keeper = Keeper(entries, self._offers, self._policy)
        self._handover = Handover(entries, self._policy)
        self.admission = Admission(
            self._context,
            self._counts,
            self._lock,
            self.keeper.abandon,
            self._warn_aside,
            gates.lag,
            OPENING if self._declared.gated else 0,
        )
        first = (iterations or range(0)).start
        self._judge = Judge(self._declared, self._policy, self.admission, self.warn, first)
        self._touching = 0.0, 0.0  # the arena's seconds that have been counted
        self._sees_repeats = False  # of an input within one iteration
        self._warnings: set[str] = set()
        if self._declared.why_exact != PASSED_UP:
            self.pass_up()

    def ask(
        self, entered: float, place: Location, request: RawInput, copy: bool, insist: bool = False
    ) -> Hit | Miss | None:
        """Look up an admitted call that began at `entered`. None if its input is not finite.

        Follow a hit with `count`, and then with the last look at the clock. With `insist`, the
        repeat of a near hit is read however late it is.
        """
        started = time.perf_counter()
        if self.admission.timed_round != self.admission.round:
            with self._lock:
                self.admission.time_round(started)
        if request.whole_identity:  # here, so that it counts as the cache's time
            request.identity = request.whole_identity()
        if (x := Input.of(request, self._entries)) is None:
            self.pass_by(place)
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

    def pass_by(self, place: Location) -> None:
        """Count an admitted call that was not looked up after all."""
        with self._lock:
            self._counts.bypassed += 1
            place.bypassed += 1

    def leave_unjudged(self, place: Location) -> None:
        """`pass_by` for an input that was computed. Its repeats must not get a near hit."""
        self.pass_by(place)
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
        """Undo a late hit. The policy still counts it as reused, which errs safely."""
        self._entries.withdraw([hit.used])
        with self._lock:
            if hit.answer and not hit.was_given:
                hit.answer.offer = None
            self.admission.withdraw(time.perf_counter() - hit.since, hit.worth)

    def _may_want(self, miss: Miss) -> bool:
        """As far as can be told before the result is known, which is taken to be as large."""
        seconds = min(miss.place.seconds, default=self._usage.recompute)
        return miss.is_audit or self._is_worth_storing(miss, miss.x.keyed.nbytes, seconds)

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
        if result and (wanted or miss.is_audit):
            examined = self.keeper.examine(miss.place, miss.x, result, miss.offer, miss.decision)
            if examined and wanted:
                self.keeper.make_room(miss.place, miss.offer, bool(miss.is_first))
                entry = self._entries.put(miss.x.scope, miss.x.encoded.key, *examined)
                stored = self.adopt(miss, entry, examined[1])
        self.end(miss, seconds, time.perf_counter() - started)
        return stored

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
        with self._lock:
            place.entries.append(entry)
            self._remember(place, x.scope, x.encoded, Offer([entry], [metadata], EXACT_FIT, True))
        return True

    def end(self, miss: Miss, seconds: float, spent: float) -> None:
        """Charge a miss, which has cost `spent` seconds since its lookup."""
        if miss.decision:
            started = time.perf_counter()
            self._handover.leave(miss.place, miss.x, miss.place.streak)
            spent += time.perf_counter() - started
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
            self._handover.next_iteration()
            self.admission.moving = self._handover.active

    def finish(self) -> None:
        """Raise if a false declaration may have sent the solve off course."""
        admission = self.admission
        counted = admission.told or len(admission.places) == 1  # or else rounds are an estimate
        check, self._check = self._check, None
        if check:
            done = admission.iteration + bool(admission.calls)
            if announced := len(self._context.iterations or ()):
                counted |= done == announced + 1  # all of them, and a call after the loop
            check.called_in = min(done, admission.round + bool(admission.calls))
            check.finish(self._declared.name, done if counted else None, admission.told)

    def report(self) -> dict[str, Any]:
        with self._lock:
            self._charge_arena()
            return self._policy.report() | self.admission.report()

    def warn(self, message: str, *details: object, about: str = "the operator") -> None:
        """Once for each message."""
        if message not in self._warnings:
            self._warnings.add(message)
            log.warning(f"{about} %s: {message}", self._declared.name, *details)

    def pass_up(self) -> None:
        self.warn(self._declared.why_exact)

    def _warn_aside(self, why: str) -> None:
        if not self._warnings & {self._declared.why_exact, HAS_MOMENTUM}:  # which have said why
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
        admission, offers, handover = self.admission, self._offers, self._handover
        now, iteration, is_shared, was_given = admission.round, admission.iteration, False, False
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
            if (stored := offers.read(x, offer, until, copy)) is None:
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
            if admission.told:
                handover.take(place, x, iteration, now, deadline)
            store = self._context.store
            searching = store.in_cluster and not handover.active
            offer = offers.find(place, x, deadline, "paying" if searching else "local")
            with self._lock:
                miss = self._judge.decide(place, x, offer)
                offer = offers.as_returned(place, offer)
                if miss.decision and miss.decision.reuse:
                    offer = offers.repaying(place, x, offer, miss.decision.gain, now)
                if doubt := self._policy.doubt:
                    self.warn("less is reused, since %s", doubt)
            reuse = miss.decision and miss.decision.reuse
            stored = offers.read(x, offer, deadline, copy) if reuse else None
            if stored is not None and searching and not store.owns(offer.entries[0]):
                is_shared, read = offer.identical, offer.used
                offer = offer._replace(entries=list(map(store.own_copy, offer.entries)))
                self.keeper.borrow(place, offer.entries[0])
            kept = offers.lasting(offer, stored) if admission.told and stored is not None else None
            with self._lock:
                answer = self._remember(place, x.scope, x.encoded, kept)
            if stored is None:
                if miss.is_audit:
                    miss.offer = offers.for_audit(x, offer, deadline)
                return miss
            handover.leave(place, x, place.streak + 1)
        form, used = offer.described[0].form, read or offer.used
        return Hit(stored, form, deadline, place, used, answer, is_first, is_shared, was_given)

    def _look_up_exactly(
        self, place: Location, x: Input, deadline: float, copy: bool, is_first: bool
    ) -> tuple[Offer, np.ndarray | None, list[Entry]]:
        """Without the gates. No such hit is audited, so there is none after a bad audit."""
        store = self._context.store
        offer = self._offers.identical(x, deadline) if self._policy.trust == 1 else NO_OFFER
        read = offer.entries
        stored = self._entries.read(read[0], deadline, copy) if read else None
        if stored is not None and not store.owns(offer.entries[0]):
            offer = offer._replace(entries=[store.own_copy(offer.entries[0])])
            self.keeper.make_room(place, NO_OFFER, is_first)
            self.keeper.borrow(place, offer.entries[0])
        return offer, stored, read
