"""What the operators of one client share, and what a split one knows of other clients."""

import threading
from collections.abc import Hashable
from dataclasses import dataclass, field
from typing import Protocol
from weakref import WeakValueDictionary

import numpy as np

from nearhit.cache.keys.key import Sketch
from nearhit.cache.store import EntryStore

UNCHARGED = 64
"""Operators, and locations, that even a client with no memory for results may have."""


class Group(Protocol):
    """The nodes of a job. Every node makes the same calls in the same order."""

    @property
    def rank(self) -> int: ...

    @property
    def size(self) -> int: ...

    def allreduce(self, values: np.ndarray, /) -> np.ndarray:
        """The sum over nodes, with the same bits on each."""


@dataclass(frozen=True)
class Context:
    """One client's store, and the settings given to `connect`."""

    store: EntryStore
    identity: bytes  # of the job and the geometry
    tolerance: float
    sketch: Sketch  # of inputs
    gauge: Sketch  # of results; smaller, since it only measures errors
    iterations: range | None
    cost_rule: bool
    uncharged_locations: threading.Semaphore = field(
        default_factory=lambda: threading.Semaphore(UNCHARGED)
    )
    takers: WeakValueDictionary[Hashable, set[str]] = field(default_factory=WeakValueDictionary)
    """The `linear` operators that a solve has given one and the same input at a location."""
