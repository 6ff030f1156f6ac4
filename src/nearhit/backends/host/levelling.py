"""The passes that fit a finished volume's `Levels`. They leave the solver's state as it is."""

import threading
from functools import partial

import numpy as np

from nearhit.backends.host.backend import HostBackend
from nearhit.backends.host.measuring import each_plane_of
from nearhit.cache.local.codes import Codes
from nearhit.engine.problem import Problem
from nearhit.lamino.solver.levels import Knots, Levels, fit_field, share_to_remove
from nearhit.parallel import parallel_map, split, threads_of
from nearhit.spans import length

_LEAST_ITERATIONS = 20  # before that, the mass is still swinging


def fit_levels(backend: HostBackend, problem: Problem, volume: np.ndarray) -> Levels | None:
    """Collective. A few planes tell whether the floor has added mass, before all are used."""
    if not problem.nonnegative or problem.iterations < _LEAST_ITERATIONS:
        return None
    with backend.timer.timed("levels"):
        passes = _Passes(backend)
        knots, every = passes.knots, np.arange(backend.geometry.planes)
        data = passes.sums_of_data_term()
        gradient = passes.normal_of_volume(volume, every[: knots.first_planes]) - data
        if not (share := share_to_remove(excess := knots.excess(gradient, data))):
            return Levels(knots, None, excess)
        gradient += passes.normal_of_volume(volume, every[knots.first_planes :])
        field = fit_field(passes.normal_of_field, gradient, backend.geometry.wide)
        return Levels(knots, share * field, excess)


class _Passes:
    """Each is collective, and gives the same sums about the knots on any number of nodes."""

    def __init__(self, backend: HostBackend) -> None:
        self._backend, self.knots = backend, Knots(backend.geometry)
        self._gridder = backend.gridder(backend.planes.operator)
        self._lock = threading.Lock()

    def sums_of_data_term(self) -> np.ndarray:
        local, data_term = self._backend.local, self._backend.data_term
        total = np.zeros(self.knots.shape)

        def sums_of(first: int, rows: slice) -> np.ndarray:
            sums = np.zeros(self.knots.shape)
            for y in range(first + rows.start, first + rows.stop):
                self.knots.add_row(sums, data_term[y], local.rows.start + y)
            return sums

        for cut in local.stream(local.cuts, lambda cut: [data_term[cut]]):
            parts = split(length(cut), min(length(cut), threads_of(local.pool)))
            total += sum(parallel_map(partial(sums_of, cut.start), parts, local.pool))
        return self._agreed(total)

    def normal_of_volume(self, volume: np.ndarray, planes: np.ndarray) -> np.ndarray:
        """The share of these planes in the normal operator on the volume."""
        total = np.zeros(self.knots.shape)
        project = self._backend.projector(self._backend.planes.operator)

        def work(plane: int, codes: Codes) -> None:
            self._add(total, plane, project(plane, codes))

        each_plane_of(self._backend, volume, planes, work)
        return self._agreed(total)

    def normal_of_field(self, field: np.ndarray) -> np.ndarray:
        total, planes = np.zeros(self.knots.shape), self._backend.planes

        def work(plane: int) -> None:
            self._add(total, plane, self._gridder.project(plane, self.knots.plane_of(field, plane)))

        owners = self._backend.local.partition.owner_of(np.arange(self.knots.smooth_planes))
        planes.exchange.each(owners, work)
        return self._agreed(total)

    def _add(self, total: np.ndarray, plane: int, spectrum: np.ndarray) -> None:
        self._backend.team.check()
        n = self._backend.geometry.n
        self._gridder.backproject(plane, spectrum, values := np.empty((n, 2, n), np.float32))
        sums = self.knots.sums_of_plane(values, plane)
        with self._lock:
            total += sums

    def _agreed(self, total: np.ndarray) -> np.ndarray:
        """Doubles add floats all but exactly, so rounding them hides the order of the terms."""
        return self._backend.team.allreduce(total).astype(np.float32).astype(np.float64)
