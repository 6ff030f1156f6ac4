"""A solver on chunks whose operators weaken with their number, as planes do."""

import numpy as np

from tests.cache.solvers import COARSE

CHUNKS, SIZE, ITERATIONS = 12, 2048, 80
SPECTRUM = np.float32(1 / (1 + np.arange(SIZE) / 4))
TRUTH = np.random.default_rng(0).random((CHUNKS, SIZE), np.float32)
DECLARED = {"step": 1, "momentum": False, "detail": COARSE}


def normal(x, location):
    return x * np.roll(SPECTRUM, location) / (1 + 2 * location)


def exactly(xs):
    return [normal(x, p) for p, x in enumerate(xs)]


def solve(many, tick=lambda: None, momentum=False, truth=TRUTH):
    data, x, ahead = np.array(exactly(truth)), 0 * truth, 0 * truth
    for i in range(ITERATIONS):
        last, x = x, ahead - many(ahead) + data
        ahead = x + momentum * i / (i + 3) * (x - last)
        tick()
    return x
