"""Holding the corrections that an earlier release stored against those that this one finds.

This one comparison shows every fault of screening, provided that stored corrections go on
preparing the frames that they did.
"""

from contextlib import suppress
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from nearhit.checks.instrument import corrected
from nearhit.checks.screening.dark_questions import with_a_counters_darks_named
from nearhit.cluster.resources import machine_cores
from nearhit.errors import NearhitError
from nearhit.lamino.solver.shades import Shades, measure_shades
from nearhit.parallel import parallel_map
from nearhit.recon.job.scan_stamp import ScanStamp
from nearhit.recon.job.spec import JobSpec
from nearhit.recon.job.surveyed_views import few_views
from nearhit.recon.job.synthetic import open_any
from nearhit.scans.corrections import Corrections, numbered
from nearhit.scans.log_bias import without_log_bias
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.scan import Scan

_MATERIAL_SHARE = 0.01
"""The relative L2 distance between two readings, or the share of views that only the old one
lacks, from which the volumes may differ by the 1% that is allowed."""


class Rescreened(NamedTuple):
    fault: str
    """What today's screening holds against the job, in words for the user. Empty if nothing."""
    shades: Shades | None = None
    """Of a cached job's frames, as they are measured today."""


def rescreened(scan: Scan, spec: JobSpec) -> Rescreened:
    asked, theirs = spec.request, scan.with_corrections(spec.source.corrections or Corrections())
    try:
        ours = with_a_counters_darks_named(scan)
        ours = corrected(ours, asked.checks, aligns=asked.aligns, tilt=asked.tilt)
        fault = _difference(theirs, without_log_bias(ours))
    except NearhitError as refusal:
        return Rescreened(f"a new job would stop: {refusal}")
    if spec.problem.tolerance is None:
        return Rescreened(fault)
    preparer = Preparer(theirs.source, theirs.references())
    views = few_views(theirs, preparer)
    return Rescreened(fault, measure_shades(views, preparer.chain.phase_length))


def rescreened_from_its_files(spec: JobSpec) -> Rescreened | None:
    """The same for a command that was given no scan. None if the job's is gone or has changed."""
    with suppress(NearhitError), open_any(replace(spec.source, corrections=None)) as scan:
        if ScanStamp(scan).text == spec.scan_stamp:
            return rescreened(scan, spec)
    return None


def _difference(theirs: Scan, ours: Scan) -> str:
    if len(bad := np.setdiff1d(theirs.numbers, ours.numbers)):
        return f"it uses {numbered('projection', bad.tolist())}, which a new job leaves out"
    lacking = np.setdiff1d(ours.numbers, theirs.numbers)
    if len(lacking) > _MATERIAL_SHARE * len(ours.numbers):
        return f"it leaves out {numbered('projection', lacking.tolist())}, which a new job uses"
    old, now = (each.source.corrections or Corrections() for each in (theirs, ours))
    if replace(old, notes=now.notes) == now:
        return ""
    if (distance := _distance(theirs, ours)) <= _MATERIAL_SHARE:
        return ""
    notes = "".join(f" ({note})" for note in now.describe() if note not in old.describe())
    return f"its corrected frames differ by {distance:.1%} from a new job's{notes}"


def _distance(theirs: Scan, ours: Scan) -> float:
    """Over all the views that the job uses, since a few may hold all of it."""
    readings = [(scan, Preparer(scan.source, scan.references())) for scan in (theirs, ours)]

    def squares(number: int) -> list[float]:
        old, now = (
            preparer.view(scan, int(np.searchsorted(scan.numbers, number)))
            for scan, preparer in readings
        )
        return [np.square(each, dtype="f8").sum() for each in (old - now, now)]

    apart, whole = np.sum(parallel_map(squares, theirs.numbers.tolist(), machine_cores()), axis=0)
    return float(np.sqrt(apart / max(whole, np.finfo("f8").tiny)))
