"""What a client remembers of the calls at each location of an operator."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import compress
from typing import Any, NamedTuple

import numpy as np

from nearhit.cache.local.entry import Entry
from nearhit.cache.local.metadata import Metadata
from nearhit.cache.policy.budget import ProbeSchedule
from nearhit.cache.policy.gates import Fit
from nearhit.cache.policy.momentum import MomentumWatch
from nearhit.cache.policy.repayment import Repayment
from nearhit.cache.policy.solver_path import LineSearchWatch, SolverPath
from nearhit.cache.solve.inputs import Input

# Calls without a location may interleave several sequences of inputs.
UNPLACED_HISTORY = 32
_SAME_SEQUENCE = 0.3  # the farthest that an input may be from the last, as a share of its norm


class Offer(NamedTuple):
    """The entries near an input, and their best blend."""

    entries: list[Entry]
    described: list[Metadata]
    fit: Fit
    identical: bool
    corrects: bool = False  # whether the blend is to get the correction of `energy`
    audit_key: np.ndarray | None = None  # of that blend, where it was made only to be audited

    @property
    def used(self) -> list[Entry]:
        return list(compress(self.entries, self.fit.used))


@dataclass(slots=True)
class Answer:
    """How an input was answered in this round, so that a repeat of it gets the same bits."""

    offer: Offer | None = None  # None if it was computed and not stored
    repeats: int = 0


@dataclass(slots=True, eq=False)
class InputSequence:
    """Inputs of one scope that follow one another closely."""

    scope: bytes
    path: SolverPath = field(default_factory=SolverPath)
    repayment: Repayment = field(default_factory=Repayment)
    round: int = -1  # of its last input
    unseen: int = 0  # its location's count of bypassed calls, at that time


@dataclass(slots=True, eq=False)
class Location:
    """What this client has seen at one location, with one set of further arguments."""

    unplaced: bool  # nothing but the input tells its calls apart
    function: Callable[..., Any] | None = None  # the first that was wrapped and called here
    schedule: ProbeSchedule = field(default_factory=ProbeSchedule)
    streak: int = 0  # calls that have used the cache since the last that did not
    bypassed: int = 0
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
    watched_until: int = -1  # the last round that may show how the solver takes a stale result
    only_watched: int = -1  # the last round in which nothing else kept it from bypassing the cache
    note: int | None = None  # the id under which its history was last passed on

    sequences: list[InputSequence] = field(default_factory=list)  # the latest last
    search: LineSearchWatch = field(default_factory=LineSearchWatch)
    swings: MomentumWatch = field(default_factory=MomentumWatch)
    alone_for: int = 0  # rounds in a row whose first calls were of one sequence
    leading: InputSequence | None = None  # that sequence
    squared_step: float = 0.0  # the last that was seen
    symmetric: bool = True  # as far as its results have shown
    bears_lag: bool = False  # whether its last call had the gates for FISTA

    def sequence_of(self, x: Input) -> InputSequence:
        """The sequence that an input continues, or a new one."""
        if not self.unplaced and self.sequences and self.sequences[-1].scope == x.scope:
            return self.sequences[-1]
        reach, nearest = _SAME_SEQUENCE * x.encoded.norm, None
        for each in self.sequences:
            if each.scope == x.scope and each.path.last is not None:
                distance = float(np.linalg.norm(x.encoded.key - each.path.last))
                if distance <= reach:
                    nearest, reach = each, distance
        if nearest:
            self.sequences.remove(nearest)
        self.sequences.append(nearest or InputSequence(x.scope))
        del self.sequences[: -UNPLACED_HISTORY if self.unplaced else -1]
        return self.sequences[-1]
