"""A declared FISTA on the projector, over a light half beside one 100 times as dense."""

import numpy as np
import pytest
from scipy.ndimage import gaussian_filter

import nearhit


def cached(cache, way, normal):
    fista = {"solver": "plain-fista", "detail": 1.0}
    if way == "wrap":
        return cache.operator("normal", linear=True, **fista).wrap(normal)
    split = cache.split_operator("normal", None, blend=True, **fista).wrap(lambda x, _: normal(x))
    return lambda x: split(x[None])[0]


@pytest.fixture(autouse=True)
def patient(monkeypatch):
    for module in ("operator_entries", "split.stream"):
        monkeypatch.setattr(f"nearhit.cache.{module}.DEADLINE", 60.0)


def soft(values, threshold):
    return values - np.clip(values, -threshold, threshold)


def soft_on_wavelets(values, threshold):
    haar = np.float32([[1, 1], [1, -1]]) / np.float32(2**0.5)

    def transform(blocks):
        return np.einsum("aibjck,ip,jq,kr->apbqcr", blocks, haar, haar, haar, optimize=True)

    coefficients = transform(values.reshape(6, 2, 20, 2, 20, 2))
    return transform(soft(coefficients, threshold)).reshape(values.shape)


def drift(way, iterations, strength, rng, prox=soft, edge=0, ratio=100):
    """Over the light part, which ends at this `edge`."""
    projector = nearhit.Projector(nearhit.Geometry(np.arange(48) * 7.5, 50, (41, 41), 12))
    z, y, x = np.ogrid[-1:1:12j, -1:1:40j, -1:1:40j]
    density = np.where(x > edge, ratio, 1) * ((x**2 + y**2 < 0.7) & (abs(z) < 0.7))
    truth = density * (gaussian_filter(rng.normal(size=density.shape), 1.3) > 0)
    strongest = np.ones(projector.volume_shape)
    for _ in range(10):
        strongest = projector.normal(strongest / np.linalg.norm(strongest))
    step = 0.97 / np.linalg.norm(strongest)
    data, threshold = projector.adjoint(projector.forward(truth)), strength * float(truth.mean())

    def solve(normal):
        volume, ahead, t = 0 * data, 0 * data, 1
        for _ in range(iterations):
            moved, later = ahead - step * (normal(ahead) - data), (1 + (1 + 4 * t * t) ** 0.5) / 2
            last, volume = volume, prox(moved, threshold)
            ahead, t = volume + (t - 1) / later * (volume - last), later
        return volume[truth == 1]

    with nearhit.connect(
        None, job="j", geometry={}, tolerance=0.1, iterations=iterations, cost_rule=False
    ) as cache:
        found = solve(cached(cache, way, projector.normal))
    exact = solve(projector.normal)
    return np.linalg.norm(found - exact) / np.linalg.norm(exact)


@pytest.mark.parametrize(
    ("way", "iterations", "strength", "seeds"),
    [
        *(("wrap", 300, 2e-4, range(first, first + 4)) for first in (0, 4, 8)),
        ("blend", 300, 2e-4, range(2, 5)),
        ("wrap", 120, 2e-3, range(8)),
        ("blend", 120, 2e-3, range(8)),
    ],
)
def test_a_light_half_keeps_its_course_under_a_soft_threshold(way, iterations, strength, seeds):
    for seed in seeds:
        assert drift(way, iterations, strength, np.random.default_rng(seed)) < 0.01


def test_a_light_part_keeps_its_course_under_a_wavelet_prior():
    rng = np.random.default_rng(0)
    assert drift("blend", 600, 2e-4, rng, soft_on_wavelets, edge=-0.2, ratio=300) < 0.01
