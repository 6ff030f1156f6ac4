"""What a client remembers of the calls at each location of a wrapped function."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import numpy as np

from nearhit.cache.keys.key import Encoded
from nearhit.cache.local.entry import Entry
from nearhit.cache.operator_entries import OperatorEntries
from nearhit.cache.policy.solver_path import LineSearchWatch, SolverPath
from nearhit.cache.wrap.calls import Call

MAX_LOCATIONS = 1 << 15
# Calls without a location may interleave several sequences of inputs.
UNPLACED_HISTORY = 32
_SAME_SEQUENCE = 0.3  # the farthest that an input may be from the last, as a share of its norm


class Input(NamedTuple):
    """A call's input as the cache sees it."""

    scope: bytes
    encoded: Encoded
    array: np.ndarray

    @property
    def asked(self) -> tuple[object, ...]:
        """What two calls share if they ask for the very same thing."""
        return self.encoded.digest, self.scope, self.encoded.radius, self.encoded.key.tobytes()

    @classmethod
    def of(cls, call: Call, entries: OperatorEntries) -> "Input | None":
        """None if the input is not finite."""
        array, encoded, identity = call.encode(entries.context.sketch, entries.context.tolerance)
        if encoded is None:
            return None
        shaped = call.inputs[0] if len(call.inputs) == 1 else array
        return cls(entries.scope(shaped, call.location, encoded.exact, *identity), encoded, array)


@dataclass(slots=True, eq=False)
class InputSequence:
    """Inputs of one scope that follow one another closely."""

    scope: bytes
    path: SolverPath = field(default_factory=SolverPath)
    round: int = -1  # of its last input
    unseen: int = 0  # its location's count of bypassed calls, at that time


@dataclass(slots=True, eq=False)
class Location:
    """What this client has seen at one location, with one set of further arguments."""

    position: float  # for `CostModel.allows`
    function: Callable[..., Any]  # the first that was called here
    unplaced: bool  # nothing but the input tells its calls apart
    entries: deque[Entry] = field(default_factory=deque)  # that this client made
    sequences: list[InputSequence] = field(default_factory=list)  # the latest last
    search: LineSearchWatch = field(default_factory=LineSearchWatch)
    seconds: float = 0.0  # of its last computation
    round: int = 0  # the last in which it used the cache
    symmetric: bool = True  # as far as its results have shown
    bears_lag: bool = False  # whether its last call had the gates for FISTA
    wanting: bool = False  # whether this client's own entries failed its last new input
    bypassed: int = 0
    streak: int = 0  # calls that have used the cache since the last that did not

    @property
    def corrects_energy(self) -> bool:
        """Whether blends must suit a line search, as they must until a declaration is believed."""
        return self.symmetric and not self.bears_lag

    def sequence_of(self, x: Input) -> InputSequence:
        """The sequence that an input continues, or a new one."""
        reach, nearest = _SAME_SEQUENCE * x.encoded.norm, None
        for each in self.sequences:
            if each.scope == x.scope and each.path.last is not None:
                distance = np.linalg.norm(x.encoded.key - each.path.last) if self.unplaced else 0.0
                if distance <= reach:
                    nearest, reach = each, float(distance)
        if nearest:
            self.sequences.remove(nearest)
        self.sequences.append(nearest or InputSequence(x.scope))
        del self.sequences[: -UNPLACED_HISTORY if self.unplaced else -1]
        return self.sequences[-1]
