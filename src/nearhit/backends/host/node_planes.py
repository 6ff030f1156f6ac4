"""One node's work on whole planes."""

from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from nearhit.backends.host.arrays import SolveArrays
from nearhit.backends.host.hardware import Hardware
from nearhit.backends.host.node_rows import NodeRows
from nearhit.backends.host.plane_stacks import PlaneStacks
from nearhit.engine.form import Form
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.operators.planes import Planes
from nearhit.lamino.operators.repacking import Repacking
from nearhit.parallel import PhasedPool, parallel_map, split, threads_of
from nearhit.team.alone import Alone
from nearhit.team.choice import open_exchange
from nearhit.team.mesh import Mesh
from nearhit.team.moving import move_layers
from nearhit.team.rounded import rounded_to
from nearhit.team.socket_exchange import SocketExchange

_TASKS_PER_THREAD = 4
_MOST_LANES = 16

WithLags = Callable[[int, int, np.ndarray], None]
"""Takes a plane's number, a quadrant's, and an array for those lags."""


class Kernels(NamedTuple):
    """One node's, and all that they depend on."""

    geometry: Geometry
    owners: list[int]
    is_for_exact: bool
    by_plane: dict[int, np.ndarray]


class NodePlanes:
    """The planes' operator and kernels, their threads, and the exchange that brings them here.

    Making it is collective.
    """

    def __init__(
        self, local: NodeRows, pool: PhasedPool, hardware: Hardware, may_share: bool, by_owner: bool
    ) -> None:
        """With `by_owner`, even workers that share memory work only on their own planes."""
        self._local, self._cores, self.pool = local, hardware.cores, pool
        team = Alone() if local.team.size == 1 and local.store.is_on_disk else local.team
        self.exchange = open_exchange(team, pool, local.allocate, may_share, by_owner)
        self.is_streaming = isinstance(self.exchange, SocketExchange) and local.team.size > 1
        """Whether planes cross links, so that they are best sent as soon as they are made."""
        self.has_fast_links = hardware.has_fast_links
        self.stacks = PlaneStacks(self.exchange, local)
        self.operator = Planes(local.geometry)
        self.kernels: dict[int, np.ndarray] = {}
        self.has_kernels = False
        self.lag_step = 0.0
        """To which the kernels' lags are rounded on slow links, unless it is 0."""
        self._follow_rows()

    def reshare(self) -> None:
        """Collective, once the rows have moved. The kernels go to their new owners.

        They suit only one width of vectors, so a team with several must `make_kernels` again.
        """
        before, mesh = self.owners, self._local.team
        assert isinstance(mesh, Mesh)
        self._follow_rows()
        array = SolveArrays(self._local.geometry).kernels(self.operator)
        widths = mesh.allreduce((np.arange(_MOST_LANES + 1) == array.shape[-1]).astype(np.int64))
        if np.count_nonzero(widths) == 1:
            return move_layers(mesh, (before, self.owners), array, self.kernels)
        self.kernels.clear()
        self.has_kernels = False

    def _follow_rows(self) -> None:
        local = self._local
        self.owners = local.partition.owner_of(np.arange(local.geometry.convolved_planes))
        if isinstance(self.exchange, SocketExchange):
            self.exchange.spare = local.store.budget.streams
            self.exchange.is_roomy = not local.store.is_on_disk
            self.exchange.shares = local.partition.shares

    def use_threads(self, threads: int) -> None:
        """Give the same number on every node."""
        self.pool.resize(min(threads, self._cores[self._local.team.rank]))
        if isinstance(self.exchange, SocketExchange):
            self.exchange.threads = min(threads, max(self._cores))

    def make_way_for_bands(self) -> None:
        """Free the threads' scratch, if the state is offloaded."""
        if self._local.store.is_on_disk:
            self.pool.renew()

    def await_turn(self, follows_another: bool) -> None:
        """Other nodes may still be reading the last solve's planes, in memory that all share."""
        if follows_another and not self.is_streaming:
            self._local.team.barrier()

    def made_kernels(self) -> Kernels:
        """Only an offset scan's depend on where the axis lies."""
        g = self._local.geometry
        is_exact = self._local.store.budget.form is Form.EXACT
        g = g if g.offset_scan else replace(g, axis=0.0, roll=0.0)
        return Kernels(g, self.owners.tolist(), is_exact, self.kernels)

    def adopt_kernels(self, made: Kernels) -> None:
        """Those of another backend on the same team and hardware, if they are this one's too."""
        if made[:-1] == self.made_kernels()[:-1]:
            self.kernels, self.has_kernels = made.by_plane, True

    def make_kernels(self, make: WithLags | None = None, take: WithLags | None = None) -> None:
        """Collective. Unless they have been made.

        If planes are repacked, another device may `make` the old lags and `take` the new.
        """
        if self.has_kernels:
            return
        with self._local.timed("kernels"):
            array = SolveArrays(self._local.geometry).kernels(self.operator)
            self.kernels = self.exchange.table(array, self._local.store.budget.kernels)
            self.has_kernels = True
            if not self._local.geometry.is_repacked:
                return self.exchange.each(self.owners, self._make_kernel)
            self.use_threads(self._local.store.budget.threads.misfit)
            for quadrant in range(self.operator.quadrants):
                with self._rounding_lags():
                    self._repack(quadrant, make or self.operator.lags, take or self._add_lags)

    def _rounding_lags(self) -> AbstractContextManager[None]:
        if self.has_fast_links or not isinstance(self.exchange, SocketExchange):
            return nullcontext()
        return self.exchange.packed(*[rounded_to(self.lag_step)] * 2)

    def _make_kernel(self, plane: int) -> None:
        self._local.team.check()
        with self._local.store.pager.using([kernel := self.kernels[plane]]):
            self.operator.kernel(plane, kernel)

    def _repack(self, quadrant: int, make: WithLags, take: WithLags) -> None:
        """The lags go from the owners of the detector's planes to the rows, and to new owners."""
        local, g, stacks = self._local, self._local.geometry, self.stacks
        stack = stacks.of_rows(g.planes, self.operator.lags_shape[1:], np.float32)
        nothing, mix = stacks.nothing(stack), Repacking(g).mix

        def receive(plane: int, lags: np.ndarray, _: np.ndarray) -> None:
            with local.store.pager.using([self.kernels[plane]]):
                take(plane, quadrant, lags)

        stacks.each_plane(nothing, lambda plane, _, out: make(plane, quadrant, out), stack)
        for band in stack.bands(read=True, write=True):
            local.check()
            rows = band.shape[1]
            tiles = split(rows, min(rows, _TASKS_PER_THREAD * threads_of(local.pool)))
            parallel_map(mix, [band[:, tile] for tile in tiles], local.pool)
        stacks.each_plane(stack, receive, nothing, np.arange(g.convolved_planes))

    def _add_lags(self, plane: int, quadrant: int, lags: np.ndarray) -> None:
        self.operator.add_lags(quadrant, lags, self.kernels[plane])
