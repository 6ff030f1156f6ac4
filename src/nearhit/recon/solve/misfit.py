"""How well the finished volume explains the scan."""

import numpy as np

from nearhit.lamino.operators.planes import Planes
from nearhit.lamino.solver.misfit import Probe
from nearhit.recon.comm.stacks import InMemory, Stack
from nearhit.recon.job.findings import Findings
from nearhit.recon.solve.workspace import Workspace


def measure_misfit(workspace: Workspace, findings: Findings, rows: np.ndarray) -> float | None:
    """Collective, and overwrites the planes. Only the leader gets the figure.

    A job that nearhit 0.1.0 began has kept no pixels to compare with, and gets None.
    """
    g, probe = workspace.geometry, Probe(workspace.geometry)
    operator, every = Planes(probe.geometry), np.arange(g.planes)
    views, _, count = probe.shape
    columns = np.zeros((g.planes, views, count), np.complex64)

    def project(plane: int, content: np.ndarray, _: np.ndarray) -> None:
        columns[plane] = probe.columns(operator.project(plane, content))

    with workspace.timer.timed("misfit"):
        workspace.local.each_tile(
            lambda out, tile: workspace.z.forward(tile, every, out),
            workspace.planes,
            [rows],
            write=True,
        )
        workspace.stacks.each_plane(
            workspace.planes,
            project,
            _no_results(workspace),
            threads=workspace.budget.threads.misfit,
        )
        columns = workspace.mesh.allreduce(columns.view(np.float32)).view(np.complex64)
        if workspace.mesh.rank or not (kept := findings.samples.get()):
            return None
        samples = np.frombuffer(kept, np.float32).reshape(views, 2, -1, count)
        return probe.misfit(samples, columns)


def _no_results(workspace: Workspace) -> Stack:
    """A target with one value a row, so that planes in memory travel only to their owners."""
    if not isinstance(planes := workspace.planes, InMemory):
        return planes
    spread = workspace.exchange.spread(planes.count, planes.spread.spans, (1,), np.float32)
    return InMemory(spread, planes.cuts)
