"""From a small copy of the scan to the geometry that a job solves, or to the reason it stops."""

import numpy as np

from nearhit.checks.geometry.examine import Given, Verdict, examine
from nearhit.checks.geometry.examiner import Ask
from nearhit.checks.geometry.finding import Finding
from nearhit.checks.geometry.sampling import Sampling, usual_step
from nearhit.errors import NearhitError
from nearhit.lamino.geometry import default_slices, is_full_turn, missing_arc
from nearhit.questions import Answer, ask_all, together
from nearhit.questions import ask as ask_user
from nearhit.recon.job.prepared import PreparedJob
from nearhit.recon.job.spec import JobSpec, Settled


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
    if (finding := verdict.finding) and asked.checks:
        if not (question := finding.question(asked.column)):
            raise Unfit(finding.message())
        ask_all([question])
    axis = g.axis if verdict.axis is None else verdict.axis
    missing = missing_arc(g.angles, asked.tilt, g.width, axis)
    is_judged = asked.checks and (not finding or finding.cause == "no roll")
    if missing and is_judged and spec.survey.is_cut_near(g.width, axis):
        raise Unfit(Finding("short turn", missing).message())
    if is_judged and asked.axis is None and not (asked.accepts_axis or _made_a_full_turn(spec)):
        _ask_about_the_axis(asked.column(axis))
    if asked.checks and not finding and asked.roll is None and verdict.roll:
        _ask_about_the_roll(float(verdict.roll))
    settled = Settled(
        float(axis),
        float(verdict.roll),
        (g.nz - 2 * g.rim, g.z_offset),
        axis_assumed=verdict.axis is None,
        axis_unchecked=asked.checks and verdict.is_axis_unchecked,
    )
    if asked.checks and asked.roll and PreparedJob.of(spec, settled).measured_slices == range(0):
        raise Unfit(Finding("few rows", verdict.roll).message())
    return settled


def _made_a_full_turn(spec: JobSpec) -> bool:
    """The projections that screening left out count too."""
    angles = np.array(spec.problem.geometry.angles)
    lost = len(spec.source.corrections.dropped("projection")) if spec.source.corrections else 0
    return is_full_turn(angles) or is_full_turn(angles, (lost + 1.5) * usual_step(angles))


def _ask_about_the_axis(column: float) -> None:
    """Part of a turn sometimes shows a false axis, and no test of its views can tell."""
    ask_user(
        f"the scan shows its rotation axis at column {column:.2f}, but less than a full turn can "
        "mislead",
        Answer({"rotation_axis": "auto"}, "to accept that axis"),
        Answer({"rotation_axis": "COLUMN"}),
        advice="--reconstruction-type try shows trial slices",
    )


def _ask_about_the_roll(roll: float) -> None:
    """The roll belongs to the instrument, and a sample can feign one or misstate it."""
    ask_user(
        f"the scan shows a lean of the axis by {roll:.2f}°, but a sample can feign one",
        Answer({"rotation_axis_roll": round(roll, 2)}, "to accept that lean"),
        Answer({"rotation_axis_roll": 0}, "for none"),
        advice="Prefer your instrument's own value, which --reconstruction-type try_roll measures "
        "on a full turn of a textured sample",
    )
