"""`linear` in solvers whose momentum or prior once sent it off course, or into an error."""

import numpy as np
import pytest
from scipy import ndimage

import nearhit
from tests.cache.coupled_planes import CASES, Case, outcome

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


def drift(gain, detail, weight, inner, iterations=80, momentum=True):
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
        normal = cache.linear(blur, step=1, momentum=momentum, detail=detail, spread=1)
        answer = fista(lambda xs: np.stack(normal.many(list(xs))), *given)
    wanted = fista(exact, *given)
    return np.linalg.norm(answer - wanted) / np.linalg.norm(wanted)


@pytest.mark.parametrize("momentum", [True, False])
@pytest.mark.parametrize(
    ("gain", "detail", "weight", "inner"),
    [(0.1, 0.3, 0.006, 50), (0.1, 1, 0.02, 3), (0.03, 1, 0.05, 3)],
)
def test_a_fista_gets_its_exact_answer_however_it_is_declared(
    gain, detail, weight, inner, momentum
):
    assert drift(gain, detail, weight, inner, 150, momentum) == 0


@pytest.mark.parametrize("case", CASES, ids=lambda case: f"{case.solver} {case.prior} {case.seed}")
def test_a_solve_on_coupled_planes_ends_on_course_without_an_error(case):
    drift, change, hits = outcome(case)
    assert drift < 0.01 and change < 0.1
    assert bool(hits) == (case.solver not in ("FISTA", "heavy ball"))


def test_a_step_far_below_a_short_admms_ends_in_an_error():
    with pytest.raises(nearhit.NearhitError, match="steps by about"):
        outcome(Case("ADMM", "L1", 0, 0.003, 0.9, 1, step=0.01))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its outer steps hide its reaction")
def test_a_false_step_that_a_short_admm_hides_keeps_the_detail():
    assert outcome(Case("ADMM", "L1", 2, 0.003, 0.9, 1, step=0.01))[1] < 0.1
