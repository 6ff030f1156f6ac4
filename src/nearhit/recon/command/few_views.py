"""The few views that the command surveys, before the nodes read any."""

import numpy as np
from msgspec.structs import replace

from nearhit.lamino.solver.shades import measure_shades
from nearhit.lamino.solver.survey import views_to_survey
from nearhit.recon.job.spec import JobSpec
from nearhit.scans.frames import in_threads
from nearhit.scans.mends import Mends
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.scan import Scan


def few_views(scan: Scan, preparer: Preparer) -> np.ndarray:
    chosen = views_to_survey(scan.angles)
    sample = np.empty((len(chosen), scan.height, scan.width), np.float32)

    def read(index: int) -> None:
        sample[chosen.index(index)] = preparer.view(scan, index)

    in_threads(read, chosen)
    return sample


def with_shades(spec: JobSpec, scan: Scan) -> JobSpec:
    """For an earlier release's job, whose survey lacks the shades that reuse goes by."""
    if spec.problem.tolerance is None or spec.survey.shades.densest:
        return spec
    scan = scan.mended(spec.source.mends or Mends())
    views = few_views(scan, Preparer(scan.source, scan.references()))
    shades = measure_shades(views, spec.survey.spread)
    return replace(spec, survey=replace(spec.survey, shades=shades))
