"""`linear` in a FISTA whose prior is solved by inner steps."""

import numpy as np
import pytest
from scipy import ndimage

import nearhit

SIDE, SLICES = 12, 4


def gradient(x):
    return np.stack([np.diff(x, axis=a, append=x.take([-1], a)) for a in range(3)])


def divergence(p):
    return sum(np.diff(p[a], axis=a, prepend=0.0) for a in range(3))


def ascend(dual, x, step, weight):
    dual += step * gradient(x)
    dual /= np.maximum(1, np.linalg.norm(dual, axis=0) / weight)


def fista(normal, data, x, weight, iterations, inner):
    """The total variation's prox is `inner` dual steps, from where the last one ended."""
    dual, ahead, t = np.zeros((3, *x.shape)), x, 1.0
    for _ in range(iterations):
        new = ahead - (normal(ahead) - data)
        for _ in range(inner):
            ascend(dual, new + divergence(dual), 1 / 12, weight)
        new += divergence(dual)
        later = (1 + np.sqrt(1 + 4 * t * t)) / 2
        ahead, x, t = new + (t - 1) / later * (new - x), new, later
    return x


def drift(gain, detail, weight, inner, iterations=80):
    truth = np.full((SLICES, SIDE, SIDE), 0.3)
    truth[ndimage.gaussian_filter(np.random.default_rng(5).normal(size=truth.shape), 2) > 0.1] = 1

    def blur(x, _=None):
        return gain * ndimage.gaussian_filter(x, 1.5, mode="wrap")

    def exact(xs):
        return np.stack([blur(x) for x in xs])

    given = exact(truth), ndimage.gaussian_filter(truth, (0, 2, 2)), weight, iterations, inner
    with nearhit.connect(
        None, job="priors", geometry={}, tolerance=0.1, iterations=iterations, cost_rule=False
    ) as cache:
        normal = cache.linear(blur, step=1, momentum=True, detail=detail, spread=1)
        answer = fista(lambda xs: np.stack(normal.many(list(xs))), *given)
    wanted = fista(exact, *given)
    return np.linalg.norm(answer - wanted) / np.linalg.norm(wanted)


def test_a_prox_that_has_settled_stays_on_course():
    assert 0 < drift(gain=0.1, detail=0.3, weight=0.006, inner=50) < 0.01


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the prox amplifies a hit's error")
def test_a_prox_of_few_steps_stays_on_course():
    assert drift(gain=0.1, detail=1.0, weight=0.02, inner=3, iterations=150) < 0.01


@pytest.mark.xfail(
    strict=True, raises=nearhit.NearhitError, reason="the prior's reaction passes for the step's"
)
def test_a_true_declaration_is_not_refused():
    drift(gain=0.03, detail=1.0, weight=0.05, inner=3)
