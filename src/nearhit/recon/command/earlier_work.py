"""Holding what an earlier release made of a scan against what this one makes of it."""

from contextlib import suppress
from importlib.metadata import version

import numpy as np
from msgspec.structs import replace

from nearhit.checks.geometry.roll import corners_to_fill
from nearhit.checks.instrument import corrected
from nearhit.errors import NearhitError
from nearhit.lamino.operators.fbp import angle_weights, view_weights
from nearhit.lamino.solver.margin import Effort, solve_coarse
from nearhit.lamino.solver.survey import DEFAULT_TV_WEIGHT, Survey, choose_grid, views_to_survey
from nearhit.recon.command.earlier_blur import joins_ends, joins_unlike_ends
from nearhit.recon.command.earlier_fits import other_fit
from nearhit.recon.command.few_views import few_views, look_at_views
from nearhit.recon.command.new_job import NewJob
from nearhit.recon.job.findings import Findings
from nearhit.recon.job.scan_stamp import ScanStamp
from nearhit.recon.job.spec import JobSpec
from nearhit.recon.job.synthetic import open_any
from nearhit.scans.content import left_out_content
from nearhit.scans.corrections import Corrections, ShiftTable, numbered
from nearhit.scans.prepare.preparer import Preparer, chain_for, is_averaged
from nearhit.scans.scan import Scan

_LOOSER_CACHE = (
    "an earlier release's cache began this job, and may have changed faint features in plain or "
    "light parts; --restart avoids that"
)
_JOINED = "its detector blur joins the top of the frames to their bottom"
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
        why = _fault(stored, findings, theirs, ours, today.survey)
        if not (why := why or (not checks and findings.misread.get()) or ""):
            unused = stored.left_out_content or left_out_content(theirs)
            doubt = stored.doubt or today.doubt
            stored = _with_cache_notice(stored)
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
    solved, stored = stored.settle(findings.settled.get()), _with_cache_notice(stored)
    why = findings.misread.get() or _known_fault(solved, findings) or _read_again(stored, findings)
    began = f"nearhit {stored.release} began this job"
    has_filter = (stored.source.corrections or Corrections()).phase_length
    if why is None and has_filter and stored.cropped and stored.is_up_to_0_4:
        why = "its phase filter saw only the chosen rows"
    if why is None and stored.is_up_to_0_4 and joins_ends(solved.problem.geometry):
        why = _JOINED
    if why is None:
        notice = f"{began}, and without its scan it can't be checked for that release's faults"
        return replace(stored, notices=(*stored.notices, notice))
    return replace(stored, doubt=stored.doubt or (why and f"{began}, and {why}"))


def _read_again(stored: JobSpec, findings: Findings) -> str | None:
    """What today's reading holds against the job. None if its files are not here."""
    asked = stored.request
    with suppress(NearhitError), open_any(replace(stored.source, corrections=None)) as scan:
        if ScanStamp(scan).text != stored.scan_stamp:
            return None
        try:
            ours = corrected(scan, asked.checks, aligns=asked.aligns, tilt=asked.tilt)
            seen = look_at_views(ours, asked.tilt, not stored.problem.direct, asked.checks)
        except NearhitError as refusal:
            return f"a new job would stop: {refusal}"
        theirs = scan.with_corrections(stored.source.corrections or Corrections())
        fringes = "" if "allow_negative" in stored.identity.options else seen.fringes
        return _fault(stored, findings, theirs, ours, seen.survey) or fringes
    return None


def _fault(stored: JobSpec, findings: Findings, theirs: Scan, ours: Scan, today: Survey) -> str:
    """All that the scan, as the job read it and as a new one would, shows to be wrong."""
    solved = stored.settle(findings.settled.get())
    geometry = solved.problem.geometry
    found = solved.settled.shifts if solved.settled and solved.cropped else ()
    return (
        _difference(theirs, ours, not stored.is_up_to_0_4, found)
        or _too_narrow(stored, today)
        or _known_fault(solved, findings)
        or (_JOINED if solved.is_up_to_0_4 and joins_unlike_ends(geometry, ours) else "")
        or _misled_margin(solved, ours)
        or other_fit(solved, findings, theirs, ours)
    )


def _with_cache_notice(stored: JobSpec) -> JobSpec:
    if stored.problem.tolerance and stored.is_up_to_0_4 and _LOOSER_CACHE not in stored.notices:
        return replace(stored, notices=(*stored.notices, _LOOSER_CACHE))
    return stored


def _misled_margin(solved: JobSpec, ours: Scan) -> str:
    if not (solved.is_up_to_0_4 and solved.density_notice):
        return ""
    views = few_views(ours, Preparer(ours.source, ours.references()))
    g = replace(solved.problem.geometry, angles=tuple(ours.angles[views_to_survey(ours.angles)]))
    if not solve_coarse(g, views, effort=Effort(iterations=0)).has_dense_parts:
        return ""
    return "a dense part misled its estimate of the wide sample's density"


def _too_narrow(stored: JobSpec, today: Survey) -> str:
    g, tilt = stored.problem.geometry, stored.request.tilt
    _, offset_scan = choose_grid(today, g.angles, tilt, g.width, g.axis, stored.problem.direct)
    lacks_a_margin = today.is_wide and not stored.survey.grid
    if lacks_a_margin or (offset_scan and not g.offset_scan and not stored.survey.cut_at):
        return "it takes the sample to fit the detector, though a part of it leaves the view"
    return ""


def _known_fault(solved: JobSpec, findings: Findings) -> str:
    """What its release did wrongly with the same frames."""
    g = solved.problem.geometry
    if not solved.is_up_to_0_4:
        return ""
    if solved.misplaced_start:
        return f"it began from the densities of --initial, which {solved.misplaced_start}"
    if solved.problem.direct and g.tilt:
        old, now = angle_weights(angles := np.array(g.angles)), view_weights(angles, g.tilt)
        if np.abs(old - now).sum() > _MATERIAL * now.sum():
            return "it counts some directions twice as much as others"
    if findings.beam.get() and solved.gaps:
        return "it filled the detector's gaps before it corrected the beam"
    first, *later = solved.problem.tv_weights
    is_refilled = g.refilled or solved.gaps or solved.request.weighs_rays
    if later and first != DEFAULT_TV_WEIGHT and (is_refilled or corners_to_fill(g) is not None):
        return "the sweep's later weights use data that was filled in under its first"
    return ""


def _difference(theirs: Scan, ours: Scan, is_recent: bool, found: ShiftTable) -> str:
    """In words for the user. Empty if it doesn't matter. Any `found` shifts apply to both."""
    if len(bad := np.setdiff1d(theirs.numbers, ours.numbers)):
        return f"it uses {numbered('projection', bad.tolist())}, which a new job leaves out"
    if len(lacking := np.setdiff1d(ours.numbers, theirs.numbers)) > _MATERIAL * len(ours.numbers):
        return f"it leaves out {numbered('projection', lacking.tolist())}, which a new job uses"
    if (distance := _distance(theirs, ours, is_recent, found)) <= _MATERIAL:
        return ""
    old, now = ((each.source.corrections or Corrections()).describe() for each in (theirs, ours))
    notes = "".join(f" ({note})" for note in now if note not in old)
    return f"its corrected frames differ by {distance:.1%} from a new job's{notes}"


def _distance(theirs: Scan, ours: Scan, is_recent: bool, found: ShiftTable) -> float:
    """Over some views that both use, as the solver gets them."""
    if theirs is ours and (is_recent or not is_averaged(ours.source)):
        return 0.0
    references = theirs.references()
    if not is_recent:  # its phase filter saw only the chosen rows
        references = replace(references, lit=references.chosen)
    readings = [
        (theirs, Preparer(theirs.source, references, keeps_noise=is_recent)),
        (ours, Preparer(ours.source, ours.references())),
    ]
    sums, choice = np.zeros(2), np.random.default_rng(0)  # even steps could miss a periodic fault
    for at in choice.permutation(len(theirs.numbers))[:_VIEWS]:
        old, now = (_view(*each, theirs.numbers[at], found[at : at + 1]) for each in readings)
        sums += [np.square(each, dtype="f8").sum() for each in (old - now, now)]
    return float(np.sqrt(sums[0] / max(sums[1], np.finfo("f8").tiny)))


def _view(scan: Scan, preparer: Preparer, number: int, shift: ShiftTable) -> np.ndarray:
    at = int(np.searchsorted(scan.numbers, number))
    frames, _ = preparer.prepare(scan.read_raw(at, at + 1), at)
    return chain_for(scan.source, shift).place(frames, 0 if shift else at)
