"""From a small copy of the scan to the geometry that a job solves, or to the reason it stops."""

import numpy as np

from nearhit.checks.geometry.examine import Given, Verdict, examine
from nearhit.checks.geometry.examiner import Ask
from nearhit.checks.geometry.finding import Finding
from nearhit.checks.geometry.sampling import Sampling, usual_step
from nearhit.errors import NearhitError
from nearhit.lamino.geometry import default_slices, is_full_turn, missing_arc
from nearhit.questions import Answer, together
from nearhit.questions import ask as ask_user
from nearhit.recon.job.prepared import PreparedJob
from nearhit.recon.job.spec import JobSpec, Request, Settled


class Unfit(NearhitError):
    """The checks have refused a geometry."""


def settle(spec: JobSpec, sampling: Sampling, ask: Ask) -> Settled:
    """Raises if the job must stop."""
    return settled_by(spec, examine(sampling, given_by(spec), ask))


def given_by(spec: JobSpec) -> Given:
    asked, g = spec.request, spec.problem.geometry
    slab = g.nz - 2 * g.rim, g.z_offset
    # A backprojection's slices don't depend on one another, so they may cut the sample.
    may_cut = (
        asked.checks and not spec.problem.direct and slab[0] < default_slices(g.height, asked.tilt)
    )
    return Given(
        asked.tilt,
        asked.axis,
        asked.roll,
        slab if may_cut else None,
        spec.problem.nonnegative,
        is_cropped=spec.cropped,
        is_off_middle=spec.off_middle,
    )


@together()
def settled_by(spec: JobSpec, verdict: Verdict) -> Settled:
    """Raises if the verdict stops the job, or leaves a question."""
    asked, g = spec.request, spec.problem.geometry
    if verdict.finding and asked.checks:
        raise Unfit(verdict.finding.message(asked.column))
    axis = g.axis if verdict.axis is None else verdict.axis
    missing = missing_arc(g.angles, asked.tilt, g.width, axis)
    if missing and asked.checks and spec.survey.is_cut_near(g.width, axis):
        raise Unfit(Finding("short turn", missing).message())
    if asked.checks and not _made_a_full_turn(spec):
        _ask_about(asked, axis, verdict.roll)
    settled = Settled(
        float(axis),
        float(verdict.roll),
        (g.nz - 2 * g.rim, g.z_offset),
        axis_assumed=verdict.axis is None,
        axis_unchecked=asked.checks and verdict.is_axis_unchecked,
    )
    if asked.checks and verdict.roll and PreparedJob.of(spec, settled).measured_slices == range(0):
        raise Unfit(Finding("few rows", verdict.roll).message())
    return settled


def _made_a_full_turn(spec: JobSpec) -> bool:
    """The projections that screening left out count too."""
    angles = np.array(spec.problem.geometry.angles)
    lost = len(spec.source.corrections.dropped("projection")) if spec.source.corrections else 0
    return is_full_turn(angles) or is_full_turn(angles, (lost + 1.5) * usual_step(angles))


def _ask_about(asked: Request, axis: float, roll: float) -> None:
    """Part of a turn sometimes shows a false axis or roll, and no test of its views can tell."""
    doubt = "but less than a full turn can mislead"
    if asked.axis is None and not asked.accepts_axis:
        ask_user(
            f"the scan shows its rotation axis at column {asked.column(axis):.2f}, {doubt}",
            Answer({"rotation_axis": "auto"}, "to accept that axis"),
            Answer({"rotation_axis": "COLUMN"}),
            advice="--reconstruction-type try shows trial slices",
        )
    if asked.roll is None and roll:
        ask_user(
            f"the scan shows a lean of the axis by {roll:.2f}°, {doubt}",
            Answer({"rotation_axis_roll": round(float(roll), 2)}, "to accept that lean"),
            Answer({"rotation_axis_roll": 0}, "for none"),
            advice="--reconstruction-type try_roll shows trial slices",
        )
