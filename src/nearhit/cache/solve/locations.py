"""What a client remembers of the calls at each location of an operator."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import compress
from typing import Any, NamedTuple

from nearhit.cache.local.entry import Entry
from nearhit.cache.local.metadata import Metadata
from nearhit.cache.policy.budget import ProbeSchedule
from nearhit.cache.policy.gates import Fit
from nearhit.cache.policy.watch import Track

# Calls without a location may interleave several sequences of inputs.
UNPLACED_HISTORY = 32


class Offer(NamedTuple):
    """The entries near an input, and their best blend."""

    entries: list[Entry]
    described: list[Metadata]
    fit: Fit
    identical: bool

    @property
    def used(self) -> list[Entry]:
        return list(compress(self.entries, self.fit.weights))


@dataclass(slots=True)
class Answer:
    """How an input was answered in this round, so that a repeat of it gets the same bits."""

    offer: Offer | None = None  # None if it was computed and not stored
    repeats: int = 0


@dataclass(slots=True, eq=False)
class Location:
    """What this client has seen at one location, with one set of further arguments."""

    unplaced: bool  # nothing but the input tells its calls apart
    function: Callable[..., Any] | None = None  # the first that was wrapped and called here
    schedule: ProbeSchedule = field(default_factory=ProbeSchedule)
    streak: int = 0  # calls that have used the cache since the last that did not
    waited: int = 0  # iterations in which the gates have not seen it, since they last did
    repeats: bool = False  # whether its inputs are expected to come again within this round
    unjudged: int = -1  # the last round in which it used the cache for those alone
    iteration: int = -1  # of its last call
    since: int = 0  # the iteration in which it was first seen
    round: int = -1  # of the last that used the cache
    size: int = 0  # bytes of its last input that used the cache
    seconds: tuple[float, ...] = ()  # of its last two computations

    entries: deque[Entry] = field(default_factory=deque)  # its latest results, oldest first
    answers: dict[tuple[bytes, bytes, float], Answer] = field(default_factory=dict)
    answered: int = -1  # the round of those
    approximated: int = -1  # the last round in which one was not exact
    products: dict[tuple[int, int], float] = field(default_factory=dict)
    """For `energy`, by the ids of two entries: the later one's input times the other's result."""
    scope: bytes = b""  # of its last input
    track: Track = field(default_factory=Track)
