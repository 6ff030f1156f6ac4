"""What the operators of one client share."""

import threading
from dataclasses import dataclass, field
from functools import partial

from nearhit.cache.keys.key import Sketch
from nearhit.cache.keys.planes import Survey
from nearhit.cache.policy.gates import Gates
from nearhit.cache.store import EntryStore

UNCHARGED = 64
"""Operators, and locations, that even a client with no memory for results may have."""


@dataclass(frozen=True)
class Context:
    """One client's store, and the settings given to `connect`."""

    store: EntryStore
    identity: bytes  # of the job and the geometry
    tolerance: float
    sketch: Sketch  # of inputs
    gauge: Sketch  # of results; smaller, since it only measures errors
    gates: Gates | None  # of the operators that are declared to be FISTA's
    iterations: range | None
    cost_rule: bool
    uncharged_locations: threading.Semaphore = field(
        default_factory=lambda: threading.Semaphore(UNCHARGED)
    )
    survey: Survey = field(init=False)

    def __post_init__(self) -> None:
        object.__setattr__(self, "survey", Survey(partial(_pay, self.store)))


def _pay(store: EntryStore, size: int) -> bool:
    if has_room := size <= max(store.room_for_records, 0):
        store.charge(size)
    return has_room
