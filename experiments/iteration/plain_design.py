"""The design that lost: a plane's owner looks the whole plane up, after the exchange.

    python -m experiments.iteration.plain_design SCAN.h5 SLICES NODES [WEIGHTING]

It times the exact solve, this design and the product's, each on a fresh cluster. Set
NEARHIT_SOCKETS_ONLY=1 for the exchange over sockets.
See `journal/decisions/iteration/deciding-before-data-moves.md`.

It runs at commit 6e24116, as `experiments/plain_design.py`, with the repository on PYTHONPATH.
"""

import sys
import tempfile
from pathlib import Path

import msgspec
import numpy as np

import nearhit
from nearhit.cluster.launch import local
from nearhit.cluster.options import Programs
from nearhit.recon.solve.normal import Normal
from nearhit.recon.worker import epoch
from nearhit.recon.worker import main as worker
from nearhit.scans.volumes.drift import measure_drift
from nearhit.scans.volumes.writing import open_volume


class PlainNormal(Normal):
    """Always transforms and exchanges every plane. Only the convolution is memoized."""

    def __init__(self, share, cache):
        super().__init__(share, None)
        self._whole_planes = cache
        self._scale = None
        self._norms = np.zeros(share.geometry.planes)
        self._wrapped = cache.operator(
            "plane", linear=True, solver="plain-fista", channels=None
        ).wrap(self._exact)

    def next_iteration(self):
        self._whole_planes.next_iteration()
        self._scale = float(np.sqrt(self._share.mesh.allreduce(self._norms).mean())) or None

    def added_to(self, earlier):
        """The leader's planes only."""
        stats = self._whole_planes.stats()
        counts = {name: stats[name] for name in ("lookups", "hits_local", "bypassed")}
        return msgspec.structs.replace(earlier, **counts)

    def _convolve(self, plane, content, _):
        self._norms[plane] = np.vdot(content, content)
        content[...] = self._wrapped(content, location=plane, scale=self._scale)

    def _exact(self, content, location):
        result = content.copy()
        super()._convolve(location, result, result)
        return result


def plain_worker():
    epoch.Normal = PlainNormal
    worker.main()


def main(scan, slices, nodes, weighting=None):
    plain = Programs(worker="experiments.iteration.plain_design:plain_worker")
    with tempfile.TemporaryDirectory() as folder:
        home = Path(folder)
        for name, programs in (("exact", None), ("plain", plain), ("product", None)):
            with local.private(home / name, int(nodes), programs=programs) as cluster:
                report = nearhit.reconstruct(
                    scan,
                    lamino_angle=20,
                    slices=int(slices),
                    weighting=weighting and float(weighting),
                    out=home / f"{name}.h5",
                    cluster=cluster.spec,
                    no_cache=name == "exact",
                )
            with open_volume(report.volumes[0]) as volume, open_volume(home / "exact.h5") as exact:
                drift = measure_drift(volume, exact).whole
            print(
                f"{name:<8}{report.seconds:6.2f} s, hits {report.hit_rate:.0%}, drift {drift:.2%}"
            )


if __name__ == "__main__":
    main(*sys.argv[1:])
