"""From a small copy of the scan to the geometry that a job solves, or to the reason it stops."""

from concurrent.futures import Executor

import numpy as np
from msgspec.structs import replace

from nearhit.cluster.handle import Cluster, Member
from nearhit.errors import NearhitError
from nearhit.lamino.checks.examine import Given, examine
from nearhit.lamino.checks.finding import Finding
from nearhit.lamino.checks.sampling import Sampling
from nearhit.lamino.geometry import default_slices, missing_arc
from nearhit.recon.job.spec import JobSpec, Settled
from nearhit.recon.queue.admission import Queue
from nearhit.recon.queue.capacity import check_nodes


def settle(
    spec: JobSpec,
    sampling: Sampling,
    copy: np.ndarray,
    pool: Executor,
) -> Settled:
    """Raises if the job must stop."""
    asked, g = spec.request, spec.problem.geometry
    assert asked
    whole = g.nz >= default_slices(g.height, asked.tilt)
    given = Given(
        tilt=asked.tilt,
        axis=asked.axis,
        roll=asked.roll,
        slab=None if spec.problem.direct or whole else asked.slab,
        nonnegative=spec.problem.nonnegative,
    )
    verdict = examine(sampling, copy, given, pool)
    if verdict.finding and asked.checks:
        raise NearhitError(verdict.finding.message(asked.column))
    missing = missing_arc(g.angles, asked.tilt, g.width, verdict.axis)
    if missing and asked.checks and spec.survey.is_cut_near(g.width, verdict.axis):
        raise NearhitError(Finding("short turn", missing).message())
    if verdict.slab and given.slab and asked.checks:
        nz, z_offset = verdict.slab
        raise NearhitError(Finding("slab", nz + 2 * abs(z_offset)).message())
    return Settled(float(verdict.axis), float(verdict.roll), (g.nz, g.z_offset))


def check_room(
    cluster: Cluster, job: str, asked: JobSpec, solved: JobSpec, team: list[Member]
) -> None:
    """An axis that is found near the edge widens the grid that the command checked."""
    if solved.problem.geometry.n > asked.problem.geometry.n:
        # It has checked its own disk, which the nodes may not see.
        solved = replace(solved, volumes=solved.solved_volumes if solved.out_on_nodes else ())
        check_nodes(cluster, solved, team, Queue(cluster).holdings(but=job), resumes=False)
