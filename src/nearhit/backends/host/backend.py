"""What every backend offers to the set-up, the saves, the previews and the output."""

import os
from collections.abc import Callable, Iterator
from functools import partial
from typing import Protocol

import numpy as np

from nearhit.backends.host.arrays import SolveArrays
from nearhit.backends.host.binding import own_cores
from nearhit.backends.host.hardware import Hardware
from nearhit.backends.host.node_planes import NodePlanes
from nearhit.backends.host.node_rows import NodeRows
from nearhit.backends.host.state import State
from nearhit.cache.local.codes import Codes
from nearhit.engine.backend import Backend, IncrementalPasses, OffloadedPasses, Start, Step
from nearhit.engine.budget import Budget
from nearhit.engine.partition import Partition
from nearhit.engine.phases import PhaseTimer
from nearhit.engine.store import BandStore
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.operators.planes import Planes
from nearhit.lamino.operators.spectra import to_spectra
from nearhit.parallel import PhasedPool, bind_thread, parallel_map
from nearhit.spans import batches, length, shifted
from nearhit.state.arrays import Array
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
        self.declared, self.form = SolveArrays(geometry), store.budget.form
        self.cores, self.timer = hardware.cores[team.rank], PhaseTimer()
        self._is_limited, budget = hardware.is_limited, store.budget
        together = hardware.one_host and not budget.window
        self._allowed, voxels = os.sched_getaffinity(0), geometry.n**2 * geometry.nz
        self._own = own_cores(hardware.cores, team.rank, self._allowed, voxels) if together else []
        pool = for_rows = PhasedPool(1, "solver", self._own)
        if (
            len(set(budget.threads)) > 1
        ):  # or else rows and planes share theirs, and planes go first
            for_rows = PhasedPool(min(self.cores, budget.threads.rows), "rows", self._own)
        speeds = hardware.cores if self.steps_on_host else ()
        partition = Partition.of(geometry, team.size, speeds, hardware.growth)
        self.local = NodeRows(geometry, partition, team, store, for_rows, self.timer)
        has_room = hardware.may_map_team or not hardware.is_limited
        may_share = together and has_room and not hardware.sockets_only
        self.planes = NodePlanes(self.local, pool, hardware, may_share, not self.steps_on_host)
        self._shape = length(self.local.rows), geometry.nz, geometry.n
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

    def offloaded(self, solve: int, step: Step) -> OffloadedPasses:
        raise NotImplementedError("only a backend that steps on the host steps on its disk")

    def incremental(self, solve: int, step: Step, stiff: int) -> IncrementalPasses:
        raise NotImplementedError("only a backend that steps on the host has half floats")

    @property
    def volumes(self) -> list[np.ndarray]:
        """The results. A filtered backprojection has no solve, and is held as the data term."""
        return [state.volume for state in self.states] or [self.data_term]

    @property
    def notice(self) -> str:
        """What the user should know about how it has solved, if anything."""
        return ""

    def arrays(self) -> dict[str, np.ndarray]:
        """The states by name, as a save reads them and a load writes them."""
        return {name: array for state in self.states for name, array in state.arrays.items()}

    def note_load(self) -> None:
        """The caller has overwritten `arrays` or the data term."""

    def peek(self, rows: list[int], heights: np.ndarray) -> Iterator[np.ndarray]:
        """Some lines of the first volume's rows, for any thread. A step may be changing them."""
        for row in rows:
            volume = self.states[0].volume
            with self.store.pager.using([volume[row]]):
                lines = volume[row, heights]
            yield lines

    def sample(self, heights: dict[int, np.ndarray]) -> Iterator[np.ndarray]:
        mine = self.local.rows
        for row in heights.keys() & range(mine.start, mine.stop):
            yield from self.peek([row - mine.start], heights[row])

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

    def allocate(self, solves: int) -> None:
        self.data_term = self.local.allocate(self.declared.data_term, self.store.budget.data)
        self.states = [self._new_state(solve, self.local.allocate) for solve in range(solves)]

    def _new_state(self, solve: int, part_of: Callable[[Array], np.ndarray]) -> State:
        parts = map(part_of, self.declared.state(solve))
        return State(self._shape, lambda *_: next(parts), str(solve))

    def reshare(self, partition: Partition, budget: Budget) -> None:
        """Collective, for states in memory and no solve. Go on with these shares and budget."""
        solves, self.states, self.store.budget = len(self.states), [], budget
        del self.data_term
        self.local.reshare(partition)
        self.planes.reshare()
        self._is_prepared &= self.planes.has_kernels
        self._shape, values = (length(self.local.rows), *self._shape[1:]), self.local.arrays.values
        self.data_term = values(self.declared.data_term)
        self.states = [self._new_state(solve, values) for solve in range(solves)]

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

    def reset(self, start: Start | None) -> None:
        def clear(*parts: np.ndarray) -> None:
            for part in parts:
                part[...] = 0

        self.local.each_tile(clear, None, list(self.arrays().values()))
        if start is not None:
            with self.timer.timed("initial"):
                self._copy_in(start)

    def _copy_in(self, start: Start) -> None:
        local, (_, nz, n) = self.local, self._shape
        lines = int(_START_BLOCK / start.read_per_voxel) // n

        def copy(block: tuple[slice, slice]) -> None:
            local.check()
            values = start(shifted(block[0], local.rows.start), block[1])
            for state in self.states:
                state.ahead[block] = state.volume[block] = values

        arrays = list(self.arrays().values())
        for cut in local.stream(local.cuts, lambda cut: [array[cut] for array in arrays]):
            blocks = [
                (shifted(rows, cut.start), slices)
                for rows in batches(length(cut), lines // start.slices_at_once)
                for slices in batches(nz, lines // length(rows))
            ]
            parallel_map(copy, blocks, local.pool)
