"""The volume's error on the slab that is found, against a solve on the true slab.

    python -m benchmarks.sheet_slabs FIRST STOP

It takes the wide, tilted ones of these varied scans, with their true axis and their detector's
faults. The limits were chosen on scans below 1700.
"""

import os
import sys
from concurrent.futures import ProcessPoolExecutor

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks import varied_scans
from benchmarks.geometry_checks import verdict
from nearhit.lamino.checks.examine import Given
from nearhit.lamino.geometry import default_slices, make_geometry
from nearhit.lamino.operators.lipschitz import lipschitz
from nearhit.lamino.sheets import is_sheet
from nearhit.lamino.simulation import projector
from nearhit.lamino.solver import margin, serial, survey

BAR = 1.3


def error(scan: varied_scans.VariedScan, nz: int, z_offset: int) -> float:
    frames, angles = scan.attenuation(), np.radians(scan.degrees)
    _, height, width = frames.shape
    seen = survey.survey(frames[:: len(frames) // survey.SURVEY_FRAMES], scan.tilt)
    grid, offset_scan = survey.choose_grid(seen, angles, scan.tilt, width, scan.axis)
    shape = height, width, scan.axis, nz, survey.DEFAULT_WEIGHTING, grid, z_offset
    g = make_geometry(angles, scan.tilt, *shape, offset_scan=offset_scan)
    padded = margin.fill(g, margin.solve_coarse(g, frames), frames)
    threshold = survey.tv_threshold(g, seen, lipschitz(g), survey.DEFAULT_TV_WEIGHT)
    volume = serial.solve(g, padded, threshold)[g.crop, :, g.crop]
    middle = max(abs(z_offset) + nz, height)
    truth = projector.sample_rows(scan.shapes, len(volume), 2 * middle)
    norm, first = np.linalg.norm(truth), middle + z_offset - nz // 2
    truth[:, first : first + nz] -= volume
    return float(np.linalg.norm(truth) / norm)


def measure(seed: int) -> tuple[str, float] | None:
    """The kind of sample, and its error over that of the true slab: NaN if the job stops."""
    scan = varied_scans.make(seed)
    if not scan.tilt or "wide" not in scan.kinds:
        return None
    frames = scan.attenuation()
    kind = "covers the detector" if is_sheet(frames) else "has its rim in view"
    found = verdict(frames, scan.degrees, Given(scan.tilt, scan.axis))
    if found.finding or found.guessed or (is_sheet(frames) and not found.slab):
        print(seed, "stops;", *scan.kinds, flush=True)
        return kind, np.nan
    first, end = np.ceil(scan.depth).astype(int).tolist()
    true = end - first, first + (end - first) // 2
    slab = found.slab or (default_slices(frames.shape[1], scan.tilt), 0)
    if slab == true:
        return kind, 1.0
    errors = error(scan, *slab), error(scan, *true)
    print(seed, kind, slab, true, "{:.3f} against {:.3f};".format(*errors), *scan.kinds, flush=True)
    return kind, errors[0] / errors[1]


if __name__ == "__main__":
    threadpool_limits(1)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        results = list(filter(None, pool.map(measure, range(*map(int, sys.argv[1:])))))
    for kind in sorted({kind for kind, _ in results}):
        ratios = np.array([ratio for each, ratio in results if each == kind])
        print(
            f"{kind}: {len(ratios)} scans, {np.isnan(ratios).sum()} stop, "
            f"{(ratios > BAR).sum()} over {BAR}; median {np.nanmedian(ratios):.2f}, "
            f"largest {np.nanmax(ratios):.2f}"
        )
