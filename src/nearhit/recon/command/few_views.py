"""The few views that the command surveys, before the nodes read any."""

import math
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import NamedTuple

from nearhit.checks.declared_fringes import ask_about_fringes, check_declared_fringes, declared_area
from nearhit.checks.fringes import check_fringes, excess_light
from nearhit.lamino.solver.crossings import with_crossings
from nearhit.lamino.solver.survey import Survey, survey
from nearhit.recon.job.surveyed_views import few_views
from nearhit.recon.job.synthetic import is_plain_absorption
from nearhit.recon.start.gaps import wide_share
from nearhit.scans.frame_noise import compare_alike, frame_noise, most_noise, two_flats
from nearhit.scans.prepare.noise_spread import noise_spread
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.scan import Scan
from nearhit.stages.chain import Chain


class Seen(NamedTuple):
    survey: Survey
    frame_noise: float | None
    gaps: float
    """Their `wide_share`."""
    fringes: str
    """What `check_fringes` or `check_declared_fringes` says."""


def look_at_views(
    scan: Scan, tilt: float, iterates: bool, checks: bool, keeps_edges: bool = False
) -> Seen:
    """Its parts are measured side by side. A backprojection needs neither noise nor fringes.

    A job that `keeps_edges` is not asked about fringes.
    """
    source, preparer = scan.source, Preparer(scan.source, scan.references())
    may_have_fringes = iterates and checks and not is_plain_absorption(scan)
    with ThreadPoolExecutor(4, "survey") as beside:
        alike = beside.submit(compare_alike, scan, preparer) if iterates else None
        light = beside.submit(fringe_light, scan, preparer, tilt) if may_have_fringes else None
        gaps = beside.submit(wide_share, scan, preparer)
        spread = beside.submit(noise_spread, scan.flats, source.bin_factor)
        views = few_views(scan, preparer)
        found = survey(views, tilt, spread.result(), preparer.chain.phase_length)
        found = with_crossings(found, views, scan.angles, tilt, partial(preparer.view, scan))
    noise = frame_noise(alike.result(), views, found.noise) if alike else None
    fringes = check_fringes(light.result()) if light else ""
    area = declared_area(scan)
    if light and not fringes and _keeps_fringes(scan, preparer) and area != 0:
        flats = two_flats(scan, preparer)
        bound = min(noise or 0.0, math.inf if flats else most_noise(scan, views))
        if area:
            fringes = check_declared_fringes(area, views, bound, flats)
        elif not keeps_edges:
            ask_about_fringes(views, bound, flats)
    return Seen(found, noise, gaps.result(), fringes)


def _keeps_fringes(scan: Scan, preparer: Preparer) -> bool:
    """Not if its phase is retrieved, or its frames may be phases."""
    return scan.source.holds_light and not preparer.chain.phase_length


def fringe_light(scan: Scan, preparer: Preparer, tilt: float) -> float:
    """The scan's `excess_light`, or 0 if its views can't have fringes."""
    if not _keeps_fringes(scan, preparer):
        return 0.0
    view = partial(preparer.view, scan, chain=Chain())  # the flats' pattern must stay in place
    return excess_light(view, scan.angles, math.radians(tilt))
