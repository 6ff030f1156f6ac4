"""The plane stage of an iteration: the z transform and each plane's normal operator.

The cache decides from sketches of each node's own rows, before any plane exists. So a hit skips the
forward z transform, both exchanges and the convolution.
"""

import msgspec
import numpy as np

from nearhit.cache.client import Cache
from nearhit.recon.comm.stacks import InMemory, Stack
from nearhit.recon.job.run_report import Tally
from nearhit.recon.solve.workspace import Workspace

_COUNTS = ("lookups", "hits_local", "hits_remote", "late", "bypassed", "seconds_saved")


class Normal:
    """The normal operator on a job's nodes, through the cache if there is one."""

    def __init__(self, workspace: Workspace, cache: Cache | None) -> None:
        self._workspace, self._cache = workspace, cache
        geometry, solves = workspace.geometry, len(workspace.spec.problem.tv_weights)
        with workspace.timer.timed("kernels"):
            self._kernels = workspace.exchange.table(
                "kernels", geometry.planes, workspace.operator.kernel_shape, self._make_kernel
            )
        # Results stay where they were computed, so with the cache each solve has its own planes.
        others = (workspace.new_planes() if cache else workspace.planes for _ in range(1, solves))
        self._planes = [workspace.planes, *others]
        if cache:
            self._split = cache.split_operator(
                "plane",
                workspace.mesh,
                locations=geometry.planes,
                rows=(workspace.rows.start, workspace.rows.stop),
                shape=(geometry.n, 2, geometry.n),
                norm=workspace.operator.norm,
                streams=solves,
                solver="plain-fista",
            )

    def apply(self, rows: np.ndarray, solve: int) -> Stack:
        """Collective. The normal operator of `rows`, short of its adjoint z transform."""
        workspace, planes = self._workspace, self._planes[solve]

        def compute(missed: np.ndarray) -> None:
            self._compute(rows, missed, planes)

        if self._cache:
            assert isinstance(planes, InMemory)
            with workspace.timer.timed("cache"):
                keys = self._split.keys(rows, workspace.z.matrix, workspace.pool)
                self._split.apply(keys, planes.spread.local, compute, workspace.pool, solve)
        else:
            compute(np.arange(workspace.geometry.planes))
        return planes

    def exact(self, rows: np.ndarray) -> Stack:
        """Collective. The same with no reuse. The first solve's entries are overwritten."""
        self._compute(rows, np.arange(self._workspace.geometry.planes), self._planes[0])
        return self._planes[0]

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

    def _compute(self, rows: np.ndarray, chosen: np.ndarray, planes: Stack) -> None:
        workspace = self._workspace
        with workspace.timer.timed("forward"):
            workspace.local.each_tile(
                lambda out, tile: workspace.z.forward(tile, chosen, out), planes, [rows], write=True
            )
        with workspace.timer.timed("planes"):
            workspace.stacks.each_plane(
                planes, self._convolve, planes, chosen.tolist(), self._kernels
            )

    def _convolve(self, plane: int, content: np.ndarray, _: np.ndarray) -> None:
        with self._workspace.pager.using([self._kernels[plane]]):
            self._workspace.operator.apply(self._kernels[plane], content)

    def _make_kernel(self, plane: int, out: np.ndarray) -> None:
        self._workspace.mesh.check()
        with self._workspace.pager.using([out]):
            self._workspace.operator.kernel(plane, out)
