"""A short FISTA ends before it has made up for its last errors, and a faint sample shows them."""

import numpy as np
import pytest
from scipy.ndimage import gaussian_filter

import nearhit

N = 128
FREQUENCY = np.hypot(np.fft.fftfreq(N)[:, None], np.fft.rfftfreq(N))


@pytest.fixture(autouse=True)
def patient(monkeypatch):
    for module in ("operator_entries", "split.stream"):
        monkeypatch.setattr(f"nearhit.cache.{module}.DEADLINE", 10.0)


@pytest.mark.parametrize("told", [True, False])
@pytest.mark.parametrize("way", ["wrap", "split", "blend"])
@pytest.mark.parametrize(
    ("width", "contrast", "iterations"), [(64, 0.02, 20), (64, 0.1, 16), (128, 0.1, 20)]
)
def test_a_short_fista_keeps_its_course_over_a_faint_sample(width, contrast, iterations, way, told):
    def normal(x, *_):
        return np.fft.irfft2(np.fft.rfft2(x) / (1 + width * FREQUENCY)).astype("f")

    def solve(apply, tick):
        x = ahead = np.zeros_like(data)
        for i in range(iterations):
            last, x = x, ahead - apply(ahead) + data
            ahead = x + i / (i + 3) * (x - last)
            tick()
        return x

    options = {"tolerance": 0.1, "iterations": iterations, "cost_rule": False}
    for random in map(np.random.default_rng, (1, 2, 3)):
        grains = gaussian_filter(random.standard_normal((1, N, N)), 2) > 0
        data = normal(1 + contrast * grains + 0.07 * random.standard_normal(grains.shape))
        with nearhit.connect(None, job="j", geometry={}, **options) as cache:
            if way == "wrap":
                operator = cache.operator(
                    "normal", linear=True, solver="plain-fista", detail=contrast
                )
            else:
                operator = cache.split_operator(
                    "normal", None, solver="plain-fista", detail=contrast, blend=way == "blend"
                )
            x = solve(operator.wrap(normal), cache.next_iteration if told else lambda: None)
        exact = solve(normal, lambda: None)
        assert np.linalg.norm(x - exact) < 0.02 * np.linalg.norm(exact - exact.mean())


@pytest.mark.parametrize("way", ["wrap", "split", "blend"])
@pytest.mark.parametrize(
    ("width", "iterations", "seed"), [(64, 60, 1), (128, 60, 2), (128, 60, 3), (256, 80, 4)]
)
def test_fista_under_an_upper_bound_keeps_its_course_over_a_faint_sample(
    width, iterations, seed, way
):
    """Half the pixels are measured, so nothing takes back the errors that reach the others."""
    random, gains = np.random.default_rng(seed), np.float32((1 + width * FREQUENCY) ** -0.5)
    seen = random.random((N, N)) < 0.5
    grains = gaussian_filter(random.standard_normal((1, N, N)), (0, 2, 2)) > 0
    truth = 1 + 0.08 * grains + 0.08 * random.standard_normal(grains.shape)
    high = float(np.quantile(truth, 0.9))

    def blur(x):
        return np.fft.irfft2(gains * np.fft.rfft2(x)).astype("f")

    def normal(x, *_):
        return blur(seen * blur(x))

    def solve(apply, tick):
        x = ahead = np.zeros_like(data)
        for i in range(iterations):
            last, x = x, np.clip(ahead - apply(ahead) + data, 0, high)
            ahead = x + i / (i + 3) * (x - last)
            tick()
        return x

    data = normal(truth)
    options = {"tolerance": 0.1, "iterations": iterations, "cost_rule": False}
    with nearhit.connect(None, job="j", geometry={}, **options) as cache:
        if way == "wrap":
            operator = cache.operator("normal", linear=True, solver="plain-fista", detail=0.08)
        else:
            operator = cache.split_operator(
                "normal", None, solver="plain-fista", detail=0.08, blend=way == "blend"
            )
        x = solve(operator.wrap(normal), cache.next_iteration)
    exact = solve(normal, lambda: None)
    assert np.linalg.norm(x - exact) < 0.02 * np.linalg.norm(exact - exact.mean())
