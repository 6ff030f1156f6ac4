"""A small normal operator, and a FISTA on it."""

import numpy as np

COARSE = 1e9
"""The `detail=` that allows the most error. The input's own size then sets the cap."""
SIZE = 2048
SPECTRUM = 1 / (1 + np.arange(SIZE) / 4)


def declared_as(solver):
    return {"solver": solver, "detail": None if solver == "unchecked" else COARSE}


def normal(x, location):
    return x * np.roll(SPECTRUM, location) / (1 + location)


def fista(apply, after=lambda: None, chunks=6, iterations=120, each=map):
    truth = np.random.default_rng(0).random((chunks, SIZE))
    truth *= [np.roll(SPECTRUM, p) ** 0.75 for p in range(chunks)]
    data = np.array([normal(row, p) for p, row in enumerate(truth)])
    x = v = np.zeros_like(truth)
    for i in range(iterations):
        gradient = np.array(list(each(apply, v, range(chunks)))) - data
        new = np.maximum(v - gradient, 0)
        x, v = new, new + i / (i + 3) * (new - x)
        after()
    return x


def drift(x, exact):
    return np.linalg.norm(x - exact) / np.linalg.norm(exact)
