"""A mosaic of simulated tiles: how well they are placed, and what joining them adds to the batch.

python -m benchmarks.mosaic FOLDER --size 192 --tiles 3 3 --phantom tissue
"""

import argparse
import math
from dataclasses import replace
from pathlib import Path

import h5py
import numpy as np
from msgspec import structs

import nearhit
from nearhit.lamino.simulation import projector
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.lamino.simulation.scan_file import write_scan
from nearhit.scans.volumes.reading import open_volume

MOTORS = "/measurement/instrument/sample_motor_stack/setup"


def write_tiles(folder, size, grid, phantom="tissue", seed=0, play=2.0, **simulation):
    """Scans two thirds of a view apart, whose motors are up to `play` pixels off.

    Returns their paths, where each one's centre truly is as X, Y and Z, and the sample's shapes.
    """
    pitch, rng = 2 * size // 3, np.random.default_rng(seed)
    width = 1.5 + (math.hypot(*grid) - 1) * pitch / size
    spec = Simulation(phantom=phantom, size=size, seed=seed, sample_width=width, **simulation)
    whole = Simulator(spec).phantom
    paths, places = [], []
    for number, (row, column) in enumerate(np.ndindex(*grid)):
        motors = pitch * np.array([column - (grid[1] - 1) / 2, (grid[0] - 1) / 2 - row])
        places.append([*motors, 0] + rng.uniform(-play, play, 3) * [1, 1, 0.3])
        tile = Simulator(structs.replace(spec, seed=1000 * seed + number), whole)
        tile.phantom = replace(whole, shapes=moved(whole.shapes, places[-1]))
        paths.append(Path(folder) / f"tile_{row}_{column}.h5")
        write_scan(tile, paths[-1])
        with h5py.File(paths[-1], "r+") as file:
            file[f"{MOTORS}/x"], file[f"{MOTORS}/y"] = motors
    return paths, np.array(places), whole.shapes


def moved(shapes, centre):
    """The shapes as seen from this centre."""
    shapes = shapes.copy()
    shapes[:, projector.CENTRE] -= centre
    return shapes


def placing_error(report, places):
    """The farthest that a tile lies from its true place among the others, along any axis."""
    errors = np.array([tile.corner for tile in report.tiles]) - places[:, ::-1] * [1, -1, 1]
    return np.abs(errors - errors.mean(0)).max()


def volume_error(report, places, shapes):
    """Relative L2, less each slice's mean, in a square in the middle."""
    depth, width, _ = report.tiles[0].shape
    side = min(width // 8 * 6, 256)  # a row of tiles has ragged edges
    corner, middle = np.array(report.tiles[0].corner), np.array(report.shape) // 2
    z, y, x = middle - corner - np.array([depth, width, width]) // 2
    depth -= 4  # not all tiles reach the outer slices
    truth = projector.sample_rows(moved(shapes, places[0] + [x, -y, z]), side, depth)
    start = middle - np.array([depth, side, side]) // 2
    with open_volume(report.volume) as volume:
        found = volume[tuple(map(slice, start, start + np.array([depth, side, side])))]
    found, truth = (a - a.mean((1, 2), keepdims=True) for a in (found, truth.swapaxes(0, 1)))
    return np.linalg.norm(found - truth) / np.linalg.norm(truth)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("folder", type=Path)
    parser.add_argument("--size", type=int, default=192)
    parser.add_argument("--tiles", type=int, nargs=2, default=(3, 3))
    parser.add_argument("--phantom", default="tissue")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--dose", type=float, default=10_000)
    parser.add_argument("--dtype", default="float32")
    parser.add_argument("--motor-axes")
    given = parser.parse_args()
    given.folder.mkdir(parents=True)
    size, slices = given.size, given.size // 8
    paths, places, shapes = write_tiles(
        given.folder, size, given.tiles, given.phantom, given.seed, size / 96,
        slices=slices, dose=given.dose,
    )  # fmt: skip
    out = given.folder / "mosaic.zarr"
    report = nearhit.reconstruct_mosaic(
        paths,
        lamino_angle=20,
        slices=slices,
        out=out,
        dtype=given.dtype,
        motor_axes=given.motor_axes,
    )
    seconds = {name: round(each, 1) for name, each in report.seconds.items()}
    print(
        f"{given.phantom}: placed within {placing_error(report, places):.3f} pixels,",
        f"least correlation {min(each.correlation for each in report.overlaps):.2f},",
        f"error {volume_error(report, places, shapes):.3f}, seconds {seconds},",
        f"{sum(seconds.values()) / seconds['solve']:.2f} times the batch's",
    )


if __name__ == "__main__":
    main()
