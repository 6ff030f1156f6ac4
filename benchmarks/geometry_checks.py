"""How often the checks and the tilt trial are right, on the varied scans, and what they cost.

    python -m benchmarks.geometry_checks checks [FIRST STOP]    right and wrong geometries
    python -m benchmarks.geometry_checks volumes [FIRST STOP]   wrong volumes that nothing stops
    python -m benchmarks.geometry_checks lattices [FIRST STOP]  the axis of the chips of cells
    python -m benchmarks.geometry_checks tilt [FIRST STOP]      the tilt, from 3 degrees away
    python -m benchmarks.geometry_checks cost                   on the 1024 x 1024 x 256 job

The limits were chosen on scans 0 to 99. Scans 100 to 199 were kept for measuring.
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
from benchmarks import varied_scans
from nearhit.lamino.checks.examine import Given, Verdict, examine
from nearhit.lamino.checks.roll import upright
from nearhit.lamino.checks.sampling import Sampling
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.operators import spectra
from nearhit.lamino.simulation import projector
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.lamino.solver import margin, serial, survey
from nearhit.trials import folder as trial_folder

WRONG = 1.3  # times the error with the right geometry
ITERATIONS = 40


def verdict(frames: np.ndarray, degrees: np.ndarray, given: Given) -> Verdict:
    sampling = Sampling(np.radians(degrees), *frames.shape[1:])
    return examine(sampling, np.array([sampling.shrink(frames[i]) for i in sampling.views]), given)


def right_geometry(scan: varied_scans.VariedScan) -> Given:
    first, end = int(np.floor(scan.depth[0] + 0.5)), int(np.ceil(scan.depth[1] + 0.5))
    return Given(scan.tilt, scan.axis, scan.roll, (end - first, first + (end - first) // 2))


def checks(seed: int) -> dict[str, bool | float]:
    scan = varied_scans.make(seed)
    frames, degrees, tilt, axis = scan.attenuation(), scan.degrees, scan.tilt, scan.axis
    low, high = scan.depth
    right = right_geometry(scan)

    def cause(frames=frames, degrees=degrees, **wrong) -> str | None:
        finding = verdict(frames, degrees, right._replace(**wrong)).finding
        return finding and finding.cause

    start = time.process_time()
    found = verdict(frames, degrees, Given(tilt))
    result = {
        "CPU seconds": time.process_time() - start,
        "right geometry goes on": not cause() and not found.finding,
        "a tilt 0.3 degrees off goes on": not cause(tilt=tilt + 0.3 * bool(tilt)),
        "axis error, pixels": abs(found.axis - axis),
        "axis within 0.25 pixels": abs(found.axis - axis) <= 0.25,
        "no roll is invented": found.roll == 0,
        "stops: axis 1.5 pixels off": cause(axis=axis + 1.5) == "axis",
        "stops: axis 6 pixels off": cause(axis=axis - 6) == "axis",
        "stops: radians": cause(degrees=np.radians(degrees)) == "radians",
        "stops: degrees": cause(degrees=np.degrees(degrees)) == "degrees",
        "stops: negative": cause(frames=-frames) == "negative",
        "stops: order": cause(frames=np.random.default_rng(0).permutation(frames)) == "order",
    }
    if tilt:
        nz, z_offset = found.slab or (10_000, 0)
        bottom = z_offset - nz // 2 - 0.5
        leaning = varied_scans.make(seed, roll=3).attenuation()
        rolled = verdict(leaning, degrees, Given(tilt))
        whole, half = (
            verdict(frames, degrees, right._replace(slab=(count, right.slab[1])))
            for count in (right.slab[0], right.slab[0] // 2)
        )
        result |= {
            "not a faint sheet, which stops": not found.guessed,
            "slab holds the sample": bottom <= low and high <= bottom + nz,
            "  to within one slice": bottom <= low + 1 and high - 1 <= bottom + nz,
            "slab, over the sample's thickness": min(nz, frames.shape[1]) / (high - low),
            "slab at most twice as thick": nz <= 2 * (high - low),
            "stops: other sign": cause(tilt=-tilt) == "tilt",
            "stops: half the slices": bool(half.finding and half.finding.cause == "slab"),
            "  or solves the whole sample": bool(half.finding or half.slab),
            "the right slices are solved as given": not whole.slab,
            "a roll of 3 degrees found to 0.5": abs(rolled.roll - 3) <= 0.5,
            "  and goes on if it is given": not cause(leaning, roll=3.0),
        }
    return result


def volume_error(
    scan: varied_scans.VariedScan, frames: np.ndarray, degrees: np.ndarray, given: Given
) -> float:
    """The relative error of a solve in this process, within the detector's width of the axis."""
    angles, (_, height, width), (nz, z_offset) = np.radians(degrees), frames.shape, given.slab
    seen = survey.survey(frames[:: max(len(frames) // survey.SURVEY_FRAMES, 1)], given.tilt)
    grid, offset = survey.choose_grid(seen, angles, given.tilt, width, given.axis)
    shape = height, width, given.axis, nz, survey.DEFAULT_WEIGHTING, grid, z_offset
    g = make_geometry(angles, given.tilt, *shape, given.roll, offset)
    frames = upright(frames, g.axis, g.roll)
    padded = margin.fill(g, margin.solve_coarse(g, frames), frames) if g.wide else None
    operator = serial.Operator(g)
    data_term = operator.backproject(spectra.pad(g, frames) if padded is None else padded)
    threshold = survey.tv_threshold(g, seen, operator.planes.lipschitz, survey.DEFAULT_TV_WEIGHT)
    volume = serial.Solver(operator, data_term, threshold).run(ITERATIONS)
    n = width - width % 2
    middle = slice((g.n - n) // 2, (g.n + n) // 2)
    shapes = scan.shapes.copy()
    shapes[:, 3] -= z_offset
    truth = projector.sample_rows(shapes, n, nz)
    return float(np.linalg.norm(volume[middle, :, middle] - truth) / np.linalg.norm(truth))


def mistakes(seed: int) -> Iterator[tuple[str, np.ndarray, np.ndarray, Given]]:
    """The name, frames, angles and options of each run. All are given the sample's slices."""
    scan = varied_scans.make(seed)
    frames, degrees, right = scan.attenuation(), scan.degrees, right_geometry(scan)
    yield "no axis given", frames, degrees, right._replace(axis=None, roll=None)
    yield "axis 1.5 pixels off", frames, degrees, right._replace(axis=scan.axis + 1.5)
    yield "axis 6 pixels off", frames, degrees, right._replace(axis=scan.axis - 6)
    yield "radians", frames, np.radians(degrees), right
    yield "degrees", frames, np.degrees(degrees), right
    yield "negative", -frames, degrees, right
    yield "order", np.random.default_rng(0).permutation(frames), degrees, right
    if scan.tilt:
        yield "other sign", frames, degrees, right._replace(tilt=-scan.tilt)
    rolled = varied_scans.make(seed, roll=3).attenuation()
    yield "a roll of 3 degrees", rolled, degrees, right._replace(axis=None, roll=None)


def volumes(seed: int) -> dict[str, bool | float]:
    """Whether each run stops, or else has at most 1.3 times the error of the right geometry."""
    scan = varied_scans.make(seed)
    clean = cache(
        lambda: volume_error(scan, scan.attenuation(), scan.degrees, right_geometry(scan))
    )
    result = {}
    for name, frames, degrees, given in mistakes(seed):
        found = verdict(frames, degrees, given)
        roll = 3 * ("roll" in name)
        near = abs(found.axis - scan.axis) <= 0.1 and abs(found.roll - roll) <= 0.1
        solved = given._replace(axis=found.axis, roll=found.roll)
        result[name] = bool(
            found.finding
            or (given.axis is None and near)
            or volume_error(scan, frames, degrees, solved) <= WRONG * clean()
        )
    return result | {"no wrong volume exits 0": all(result.values())}


def lattices(seed: int) -> dict[str, bool | float]:
    scan = varied_scans.make(seed)
    if "cells" not in scan.kinds:
        return {}
    frames, right = scan.attenuation(), Given(scan.tilt, scan.axis)
    found = verdict(frames, scan.degrees, Given(scan.tilt))
    return {
        "the axis is within a pixel, or stops": bool(found.finding)
        or abs(found.axis - scan.axis) <= 1,
        "goes on without an axis": not found.finding,
        "goes on with the right axis": not verdict(frames, scan.degrees, right).finding,
    }


def tilt(seed: int) -> dict[str, bool | float]:
    scan = varied_scans.make(seed)
    if not scan.tilt:
        return {}
    with tempfile.TemporaryDirectory() as folder, mock.patch.object(trial_folder, "_draw_sheet"):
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


def cost() -> None:
    simulator = Simulator(Simulation(size=1024, slices=256))
    sampling = Sampling(simulator.angles, simulator.height, simulator.width)
    cores = len(os.sched_getaffinity(0))
    with ThreadPoolExecutor(cores) as pool:
        frames = list(pool.map(simulator.line_integrals, sampling.views))
        for _ in range(3):
            start, cpu = time.perf_counter(), time.process_time()
            copy = np.array(list(pool.map(sampling.shrink, frames)))
            found = examine(sampling, copy, Given(20.0), pool)
            wall, cpu = time.perf_counter() - start, time.process_time() - cpu
            print(
                f"{len(frames)} views: {wall:.2f} s on {cores} cores, {cpu:.2f} s of CPU; {found}"
            )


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
            print(f"{name:36} {values.sum()} of {len(values)}; missed {missed}")
        else:
            print(f"{name:36} median {np.median(values):.3f}, largest {values.max():.3f}")


if __name__ == "__main__":
    threadpool_limits(1)
    if sys.argv[1] == "cost":
        cost()
    else:
        seeds = range(*map(int, sys.argv[2:])) if sys.argv[2:] else range(varied_scans.COUNT)
        measures = {each.__name__: each for each in (checks, volumes, lattices, tilt)}
        tabulate(measures[sys.argv[1]], seeds)
