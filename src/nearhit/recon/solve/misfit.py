"""How well the finished volume explains the scan."""

from functools import partial

import numpy as np

from nearhit.cache.local.codes import WHOLE, Codes, code_bytes, slots_of
from nearhit.lamino.operators.planes import Planes, piece_width
from nearhit.lamino.solver.misfit import Probe
from nearhit.lamino.solver.state import Volume
from nearhit.recon.comm.stacks import InMemory
from nearhit.recon.job.findings import Findings
from nearhit.recon.solve.workspace import Workspace

_BITS, _STRONG = (16, 8), 8
"""Planes travel rounded: the first eighth, which has most of the volume, less so."""
_LEAST_ROUNDED = 128


def measure_misfit(workspace: Workspace, findings: Findings, volume: Volume) -> float | None:
    """Collective. Only the leader gets the figure.

    A job that an earlier release began may not have kept the pixels to compare with, and gets None.
    """
    w, g, probe = workspace, workspace.geometry, Probe(workspace.geometry)
    operator, width = Planes(probe.geometry), piece_width(g.n)
    views, _, count = probe.shape
    columns = np.zeros((g.planes, views, count), np.complex64)

    def transform(chosen: np.ndarray, bits: int, codes: np.ndarray, *rows: np.ndarray) -> None:
        port = Codes(codes, width, bits, slots_of(chosen, g.planes)).writer()
        w.z.forward(Volume(*rows).floats(slice(None)), chosen, port)

    def project(bits: int, plane: int, codes: np.ndarray, _: np.ndarray) -> None:
        port = Codes(codes[None], width, bits).reader()
        columns[plane] = probe.columns(operator.project(plane, port))

    with w.timer.timed("misfit"):
        w.use_threads(w.budget.threads.misfit)
        parts = np.split(np.arange(g.planes), [1 + g.planes // _STRONG])
        for chosen, bits in zip(
            parts, _BITS if g.n >= _LEAST_ROUNDED else [WHOLE] * 2, strict=True
        ):
            if not len(chosen):
                continue
            stack = w.stacks.of_rows(len(chosen), (code_bytes(width, bits),), np.uint8)
            w.local.each_tile(partial(transform, chosen, bits), stack, volume.arrays, write=True)
            target = w.stacks.nothing(stack) if isinstance(stack, InMemory) else stack
            w.stacks.each_plane(stack, partial(project, bits), target, chosen)
        columns = w.mesh.allreduce(columns.view(np.float32)).view(np.complex64)
        if w.mesh.rank or (samples := probe.from_bytes(findings.samples.get() or b"")) is None:
            return None
        return probe.misfit(samples, columns)
