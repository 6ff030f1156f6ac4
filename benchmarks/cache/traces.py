"""Sequences of lookups, and the most hits that any eviction policy could get on them.

A trace is a list of iterations. Each is a list of (location, version): a location's input moves out
of tolerance whenever its version changes.
"""

import heapq
from collections.abc import Callable

import numpy as np

Trace = list[list[tuple[int, int]]]


def _still(orders: list[np.ndarray]) -> Trace:
    return [[(location, 0) for location in order.tolist()] for order in orders]


def cyclic(count: int, iterations: int, random: np.random.Generator) -> Trace:
    return _still([np.arange(count)] * iterations)


def shuffled(count: int, iterations: int, random: np.random.Generator) -> Trace:
    """Every location once in an iteration, in a new order each time."""
    return _still([random.permutation(count) for _ in range(iterations)])


def replaced(count: int, iterations: int, random: np.random.Generator) -> Trace:
    """Half way, the whole working set changes."""
    return _still([np.arange(count) + count * (2 * i >= iterations) for i in range(iterations)])


def half_replaced(count: int, iterations: int, random: np.random.Generator) -> Trace:
    """Half way, a random half of the working set changes."""
    later = np.arange(count) + count * (random.random(count) < 0.5)
    return _still([later if 2 * i >= iterations else np.arange(count) for i in range(iterations)])


def skewed(count: int, iterations: int, random: np.random.Generator) -> Trace:
    """A cycle in which every location comes up once, and as many again by Zipf's law."""
    weights = np.arange(1, count + 1) ** -0.8
    order = np.append(np.arange(count), random.choice(count, count, p=weights / weights.sum()))
    return _still([random.permutation(order)] * iterations)


def drifting(count: int, iterations: int, random: np.random.Generator) -> Trace:
    """A cycle whose inputs stay within tolerance for between 1 and 30 iterations."""
    lives, phases = 30 ** random.random(count), random.random(count)
    return [list(enumerate((i / lives + phases).astype(int).tolist())) for i in range(iterations)]


TRACES: list[Callable[[int, int, np.random.Generator], Trace]] = [
    cyclic,
    shuffled,
    replaced,
    half_replaced,
    skewed,
    drifting,
]


def optimal_hits(trace: Trace, room: int) -> int:
    """Belady's rule, with the choice not to admit: keep what will be needed soonest."""
    uses = [use for iteration in trace for use in iteration]
    following, seen = [0] * len(uses), {}
    for time in reversed(range(len(uses))):
        following[time] = seen.get(uses[time], len(uses) + time)
        seen[uses[time]] = time
    hits, awaited, furthest = 0, set[int](), list[int]()
    for time, then in enumerate(following):
        hits += time in awaited
        awaited.discard(time)
        awaited.add(then)
        heapq.heappush(furthest, -then)
        while len(awaited) > room:
            awaited.discard(-heapq.heappop(furthest))
    return hits
