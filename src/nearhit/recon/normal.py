"""The plane stage of an iteration: the z transform and each plane's normal operator."""

from collections.abc import Sequence

import numpy as np

from nearhit.cache.client import Cache
from nearhit.recon.run_report import Tally
from nearhit.recon.share import Share
from nearhit.recon.threads import run_all


class Normal:
    """Leaves the normal operator of a volume, short of its adjoint z transform, in the planes."""

    def __init__(self, share: Share, cache: Cache | None) -> None:
        self._share, self._cache = share, cache
        self._everything = range(share.geometry.planes)
        owned = share.exchange.owned(self._everything)
        shape = (len(owned), *share.operator.kernel_shape)
        kernels = share.pager.array("kernels", shape, np.float32)
        self._kernels = dict(zip(owned, kernels, strict=True))
        with share.timed("kernels"):
            run_all(share.pool, self._make_kernel, owned)
        if cache:
            self._cached = cache.operator("plane", linear=True).wrap(self._exact)
        self._counted = dict.fromkeys(
            ("lookups", "hits_local", "hits_remote", "late", "bypassed"), 0
        )

    def apply(self, rows: np.ndarray) -> None:
        share = self._share
        self._transform(rows, self._everything)
        work = self._convolve
        if self._cache:
            scale = self._rms_norm()

            def work(plane: int, content: np.ndarray) -> np.ndarray:
                return self._cached(content, location=plane, scale=scale)

        with share.timed("planes"):
            share.exchange.run(self._everything, share.planes, work, share.planes)

    def end_iteration(self, tally: Tally) -> None:
        if not self._cache:
            return
        self._cache.next_iteration()
        stats = self._cache.stats()
        new = np.array([stats[name] - before for name, before in self._counted.items()])
        for name, count in zip(self._counted, self._share.mesh.allreduce(new), strict=True):
            setattr(tally, name, getattr(tally, name) + int(count))
            self._counted[name] = stats[name]

    def _rms_norm(self) -> float:
        share = self._share
        squares = run_all(share.pool, lambda piece: np.vdot(piece, piece), share.planes.local)
        total = share.mesh.allreduce(np.array([np.sum(squares, dtype=np.float64)]))
        return float(np.sqrt(total[0] / len(squares)))

    def _transform(self, rows: np.ndarray, planes: Sequence[int]) -> None:
        share, chosen = self._share, np.asarray(planes)
        with share.timed("forward"):
            share.each_tile(
                lambda tile, out: share.z.forward(tile, chosen, out.swapaxes(0, 1)),
                [rows],
                [share.plane_rows],
            )

    def _exact(self, content: np.ndarray, location: int) -> np.ndarray:
        return self._convolve(location, content.copy())

    def _convolve(self, plane: int, content: np.ndarray) -> np.ndarray:
        with self._share.pager.using([self._kernels[plane]]):
            self._share.operator.apply(self._kernels[plane], content)
        return content

    def _make_kernel(self, plane: int) -> None:
        self._share.mesh.check()
        out = [self._kernels[plane]]
        with self._share.pager.using(out, written=out):
            self._share.operator.kernel(plane, out[0])
