"""Solvers on a volume whose planes, from a full FFT along z, come in coupled pairs."""

from typing import NamedTuple

import numpy as np
from scipy import fft, ndimage

import nearhit

SHAPE, LIGHT, ITERATIONS = (8, 12, 12), 0.1, 80


class Case(NamedTuple):
    solver: str
    prior: str
    seed: int
    detail: float = 0.1
    gain: float = 0.3
    falloff: float = 0.0
    momentum: bool = False
    step: float = 1.0


def short_admm(normal, data, x):
    z, dual = x, 0 * x
    for _ in range(7):
        for _ in range(3):
            x = x - (normal(x) - data + 0.1 * (x - z + dual)) / 1.1
        z = x + dual - np.clip(x + dual, -0.002, 0.002)
        dual = dual + x - z
    return x


def solve(case, normal, data, x):
    if case.solver == "ADMM":
        return short_admm(normal, data, x)
    last, ahead = x, x
    for k in range(ITERATIONS):
        new = ahead - normal(ahead) + data + (case.solver == "heavy ball") * 0.97 * (x - last)
        new -= (case.prior == "L1") * np.clip(new, -0.002, 0.002)
        last, x = x, np.maximum(new, 0) if case.prior == "positive" else new
        ahead = x + (case.solver == "FISTA") * k / (k + 3) * (x - last)
    return x


def outcome(case):
    """The drift, the largest change as a share of the detail, and the number of hits."""
    noise = ndimage.gaussian_filter(np.random.default_rng(case.seed).normal(size=SHAPE), 2)
    truth = np.where(noise > 0.05, 1, LIGHT)
    gains = case.gain / (1 + SHAPE[0] * np.abs(fft.fftfreq(SHAPE[0]))) ** case.falloff

    def blur(plane, location):
        return gains[location] * ndimage.gaussian_filter(plane, 1, mode="wrap")

    def through(many):
        return lambda x: fft.ifft(many(fft.fft(x, axis=0, norm="ortho")), axis=0, norm="ortho").real

    exact = through(lambda planes: list(map(blur, planes, range(len(planes)))))
    given = exact(truth), ndimage.gaussian_filter(truth, (0, 2, 2)) * (case.seed % 2)
    with nearhit.connect(None, job="j", geometry={}, tolerance=0.1, cost_rule=False) as cache:
        normal = cache.linear(blur, step=case.step, momentum=case.momentum, detail=case.detail)
        answer = solve(case, through(normal.many), *given)
        hits = cache.stats()["hits_local"]
    error = answer - (wanted := solve(case, exact, *given))
    return np.linalg.norm(error) / np.linalg.norm(wanted), np.abs(error).max() / case.detail, hits


CASES = [
    Case("heavy ball", "L1", 2, 100, 0.1, momentum=True),
    Case("heavy ball", "positive", 1, 100, 0.9, 1, momentum=True),
    Case("heavy ball", "L1", 0, 100, 0.1),
    Case("FISTA", "L1", 1, 0.03, 0.9, 1),
    Case("FISTA", "none", 0, 0.03, 0.1),
    Case("ISTA", "none", 1, 0.01, 0.9, 2),
    Case("ISTA", "L1", 3, 0.01, 0.03),
    Case("ISTA", "positive", 0, 0.01, 0.9, 2),
]
