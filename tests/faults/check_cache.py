"""Promises 1 to 3, checked against a history. Imports nothing of nearhit."""

import math
from collections import Counter

from tests.faults.history import Violation

DEADLINE = 5000
"""Microseconds."""
AROUND_DEADLINE = 1000
"""The recorder's clock also covers calling and returning."""
OVERDUE_SHARE = 0.01
STALL = 50_000


def check(history, figures):
    yield from _answers(history, figures)
    yield from _gated_answers(history, figures)
    yield from _times(history, figures)
    for event in history.of("load failed"):
        yield Violation("failures are misses", f"client {event.rank} raised {event.error}")
    for event in history.of("reuse"):
        figures["solver hits"] += len(event.misfits)
        if wrong := [misfit for misfit in event.misfits if misfit]:
            what = f"{len(wrong)} planes on {event.node} are not as they were computed"
            yield Violation("intact hit", f"{what}, at {event.t:.3f}")


def _answers(history, figures):
    """A producer whose history was lost with its machine is taken at its result's word."""
    puts = {tuple(put[:2]): put for event in history.of("puts") for put in event.puts}
    producers = {producer for producer, _ in puts}
    tolerances = {event.rank: event.tolerance for event in history.of("load started")}
    figures["puts"] += len(puts)
    for event in history.of("lookups"):
        for tenant, *_, answers in event.calls:
            figures["lookups"] += len(answers)
            for location, a, b, answer in answers:
                if answer is None:
                    continue
                *story, claimed, found = answer
                producer, number, its_tenant, its_location, its_a, its_b = story
                figures["hits"] += 1
                figures["hits from other clients"] += producer >> 12 != event.rank
                hit = f"client {event.rank} at {event.t:.3f} got put {producer}/{number}"
                distance = math.hypot(a - its_a, b - its_b) / math.hypot(a, b)
                if claimed != found:
                    yield Violation("intact hit", f"{hit}, damaged")
                elif producer in producers and puts.get((producer, number)) != [*story, found]:
                    yield Violation("intact hit", f"{hit}, which nobody put")
                elif its_tenant != tenant:
                    yield Violation("isolation", f"{hit} of tenant {its_tenant}, not {tenant}")
                elif its_location != location:
                    yield Violation("near hit", f"{hit} of location {its_location}, not {location}")
                elif distance > tolerances[event.rank]:
                    yield Violation("near hit", f"{hit}, whose input is {distance:.4f} away")


def _gated_answers(history, figures):
    """The function keeps distances, and its inputs have a norm of one."""
    tolerances = {event.rank: event.tolerance for event in history.of("load started")}
    for event in history.of("gated lookups"):
        for solver, *_, error in event.calls:
            figures["gated lookups"] += 1
            if error is None:
                continue
            figures["gated hits"] += 1
            if not error <= (tolerances[event.rank] if solver else 0):
                what = f"client {event.rank} at {event.t:.3f} got a result that is {error:.2g} off"
                yield Violation("near hit", f"{what}, with solver={solver!r}")


def _timed_calls(history):
    """Each call's event, its four times, and whether it had a hit."""
    for event in history.of("lookups"):
        for _, *times, answers in event.calls:
            yield event, times, any(answer[-1] for answer in answers)
    for event in history.of("gated lookups"):
        for _, *times, error in event.calls:
            yield event, times, error is not None


def _times(history, figures):
    """Time spent waiting for a core is the machine's, and is taken off a miss.

    A hit must be on time by the caller's clock. Only a wait for a core that came before the cache's
    first look at the clock or after its last excuses it, since the cache can't see those.
    """
    counts = Counter()
    stories = {(event.rank, event.whole): event.story for event in history.of("late hit")}
    for event, (whole, without_core, before, afterwards), hit in _timed_calls(history):
        own = whole - without_core
        unchecked = event.kind == "lookups"
        counts["lookup calls"] += 1
        counts["unchecked lookup calls"] += unchecked
        counts["calls over 5 ms by the wall clock"] += whole > DEADLINE
        counts["calls that waited out the deadline"] += own > 0.8 * DEADLINE
        if own > DEADLINE + AROUND_DEADLINE:
            counts["overdue calls"] += 1
            counts["overdue unchecked calls"] += unchecked
        if whole > DEADLINE + AROUND_DEADLINE and hit:
            late = whole - DEADLINE - AROUND_DEADLINE
            if late <= min(without_core, afterwards):
                counts["late hits, descheduled after the last look at the clock"] += 1
            elif late <= min(without_core, before + afterwards):
                counts["late hits, descheduled before the first look at the clock"] += 1
            else:
                what = f"client {event.rank} got a hit after {whole} µs at {event.t:.3f}"
                yield Violation("deadline", f"{what}: {stories.get((event.rank, whole))}")
        if own > STALL:
            yield Violation(
                "deadline", f"a lookup of client {event.rank} took {own} µs at {event.t:.3f}"
            )
    figures.update(counts)
    # Many gated lookups never ask the store, so the others must also keep the share by themselves.
    for which in "unchecked ", "":
        overdue, calls = counts[f"overdue {which}calls"], counts[f"{which}lookup calls"]
        if overdue > math.ceil(OVERDUE_SHARE * calls):
            yield Violation("deadline", f"{overdue} of {calls} {which}lookups took over 6 ms")
            break
