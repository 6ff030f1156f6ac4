"""The few views that the command surveys, before the nodes read any."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
from msgspec.structs import replace

from nearhit.lamino.solver.shades import measure_shades
from nearhit.lamino.solver.survey import Survey, survey, views_to_survey
from nearhit.recon.job.spec import JobSpec
from nearhit.recon.start.gaps import wide_share
from nearhit.scans.corrections import Corrections
from nearhit.scans.frame_noise import compare_alike, frame_noise
from nearhit.scans.frames import in_threads
from nearhit.scans.prepare.noise_spread import noise_spread
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.scan import Scan


def look_at_views(scan: Scan, tilt: float, needs_noise: bool) -> tuple[Survey, float | None, float]:
    """The survey, the `frame_noise` and the gaps' `wide_share`, which are measured side by side."""
    source, preparer = scan.source, Preparer(scan.source, scan.references())
    with ThreadPoolExecutor(3, "survey") as beside:
        alike = beside.submit(compare_alike, scan, preparer) if needs_noise else None
        gaps = beside.submit(wide_share, scan, preparer)
        spread = beside.submit(noise_spread, scan.flats, source.bin_factor)
        views = few_views(scan, preparer)
        found = survey(views, tilt, spread.result(), preparer.chain.phase_length)
    return found, frame_noise(alike.result(), views, found.noise) if alike else None, gaps.result()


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
    scan = scan.with_corrections(spec.source.corrections or Corrections())
    views = few_views(scan, Preparer(scan.source, scan.references()))
    shades = measure_shades(views, spec.survey.spread)
    return replace(spec, survey=replace(spec.survey, shades=shades))
