"""How often the checks and the tilt trial are right, and what they cost.

    python -m benchmarks.geometry_checks sound FIRST STOP      right geometries, in this process
    python -m benchmarks.geometry_checks mistakes FIRST STOP   wrong ones, and the harm of a miss
    python -m benchmarks.geometry_checks tilt FIRST STOP       the tilt trial, from 3 degrees away
    python -m benchmarks.geometry_checks cost [SIZE VIEWS]     on the small copy of a large chip

Even seeds are `varied_scans`, and odd ones `layered_scans`. The tilt trial takes only the former.
Limits were chosen on seeds below 20,000. `benchmarks.sound_scans` runs whole jobs.
"""

import os
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import cache
from unittest import mock

import numpy as np
from threadpoolctl import threadpool_limits

import nearhit
from benchmarks import layered_scans, varied_scans
from benchmarks.exact import solve_padded
from nearhit.checks.geometry.examine import Given, Verdict, examine
from nearhit.checks.geometry.examiner import Examiner
from nearhit.checks.geometry.sampling import Sampling
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.operators import spectra
from nearhit.lamino.simulation import projector
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.lamino.solver import margin, survey
from nearhit.stages.roll import upright
from nearhit.trials import folder as trial_folder

WRONG = 1.3  # times the error with the right geometry
ITERATIONS = 40


def make(seed: int) -> varied_scans.VariedScan:
    return (layered_scans if seed % 2 else varied_scans).make(seed)


def verdict(frames: np.ndarray, degrees: np.ndarray, given: Given, pool=None) -> Verdict:
    sampling = Sampling(np.radians(degrees), *frames.shape[1:])
    copy = np.array([sampling.shrink(frames[i]) for i in sampling.views])
    examiner = cache(lambda: Examiner(sampling, copy, pool))
    return examine(sampling, given, lambda tasks: examiner().do(tasks))


def right_geometry(scan: varied_scans.VariedScan) -> Given:
    first, end = int(np.floor(scan.depth[0] + 0.5)), int(np.ceil(scan.depth[1] + 0.5))
    return Given(scan.tilt, scan.axis, scan.roll, (end - first, first + (end - first) // 2))


def sound(seed: int) -> dict[str, bool | float]:
    scan = make(seed)
    frames, right = scan.attenuation(), right_geometry(scan)
    start = time.process_time()
    found = verdict(frames, scan.degrees, right._replace(axis=None, roll=None))
    result = {
        "CPU seconds": time.process_time() - start,
        "no stop but for the axis": not found.finding or found.finding.cause == "no axis",
        "the axis is found": found.axis is not None,
        "no roll is invented": found.roll == 0,
        "the whole right geometry goes on": not verdict(frames, scan.degrees, right).finding,
    }
    if found.axis is not None:
        error = abs(found.axis - scan.axis)
        result |= {"  its error": error, "  within 0.5": error <= 0.5, "  within 1.5": error <= 1.5}
    return result


def solve(frames: np.ndarray, degrees: np.ndarray, given: Given) -> np.ndarray:
    """`[y, z, x]`, as wide as the detector."""
    angles, (_, height, width), (nz, z_offset) = np.radians(degrees), frames.shape, given.slab
    seen = survey.survey(frames[:: max(len(frames) // survey.SURVEY_FRAMES, 1)], given.tilt)
    grid, offset = survey.choose_grid(seen, angles, given.tilt, width, given.axis)
    shape = height, width, given.axis, nz, survey.DEFAULT_WEIGHTING, grid, z_offset
    g = make_geometry(angles, given.tilt, *shape, given.roll, offset)
    frames = upright(frames, g.axis, g.roll)
    padded = margin.fill(g, margin.solve_coarse(g, frames), frames) if g.wide else None
    padded = spectra.pad(g, frames) if padded is None else padded
    volume = solve_padded(g, padded, seen, iterations=ITERATIONS)
    n = width - width % 2
    middle = slice((g.n - n) // 2, (g.n + n) // 2)
    return volume[middle, :, middle]


def volume_error(
    scan: varied_scans.VariedScan, frames: np.ndarray, degrees: np.ndarray, given: Given
) -> float:
    """The relative error of a solve in this process, in the slices that the sample fills."""
    volume, (nz, z_offset) = solve(frames, degrees, given), given.slab
    n = len(volume)
    if isinstance(scan, layered_scans.LayeredScan):
        truth = scan.parts(n, nz).sum(axis=0).swapaxes(0, 1)
    else:
        shapes = scan.shapes.copy()
        shapes[:, 3] -= z_offset
        truth = projector.sample_rows(shapes, n, nz)
    return float(np.linalg.norm(volume - truth) / np.linalg.norm(truth))


def wrong_runs(
    scan: varied_scans.VariedScan,
) -> Iterator[tuple[str, str, np.ndarray, np.ndarray, Given]]:
    """Each mistake's name, the cause that should be named, and the frames, angles and options."""
    frames, degrees, right = scan.attenuation(), scan.degrees, right_geometry(scan)
    tilt, (nz, z_offset) = scan.tilt, right.slab
    tilts = {"20 degrees for none": 20.0}
    if tilt:
        tilts = {"the other sign": -tilt, "no tilt": 0.0, "two thirds of the tilt": tilt * 2 / 3}
        tilts |= {f"a tilt {off} degrees off": tilt + off for off in (3, -1.5, 0.75)}
    for name, wrong in tilts.items():
        yield name, "tilt", frames, degrees, right._replace(tilt=wrong)
    for off in 1.5, -6:
        yield f"an axis {off} off", "axis", frames, degrees, right._replace(axis=scan.axis + off)
    if tilt:
        yield "half the slices", "slab", frames, degrees, right._replace(slab=(nz // 2, z_offset))
    yield "radians", "radians", frames, np.radians(degrees), right
    yield "degrees", "degrees", frames, np.degrees(degrees), right
    yield "negative", "negative", -frames, degrees, right
    yield "shuffled", "order", np.random.default_rng(0).permutation(frames), degrees, right
    if (np.diff(degrees) < 0).any():
        yield "sorted angles", "order", frames, np.sort(degrees), right


def mistakes(seed: int) -> dict[str, bool | float]:
    """Whether each run stops, or else has at most 1.3 times the error of the right geometry."""
    scan, result = make(seed), {}
    right = cache(
        lambda: volume_error(scan, scan.attenuation(), scan.degrees, right_geometry(scan))
    )
    for name, cause, *run in wrong_runs(scan):
        found = verdict(*run).finding
        result[f"{name}: named"] = bool(found and found.cause == cause)
        result[f"{name}: or harmless"] = bool(found or volume_error(scan, *run) <= WRONG * right())
        if found and found.cause == cause == "tilt":
            result[f"{name}: error of its value"] = abs(found.value - scan.tilt)
    if scan.tilt and not isinstance(scan, layered_scans.LayeredScan):
        rolled = varied_scans.make(seed, roll=3).attenuation()
        found = verdict(rolled, scan.degrees, Given(scan.tilt))
        result["a roll of 3 is found to 0.5"] = abs(found.roll - 3) <= 0.5
    return result


def tilt(seed: int) -> dict[str, bool | float]:
    scan = varied_scans.make(seed)
    if not scan.tilt:
        return {}
    blank = mock.patch.object(
        trial_folder, "_draw_sheet", lambda _, folder: (folder / trial_folder.SHEET).touch()
    )
    with tempfile.TemporaryDirectory() as folder, blank:
        scan.write(f"{folder}/scan.h5")
        start, out = scan.tilt + (3.1 if seed % 2 else -2.93), f"{folder}/volume.h5"
        found = nearhit.find_geometry(
            f"{folder}/scan.h5", "try_lamino", lamino_angle=start, rotation_axis=scan.axis, out=out
        )
    error = abs(found.suggestion - scan.tilt)
    sharpest = max(found.trials, key=lambda trial: trial.sharpness).value
    dose = "25" if "25 photons" in scan.kinds else "300 or more"
    if error > 0.2:
        print(f"scan {seed}: {error:.2f} off; {found.doubt}; {', '.join(scan.kinds)}", flush=True)
    return {
        "tilt error, degrees": error,
        "tilt within 0.2 degrees": error <= 0.2,
        f"  with {dose} photons": error <= 0.2,
        "  or else doubted": error <= 0.2 or bool(found.doubt),
        "no needless doubt": error > 0.2 or not found.doubt,
        "the sharpest slice is within 0.2": abs(sharpest - scan.tilt) <= 0.2,
    }


def cost(size: int = 1024, views: int = 0) -> None:
    simulator = Simulator(Simulation(size=size, angles=views))
    sampling = Sampling(simulator.angles, simulator.height, simulator.width)
    given, cores = Given(20.0, slab=(simulator.slices, 0)), len(os.sched_getaffinity(0))
    with ThreadPoolExecutor(cores) as pool:
        copy = list(
            pool.map(lambda i: sampling.shrink(simulator.line_integrals(i)), sampling.views)
        )
        for tilt in 20, 20, 20, 20.5, 30:
            start, cpu = time.perf_counter(), time.process_time()
            ask = Examiner(sampling, np.array(copy), pool).do
            found = examine(sampling, given._replace(tilt=tilt), ask)
            wall, cpu = time.perf_counter() - start, time.process_time() - cpu
            print(f"tilt {tilt}: {wall:.2f} s on {cores} cores, {cpu:.2f} s of CPU; {found}")


def tabulate(measure, seeds: range) -> None:
    results = defaultdict(dict)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for seed, result in zip(seeds, pool.map(measure, seeds), strict=True):
            for name, value in result.items():
                results[name][seed] = value
    for name, by_seed in results.items():
        values = np.array(list(by_seed.values()))
        if values.dtype == bool:
            missed = [seed for seed, value in by_seed.items() if not value]
            print(f"{name:44} {values.sum()} of {len(values)}; missed {missed}")
        else:
            print(f"{name:44} median {np.median(values):.3f}, largest {values.max():.3f}")


if __name__ == "__main__":
    threadpool_limits(1)
    if sys.argv[1] == "cost":
        cost(*map(int, sys.argv[2:]))
    else:
        measures = {each.__name__: each for each in (sound, mistakes, tilt)}
        tabulate(measures[sys.argv[1]], range(*map(int, sys.argv[2:])))
