"""What one node keeps of one solve through a split operator: its rows of the latest results."""

import time
from collections import deque

import numpy as np

from nearhit.cache.local.entry import DEADLINE, Entry, StoreUsage
from nearhit.cache.native._vectors import gram
from nearhit.cache.policy import energy
from nearhit.cache.policy.gates import Fit, fit_blend
from nearhit.cache.policy.watch import Track
from nearhit.cache.store import EntryStore

_LEAST_CHARGE = 1 << 16  # bytes for a copy of an answer


class Place:
    """One location. All nodes have the same slots, although a node may have lost an entry."""

    def __init__(self, store: EntryStore, scope: bytes, depth: int) -> None:
        self.track = Track()
        self.digest = b""  # of this node's rows of the last input, where only identical ones hit
        self._store, self._scope, self._depth = store, scope, depth
        self._usage = StoreUsage(publish=False)
        self._slots: deque[tuple[np.ndarray, Entry | None]] = deque()  # the latest first
        self.among = np.full((depth, depth), np.nan)
        """For `energy`: this node's share of the slots' inputs times their results."""

    def products(self, key: np.ndarray) -> list[list[float]]:
        """This node's share of the inner products of a key and the stored ones."""
        unused = [0 * key] * (self._depth - len(self._slots))
        return gram([key, *[stored for stored, _ in self._slots], *unused])

    def across(self, x: np.ndarray | None) -> np.ndarray:
        """This node's share of an input times each slot's result. NaN where that is not known."""
        products = np.full(self._depth, np.nan)
        for slot, (_, entry) in enumerate(self._slots if x is not None else ()):
            if entry and x is not None and (pinned := self._store.pin(entry)) is not None:
                products[slot] = energy.product(x, pinned.view(x.dtype))
        return products

    def fit(self, products: np.ndarray, radius: float) -> Fit | None:
        """The blend of the latest results whose keys are within the radius, if there are any."""
        squares = products[0, 0] - 2 * products[0, 1:] + products.diagonal()[1:]
        count = int(np.cumprod(np.abs(squares[: len(self._slots)]) ** 0.5 <= radius).sum())
        return fit_blend(products[: count + 1, : count + 1].tolist()) if count else None

    def read(self, fit: Fit, out: np.ndarray) -> bool:
        """Whether `out` holds the verified blend, in time."""
        entries = [entry for _, entry in self._slots][: len(fit.weights)]
        held = [entry for entry in entries if entry and entry.stored]
        deadline = time.monotonic() + DEADLINE
        return len(held) == len(entries) and (
            not out.size or self._store.blend(held, fit.weights, out, deadline, self._usage)
        )

    def keep(
        self, key: np.ndarray, x: np.ndarray | None, result: np.ndarray, across: np.ndarray
    ) -> None:
        self.release(self._depth - 1)
        entry = self._store.put(self._scope, key, np.ascontiguousarray(result), usage=self._usage)
        self._slots.appendleft((key.copy(), entry))
        self.among[1:, 1:] = self.among[:-1, :-1]
        self.among[0] = self.among[:, 0] = (
            np.nan if x is None else energy.product(x, result),
            *across[:-1],
        )

    def release(self, kept: int = 0) -> None:
        while len(self._slots) > kept:
            if entry := self._slots.pop()[1]:
                self._store.supersede(entry)


class Stream:
    """One of the solves that run in lockstep."""

    def __init__(self, store: EntryStore, places: list[Place]) -> None:
        self.places, self._store = places, store
        self.calls = 0
        self.modes: tuple[object, ...] | None = None  # PyTorch's, under which results were made
        self.answers: dict[bytes, np.ndarray | None] = {}
        """For each call of this iteration a copy of its answer, or None if that was exact."""
        self._charged = 0

    @property
    def has_approximated(self) -> bool:
        return self._charged > 0

    def has_room_for(self, out: np.ndarray) -> bool:
        """For a copy. The first of an iteration is free."""
        return not self._charged or self._store.room_for_records >= max(out.nbytes, _LEAST_CHARGE)

    def remember(self, name: bytes, out: np.ndarray | None) -> None:
        self.answers[name] = None if out is None else out.copy()
        if out is not None:
            size = max(out.nbytes, _LEAST_CHARGE) if self._charged else 1
            self._charged += size
            self._store.charge(size)

    def next_iteration(self) -> None:
        self.answers.clear()
        self._store.charge(-self._charged)
        self._charged = 0

    def interrupt(self) -> None:
        for place in self.places:
            place.track.interrupt()
            place.release()
