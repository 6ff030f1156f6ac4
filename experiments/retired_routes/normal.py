"""The plane stage of an iteration: the z transform and each plane's normal operator.

The cache decides from sketches of each node's own rows, before any plane exists. So a hit skips the
forward z transform, both exchanges and the convolution. Between machines, a miss travels as a
difference from its entry if there is memory for that. On one machine, memory sets the pace, so
misses and entries are rounded to 16 bits if the sample can bear that.

It runs at a86eac3, in `nearhit.recon.solve`.
"""

import copy
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial

import msgspec
import numpy as np

from nearhit.cache.client import Cache
from nearhit.cache.keys.row_sketch import RowSketch
from nearhit.cache.split.near_misses import Stages, Take
from nearhit.cache.split.operator import SplitOperator
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.operators import rounded
from nearhit.lamino.scratch import scratch
from nearhit.lamino.solver.survey import DEFAULT_TV_WEIGHT, DEFAULT_WEIGHTING
from nearhit.parallel import parallel_map
from nearhit.recon.comm.exchange import Spread, Work
from nearhit.recon.comm.socket_exchange import SocketExchange
from nearhit.recon.comm.stacks import InMemory, OnDisk, Stack
from nearhit.recon.job.memory import differences_bytes
from nearhit.recon.job.run_report import Tally
from nearhit.recon.partition import batches, length, shifted
from nearhit.recon.solve.entries.disk_entries import DiskEntries
from nearhit.recon.solve.workspace import Workspace

_COUNTS = (
    "lookups",
    "hits_local",
    "hits_remote",
    "near_misses",
    "late",
    "bypassed",
    "seconds_saved",
)
DAMPING_TV_WEIGHT = 0.3
"""The least that keeps the noise of coarse rounding out of the missing cone."""
_FEW_VIEWS = 16
_BLOCK_BYTES = 512 << 10  # of new planes' rows, so that they are rounded while in a core's cache


def cap_share(tv_weight: float, geometry: Geometry) -> float:
    """The cap on errors suits ordinary scans and settings. Others get this share of it.

    Weak TV, weak weighting and very few views all remove errors more slowly, and noise that TV
    leaves passes for contrast in a faint sample.
    """
    weighted = geometry.weighting >= DEFAULT_WEIGHTING
    if tv_weight < DAMPING_TV_WEIGHT:
        return 0.3 if weighted else 0.2
    usual = weighted and tv_weight >= DEFAULT_TV_WEIGHT and len(geometry.angles) >= _FEW_VIEWS
    return 1.0 if usual else 0.75


class Normal:
    """The normal operator on a job's nodes, through the cache if there is one."""

    def __init__(self, workspace: Workspace, cache: Cache | None) -> None:
        self._workspace, self._cache = workspace, cache
        geometry, solves = workspace.geometry, len(workspace.spec.problem.tv_weights)
        self._sketches: dict[int, RowSketch] = {}
        self.computed = 0.0
        """The planes computed whole so far, in units of all of one solve's."""
        if cache:
            self._split = self._declare(cache, "plane", solves)
        # Results stay where they were computed, so with the cache each solve has its own planes.
        self._planes, self._on_disk = [workspace.planes] * solves, list[DiskEntries]()
        if cache and workspace.budget.window:
            self._on_disk = [
                DiskEntries(workspace, self._split.pack_results(solve), self._is_damped(solve))
                for solve in range(solves)
            ]
        elif cache:
            self._planes[1:] = [workspace.new_planes() for _ in range(1, solves)]
        with workspace.timer.timed("kernels"):
            self._kernels = workspace.kernels or workspace.new_kernels(self._make_kernel)
        most_rows = max(map(length, workspace.partition.rows))
        needed = solves * differences_bytes(geometry, most_rows)
        apart = isinstance(workspace.exchange, SocketExchange) and workspace.mesh.size > 1
        self._differences = apart and needed <= workspace.budget.spare
        if isinstance(workspace.exchange, SocketExchange):
            taken = needed if cache and self._differences else 0
            workspace.exchange.lend(workspace.budget.spare - taken)

    def apply(self, rows: np.ndarray, solve: int, zero: bool = False) -> Stack:
        """Collective. The normal operator of `rows`, short of its adjoint z transform.

        `zero` says that the rows are all zero, as before a solve's first step.
        """
        workspace, planes = self._workspace, self._planes[solve]

        def compute(missed: np.ndarray) -> None:
            if zero:
                workspace.local.each_tile(lambda part: part.fill(0), planes, [], write=True)
            else:
                self._compute(rows, missed, planes)

        if self._on_disk:
            with workspace.timer.timed("cache"):
                keys = self._keys(rows, solve, zero)
                if keys is not None and not (self._is_damped(solve) and self._split.is_too_faint()):
                    return self._through_disk(rows, keys, solve)
                self._split.apply_packed(None, compute, solve)  # exact, beside the entries
        elif self._cache:
            assert isinstance(planes, InMemory)
            with workspace.timer.timed("cache"):
                keys = self._keys(rows, solve, zero)
                planes = InMemory(
                    self._rounded(planes.spread, solve, keys is not None), planes.cuts
                )
                make, roughly = partial(self._make, rows), partial(self._convolve, rough=True)
                owners = workspace.mesh.size
                stages = Stages(make, self._exchange, self._convolve, True, roughly, owners)
                self._split.apply(
                    keys,
                    planes.spread.local,
                    compute,
                    workspace.pool,
                    solve,
                    stages if self._differences and self._is_damped(solve) else None,
                )
        else:
            compute(np.arange(workspace.geometry.planes))
        return planes

    def watcher(self, solve: int) -> RowSketch | None:
        """What to show the rows of the next `apply`, so that it needn't read them for keys."""
        if not (self._cache and self._split.wants_keys):
            return None
        self._sketches[solve] = self._split.new_sketch(self._workspace.geometry.nz)
        return self._sketches[solve]

    def bits(self, solve: int) -> int | None:
        """Those of the last `apply`, if its misses travelled as differences."""
        return self._split.bits(solve) if self._cache else None

    def exact(self, rows: np.ndarray) -> Stack:
        """Collective. The same with no reuse. It overwrites the first solve's entries in memory."""
        self._compute(rows, np.arange(self._workspace.geometry.planes), self._planes[0])
        return self._planes[0]

    @contextmanager
    def apart(self) -> Iterator["Normal"]:
        """Collective. For one other solve, before this one's first: it overwrites the planes.

        Only between machines does it go through the cache, with entries of its own.
        """
        other = copy.copy(self)
        other._sketches, other._on_disk, other._cache = {}, [], None
        if self._cache and self._differences and not self._on_disk:
            other._cache, other._split = self._cache, self._declare(self._cache, "apart", 1)
        yield other
        if other._cache:
            other.apply(np.empty(0), 0, zero=True)  # which frees its entries

    def next_iteration(self) -> None:
        if self._cache:
            self._cache.next_iteration()

    @property
    def hit_rate(self) -> float:
        if not self._cache:
            return 0.0
        tally = self._split.counts
        return float(tally.hits / max(tally.lookups + tally.bypassed, 1))

    def added_to(self, earlier: Tally) -> Tally:
        """`earlier`, with what the cache has done in this epoch."""
        if not self._cache:
            return earlier
        stats = self._split.stats()
        first = stats["streams"][0]
        hits = [(np.array(row, np.uint8) + ord("0")).tobytes().decode() for row in first["hits"]]
        audits = [(index + 1, float(error)) for index, _, error in first["audits"]]
        return msgspec.structs.replace(
            earlier,
            hits=earlier.hits + hits,
            audits=earlier.audits + audits,
            **{name: getattr(earlier, name) + stats[name] for name in _COUNTS},
        )

    def _declare(self, cache: Cache, name: str, solves: int) -> SplitOperator:
        workspace, geometry = self._workspace, self._workspace.geometry
        split = cache.split_operator(
            name,
            workspace.mesh,
            locations=geometry.planes,
            rows=(workspace.rows.start, workspace.rows.stop),
            shape=(geometry.n, 2, geometry.n),
            norm=workspace.operator.norm,
            streams=solves,
            solver="plain-fista",
            channels=None,
            watch=False,
        )
        for solve, weight in enumerate(workspace.spec.problem.tv_weights[:solves]):
            split.lower_cap(solve, cap_share(weight, geometry))
        return split

    def _is_damped(self, solve: int) -> bool:
        return self._workspace.spec.problem.tv_weights[solve] >= DAMPING_TV_WEIGHT

    def _rounded(self, planes: Spread, solve: int, keyed: bool) -> Spread:
        """The planes in 16 bits if nodes share them and the solve can bear it, or as they are."""
        workspace, shared = self._workspace, planes.whole
        decode = partial(rounded.show, n=workspace.geometry.n)
        able = shared is not None and workspace.operator.rounds and self._is_damped(solve)
        if not self._split.round_results(solve, decode if able and keyed else None):
            return planes
        assert shared is not None
        words = rounded.view(shared)
        return Spread(words[:, workspace.rows], planes.spans, words)

    def _keys(self, rows: np.ndarray, solve: int, zero: bool) -> np.ndarray | None:
        local, known = self._workspace.local, self._sketches.pop(solve, rows)
        windows = local.each_window([rows])
        return None if zero else self._split.keys(known, local.z.of_row, local.pool, windows)

    def _through_disk(self, rows: np.ndarray, keys: np.ndarray, solve: int) -> Stack:
        entries, exact = self._on_disk[solve], self._workspace.planes

        def recompute(damaged: np.ndarray) -> None:
            self._split.withdraw_hits(damaged, solve)
            self._compute(rows, damaged, entries)

        assert isinstance(exact, OnDisk)
        entries.use_room(self._rounded(exact.room, solve, keyed=True))
        entries.recompute = recompute
        entries.count_as_remote = partial(self._split.count_as_remote, stream=solve)
        self._split.apply_packed(keys, lambda missed: self._compute(rows, missed, entries), solve)
        return entries

    def _compute(self, rows: np.ndarray, chosen: np.ndarray, planes: Stack) -> None:
        workspace = self._workspace
        self.computed += len(chosen) / workspace.geometry.planes
        forward = planes.forward if isinstance(planes, DiskEntries) else workspace.z.forward
        with workspace.timer.timed("forward"):
            workspace.local.each_tile(
                lambda out, tile: forward(tile, chosen, out),
                planes,
                [rows],
                write=True,
                only=chosen.tolist(),
            )
        with workspace.timer.timed("planes"):
            workspace.stacks.each_plane(
                planes, self._convolve, planes, chosen.tolist(), self._kernels
            )

    def _make(self, rows: np.ndarray, chosen: np.ndarray, take: Take) -> None:
        workspace, g = self._workspace, self._workspace.geometry
        at_once = _BLOCK_BYTES // (8 * g.n * len(chosen))

        def make(tile: slice) -> None:
            workspace.mesh.check()
            for part in batches(length(tile), at_once):
                block = scratch("new planes", (length(part), g.planes, 2, g.n)).swapaxes(0, 1)
                workspace.z.forward(rows[tile][part], chosen, block)
                take(shifted(part, tile.start), block)

        with workspace.timer.timed("forward"):
            parallel_map(make, workspace.partition.tiles.values(), workspace.pool)

    def _exchange(
        self, chosen: list[int], source: np.ndarray, work: Work, target: np.ndarray
    ) -> None:
        workspace = self._workspace
        spread = Spread(source, workspace.partition.rows)
        into = spread if target is source else Spread(target, spread.spans)
        with workspace.timer.timed("planes"):
            workspace.exchange.run(chosen, spread, work, into)

    def _convolve(self, plane: int, content: np.ndarray, *_: object, rough: bool = False) -> None:
        with self._workspace.pager.using([self._kernels[plane]]):
            self._workspace.operator.apply(self._kernels[plane], content, rough)

    def _make_kernel(self, plane: int, out: np.ndarray) -> None:
        self._workspace.mesh.check()
        with self._workspace.pager.using([out]):
            self._workspace.operator.kernel(plane, out)
