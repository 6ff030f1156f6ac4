from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

import numpy as np
import pytest

from nearhit.lamino.solver import fista, tv

pytestmark = pytest.mark.usefixtures("each_width")


def plain_prox(v, anchor, p, weight, floor):
    def primal(p):
        return np.maximum(
            v + weight * sum(np.diff(p[a], axis=a, prepend=0) for a in range(3)), floor
        )

    u = primal(p) - anchor
    p = p + np.stack([np.diff(u, axis=a, append=u.take([-1], a)) for a in range(3)]) / (12 * weight)
    p /= np.maximum(1, np.linalg.norm(p, axis=0))
    return primal(p), p


def new_state(shape, seed=0):
    v, x = np.random.default_rng(seed).normal(0.5, 1, (2, *shape)).astype(np.float32)
    return v, x, np.zeros(tv.dual_shape(*shape), tv.DUAL_DTYPE)


@pytest.mark.parametrize("shape", [(9, 7, 34), (1, 1, 2), (5, 1, 16), (2, 70, 5), (40, 37, 1)])
@pytest.mark.parametrize("nonnegative", [True, False])
def test_matches_the_formulas(shape, nonnegative):
    v, x, dual = new_state(shape)
    p = np.zeros((3, *shape))
    for _ in range(3):
        x_old = x.copy()
        expected, p = plain_prox(v, 0.7 * x, p, 0.2, 0 if nonnegative else -np.inf)
        sums = tv.prox_step(v, x, dual, None, None, 0.2, 0.7, nonnegative)
        np.testing.assert_allclose(x, expected, atol=5e-5)
        np.testing.assert_allclose(v, x + 0.7 * (x - x_old), atol=1e-5)
        np.testing.assert_allclose(sums, [((x - x_old) ** 2).sum(), (x**2).sum()], rtol=1e-4)


def trial(state, row):
    before = state[2][row - 1 : row] if row else None
    return tv.trial_row(*(part[row:] for part in state), before, 0.2, 0.7, True)


@pytest.mark.parametrize("cuts", [(0, 70), (0, 35, 70), (0, 1, 2, 4, 4, 7, 40, 68, 69, 70)])
@pytest.mark.parametrize("threads", [1, 3, 16])
def test_result_does_not_depend_on_blocks_or_threads(cuts, threads):
    whole, split = new_state((70, 67, 22)), new_state((70, 67, 22))
    with ThreadPoolExecutor(threads) as pool:
        for _ in range(3):
            tv.prox_step(*whole, None, None, 0.2, 0.7, True)
            old = [part.copy() for part in split]
            for y0, y1 in pairwise(cuts):
                before = tv.Before(trial(old, y0 - 1), old[2][y0 - 1 : y0]) if y0 else None
                halos = before, trial(old, y1) if y1 < 70 else None
                tv.prox_step(*(part[y0:y1] for part in split), *halos, 0.2, 0.7, True, pool)
    for expected, found in zip(whole, split, strict=True):
        np.testing.assert_array_equal(found, expected)


@pytest.mark.parametrize("weight", [0, 1e-20, 1e-40])
def test_a_vanishing_weight_only_clips(weight):
    v, x, dual = new_state((4, 5, 6))
    expected = np.maximum(v, 0)
    tv.prox_step(v, x, dual, None, None, weight, 0.0, True)
    np.testing.assert_allclose(x, expected, rtol=0, atol=10 * weight)


def test_a_nan_shows_in_the_sums():
    v, x, dual = new_state((4, 5, 6))
    v[2, 2, 2] = np.nan
    assert np.isnan(tv.prox_step(v, x, dual, None, None, 0.1, 0.5, True)).all()


def test_mismatched_arrays_are_refused():
    v, x, dual = new_state((4, 5, 6))
    with pytest.raises(ValueError, match="dual"):
        tv.prox_step(v, x, dual[:3], None, None, 0.1, 0.5, True)


@pytest.mark.parametrize("weight", [0.001, 0.03, 1.0])
def test_momentum_does_not_set_flat_regions_oscillating(weight):
    # The data holds the volume only weakly, as in the frequencies that laminography misses.
    target, _, dual = new_state((24, 12, 24))
    target[:12] += 2
    v, x = np.zeros((2, *target.shape), np.float32)
    for iteration in range(600):
        v -= 0.01 * (v - target)
        change, size = tv.prox_step(v, x, dual, None, None, weight, fista.momentum(iteration), True)
    assert np.sqrt(change / size) < 2e-4
