"""What every backend offers to the set-up, the saves, the previews and the output."""

import os
from collections.abc import Callable, Iterator
from functools import partial
from typing import Protocol

import numpy as np

from nearhit.backends.host.binding import own_cores
from nearhit.backends.host.hardware import Hardware
from nearhit.backends.host.node_planes import NodePlanes
from nearhit.backends.host.node_rows import NodeRows
from nearhit.backends.host.state import State, Volume
from nearhit.cache.local.codes import Codes
from nearhit.engine.backend import Backend, Start
from nearhit.engine.partition import Partition
from nearhit.engine.phases import PhaseTimer
from nearhit.engine.problem import Problem
from nearhit.engine.store import BandStore
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.operators.planes import Planes
from nearhit.lamino.operators.spectra import to_spectra
from nearhit.parallel import PhasedPool, bind_thread, parallel_map
from nearhit.spans import batches, length, shifted
from nearhit.team.base import Team

_START_BLOCK = 1 << 18  # voxels, of which a thread holds a few copies


class Gridder(Protocol):
    """Those methods of `Planes`, on arrays of the host. For any thread."""

    def project(self, p: int, plane: np.ndarray, /) -> np.ndarray: ...

    def backproject(self, p: int, spectrum: np.ndarray, out: np.ndarray, /) -> None: ...


class HostBackend(Backend):
    """The host's side of a `Backend`, to which each kind adds its passes.

    It keeps its arrays in `store`. Making it is collective, and it must be closed.
    `seed` is that of the cache's keys.
    """

    data_term: np.ndarray
    """This node's `[y, z, x]` rows."""
    states: list[State]

    def __init__(
        self,
        geometry: Geometry,
        team: Team,
        store: BandStore,
        hardware: Hardware,
        seed: int = 0,
    ) -> None:
        self.geometry, self.team, self.store, self._seed = geometry, team, store, seed
        self.cores, self.timer = hardware.cores[team.rank], PhaseTimer()
        self._is_limited, budget = hardware.is_limited, store.budget
        together = hardware.one_host and not (budget.wide or budget).window
        self._allowed, voxels = os.sched_getaffinity(0), geometry.n**2 * geometry.nz
        self._own = own_cores(hardware.cores, team.rank, self._allowed, voxels) if together else []
        pool = PhasedPool(1, "solver", self._own)
        partition = Partition.of(geometry, team.size)
        self.local = NodeRows(geometry, partition, team, store, pool, self.timer)
        may_share = together and not (hardware.is_limited or hardware.sockets_only)
        self.planes = NodePlanes(self.local, pool, hardware, may_share, not self.steps_on_host)
        self._shape = length(self.local.rows), geometry.nz, geometry.n
        self._follow_budget()
        self.use_threads(budget.threads.setup)
        bind_thread(self._own or self._allowed)

    def close(self) -> None:
        bind_thread(self._allowed)
        for pool in self.planes.pool, self.local.pool:
            pool.shutdown(cancel_futures=True)
        self.planes.exchange.close()

    @property
    def lipschitz(self) -> float:
        return self.planes.operator.lipschitz

    @property
    def volumes(self) -> list[Volume]:
        """The results. A filtered backprojection has no solve, and is held as the data term."""
        return [state.volume for state in self.states] or [Volume(self.data_term)]

    @property
    def notice(self) -> str:
        """What the user should know about how it has solved, if anything."""
        return ""

    def suited(self, problem: Problem) -> Problem:
        """Collective. The same problem, but exact if the cache would slow this backend down."""
        return problem

    def arrays(self) -> dict[str, np.ndarray]:
        """The states by name, as a save reads them and a load writes them."""
        return {name: array for state in self.states for name, array in state.arrays.items()}

    def note_load(self) -> None:
        """The caller has overwritten `arrays` or the data term."""

    def peek(self, rows: list[int], heights: np.ndarray) -> Iterator[np.ndarray]:
        """Some lines of the first volume's rows, for any thread. A step may be changing them."""
        for row in rows:
            volume = self.states[0].volume
            with self.store.pager.using([volume.values[row]]):
                lines = volume.floats((row, heights))
            yield lines

    def gridder(self, operator: Planes) -> Gridder:
        """What does that operator's work in the set-up."""
        return operator

    def spectra_maker(self) -> Callable[[np.ndarray, np.ndarray], object]:
        """What does `to_spectra`, given padded projections and their place. For any thread."""
        return partial(to_spectra, self.geometry)

    def projector(self, operator: Planes) -> Callable[[int, Codes], np.ndarray]:
        """What does that operator's `project` on a plane's codes. For any thread."""
        return lambda p, codes: operator.project(p, codes.reader())

    def make_kernels(self) -> None:
        """Collective. Unless they have been made."""
        self.planes.make_kernels()

    def use_threads(self, threads: int) -> None:
        """For other work on whole planes than an iteration's, alike on every node."""
        self._is_prepared = False
        self.planes.use_threads(threads)

    def allocate(self, solves: int, narrow: bool) -> None:
        self.planes.narrow_kernels = narrow
        if not narrow:
            self._take_wide_budget()
        self.data_term = self._new_data_term()
        self.states = [self._new_state(number, narrow) for number in range(solves)]

    def prepare(self, cached: bool) -> None:
        """The set-up's planes and scratch make way for the entries."""
        if not self._is_prepared:
            self.make_kernels()
            if cached:
                self.release()
            if self._is_limited or self.store.budget.arrays is not None:
                self.planes.pool.renew()
            self.use_threads(self.store.budget.threads.planes)
            self._is_prepared = True

    def release(self) -> None:
        self.planes.stacks.release()

    def widen(self) -> None:
        room, self.planes.narrow_kernels, self._is_prepared = self.store.budget.data, False, False
        self.planes.drop_kernels()
        self._take_wide_budget()
        if self.store.budget.data < min(room, self.data_term.nbytes):
            held, self.data_term = self.data_term, self._new_data_term()
            self.local.each_tile(np.copyto, None, [self.data_term, held])
            del held
        self.states = [self._widened(state, number) for number, state in enumerate(self.states)]

    def reset(self, start: Start | None) -> None:
        def clear(*parts: np.ndarray) -> None:
            for part in parts:
                part[...] = 0

        self.local.each_tile(clear, None, list(self.arrays().values()))
        if start is not None:
            with self.timer.timed("initial"):
                self._copy_in(start)

    def _copy_in(self, start: Start) -> None:
        """In blocks of many rows and few slices, since files hold a volume slice by slice."""
        local, (_, nz, n) = self.local, self._shape
        lines = int(_START_BLOCK / start.read_per_voxel) // n

        def copy(block: tuple[slice, slice]) -> None:
            local.check()
            values = start(shifted(block[0], local.rows.start), block[1])
            for state in self.states:
                state.begin_at(block, values)

        arrays = list(self.arrays().values())
        for cut in local.stream(local.cuts, lambda cut: [array[cut] for array in arrays]):
            blocks = [
                (shifted(rows, cut.start), slices)
                for rows in batches(length(cut), lines // 2)
                for slices in batches(nz, lines // length(rows))
            ]
            parallel_map(copy, blocks, local.pool)

    def _new_data_term(self) -> np.ndarray:
        return self.store.array("data", self._shape, np.float32)

    def _new_state(self, number: int, narrow: bool) -> State:
        return State(self._shape, narrow, self.store.array, str(number))

    def _widened(self, narrow: State, number: int) -> State:
        """The first rows of both are in memory. So they come last, and take each other's place."""
        local, pager = self.local, self.store.pager
        pager.uncharge(*narrow.arrays.values())
        wide = self._new_state(number, False)
        for rows in local.stream(local.cuts[::-1], lambda cut: narrow.views(cut) + wide.views(cut)):
            parallel_map(partial(wide.widen, narrow), range(rows.start, rows.stop), local.pool)
            pager.discard(*narrow.views(rows))
        return wide

    def _take_wide_budget(self) -> None:
        """If the store has one to go over to. Nothing may be using the bands."""
        if self.store.budget.wide:
            self.store.widen()
            if self.local.pool is not self.planes.pool:
                self.local.pool.shutdown()
            self._is_prepared = False
            self._follow_budget()

    def _follow_budget(self) -> None:
        """Where rows and planes may have as many threads, they share them, and planes go first."""
        threads, pool = self.store.budget.threads, self.planes.pool
        if len(set(threads)) > 1:
            pool = PhasedPool(min(self.cores, threads.rows), "rows", self._own)
        self.local.follow_budget(pool)
        self.planes.follow_budget()
