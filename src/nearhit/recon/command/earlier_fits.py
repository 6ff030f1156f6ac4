"""Whether today's nodes would fit another beam, or find other shifts, than an earlier job's did."""

import re
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from msgspec.structs import replace

from nearhit.alignment.plan import Plan
from nearhit.checks.geometry.sampling import binned_by
from nearhit.errors import NearhitError
from nearhit.lamino.rigid_moves import without_rigid_moves
from nearhit.lamino.solver.margin import solve_coarse
from nearhit.recon.job.findings import Findings
from nearhit.recon.job.spec import JobSpec
from nearhit.scans.corrections import Corrections
from nearhit.scans.frames import thread_count
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.scan import Scan
from nearhit.stages.chain import Chain

_OTHER_BEAM = 0.02  # of the views' mean attenuation, at the beam's weakest or strongest
_OTHER_SHIFTS = 0.4  # pixels, overall or from view to view; slow wobble is known to 0.3


class _Views:
    """A scan's views, placed by this `chain`."""

    def __init__(self, scan: Scan, chain: Chain | None = None) -> None:
        self._scan, self._chain = scan, chain
        self._preparer = Preparer(scan.source, scan.references())

    def __getitem__(self, index: int) -> np.ndarray:
        return self._preparer.view(self._scan, int(index), self._chain)


def other_fit(solved: JobSpec, findings: Findings, theirs: Scan, ours: Scan) -> str:
    """In words for the user, or nothing. The scans have the job's corrections, and today's."""
    return _other_beam(solved, findings, theirs, ours) or _other_shifts(solved, theirs)


def _other_beam(solved: JobSpec, findings: Findings, theirs: Scan, ours: Scan) -> str:
    if (notice := findings.beam.get()) is None and solved.known_beam:
        return ""  # its nodes have yet to fit one
    known = ours.numbers[list((ours.source.corrections or Corrections()).level_views)]
    views = tuple(np.searchsorted(theirs.numbers[:-1], known).tolist())
    today = replace(solved.source, corrections=Corrections(level_views=views))
    if not (beam := replace(solved, source=today).known_beam):
        return ""
    frames = _Views(theirs, solved.chain)
    try:
        fit = solve_coarse(solved.problem.geometry, frames, beam=beam).steady
    except NearhitError as question:
        return f"a new job would stop: {question}"
    if fit is None:
        is_false = np.abs(_range_of(notice or "")).max() > _OTHER_BEAM * abs(frames[0].mean())
        return "it corrected a beam that a new job takes for steady" if is_false else ""
    apart = np.abs(_range_of(fit.notice) - _range_of(notice or "")).max()
    if apart <= _OTHER_BEAM * fit.means.mean():
        return ""
    return f"a new job would have {fit.notice.partition(';')[0]}"


def _range_of(notice: str) -> np.ndarray:
    """The logarithms of a fitted beam's least and most. A job keeps no other record of it."""
    return np.log([float(each) / 100 for each in re.findall(r"([\d.]+)%", notice)] or [1.0])


def _other_shifts(solved: JobSpec, theirs: Scan) -> str:
    if not (solved.request.aligns and solved.settled):
        return ""
    from nearhit.alignment.search import find_shifts  # SciPy is slow to import

    plan, views = Plan(theirs.angles, theirs.height, theirs.width), _Views(theirs)
    with ThreadPoolExecutor(thread_count(), "align") as pool:
        copies = (
            np.array(list(pool.map(lambda at: binned_by(views[at], plan.factor), batch)), "f4")
            for batch in plan.batches()
        )
        found = find_shifts(plan, solved.problem.geometry, copies, pool)
    given = (solved.source.corrections or Corrections()).shifts
    apart = found.shifts - np.subtract(solved.shifts or 0, given or 0) / solved.source.bin_factor
    apart = without_rigid_moves(apart, theirs.angles, solved.problem.geometry.tilt)
    left, jitter = (each.std(axis=0).max() for each in (apart, np.diff(apart, axis=0)))
    if max(left, jitter) <= _OTHER_SHIFTS:
        return ""
    return f"its alignment left the views {left:.1f} pixels from a new job's"
