"""The leader's steps around the examination: aligning the views, and checking the room."""

from collections.abc import Callable, Iterator
from concurrent.futures import Executor

import numpy as np
from msgspec.structs import replace

from nearhit.alignment.plan import Plan, Window
from nearhit.cluster.handle import Cluster, Member
from nearhit.errors import NearhitError
from nearhit.jobs.queue.admission import Queue
from nearhit.jobs.records import JobRecords
from nearhit.recon.job.prepared import PreparedJob
from nearhit.recon.job.spec import JobSpec
from nearhit.recon.queue.capacity import check_nodes
from nearhit.scans.corrections import ShiftTable
from nearhit.stages.shifts import FOUND_DECIMALS
from nearhit.state.records import copies_to_keep


def align(
    spec: JobSpec,
    plan: Plan,
    copies: Iterator[np.ndarray],
    cut: Callable[[Window, np.ndarray], np.ndarray],
    pool: Executor,
    check: Callable[[], None],
) -> ShiftTable:
    """The shifts that the copies show, on top of those given. Raises if the job must stop."""
    from nearhit.alignment.search import find_shifts  # SciPy is slow to import

    asked, g = spec.request, spec.problem.geometry
    axis, roll = asked.axis is not None, asked.roll is not None
    found = find_shifts(
        plan, g, copies, pool, cut=cut, knows_axis=axis, knows_roll=roll, check=check
    )
    if found.doubt and asked.checks:
        raise NearhitError(
            f"the views can't be aligned: {found.doubt}. Check --lamino-angle and --slices, give "
            "--rotation-axis, or pass --shifts-file in place of --align"
        )
    shifts = found.shifts * spec.source.bin_factor + (PreparedJob.expected(spec).shifts or 0.0)
    return tuple(map(tuple, shifts.round(FOUND_DECIMALS).tolist()))


def check_room(cluster: Cluster, job: str, prepared: PreparedJob, team: list[Member]) -> None:
    """An axis that is found near the edge widens the grid that the command checked."""
    spec, g, expected = prepared.spec, prepared.geometry, PreparedJob.expected(prepared.spec)
    if region := spec.request.region:
        region.check(g)
    if g.n > expected.geometry.n or g.rim or (expected.zoom and not prepared.zoom):
        # The command has checked its own disk, which the nodes may not see.
        spec = replace(spec, volumes=prepared.volumes if spec.out_on_nodes else ())
        prepared = PreparedJob(spec, prepared.settled)
        orders, others = (
            JobRecords(cluster.registry, job).orders.peek(),
            Queue(cluster).holdings(job),
        )
        copies = copies_to_keep(orders.settings.copies if orders else None, None)
        check_nodes(cluster, prepared, team, others, resumes=False, copies=copies)
