"""Measuring the tilt that a stop names as a trial would. That takes more memory than nodes have."""

import re
from contextlib import suppress

import numpy as np

from nearhit.checks.geometry.agreement import lowest
from nearhit.checks.geometry.attempt import is_central
from nearhit.checks.geometry.examine import Given, examine
from nearhit.checks.geometry.examiner import Examiner
from nearhit.checks.geometry.ranking import Ranker
from nearhit.checks.geometry.sampling import Sampling, is_arc
from nearhit.checks.geometry.search import LEAST_TILT
from nearhit.errors import NearhitError
from nearhit.recon.job.spec import JobSpec
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.scan import Scan

_NAMED = re.compile(r"fits another tilt better[^;]*; pass --lamino-angle (-?\d+(?:\.\d+)?)")
_AROUND = np.linspace(-2.5, 2.5, 21)  # degrees
_SURE = 0.3  # degrees: the largest standard error


def with_closer_tilt(message: str, scan: Scan, spec: JobSpec) -> str:
    """The same error, with a better value for any tilt that it names.

    Over an arc the half volumes are no better than the views. Only nodes have aligned views.
    """
    if not (named := _NAMED.search(message)) or spec.request.aligns or is_arc(scan.angles):
        return message
    sampling, tilt = Sampling(scan.angles, scan.height, scan.width), float(named[1])
    with suppress(NearhitError, MemoryError):
        preparer = Preparer(scan.source, scan.references())
        views = (preparer.view(scan, view) for view in sampling.views.tolist())
        tilt = closer_tilt(sampling, np.array([*map(sampling.shrink, views)]), Given(tilt))
    return f"{message[: named.start(1)]}{tilt:g}{message[named.end(1) :]}"


def closer_tilt(sampling: Sampling, copy: np.ndarray, given: Given) -> float:
    """From two half volumes, or the given one if they can't tell."""
    if abs(given.tilt) < LEAST_TILT + _AROUND[-1]:
        return given.tilt
    found = examine(sampling, given, Examiner(sampling, copy).do)
    if found.axis is None or not is_central(found.axis, sampling.width):
        return given.tilt
    tilts = given.tilt + _AROUND
    ranking = Ranker(sampling, copy).tilts(tilts.tolist(), found.axis, True, found.roll)
    if not ranking or ranking.elsewhere or not ranking.signed or ranking.error > _SURE:
        return given.tilt
    is_inside = 0 < ranking.misfits.argmin() < len(tilts) - 1
    return round(lowest(tilts, ranking.misfits), 2) if is_inside else given.tilt
