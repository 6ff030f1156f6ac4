"""Ways to make 15 iterations from TV weight 1 as good as 80 from zero at weight 2.

    python -m experiments.solver.warm_starts FOLDER [SEED [SIZE]]

Each figure is the error against the truth, over that of the 80. The engine gives the gradient
step, and TV and momentum are done here.
journal/decisions/solver/starting-from-a-volume.md has the results.
"""

import sys
from pathlib import Path
from unittest import mock

import h5py
import numpy as np
from scipy import fft

import nearhit
from benchmarks.instruments import error
from benchmarks.solving_again import SCANS, Scan
from nearhit.backends.cpu import fista
from nearhit.backends.cpu.sweep import Recipe
from nearhit.engine.iteration import Engine
from nearhit.lamino.solver.momentum import momentum

WAYS = {
    "as it is": {},
    "longer step": {"step": 1.3},
    "4 times the weight at first": {"boost": 4},
    "3 dual steps": {"inner": 3},
    "8": {"inner": 8},
    "8, momentum 0.9": {"inner": 8, "schedule": lambda k: 0.9},
    "8, longer step, later momentum": {
        "inner": 8, "step": 1.3, "schedule": lambda k: momentum(k + 5),
    },
    "cone times 1.1": {"gain": 0.1},
    "cone times 1.2": {"gain": 0.2},
}  # fmt: skip


def missing_cone(volume, tilt):
    """The part of a volume `[y, z, x]` that no view measures."""
    n, nz, _ = volume.shape
    ky, kz, kx = np.ix_(fft.fftfreq(n), fft.fftfreq(2 * nz), fft.rfftfreq(n))
    inside = np.hypot(ky, kx) < abs(kz) * np.tan(np.radians(tilt))
    return fft.irfftn(fft.rfftn(volume, (n, 2 * nz, n)) * inside)[:, :nz]


def prox(volume, dual, weight, steps):
    def primal():
        divergence = sum(np.diff(dual[axis], axis=axis, prepend=0) for axis in range(3))
        return np.maximum(volume + weight * divergence, 0)

    for _ in range(steps):
        trial = primal() / (12 * weight)
        for axis in range(3):
            dual[axis] += np.diff(trial, axis=axis, append=trial.take([-1], axis))
        dual /= np.maximum(1, np.linalg.norm(dual, axis=0))
    return primal()


def warm(frames, geometry, start, step=1.0, boost=1.0, inner=0, gain=0.0, schedule=momentum):
    weights = []

    def recipe(gradient, size, weight, _, nonnegative, dither):
        done = len(weights)
        weights.append(weight := weight * step * boost ** max(0, 1 - done / 10))
        if inner:
            return Recipe(gradient, size * step, 1e-6 * weight, 0.0, False, dither)
        return Recipe(gradient, size * step, weight, schedule(done), nonnegative, dither)

    def run(engine):
        ahead, volume = engine.backend.states[0].floats
        grown = volume + gain * missing_cone(volume, geometry.lamino_angle)
        ahead[:] = volume[:] = np.maximum(grown, 0)
        dual, engine.tally.shortening = np.zeros((3, *volume.shape), np.float32), 1.0
        for done in range(15):
            old = volume.copy()
            engine.iterate()
            if inner:
                volume[:] = prox(volume, dual, weights[-1], inner)
                ahead[:] = volume + schedule(done) * (volume - old)
        engine.stop()

    with mock.patch.object(fista, "Recipe", recipe), mock.patch.object(Engine, "run", run):
        return nearhit.solve(frames, geometry, 15, 2, start, no_cache=True)


def main(folder, seed=31, size=256):
    print("Scan", *WAYS, sep=" | ")
    for scan in (Scan(name, folder, seed, size) for name in SCANS):
        with h5py.File(scan.path) as file:
            dark, flat = (file[f"exchange/data_{name}"][:].mean(0) for name in ("dark", "white"))
            frames = -np.log(((file["exchange/data"][:] - dark) / (flat - dark)).clip(1e-4))
            angles = file["exchange/theta"][:]
        geometry = nearhit.Geometry(angles, scan.tilt, frames.shape[1:], scan.slices)
        start, cold = (nearhit.solve(frames, geometry, 80, w, no_cache=True) for w in (1, 2))
        truth = scan.simulator.truth()
        errors = [error(warm(frames, geometry, start, **way), truth) for way in WAYS.values()]
        ratios = (f"{each / error(cold, truth):.2f}" for each in errors)
        print(scan.name, *ratios, sep=" | ", flush=True)


if __name__ == "__main__":
    main(Path(sys.argv[1]), *map(int, sys.argv[2:]))
