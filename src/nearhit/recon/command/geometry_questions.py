"""The questions about a scan's geometry, with what only the command can add to them."""

from contextlib import suppress

from msgspec.structs import replace

from nearhit.checks.geometry.confirmed_tilt import with_confirmed_tilt
from nearhit.checks.geometry.examine import Verdict
from nearhit.checks.geometry.finding import Finding
from nearhit.errors import NearhitError
from nearhit.questions import OpenQuestions, Question, ask_all
from nearhit.recon.command.depth_chart import chart, find_depths
from nearhit.recon.command.small_copies import SmallCopies, small_copies
from nearhit.recon.job.spec import JobSpec
from nearhit.recon.start.examined_geometry import Unfit, given_by, settled_by
from nearhit.scans.scan import Scan

_BY_EYE = "--reconstruction-type fbp shows in which slices the structure lies"
_ABOUT_THE_CHART = (
    "Take N from what you know of the sample. The chart shows where it lies, but not how thick it "
    "is: plain and faint layers leave no trace, and too few slices make a wide sample too dense"
)


def ask_about_geometry(scan: Scan, spec: JobSpec) -> None:
    """Ask for a missing thickness, and what the nodes would."""
    question, advice = spec.thickness_question, _BY_EYE
    is_judged = spec.request.checks and not spec.request.aligns  # only nodes have aligned views
    with small_copies(scan) as copies:
        if copies.sampling.is_enough and (is_judged or question):
            verdict = copies.examine(given_by(spec))
            if is_judged:
                verdict = replace(verdict, finding=_confirmed(copies, verdict.finding))
                with suppress(Unfit):  # it may come from an open question, so it is the nodes'
                    settled_by(spec, verdict)
            if question:
                advice = _advice(copies, spec, verdict)
    if question:
        ask_all([replace(question, advice=advice)])


def with_measured_tilt(stop: OpenQuestions, scan: Scan, spec: JobSpec) -> OpenQuestions:
    """The nodes' stop, with a value for a tilt that they have left open, if the scan gives one."""
    if spec.request.aligns or not any(map(_lacks_a_tilt, stop.questions)):
        return stop
    with suppress(NearhitError, MemoryError), small_copies(scan) as copies:
        finding = _confirmed(copies, copies.examine(given_by(spec)).finding)
        if finding and finding.cause == "tilt" and (named := finding.question()):
            return OpenQuestions(named if _lacks_a_tilt(each) else each for each in stop.questions)
    return stop


def _lacks_a_tilt(question: Question) -> bool:
    return any(isinstance(each.options.get("lamino_angle"), str) for each in question.answers)


def _confirmed(copies: SmallCopies, finding: Finding | None) -> Finding | None:
    return finding and with_confirmed_tilt(finding, copies.sampling, copies.examined, copies.pool)


def _advice(copies: SmallCopies, spec: JobSpec, verdict: Verdict) -> str:
    asked = spec.request
    if (finding := verdict.finding) and not asked.aligns:
        return _BY_EYE if finding.question() else f"{_BY_EYE}. But first: {finding.message()}"
    if verdict.axis is None or not copies.sampling.is_tall:
        return _BY_EYE
    depths = find_depths(copies, asked.tilt, verdict.axis, verdict.roll, spec.survey.is_wide)
    return f"{_ABOUT_THE_CHART}\n\n{chart(depths)}" if depths else _BY_EYE
