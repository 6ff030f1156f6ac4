"""How often a job asks about its beam, and what the fit gains and costs once it is answered.

    python -m benchmarks.changing_beam screening FIRST STOP  four kinds of scan under six beams
    python -m benchmarks.changing_beam plates FIRST STOP [LEAST_TILT MOST_TILT]
    python -m benchmarks.changing_beam steady FIRST STOP     the wide scans of `geometry_checks`

The last two pass `--beam changing`.
A plate's volume is spoilt if its structure is over 20% from that of the same plate, level and under
a steady beam. A lean is imitated by an offset for each view.
"""

import math
import os
import sys
import tempfile
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from itertools import product
from typing import NamedTuple

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks import bar_scans, geometry_checks, plain_scans, varied_scans
from nearhit.checks.screening.screen import screen
from nearhit.errors import NearhitError
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.simulation.projector import Kind, project, sample_rows, shapes
from nearhit.lamino.solver import margin, survey
from nearhit.questions import OpenQuestions
from nearhit.scans import open_scan
from nearhit.scans.corrections import Corrections
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.source import ScanSource

HEIGHT, WIDTH, SLICES, VIEWS = 40, 64, 12, 96
SAMPLES = "even", "patchy", "stepped", "strip"
_TIME = np.linspace(0, 1, VIEWS)
BEAMS = {
    "steady": 0 * _TIME,
    "decay": _TIME,
    "sag": np.sin(np.pi * _TIME) ** 2,
    "refill": _TIME * 1.6 % 1,
    "rise": -_TIME,
    "flicker": np.random.default_rng(0).normal(0, 0.2, VIEWS),
}


class Plate(NamedTuple):
    seed: int
    sample: str
    leans: bool
    beam: str
    tilts: tuple[float, ...] = 19, 30

    def scan(self) -> tuple[varied_scans.VariedScan, np.ndarray]:
        """With no air in view, and what the beam and the lean add to each of its views."""
        kinds = [*SAMPLES, "board"].index(self.sample), self.leans, list(BEAMS).index(self.beam)
        rng = np.random.default_rng([self.seed, *kinds])
        tilt, arc = rng.uniform(*self.tilts), rng.choice([360, 360, 180])
        degrees, depth = np.arange(VIEWS) * arc / VIEWS, rng.uniform(0.3, 1)
        density = depth * math.sin(math.radians(tilt)) / SLICES
        parts = self._parts(rng, density)
        lines = project(parts, np.radians(degrees), math.radians(tilt), HEIGHT, WIDTH) + depth
        slope = math.tan(math.radians(rng.uniform(0.2, 2))) / math.tan(math.radians(tilt))
        added = depth / (1 + self.leans * slope * np.cos(np.radians(degrees) + rng.uniform(0, 7)))
        added += rng.uniform(0.03, 0.15) * BEAMS[self.beam] - depth
        counts = varied_scans.detect(lines + added[:, None, None], degrees, [], 5000, rng)
        whole = np.r_[parts, shapes(Kind.BOX, [0, 0, -0.5], [1000, 1000, SLICES / 2], density)]
        faces = -SLICES / 2 - 0.5, SLICES / 2 - 0.5
        scan = varied_scans.VariedScan(*counts, degrees, tilt, WIDTH / 2, 0, faces, whole, ())
        return scan, added.astype(np.float32)

    def _parts(self, rng: np.random.Generator, density: float) -> np.ndarray:
        centres = rng.uniform(-1, 1, (900, 3)) * [90, 90, 3.5]
        grains = shapes(Kind.ELLIPSOID, centres, rng.uniform(1.5, 2.5, (900, 1)), density)
        if self.sample == "patchy":  # large parts, which change a view's mean as they turn
            halves = np.c_[rng.uniform(8, 40, (12, 2)), np.full(12, 2.5)]
            box = rng.uniform(-1, 1, (12, 3)) * [90, 90, 3], halves, density
        elif self.sample == "stepped":  # half as dense again beyond a line
            box = [1000 + rng.uniform(-30, 50), 0, -0.5], [1000, 1000, 6], density / 2
        elif self.sample == "strip":  # which flares up as it lines up with the beam
            box = [rng.uniform(-20, 20), 0, 1], [rng.uniform(3, 15), 1000, 3], 4 * density
        elif self.sample == "board":  # two layers of dense traces, finer than the fit's cells
            halves = np.c_[rng.uniform(12, 64, 70), rng.uniform(0.6, 2, 70)]
            places = np.c_[rng.uniform(-80, 80, (70, 2)), rng.choice([-4.5, 3.5], 70)]
            box = places, np.c_[rng.permuted(halves, axis=1), np.ones(70)], 6 * density
        else:
            return grains
        return np.r_[grains, shapes(Kind.BOX, *box)]


def as_a_job_sees(scan: varied_scans.VariedScan) -> tuple[np.ndarray, np.ndarray]:
    """The frames and degrees after screening, the checks and the fit. Raises for a stop."""
    given = geometry_checks.right_geometry(scan)
    with tempfile.NamedTemporaryFile(suffix=".h5") as file:
        scan.write(file.name)
        with open_scan(ScanSource(file.name, beam="changing")) as opened:
            seen = screen(opened, tilt=scan.tilt)
            raw = seen.read_raw(0, len(seen.angles))
            frames, _ = Preparer(seen.source, seen.references()).prepare(raw, 0)
    if finding := geometry_checks.verdict(frames, np.degrees(seen.angles), given).finding:
        raise NearhitError(finding.message())
    found = survey.survey(frames[survey.views_to_survey(seen.angles)], scan.tilt)
    grid, offset = survey.choose_grid(found, seen.angles, scan.tilt, seen.width, scan.axis)
    shape = seen.height, seen.width, scan.axis, given.slab[0], 0, grid, given.slab[1], 0, offset
    g = make_geometry(seen.angles, scan.tilt, *shape)
    beam = (seen.source.corrections or Corrections()).level_views
    if g.wide and beam and (means := margin.solve_coarse(g, frames, beam=beam).steady):
        means.restore(frames, g.angles)
    return frames, np.degrees(seen.angles)


def plate(case: Plate) -> dict[str, float]:
    scan, added = case.scan()
    given, frames = geometry_checks.right_geometry(scan), scan.attenuation()

    def solve(frames: np.ndarray, degrees: np.ndarray = scan.degrees) -> np.ndarray:
        return geometry_checks.solve(frames, degrees, given)[12:-12, :, 12:-12]

    try:
        volumes = {"fitted": solve(*as_a_job_sees(scan)), "left in": solve(frames)}
    except NearhitError as stop:
        print(case, stop, file=sys.stderr)
        return {"stopped": True}
    wanted = solve(frames - added[:, None, None]) if added.any() else volumes["left in"]
    result = {"stopped": False}
    for name, volume in volumes.items():
        result[f"{name}: spoilt"] = (volume - wanted).std() > 0.2 * wanted.std()
        result[f"{name}: density 5% off"] = abs(volume.mean() / wanted.mean() - 1) > 0.05
    truth = sample_rows(scan.shapes, WIDTH, SLICES)[12:-12, :, 12:-12]
    fitted, left_in = (np.linalg.norm(volume - truth) for volume in volumes.values())
    return result | {"error over that left in": fitted / left_in}


def steady(seed: int) -> dict[str, float]:
    scan = geometry_checks.make(seed)
    frames, given = scan.attenuation(), geometry_checks.right_geometry(scan)
    if not scan.tilt or not survey.survey(frames[:: len(frames) // 16], scan.tilt).grid:
        return {}
    try:
        fitted, degrees = as_a_job_sees(scan)
    except NearhitError:
        return {"goes on": False}
    ratio = 1.0
    if not np.array_equal(fitted, frames):
        ratio = geometry_checks.volume_error(scan, fitted, degrees, given)
        ratio /= geometry_checks.volume_error(scan, frames, scan.degrees, given)
    return {"goes on": True, "error over that without": ratio, "at most 1.03": ratio <= 1.03}


def plates(seeds: range, *tilts: float) -> None:
    cases = [Plate(*each) for each in product(seeds, SAMPLES, (False, True), BEAMS)]
    cases = [case._replace(tilts=tilts or case.tilts) for case in cases]
    table = defaultdict(list)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for case, result in zip(cases, pool.map(plate, cases), strict=True):
            group = "changing" if case.beam != "steady" else "leaning" if case.leans else "steady"
            print(*case, *(f"{value:.3g}" for value in result.values()), file=sys.stderr)
            for name, value in result.items():
                table[group, name].append(value)
    for (group, name), values in sorted(table.items()):
        spread = f"median {np.median(values):.3f}, largest {max(values):.3f}"
        is_count = np.array(values).dtype == bool
        print(f"{group:10}{name:26}{f'{sum(values)} of {len(values)}' if is_count else spread}")


KINDS = {
    "varied": varied_scans.make,
    "plain": plain_scans.make,
    "bars": bar_scans.make,
    "plates": lambda seed: Plate(seed, [*SAMPLES, "board"][seed % 5], False, "steady").scan()[0],
}


def outcomes(kind: str, seed: int) -> list[tuple[str, str, str]]:
    """A beam is wrong if, over sixths of the scan, it is off by 2% of the mean attenuation."""
    try:
        scan = KINDS[kind](seed)
    except ValueError:  # the sample is out of view
        return []
    rng, time, found = np.random.default_rng(seed), np.linspace(0, 1, len(scan.data)), []
    for group, lost in (
        ("steady", 0 * time),
        ("1% decay", 0.01 * time),
        ("changing", rng.uniform(0.03, 0.15) * time),
        ("changing", rng.uniform(0.02, 0.08) * np.sin(np.pi * time) ** 2),
        ("changing", rng.uniform(0.02, 0.08) * (2.6 * time % 1)),
        ("changing", rng.normal(0, 0.015, len(time))),
    ):
        data = np.rint((scan.data - 100.0) * np.exp(-lost)[:, None, None] + 100)
        with tempfile.NamedTemporaryFile(suffix=".h5") as file:
            replace(scan, data=data.clip(0).astype("u2")).write(file.name)
            try:
                with open_scan(ScanSource(file.name)) as opened:
                    seen = screen(opened, tilt=scan.tilt)
            except OpenQuestions:
                found.append((kind, group, "asked"))
                continue
        left = np.log((seen.source.corrections or Corrections()).beam or 1) + lost[seen.numbers]
        error = np.sqrt(np.mean([part.mean() ** 2 for part in np.array_split(left, 6)]))
        found.append(
            (kind, group, "wrong" if error > 0.02 * scan.attenuation().mean() else "right")
        )
    return found


def screening(seeds: range) -> None:
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        found = pool.map(outcomes, *zip(*product(KINDS, seeds), strict=True))
        for key, count in sorted(Counter(each for row in found for each in row).items()):
            print(*key, count, sep="\t")


if __name__ == "__main__":
    threadpool_limits(1)
    seeds = range(*map(int, sys.argv[2:4]))
    if sys.argv[1] == "screening":
        screening(seeds)
    elif sys.argv[1] == "plates":
        plates(seeds, *map(float, sys.argv[4:]))
    else:
        geometry_checks.tabulate(steady, seeds)
