"""The questions about a scan's geometry, for a command that stops before the nodes examine it."""

import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np
from msgspec.structs import replace

from nearhit.checks.geometry.examiner import Examiner
from nearhit.checks.geometry.sampling import Sampling
from nearhit.errors import NearhitError
from nearhit.parallel import parallel_map
from nearhit.questions import ask_all
from nearhit.recon.command.slab_hint import slab_hint
from nearhit.recon.job.spec import JobSpec
from nearhit.recon.start.examined_geometry import settle
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.scan import Scan

_MOST_THREADS = 8


def ask_about_geometry(scan: Scan, spec: JobSpec) -> None:
    """Ask for a missing thickness, and what the nodes would."""
    with suppress(NearhitError):  # a refusal may come from an open question, so it is the nodes'
        _examine_here(scan, spec)
    if question := spec.thickness_question:
        ask_all([replace(question, advice=slab_hint(scan, spec))])


def _examine_here(scan: Scan, spec: JobSpec) -> None:
    """Only the nodes have aligned views."""
    sampling = Sampling(scan.angles, scan.height, scan.width)
    if spec.request.aligns or not (spec.request.checks and sampling.is_enough):
        return
    preparer = Preparer(scan.source, scan.references())
    with ThreadPoolExecutor(min(len(os.sched_getaffinity(0)), _MOST_THREADS)) as pool:
        views = sampling.views.tolist()
        copy = parallel_map(lambda view: sampling.shrink(preparer.view(scan, view)), views, pool)
        settle(spec, sampling, Examiner(sampling, np.array(copy), pool).do)
