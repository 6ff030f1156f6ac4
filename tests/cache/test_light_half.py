"""A declared FISTA on the projector, over a light half beside one 100 times as dense."""

import numpy as np
import pytest
from scipy.ndimage import gaussian_filter

import nearhit


def cached(cache, way, normal):
    fista = {"solver": "plain-fista", "channels": None}
    if way == "wrap":
        return cache.operator("normal", linear=True, **fista).wrap(normal)
    split = cache.split_operator("normal", None, blend=True, **fista).wrap(lambda x, _: normal(x))
    return lambda x: split(x[None])[0]


@pytest.mark.parametrize(
    ("way", "iterations", "told", "strength", "seeds"),
    [
        ("wrap", 300, 300, 2e-4, range(12)),
        ("blend", 300, 300, 2e-4, range(2, 5)),
        ("wrap", 300, None, 2e-4, range(12)),
        ("wrap", 120, 120, 2e-3, range(8)),
        ("blend", 120, 120, 2e-3, range(8)),
    ],
)
def test_a_light_half_keeps_its_course_under_a_soft_threshold(
    monkeypatch, way, iterations, told, strength, seeds
):
    monkeypatch.setattr("nearhit.cache.operator_entries.DEADLINE", 60.0)
    monkeypatch.setattr("nearhit.cache.reader.DEADLINE", 60.0)
    monkeypatch.setattr("nearhit.cache.split.results.DEADLINE", 60.0)
    projector = nearhit.Projector(nearhit.Geometry(np.arange(48) * 7.5, 50, (41, 41), 12))
    z, y, x = np.ogrid[-1:1:12j, -1:1:40j, -1:1:40j]
    density = np.where(x > 0, 100, 1) * ((x**2 + y**2 < 0.7) & (abs(z) < 0.7))
    strongest = np.ones(projector.volume_shape)
    for _ in range(10):
        strongest = projector.normal(strongest / np.linalg.norm(strongest))
    step = 0.97 / np.linalg.norm(strongest)

    def solve(normal, truth):
        data, threshold = (
            projector.adjoint(projector.forward(truth)),
            strength * float(truth.mean()),
        )
        volume, ahead, t = 0 * data, 0 * data, 1
        for _ in range(iterations):
            moved, later = ahead - step * (normal(ahead) - data), (1 + (1 + 4 * t * t) ** 0.5) / 2
            last, volume = volume, moved - np.clip(moved, -threshold, threshold)
            ahead, t = volume + (t - 1) / later * (volume - last), later
        return volume[truth == 1]

    for seed in seeds:
        noise = np.random.default_rng(seed).normal(size=density.shape)
        truth = density * (gaussian_filter(noise, 1.3) > 0)
        with nearhit.connect(
            None, job="j", geometry={}, tolerance=0.1, iterations=told, cost_rule=False
        ) as cache:
            found = solve(cached(cache, way, projector.normal), truth)
        exact = solve(projector.normal, truth)
        assert np.linalg.norm(found - exact) / np.linalg.norm(exact) < 0.01
