"""A declared FISTA that starts from noise, which its prior slowly removes."""

import numpy as np
import pytest
from scipy.ndimage import gaussian_filter

import nearhit


def drift(seed, way):
    random = np.random.default_rng(seed)

    def normal(x):
        return gaussian_filter(x, 1.7, mode="wrap")

    data = normal(0.01 * (normal(random.standard_normal((64, 64))) > 0) * np.logspace(-2, 0, 64))
    start, threshold = random.random((64, 64)), 0.05 * data.max()

    def solve(apply):
        x = ahead = start
        for i in range(150):
            z = ahead - 0.95 * (apply(ahead) - data)
            new = np.sign(z) * np.maximum(np.abs(z) - threshold, 0)
            x, ahead = new, new + i / (i + 3) * (new - x)
        return x

    options = {"tolerance": 0.1, "iterations": 150, "cost_rule": False}
    with nearhit.connect(None, job="j", geometry={}, **options) as cache:
        declared = {"solver": "plain-fista", "detail": 1e-3}
        if way == "wrap":
            cached = solve(cache.operator("n", linear=True, **declared).wrap(normal))
        else:
            apply = cache.split_operator("n", None, **declared).wrap(lambda x, _: normal(x))
            cached = solve(lambda x: apply(np.float32(x[None]))[0])
    exact = solve(normal if way == "wrap" else lambda x: normal(np.float32(x)))
    return np.linalg.norm(cached - exact) / np.linalg.norm(exact)


@pytest.mark.parametrize("way", ["wrap", "split"])
def test_a_fista_from_a_random_start_keeps_its_course(way, monkeypatch):
    for module in ("operator_entries", "split.stream"):
        monkeypatch.setattr(f"nearhit.cache.{module}.DEADLINE", 10.0)
    assert max(drift(seed, way) for seed in range(4)) < 0.01
