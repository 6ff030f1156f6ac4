"""How well the finished volume explains the scan."""

from functools import partial
from typing import NamedTuple

import numpy as np

from nearhit.cache.local.codes import WHOLE, Codes, code_bytes, slots_of
from nearhit.errors import NearhitError
from nearhit.lamino.checks.floor import check_floor
from nearhit.lamino.operators.planes import Planes, piece_width
from nearhit.lamino.solver.misfit import Probe
from nearhit.lamino.solver.state import Volume
from nearhit.recon.job.findings import Findings
from nearhit.recon.job.spec import JobSpec
from nearhit.recon.solve.workspace import Workspace
from nearhit.team.stacks import InMemory

_BITS, _STRONG = (16, 8), 8
"""Planes travel rounded: the first eighth, which has most of the volume, less so."""
_LEAST_ROUNDED = 128
_FLOOR_ROWS = 16


class Refused(NearhitError):
    """The floor has spoilt a solved volume. Every node raises it."""


class Measured(NamedTuple):
    misfit: float | None = None
    notices: tuple[str, ...] = ()
    refusal: str = ""


def measure_misfit(workspace: Workspace, findings: Findings, volume: Volume) -> Measured:
    """Collective. Only the leader gets the figure, or a refusal if the floor spoilt the volume.

    A job that an earlier release began may have kept no pixels to compare with, and gets none.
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
        zeros = _zeros(w, volume) if floor_can_move_mass(w.spec) else None
        if w.mesh.rank or (samples := probe.from_bytes(findings.samples.get() or b"")) is None:
            return Measured()
        notices = []
        if zeros is not None:
            residual, survey = probe.residual(samples, columns), w.spec.survey
            noise = max(survey.tv_noise, survey.whole_noise)
            try:
                notices = check_floor(samples[:, 0], residual, noise, zeros)
            except NearhitError as error:
                return Measured(refusal=str(error))
        return Measured(probe.misfit(samples, columns), tuple(notices))


def floor_can_move_mass(spec: JobSpec) -> bool:
    asked, has_floor = spec.request, spec.problem.nonnegative
    return bool(asked and asked.checks and asked.tilt and spec.survey.is_wide and has_floor)


def _zeros(w: Workspace, volume: Volume) -> np.ndarray:
    """Collective. Each slice's share of zeros, in a few rows of the middle half of the field."""
    g = w.geometry
    middle = slice(g.n // 2 - g.width // 4, g.n // 2 + g.width // 4 + 1)
    rows, total = np.linspace(middle.start, middle.stop - 1, _FLOOR_ROWS, dtype=int), np.zeros(g.nz)
    for row in rows[(rows >= w.rows.start) & (rows < w.rows.stop)] - w.rows.start:
        with w.pager.using([values := volume.values[row : row + 1]]):
            total += (values[0, :, middle] == 0).mean(axis=1)
    return w.mesh.allreduce(total) / len(rows)
