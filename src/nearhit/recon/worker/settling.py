"""From a small copy of the scan to the geometry that a job solves, or to the reason it stops."""

from concurrent.futures import Executor

import numpy as np
from msgspec.structs import replace

from nearhit.cluster.handle import Cluster, Member
from nearhit.errors import NearhitError
from nearhit.lamino.checks.examine import Given, examine
from nearhit.lamino.checks.finding import Finding
from nearhit.lamino.checks.sampling import Sampling
from nearhit.lamino.geometry import missing_arc
from nearhit.lamino.sheets import is_sheet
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
    given = Given(
        tilt=asked.tilt,
        axis=asked.axis,
        roll=asked.roll,
        slab=asked.slab,
        nonnegative=spec.problem.nonnegative,
    )
    verdict = examine(sampling, copy, given, pool)
    if verdict.finding and asked.checks:
        raise NearhitError(verdict.finding.message(asked.column))
    missing = missing_arc(g.angles, asked.tilt, g.width, verdict.axis)
    if missing and asked.checks and spec.survey.is_cut_near(g.width, verdict.axis):
        raise NearhitError(Finding("short turn", missing).message())
    slab = g.nz, g.z_offset
    if verdict.slab and not asked.slab:
        slab = _within(verdict.slab, g.nz)
    elif verdict.slab and asked.checks:  # the chosen slices may cut the sample, so solve all of it
        slab = verdict.slab

    def cuts_the_sample(slab: tuple[int, int]) -> bool:
        again = examine(sampling, copy, given._replace(slab=slab), pool)
        return bool(again.finding or again.slab)

    views = copy.reshape(-1, *sampling.shape)
    is_open = asked.checks and spec.slab_is_open and sampling.is_enough
    if is_open and (verdict.guessed or is_sheet(views)):
        # A sample that fills the depth has no slab either, but is known to overflow a single slice.
        unknown = not verdict.slab and not cuts_the_sample((1, 0))
        # A sheet's faces don't show, so slices that the user chose around it are the best guide.
        if asked.window and (unknown or (verdict.slab and not cuts_the_sample(asked.window))):
            slab = asked.window
        elif unknown or verdict.guessed:
            if not spec.problem.direct:
                raise NearhitError(Finding("sheet").message())
            slab = g.nz, g.z_offset  # a backprojection lacks a sheet's density in any slab
    return Settled(float(verdict.axis), float(verdict.roll), slab)


def check_room(
    cluster: Cluster, job: str, asked: JobSpec, solved: JobSpec, team: list[Member]
) -> None:
    """The command could check only the smallest job that this might be."""
    before, after = asked.problem.geometry, solved.problem.geometry
    if asked.slab_is_open or after.n > before.n or after.nz > before.nz:
        # It has checked its own disk, which the nodes may not see.
        solved = replace(solved, volumes=solved.solved_volumes if solved.out_on_nodes else ())
        check_nodes(cluster, solved, team, Queue(cluster).holdings(but=job), resumes=False)


def _within(slab: tuple[int, int], depth: int) -> tuple[int, int]:
    """The part of a slab that lies in a centred volume of `depth` slices."""
    nz, z_offset = slab
    start = depth // 2 + z_offset - nz // 2
    first, stop = max(start, 0), min(start + nz, depth)
    if stop <= first:
        return depth, 0
    return int(stop - first), int(first + (stop - first) // 2 - depth // 2)
