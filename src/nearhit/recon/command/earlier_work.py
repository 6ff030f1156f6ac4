"""Holding what an earlier release made of a scan against what this one makes of it."""

import numpy as np
from msgspec.structs import replace

from nearhit.errors import NearhitError
from nearhit.lamino.operators.fbp import angle_weights, view_weights
from nearhit.recon.command.new_job import NewJob
from nearhit.recon.job.findings import Findings
from nearhit.recon.job.spec import JobSpec
from nearhit.scans.content import left_out_content
from nearhit.scans.corrections import Corrections, numbered
from nearhit.scans.prepare.preparer import Preparer, is_averaged
from nearhit.scans.scan import Scan

_UP_TO_0_4 = ("0.1.", "0.2.", "0.3.", "0.4.")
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
        kept_noise = not stored.release.startswith(_UP_TO_0_4)
        why = _difference(theirs, ours, kept_noise) or _other_solve(stored, today)
        if not (why := why or (not checks and findings.misread.get()) or ""):
            unused = stored.left_out_content or left_out_content(theirs)
            doubt = stored.doubt or today.doubt
            return replace(stored, read_by=today.release, doubt=doubt, left_out_content=unused)
    if checks:
        findings.misread.renew(why)
        raise NearhitError(
            f"nearhit {stored.release} began this job, and its volume may be wrong, since {why}. "
            "Its work is kept: pass --restart to solve it afresh, or --no-checks to go on from it"
        ) from (today if isinstance(today, NearhitError) else None)
    notice = f"this job's volume may be wrong, since {why}"
    return replace(stored, notices=(*(each for each in stored.notices if each != notice), notice))


def _other_solve(stored: JobSpec, today: JobSpec) -> str:
    """What the stored job does wrongly with the same frames."""
    if today.survey.is_wide and not stored.survey.grid:
        return "it takes the sample to fit the detector, though a part of it leaves the view"
    g = stored.problem.geometry
    if stored.problem.direct and g.tilt and stored.release.startswith(_UP_TO_0_4):
        old, now = angle_weights(angles := np.array(g.angles)), view_weights(angles, g.tilt)
        if np.abs(old - now).sum() > _MATERIAL * now.sum():
            return "it counts some directions twice as much as others"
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
