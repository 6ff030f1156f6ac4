"""The engine's `Backend` on one node's cores."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from weakref import WeakSet

import numpy as np

from nearhit.backends.cpu import lanczos
from nearhit.backends.cpu.fista import Fista
from nearhit.backends.cpu.incremental import Incremental
from nearhit.backends.cpu.misses import Misses
from nearhit.backends.cpu.offloaded import Offloaded
from nearhit.backends.cpu.passes import Cached, Exact, Stepper
from nearhit.backends.host.backend import HostBackend
from nearhit.engine.backend import Step
from nearhit.once import cached_property
from nearhit.team.stacks import Stack


class CpuBackend(HostBackend):
    """It steps the host's arrays where they are."""

    steps_on_host = True

    def close(self) -> None:
        self._couriers.shutdown(cancel_futures=True)
        super().close()

    def arrays(self) -> dict[str, np.ndarray]:
        for fista in self._solves:
            fista.catch_up()
        return super().arrays()

    def sample(self, heights: dict[int, np.ndarray]) -> Iterator[np.ndarray]:
        for fista in self._solves:
            fista.catch_up()
        return super().sample(heights)

    def exact(self, solve: int, step: Step) -> Exact:
        return Exact(self._stepper(solve, step), self.store.is_on_disk and len(self.states) == 1)

    def incremental(self, solve: int, step: Step, stiff: int) -> Incremental:
        return Incremental(self._stepper(solve, step), stiff)

    def offloaded(self, solve: int, step: Step) -> Offloaded:
        budget, solves = self.store.budget, len(self.states)
        stepper = self._stepper(solve, step)
        return Offloaded(stepper, budget.streams // solves, budget.stack // solves)

    def cached(self, solve: int, step: Step) -> Cached:
        budget, solves = self.store.budget, len(self.states)
        stepper = self._stepper(solve, step)
        return Cached(stepper, budget.streams // solves, budget.stack, self._seed)

    def measure_norm(self) -> float:
        def normal(volume: np.ndarray) -> Stack:
            misses = Misses(self.local, self.planes)
            return misses.stack(lambda rows: volume[rows], lambda rows: [volume[rows]])

        room = [self.states[0].ahead, self.states[0].volume]
        return lanczos.measure_norm(self.local, self.data_term, normal, room)

    def _stepper(self, solve: int, step: Step) -> Stepper:
        fista = Fista(self.local, self.states[solve], *step)
        self._solves.add(fista)
        return Stepper(self.local, self.planes, fista, self.data_term, self._couriers, solve > 0)

    @cached_property
    def _solves(self) -> WeakSet[Fista]:
        return WeakSet()

    @cached_property
    def _couriers(self) -> ThreadPoolExecutor:
        """They wait for the neighbours' rows."""
        return ThreadPoolExecutor(2, "halo")
