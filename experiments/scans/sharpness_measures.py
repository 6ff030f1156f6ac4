"""How often each measure of sharpness picks the true axis or tilt among trial slices.

python experiments/scans/sharpness_measures.py [FIRST_SEED [SIZE]]
"""

import itertools
import math
import os
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from scipy.ndimage import gaussian_filter

from nearhit.lamino.operators.fbp import angle_weights
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.trials.sharpness import sharpness, stands_out
from nearhit.trials.slices import Candidate, TrialSlices, rows_needed

SIZE = int(sys.argv[2]) if len(sys.argv) > 2 else 224
SCANS = [  # tilt, arc, sample width, dose
    (20, 360, None, 1e4),
    (20, 360, None, 300),
    (28, 360, 2.5, 1e4),
    (-22, 360, 2.5, 1e3),
    (40, 360, 1.5, 3e3),
    (25, 180, 1.5, 3e3),
    (0, 180, None, 3e3),
    (0, 180, 2.5, 1e4),
]
INSIDE = np.hypot(*(np.mgrid[:SIZE, :SIZE] - SIZE / 2)) < 0.475 * SIZE


def gradient(image):
    return np.hypot(*np.gradient(gaussian_filter(image, 1.0)))[INSIDE]


def negative_entropy(image):
    shares = np.histogram(gaussian_filter(image, 1.0)[INSIDE], 256)[0] / INSIDE.sum()
    return (shares * np.log(shares + 1e-12)).sum()


MEASURES = {
    "variance": lambda image: image[INSIDE].var(),
    "gradient energy": lambda image: (gradient(image) ** 2).mean(),
    "least total variation": lambda image: -gradient(image).mean(),
    "least histogram entropy": negative_entropy,
    "gradient L2 / L1": lambda image: (
        np.sqrt((gradient(image) ** 2).mean()) / gradient(image).mean()
    ),
    "gradient L1 / L½ (used)": lambda image: sharpness(image, 0.475 * SIZE),
}


def backproject(simulator, frames, candidates, pool):
    rows = rows_needed(candidates, 0, simulator.height, SIZE)
    slices = TrialSlices(candidates, 0, simulator.height, SIZE, rows)
    filtered = np.empty((len(frames), *slices.filtered_shape), np.float32)
    band = frames[:, rows.start : rows.stop]
    list(pool.map(slices.filter, band, angle_weights(simulator.angles), filtered))
    slices.add(filtered, simulator.angles, pool)
    return [slices.slice(index) for index in range(len(candidates))]


def main(first_seed):
    pool = ThreadPoolExecutor(len(os.sched_getaffinity(0)))
    right = {name: [] for name in MEASURES}
    doubted = []
    cases = itertools.product(["chip", "tissue", "particles"], SCANS)
    for seed, (phantom, (tilt, arc, width, dose)) in enumerate(cases, first_seed):
        axis, miss = np.random.default_rng(seed).uniform([SIZE / 2 - 8, -2], [SIZE / 2 + 8, 2])
        fields = {"tilt": tilt, "arc": arc, "sample_width": width, "dose": dose, "axis": axis}
        simulator = Simulator(Simulation(phantom=phantom, size=SIZE, seed=seed, **fields))
        frames = simulator.attenuation(pool)
        axes, tilts = SIZE / 2 + np.arange(-20, 20.1, 0.5), tilt + miss + np.arange(-5, 5.1, 0.25)
        searches = [("axis", axes - axis, [Candidate(each, simulator.tilt) for each in axes])]
        if tilt:
            searches += [("tilt", tilts - tilt, [Candidate(axis, math.radians(t)) for t in tilts])]
        for kind, errors, candidates in searches:
            images = backproject(simulator, frames, candidates, pool)
            for name, measure in MEASURES.items():
                scores = np.array(list(pool.map(measure, images)))
                error = errors[scores.argmax()]
                right[name].append(abs(error) <= 0.5)
            doubted.append(not stands_out(scores) or scores.argmax() in (0, len(scores) - 1))
            if doubted[-1] or abs(error) > 0.5:
                note = ", doubted" if doubted[-1] else ""
                print(f"{phantom} {tilt}° over {arc}°, dose {dose:g}: {kind} {error:+.2f}{note}")
    for name, found in right.items():
        print(f"{name:<28}{sum(found)} of {len(found)} within half a pixel or degree")


if __name__ == "__main__":
    main(int(sys.argv[1]) if len(sys.argv) > 1 else 100)
