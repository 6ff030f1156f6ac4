"""From a small copy of the scan to the geometry that a job solves, or to the reason it stops."""

from collections.abc import Callable, Iterator
from concurrent.futures import Executor

import numpy as np
from msgspec.structs import replace

from nearhit.alignment.plan import Plan, Window
from nearhit.checks.geometry.examine import Given, examine
from nearhit.checks.geometry.examiner import Ask
from nearhit.checks.geometry.finding import Finding
from nearhit.checks.geometry.sampling import Sampling, usual_step
from nearhit.cluster.handle import Cluster, Member
from nearhit.errors import NearhitError
from nearhit.lamino.geometry import default_slices, is_full_turn, missing_arc
from nearhit.recon.job.records import JobRecords
from nearhit.recon.job.spec import JobSpec, Request, Settled
from nearhit.recon.queue.admission import Queue
from nearhit.recon.queue.capacity import check_nodes
from nearhit.scans.corrections import ShiftTable
from nearhit.stages.shifts import FOUND_DECIMALS
from nearhit.state.records import copies_to_keep


class Unfit(NearhitError):
    """The checks have refused a geometry."""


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
    shifts = found.shifts * spec.source.bin_factor + (spec.shifts or 0.0)
    return tuple(map(tuple, shifts.round(FOUND_DECIMALS).tolist()))


def settle(spec: JobSpec, sampling: Sampling, ask: Ask) -> Settled:
    """Raises if the job must stop."""
    asked, g = spec.request, spec.problem.geometry
    assert asked
    slab = g.nz - 2 * g.rim, g.z_offset
    # A backprojection's slices don't depend on one another, so they may cut the sample.
    may_cut = (
        asked.checks and not spec.problem.direct and slab[0] < default_slices(g.height, asked.tilt)
    )
    given = Given(
        asked.tilt,
        asked.axis,
        asked.roll,
        slab if may_cut else None,
        spec.problem.nonnegative,
        is_cropped=spec.cropped,
        is_off_middle=spec.off_middle,
    )
    verdict = examine(sampling, given, ask)
    if verdict.finding and asked.checks:
        raise Unfit(verdict.finding.message(asked.column))
    axis = g.axis if verdict.axis is None else verdict.axis
    missing = missing_arc(g.angles, asked.tilt, g.width, axis)
    if missing and asked.checks and spec.survey.is_cut_near(g.width, axis):
        raise Unfit(Finding("short turn", missing).message())
    if asked.checks and not _made_a_full_turn(spec):
        _ask_about(asked, axis, verdict.roll)
    return Settled(float(axis), float(verdict.roll), slab, verdict.axis is None)


def _made_a_full_turn(spec: JobSpec) -> bool:
    """The projections that screening left out count too."""
    angles = np.array(spec.problem.geometry.angles)
    lost = len(spec.source.corrections.dropped("projection")) if spec.source.corrections else 0
    return is_full_turn(angles) or is_full_turn(angles, (lost + 1.5) * usual_step(angles))


def _ask_about(asked: Request, axis: float, roll: float) -> None:
    """Part of a turn sometimes shows a false axis or roll, and no test of its views can tell."""
    found, remedies = [], []
    if asked.axis is None and not asked.accepts_axis:
        found.append(f"its rotation axis at column {asked.column(axis):.2f}")
        remedies.append("--rotation-axis auto to accept that axis, or --rotation-axis COLUMN")
    if asked.roll is None and roll:
        found.append(f"a lean of the axis by {roll:.2f}°")
        remedies.append(f"--rotation-axis-roll {roll:.2f} to accept that lean, or 0 for none")
    if found:
        raise Unfit(
            f"the scan shows {' and '.join(found)}, but less than a full turn can mislead. Pass "
            f"{'; and '.join(remedies)}. --reconstruction-type try and try_roll show trial slices"
        )


def check_room(
    cluster: Cluster, job: str, asked: JobSpec, solved: JobSpec, team: list[Member]
) -> None:
    """An axis that is found near the edge widens the grid that the command checked."""
    if region := asked.request.region:
        region.check(solved.problem.geometry)
    g = solved.problem.geometry
    if g.n > asked.problem.geometry.n or g.rim or (asked.zoom and not solved.zoom):
        # It has checked its own disk, which the nodes may not see.
        solved = replace(solved, volumes=solved.solved_volumes if solved.out_on_nodes else ())
        orders, others = (
            JobRecords(cluster.registry, job).orders.peek(),
            Queue(cluster).holdings(job),
        )
        copies = copies_to_keep(orders.settings.copies if orders else None, None)
        check_nodes(cluster, solved, team, others, resumes=False, copies=copies)
