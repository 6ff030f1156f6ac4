"""How well the finished volume explains the scan."""

from typing import NamedTuple

from nearhit.backends.cpu.backend import CpuBackend
from nearhit.backends.cpu.measuring import project_columns, share_of_zeros
from nearhit.backends.cpu.state import Volume
from nearhit.errors import NearhitError
from nearhit.lamino.checks.floor import check_floor
from nearhit.lamino.solver.misfit import Probe
from nearhit.recon.job.findings import Findings
from nearhit.recon.job.spec import JobSpec


class Refused(NearhitError):
    """The floor has spoilt a solved volume. Every node raises it."""


class Measured(NamedTuple):
    misfit: float | None = None
    notices: tuple[str, ...] = ()
    refusal: str = ""


def measure_misfit(
    backend: CpuBackend, spec: JobSpec, findings: Findings, volume: Volume
) -> Measured:
    """Collective. Only the leader gets the figure, or a refusal if the floor spoilt the volume.

    A job that an earlier release began may have kept no pixels to compare with, and gets none.
    """
    probe = Probe(backend.geometry)
    with backend.timer.timed("misfit"):
        columns = project_columns(backend, probe, volume)
        zeros = share_of_zeros(backend, volume) if floor_can_move_mass(spec) else None
        if (
            backend.team.rank
            or (samples := probe.from_bytes(findings.samples.get() or b"")) is None
        ):
            return Measured()
        notices = []
        if zeros is not None:
            residual, survey = probe.residual(samples, columns), spec.survey
            noise = max(survey.tv_noise, survey.whole_noise)
            try:
                notices = check_floor(samples[:, 0], residual, noise, zeros)
            except NearhitError as error:
                return Measured(refusal=str(error))
        return Measured(probe.misfit(samples, columns), tuple(notices))


def floor_can_move_mass(spec: JobSpec) -> bool:
    asked, has_floor = spec.request, spec.problem.nonnegative
    return bool(asked.checks and asked.tilt and spec.survey.is_wide and has_floor)
