"""One worker's share of an epoch: its rows and planes, and the tools that every phase uses."""

import math
import os
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import DTypeLike

from nearhit.cache.fetch import SOCKETS_ONLY_VARIABLE
from nearhit.cluster.member import Member
from nearhit.lamino.planes import Planes
from nearhit.lamino.ztransform import ZTransform
from nearhit.parallel import parallel_map
from nearhit.recon.exchange import Exchange, Work
from nearhit.recon.mesh import Mesh
from nearhit.recon.needs import Budget, row_bytes
from nearhit.recon.partition import Partition, batches, length, split
from nearhit.recon.shared_exchange import SharedExchange
from nearhit.recon.socket_exchange import SocketExchange
from nearhit.recon.spec import JobSpec
from nearhit.recon.stacks import InMemory, OnDisk, Stack
from nearhit.state.offload import Pager, in_memory


class Share:
    def __init__(
        self, spec: JobSpec, budget: Budget, mesh: Mesh, team: list[Member], scratch: Path
    ) -> None:
        self.budget = budget
        team = [replace(member, cores=min(member.cores, self.budget.cores)) for member in team]
        node = team[mesh.rank]
        self.spec, self.mesh, self.node = spec, mesh, node
        self.geometry = geometry = spec.problem.geometry
        self.partition = Partition.of(geometry, spec.tiles, mesh.rank, mesh.size)
        self.rows = self.partition.rows[mesh.rank]
        self.pool = ThreadPoolExecutor(node.cores, "solver")
        self.couriers = ThreadPoolExecutor(2, "halo")
        self.pager = Pager(scratch, self.budget.arrays)
        self.cuts = self.windows(length(self.rows), row_bytes(geometry))
        """The ranges of its rows that this node has in memory at a time."""
        self.exchange = self._choose_exchange(team)
        self.operator = Planes(geometry)
        self.z = ZTransform(geometry)
        self.planes = self.new_planes()
        self.seconds: defaultdict[str, float] = defaultdict(float)

    def close(self) -> None:
        self.pool.shutdown(cancel_futures=True)
        self.couriers.shutdown(cancel_futures=True)
        self.exchange.close()
        self.pager.close()

    def windows(self, count: int, each: int) -> list[slice]:
        """Ranges of `count` things of `each` bytes, to be worked on one range at a time."""
        window = self.budget.window
        return batches(count, window // each if window else count)

    def array(self, name: str, shape: tuple[int, ...], dtype: DTypeLike) -> np.ndarray:
        """A zeroed array for this node's rows. The cache needs its inputs to stay in memory."""
        if self.budget.cached and name.startswith("ahead"):
            return in_memory(shape, dtype)
        return self.pager.array(name, shape, dtype)

    def each_window(self, arrays: list[np.ndarray]) -> Iterator[slice]:
        return self.pager.stream(self.cuts, lambda cut: [array[cut] for array in arrays])

    def allreduce(self, values: np.ndarray) -> np.ndarray:
        return self.mesh.allreduce(values)

    def new_planes(self) -> Stack:
        """Collective."""
        g, rows, offload = self.geometry, self.partition.rows, not self.budget.planes_fit
        return self.stack("planes", g.planes, rows, self.cuts, (2, g.n), np.float32, offload)

    def stack(
        self,
        name: str,
        planes: int,
        spans: Sequence[slice],
        cuts: Sequence[slice],
        tail: tuple[int, ...],
        dtype: DTypeLike,
        offload: bool = True,
    ) -> Stack:
        """Collective. This node holds its one of `spans`, and works on it in `cuts`."""
        mesh, window = self.mesh, self.budget.window
        if not (window and offload):
            return InMemory(self.exchange.spread(planes, spans, tail, dtype), cuts)
        plane = spans[-1].stop * math.prod(tail) * np.dtype(dtype).itemsize
        each = max(window // 2 // plane // self.budget.cores, 1) * self.budget.cores
        room = self.exchange.spread(each * mesh.size, spans, tail, dtype)
        shape = (planes, length(spans[mesh.rank]), *tail)
        return OnDisk(self.pager.banded(name, shape, dtype, cuts), room, self.pool)

    def each_tile(
        self,
        task: Callable[..., Any],
        planes: Stack | None,
        volumes: list[np.ndarray],
        *,
        write: bool = False,
    ) -> list:
        """The results of `task` on each few rows of the planes, if any, and of the volumes.

        It either reads the planes, or with `write` fills those that the exchange is to work on.
        """

        def run(parts: list[np.ndarray]) -> Any:
            self.mesh.check()
            return task(*parts)

        results = []
        bands = [planes.bands(read=not write, write=write)] if planes else []
        for cut, *band in zip(self.each_window(volumes), *bands, strict=True):
            count = length(cut)
            tiles = (
                split(count, min(count, self.node.cores))
                if self.budget.window
                else self.partition.tiles.values()
            )
            parts = [[*(b[:, t] for b in band), *(v[cut][t] for v in volumes)] for t in tiles]
            results += parallel_map(run, parts, self.pool)
        return results

    def each_plane(
        self,
        source: Stack,
        work: Work,
        target: Stack,
        chosen: Sequence[int] | None = None,
        table: dict[int, np.ndarray] | None = None,
    ) -> None:
        """Collective. Run the exchange, reading ahead what `work` needs of `table`."""
        chosen = range(source.count) if chosen is None else chosen
        if isinstance(source, InMemory) and isinstance(target, InMemory):
            self.exchange.run(chosen, source.spread, work, target.spread)
            return
        # Groups start at multiples of the team's size, so planes keep their owners.
        most, count, rows = min(source.most, target.most), source.count, table or {}
        groups = [range(first, min(first + most, count)) for first in range(0, count, most)]
        passes = [source.groups(groups, read=True, write=target is source)]
        if target is not source:
            passes.append(target.groups(groups, read=False, write=True))
        streamed = self.pager.stream(groups, lambda group: [rows[p] for p in group if p in rows])
        for group, *spreads in zip(streamed, *passes, strict=True):
            within = [index for index, plane in enumerate(group) if plane in chosen]
            self.exchange.run(within, spreads[0], partial(_from, group.start, work), spreads[-1])

    @contextmanager
    def timed(self, phase: str) -> Iterator[None]:
        """Count the block's time, less that of the phases inside it."""
        began, counted = time.perf_counter(), sum(self.seconds.values())
        yield
        inner = sum(self.seconds.values()) - counted
        self.seconds[phase] += time.perf_counter() - began - inner

    def _choose_exchange(self, team: list[Member]) -> Exchange:
        """Shared pages belong to no one node, so under a limit only a few planes are shared."""
        mesh, few = self.mesh, not self.budget.planes_fit
        unlimited = self.node.memory is None and self.budget.window is None
        willing = (unlimited or few) and not os.environ.get(SOCKETS_ONLY_VARIABLE)
        together = willing and all(member.host == self.node.host for member in team)
        shared = SharedExchange(mesh, self.pool, self.pager.array if few else None)
        if mesh.allreduce(np.array([int(together)]))[0] == mesh.size and shared.start():
            return shared
        threads = min(member.cores for member in team)
        return SocketExchange(mesh, self.pool, threads, self.pager.array)


def _from(first: int, work: Work, index: int, source: np.ndarray, target: np.ndarray) -> None:
    work(first + index, source, target)
