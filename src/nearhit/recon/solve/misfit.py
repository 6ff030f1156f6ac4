"""How well the finished volume explains the scan."""

import math
from collections.abc import Sequence
from functools import partial

import numpy as np

from nearhit.cache.local.rows import code_bytes, pack_rows, unpack
from nearhit.lamino.operators.planes import Planes
from nearhit.lamino.scratch import scratch
from nearhit.lamino.solver.misfit import Probe
from nearhit.parallel import parallel_map
from nearhit.recon.comm.exchange import Spread
from nearhit.recon.comm.socket_exchange import SocketExchange
from nearhit.recon.comm.stacks import InMemory, Stack
from nearhit.recon.job.findings import Findings
from nearhit.recon.partition import batches, length
from nearhit.recon.solve.workspace import Workspace

_BITS, _STRONG = (16, 8), 8
"""Between machines planes are rounded: the first eighth, which has most of the volume, less so."""
_LEAST_ROUNDED = 128


def measure_misfit(workspace: Workspace, findings: Findings, rows: np.ndarray) -> float | None:
    """Collective, and overwrites the planes. Only the leader gets the figure.

    A job that nearhit 0.1.0 began has kept no pixels to compare with, and gets None.
    """
    g, probe = workspace.geometry, Probe(workspace.geometry)
    operator = Planes(probe.geometry)
    views, _, count = probe.shape
    columns = np.zeros((g.planes, views, count), np.complex64)

    def project(bits: int | None, plane: int, content: np.ndarray, _: np.ndarray) -> None:
        if bits:
            codes, content = content, scratch("unpacked", (g.n, 2, g.n))
            unpack(codes, bits, content)
        columns[plane] = probe.columns(operator.project(plane, content))

    with workspace.timer.timed("misfit"):
        for planes, chosen, bits in _planes_of(workspace, rows):
            workspace.stacks.each_plane(
                planes,
                partial(project, bits),
                workspace.stacks.nothing(planes) if isinstance(planes, InMemory) else planes,
                chosen.tolist(),
                threads=workspace.budget.threads.misfit,
            )
        columns = workspace.mesh.allreduce(columns.view(np.float32)).view(np.complex64)
        if workspace.mesh.rank or not (kept := findings.samples.get()):
            return None
        samples = np.frombuffer(kept, np.float32).reshape(views, 2, -1, count)
        return probe.misfit(samples, columns)


def _planes_of(w: Workspace, rows: np.ndarray) -> Sequence[tuple[Stack, np.ndarray, int | None]]:
    """Stacks in the memory of the workspace's planes, the planes that each has, and their bits."""
    g, planes, every = w.geometry, w.planes, np.arange(w.geometry.planes)
    travel = isinstance(w.exchange, SocketExchange) and w.mesh.size > 1
    if not (travel and isinstance(planes, InMemory) and g.n >= _LEAST_ROUNDED):
        w.local.each_tile(
            lambda out, tile: w.z.forward(tile, every, out), planes, [rows], write=True
        )
        return [(planes, every, None)]

    free, parts = planes.spread.local.reshape(-1).view(np.uint8), []
    for chosen, bits in zip(np.split(every, [1 + g.planes // _STRONG]), _BITS, strict=True):
        shape = g.planes, len(rows), code_bytes(2 * g.n, bits)
        codes, free = np.split(free, [math.prod(shape)])
        spread = Spread(codes.reshape(shape), planes.spread.spans)
        parts.append((InMemory(spread, planes.cuts), chosen, bits))

    def pack(some: slice) -> None:
        w.mesh.check()
        block = scratch("plane rows", (g.planes, length(some), 2, g.n))
        w.z.forward(rows[some], every, block)
        for stack, chosen, bits in parts:
            pack_rows(block, stack.spread.local[:, some], bits, chosen)

    parallel_map(pack, batches(len(rows), 1), w.local.pool)
    return parts
