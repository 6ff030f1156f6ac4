"""How well the finished volume explains the scan."""

import numpy as np

from nearhit.lamino.misfit import Probe
from nearhit.lamino.planes import Planes
from nearhit.recon.findings import Findings
from nearhit.recon.share import Share


def measure_misfit(share: Share, findings: Findings, rows: np.ndarray) -> float | None:
    """Collective, and overwrites the planes. Only the leader gets the figure.

    A job that nearhit 0.1.0 began has kept no pixels to compare with, and gets None.
    """
    g, probe = share.geometry, Probe(share.geometry)
    operator, every = Planes(probe.geometry), np.arange(g.planes)
    views, _, count = probe.shape
    columns = np.zeros((g.planes, views, count), np.complex64)

    def project(plane: int, content: np.ndarray, _: np.ndarray) -> None:
        columns[plane] = probe.columns(operator.project(plane, content))

    with share.timed("misfit"):
        share.each_tile(
            lambda out, tile: share.z.forward(tile, every, out), share.planes, [rows], write=True
        )
        share.each_plane(share.planes, project, share.planes)
        columns = share.mesh.allreduce(columns.view(np.float32)).view(np.complex64)
        if share.mesh.rank or not (kept := findings.samples.get()):
            return None
        samples = np.frombuffer(kept, np.float32).reshape(views, 2, -1, count)
        return probe.misfit(samples, columns)
