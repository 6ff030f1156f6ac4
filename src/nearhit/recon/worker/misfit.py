"""How well the finished volumes explain the scan, and whether to doubt them."""

import math
from contextlib import suppress
from typing import NamedTuple

import numpy as np

from nearhit.alignment.plan import can_align
from nearhit.backends.host.backend import HostBackend
from nearhit.backends.host.measuring import project_columns, share_of_zeros
from nearhit.checks.geometry.floor import check_floor
from nearhit.checks.geometry.shaking import shaking_notice
from nearhit.checks.geometry.unexplained import check_bright_detail, check_explained
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.lamino.solver.misfit import Probe
from nearhit.lamino.solver.survey import DEFAULT_TV_WEIGHT
from nearhit.lamino.solver.view_lines import ViewLines
from nearhit.recon.job.findings import Findings
from nearhit.recon.job.prepared import PreparedJob


class Measured(NamedTuple):
    """Of one volume. The figures are those of `RunReport`."""

    misfit: float | None = None
    noise_misfit: float | None = None
    doubt: str = ""
    notice: str = ""
    residuals: tuple[tuple[float, float], ...] = ()


def measure_volumes(
    backend: HostBackend, prepared: PreparedJob, findings: Findings
) -> list[Measured]:
    """Collective. One for each volume, but only the leader's hold anything."""
    return [
        Measured() if prepared.problem.direct else _measure(backend, prepared, findings, number)
        for number in range(len(prepared.spec.volumes))
    ]


def _measure(
    backend: HostBackend, prepared: PreparedJob, findings: Findings, number: int
) -> Measured:
    """A job whose registry was lost may have no pixels to compare with, and gets no figures."""
    probe, volume, samples = Probe(backend.geometry), backend.volumes[number], None
    lines, kept = ViewLines(backend.geometry), None
    with backend.timer.timed("misfit"):
        columns, values = project_columns(backend, probe, lines, volume)
        zeros = share_of_zeros(backend, volume) if _floor_can_move_mass(prepared) else None
    with suppress(RegistryUnavailable):  # any that exist are in the leader's memory
        samples = None if backend.team.rank else probe.from_bytes(findings.samples.get() or b"")
        kept = None if backend.team.rank else findings.lines.get()
    if samples is None:
        return Measured()
    misfit, survey, doubt, notice = probe.misfit(samples, columns), prepared.spec.survey, "", ""
    measured, residual = samples[:, 0], probe.residual(samples, columns)
    if zeros is not None:
        noise = max(survey.tv_noise, survey.whole_noise)
        rim = backend.geometry.rim  # its frames are faded out, so it is empty
        doubt, notice = check_floor(measured, residual, noise, zeros[rim : len(zeros) - rim])
    shaking = shaking_notice(residual, probe.slopes(columns), prepared.spec.source.bin_factor)
    if shaking and not prepared.spec.request.aligns and can_align(backend.geometry):
        notice = shaking  # views that disagree also make the floor add mass
    by_view = zip(backend.geometry.angles, lines.residuals(kept or b"", values), strict=False)
    residuals = tuple((round(math.degrees(at), 3), float(f"{rms:.3g}")) for at, rms in by_view)
    size = float(np.sqrt(np.square(measured, dtype="f8").mean()))
    if prepared.spec.frame_noise is None or not size:
        return Measured(misfit, None, doubt, notice, residuals)
    noise_misfit, problem = prepared.spec.frame_noise / size, prepared.problem
    if prepared.spec.request.checks:
        # A weight that predicts held-out views best is no excuse for a misfit, however strong.
        is_chosen = prepared.spec.identity.options.get("tv_weight") == ["auto"]
        solve = problem.iterations, DEFAULT_TV_WEIGHT if is_chosen else problem.tv_weights[number]
        doubt = doubt or check_explained(misfit, noise_misfit, *solve)
        if problem.nonnegative and zeros is None and not shaking:
            doubt = doubt or check_bright_detail(
                measured, residual, prepared.spec.frame_noise, *solve
            )
    return Measured(misfit, noise_misfit, doubt, notice, residuals)


def _floor_can_move_mass(prepared: PreparedJob) -> bool:
    asked, has_floor = prepared.spec.request, prepared.problem.nonnegative
    return bool(asked.checks and asked.tilt and prepared.spec.survey.is_wide and has_floor)
