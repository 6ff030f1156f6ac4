"""Shows an operator's inputs to the search for a faint mixture: see `mixtures`."""

import math
import threading
from collections.abc import Hashable

import numpy as np

from nearhit.cache.keys.mixtures import AcrossLocations


class AllPlanes:
    """The inputs of all of a client's gated operators, since each plane may have its own."""

    def __init__(self) -> None:
        self.names: set[str] = set()
        self.mixtures, self.lock = AcrossLocations(), threading.Lock()


class Planes:
    """One operator's. They are mixed among themselves too, as others may keep another pace."""

    def __init__(self, name: str, gated: bool, client: AllPlanes) -> None:
        self._name, self._gated, self._client, self._own = name, gated, client, AcrossLocations()
        if gated:
            client.names.add(name)

    def are_shared(self) -> bool:
        return self._gated and len(self._client.names) > 1

    def add(self, site: Hashable, arrays: list[np.ndarray], now: int, iteration: int) -> None:
        """Hold the operator's lock. `now` is its round."""
        self._own.add(site, arrays, now)
        self.share(site, arrays, iteration)

    def share(self, site: Hashable, arrays: list[np.ndarray], iteration: int) -> None:
        if self.are_shared():
            with self._client.lock:
                self._client.mixtures.add((self._name, site), arrays, iteration)

    def measure(self) -> None:
        self._own.measure()
        self._client.mixtures.measure()

    def norm_for(self, arrays: list[np.ndarray], norm: float) -> float:
        shared = self._client.mixtures.norm_for(arrays, norm) if self.are_shared() else math.inf
        return min(self._own.norm_for(arrays, norm), shared)
