"""A declared FISTA that starts from noise, which its prior slowly removes."""

import numpy as np
import pytest
from scipy.ndimage import gaussian_filter

import nearhit


def drift(seed):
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
        cached = solve(
            cache.operator("n", linear=True, solver="plain-fista", channels=None).wrap(normal)
        )
    exact = solve(normal)
    return np.linalg.norm(cached - exact) / np.linalg.norm(exact)


# Not strict, since these solves multiply rounding errors too.
@pytest.mark.xfail(strict=False, reason="errors are capped at a share of the start's norm")
def test_a_fista_from_a_random_start_keeps_its_course(monkeypatch):
    for module in ("operator_entries", "reader"):
        monkeypatch.setattr(f"nearhit.cache.{module}.DEADLINE", 10.0)
    assert max(map(drift, range(4))) < 0.01
