"""Holding what an earlier release made of a scan against what this one makes of it."""

import math
from contextlib import suppress
from importlib.metadata import version

import numpy as np
from msgspec.structs import replace

from nearhit.checks.instrument import corrected
from nearhit.errors import NearhitError
from nearhit.lamino.operators.fbp import angle_weights, view_weights
from nearhit.recon.command.new_job import NewJob
from nearhit.recon.job.findings import Findings
from nearhit.recon.job.scan_stamp import ScanStamp
from nearhit.recon.job.spec import JobSpec
from nearhit.recon.job.synthetic import open_any
from nearhit.scans.content import left_out_content
from nearhit.scans.corrections import Corrections, numbered
from nearhit.scans.prepare.preparer import Preparer, is_averaged
from nearhit.scans.scan import Scan

_BLUR_REACH = 4  # sigmas
_LOOSER_CACHE = (
    "an earlier release's cache began this job, and may have changed faint features in plain or "
    "light parts; --restart avoids that"
)
_VIEWS = 32
_MATERIAL = 0.01
"""The relative L2 distance between two readings, or the share of views that only one of them uses,
from which the volumes may differ by the 1% that is allowed."""


def reviewed(stored: JobSpec, new: NewJob, findings: Findings, checks: bool) -> JobSpec:
    """The specification with which the stored job goes on. With `checks`, only a sound one does."""
    theirs = new.scan_with(stored.source.corrections or Corrections())
    today = new.outcome()
    if isinstance(today, NearhitError):
        why = f"a new job would stop: {today}"
    else:
        ours = new.scan_with(today.source.corrections or Corrections())
        solved = stored.settle(findings.settled.get())
        why = _difference(theirs, ours, not _is_up_to_0_4(stored))
        why = why or _too_narrow(solved, today) or _known_fault(solved, findings)
        if not (why := why or (not checks and findings.misread.get()) or ""):
            unused = stored.left_out_content or left_out_content(theirs)
            doubt = stored.doubt or today.doubt
            if stored.problem.tolerance and _is_up_to_0_4(stored):
                stored = replace(stored, notices=(*stored.notices, _LOOSER_CACHE))
            return replace(stored, read_by=today.release, doubt=doubt, left_out_content=unused)
    if checks:
        findings.misread.renew(why)
        raise NearhitError(
            f"nearhit {stored.release} began this job, and its volume may be wrong, since {why}. "
            "Its work is kept: pass --restart to solve it afresh, or --no-checks to go on from it"
        ) from (today if isinstance(today, NearhitError) else None)
    notice = f"this job's volume may be wrong, since {why}"
    volumes = tuple(
        replace(v, parameters=v.parameters | {"no_checks": True}) for v in stored.volumes
    )
    return replace(stored, notices=(*dict.fromkeys((*stored.notices, notice)),), volumes=volumes)


def for_collecting(stored: JobSpec, findings: Findings) -> JobSpec:
    """Its scan may be lost, so no job is refused. One that may be wrong is doubted."""
    if stored.read_by == version("nearhit"):
        return stored
    solved = stored.settle(findings.settled.get())
    why = findings.misread.get() or _known_fault(solved, findings) or _read_again(stored)
    began = f"nearhit {stored.release} began this job"
    if why is None:
        notice = f"{began}, and without its scan it can't be checked for that release's faults"
        return replace(stored, notices=(*stored.notices, notice))
    return replace(stored, doubt=stored.doubt or (why and f"{began}, and {why}"))


def _read_again(stored: JobSpec) -> str | None:
    """How today's reading differs. None if the job's files are not here."""
    asked = stored.request
    with suppress(NearhitError), open_any(replace(stored.source, corrections=None)) as scan:
        if ScanStamp(scan).text != stored.scan_stamp:
            return None
        try:
            ours = corrected(scan, asked.checks, aligns=asked.aligns, tilt=asked.tilt)
        except NearhitError as refusal:
            return f"a new job would stop: {refusal}"
        theirs = scan.with_corrections(stored.source.corrections or Corrections())
        return _difference(theirs, ours, not _is_up_to_0_4(stored))
    return None


def _is_up_to_0_4(stored: JobSpec) -> bool:
    return stored.release.startswith(("0.1.", "0.2.", "0.3.", "0.4."))


def _too_narrow(solved: JobSpec, today: JobSpec) -> str:
    lacks_a_margin = today.survey.is_wide and not solved.survey.grid
    is_offset = today.problem.geometry.offset_scan and not solved.problem.geometry.offset_scan
    if lacks_a_margin or (is_offset and not solved.survey.cut_at):
        return "it takes the sample to fit the detector, though a part of it leaves the view"
    return ""


def _known_fault(solved: JobSpec, findings: Findings) -> str:
    """What its release did wrongly with the same frames."""
    g, corrections = solved.problem.geometry, solved.source.corrections or Corrections()
    if not _is_up_to_0_4(solved):
        return ""
    if solved.problem.direct and g.tilt:
        old, now = angle_weights(angles := np.array(g.angles)), view_weights(angles, g.tilt)
        if np.abs(old - now).sum() > _MATERIAL * now.sum():
            return "it counts some directions twice as much as others"
    if corrections.phase_length and solved.cropped:
        return "its phase filter saw only the chosen rows"
    if g.blur and not g.rim and g.width * abs(math.tan(g.tilt)) / 2 < _BLUR_REACH * g.blur:
        return "its detector blur joins the top of the frames to their bottom"
    if findings.beam.get() and solved.gaps:
        return "it filled the detector's gaps before it corrected the beam"
    return ""


def _difference(theirs: Scan, ours: Scan, kept_noise: bool) -> str:
    """In words for the user. Empty if it doesn't matter."""
    if len(bad := np.setdiff1d(theirs.numbers, ours.numbers)):
        return f"it uses {numbered('projection', bad.tolist())}, which a new job leaves out"
    if len(lacking := np.setdiff1d(ours.numbers, theirs.numbers)) > _MATERIAL * len(ours.numbers):
        return f"it leaves out {numbered('projection', lacking.tolist())}, which a new job uses"
    if (distance := _distance(theirs, ours, kept_noise)) <= _MATERIAL:
        return ""
    old, now = ((each.source.corrections or Corrections()).describe() for each in (theirs, ours))
    notes = "".join(f" ({note})" for note in now if note not in old)
    return f"its corrected frames differ by {distance:.1%} from a new job's{notes}"


def _distance(theirs: Scan, ours: Scan, kept_noise: bool) -> float:
    """Over some views that both use, as the solver gets them."""
    if theirs is ours and (kept_noise or not is_averaged(ours.source)):
        return 0.0
    readings = [
        (scan, Preparer(scan.source, scan.references(), keeps_noise))
        for scan, keeps_noise in ((theirs, kept_noise), (ours, True))
    ]
    sums, choice = np.zeros(2), np.random.default_rng(0)  # even steps could miss a periodic fault
    for number in choice.permutation(theirs.numbers)[:_VIEWS]:
        old, now = (_view(scan, preparer, number) for scan, preparer in readings)
        sums += [np.square(each, dtype="f8").sum() for each in (old - now, now)]
    return float(np.sqrt(sums[0] / max(sums[1], np.finfo("f8").tiny)))


def _view(scan: Scan, preparer: Preparer, number: int) -> np.ndarray:
    at = int(np.searchsorted(scan.numbers, number))
    return preparer.chain.place(preparer.prepare(scan.read_raw(at, at + 1), at)[0], at)
