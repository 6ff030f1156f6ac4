from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

import numpy as np
import pytest

from nearhit.backends.cpu import tv
from nearhit.backends.host.state import State, in_memory
from nearhit.cache.keys.key import Sketch
from nearhit.lamino.scratch import scratch
from nearhit.lamino.solver.momentum import momentum
from tests.engine.states import contents, plain_prox

pytestmark = pytest.mark.usefixtures("each_width")


def random_state(shape):
    state = State(shape, in_memory)
    v, x, _ = state.arrays.values()
    v[...], x[...] = np.random.default_rng(0).normal(0.5, 1, (2, *shape))
    return state


def step(state, *settings):
    return tv.Prox(state, *settings).step(slice(0, state.shape[0]), None, {})


SHAPES = [(9, 7, 34), (1, 1, 2), (5, 1, 16), (2, 70, 5), (40, 37, 1), (3, 4, 261)]


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize("nonnegative", [True, False])
def test_matches_the_formulas(shape, nonnegative):
    state, p = random_state(shape), np.zeros((3, *shape))
    v, x, _ = state.arrays.values()
    for _ in range(3):
        x_old = x.copy()
        expected, p = plain_prox(v, 0.7 * x, p, 0.2, 0 if nonnegative else -np.inf)
        sums = step(state, 0.2, 0.7, nonnegative)
        np.testing.assert_allclose(x, expected, atol=5e-5)
        np.testing.assert_allclose(v, x + 0.7 * (x - x_old), atol=1e-5)
        np.testing.assert_allclose(sums, [((x - x_old) ** 2).sum(), (x**2).sum()], rtol=1e-4)


@pytest.mark.parametrize("cuts", [(0, 70), (0, 35, 70), (0, 1, 2, 4, 7, 40, 68, 69, 70)])
@pytest.mark.parametrize("threads", [1, 3, 16])
def test_result_does_not_depend_on_blocks_or_threads(cuts, threads, monkeypatch):
    monkeypatch.setattr(tv, "_LEAST_VOXELS", 1)
    shape = 70, 67, 22
    whole, split, settings = random_state(shape), random_state(shape), (0.2, 0.7, True)
    with ThreadPoolExecutor(threads) as pool:
        for _ in range(3):
            step(whole, *settings)
            prox, first = tv.Prox(split, *settings, pool), None
            for y0, y1 in pairwise(cuts):
                end = tv.Front(*np.empty((2, 1, *shape[1:]), np.float32)) if y1 < 70 else None
                prox.step(slice(y0, y1), first, {}, end)
                first = end
    for found, expected in zip(contents(split), contents(whole), strict=True):
        np.testing.assert_array_equal(found, expected)


@pytest.mark.parametrize("shape", [*SHAPES, (70, 67, 22)])
def test_it_can_take_the_gradient_step_and_leave_its_own(shape, monkeypatch):
    monkeypatch.setattr(tv, "_LEAST_VOXELS", 1)
    state, expected, settings = random_state(shape), random_state(shape), (0.2, 0.7, True)
    gradient, start = np.random.default_rng(1).standard_normal(shape, "f"), state.ahead.copy()
    room = scratch("test", (*shape[:2], 288), np.float16)
    room[...], steps = 7, room[..., : shape[2]]
    with ThreadPoolExecutor(6) as pool:
        step(state, *settings, pool, tv.Descent(gradient, 0.5, steps, 4.0))
    expected.ahead -= gradient / 2
    step(expected, *settings)
    for found, wanted in zip(contents(state), contents(expected), strict=True):
        np.testing.assert_array_equal(found, wanted)
    np.testing.assert_array_equal(steps, (4 * (state.ahead - start)).astype(np.float16))
    assert (room[..., shape[2] :] == 7).all()


def test_slabs_that_run_side_by_side_show_each_line_to_their_own_reader(monkeypatch):
    monkeypatch.setattr(tv, "_LEAST_VOXELS", 1)
    state, sketch = random_state((130, 9, 22)), Sketch(0)
    keys = np.zeros((4, 9, sketch.size), np.float32)
    with ThreadPoolExecutor(4) as pool:
        prox = tv.Prox(state, 0.2, 0.7, True, pool)
        prox.step(slice(0, 130), None, {}, None, lambda row, slab: sketch.reader(row, keys[slab]))
    assert keys.any(axis=(1, 2)).all()
    np.testing.assert_allclose(keys.sum(0), sketch.of_rows(state.ahead, 0), atol=1e-4)


@pytest.mark.parametrize("n", [128, 2304])
def test_lines_of_whole_segments_give_the_keys_of_the_new_rows(n):
    state, sketch = random_state((3, 2, n)), Sketch(0)
    keys = np.zeros((2, sketch.size), np.float32)
    prox = tv.Prox(state, 0.2, 0.7, True)
    prox.step(slice(0, 3), None, {}, None, lambda row, _: sketch.reader(5 + row, keys))
    np.testing.assert_allclose(keys, sketch.of_rows(state.ahead, 5), atol=1e-4)


@pytest.mark.parametrize("weight", [0, 1e-20, 1e-30, 1e-40])
def test_a_vanishing_weight_only_clips(weight):
    state = random_state((4, 5, 6))
    expected = np.maximum(state.ahead, 0)
    step(state, weight, 0.0, True)
    np.testing.assert_allclose(state.volume, expected, rtol=0, atol=10 * weight)


def test_a_nan_shows_in_the_sums():
    state = random_state((4, 5, 6))
    state.ahead[2, 2, 2] = np.nan
    assert np.isnan(step(state, 0.1, 0.5, True)).all()


def test_mismatched_arrays_are_refused():
    def short_dual(name, shape, dtype):
        return np.zeros((shape[0] - (name == "dual"), *shape[1:]), dtype)

    with pytest.raises(ValueError, match="dual"):
        step(State((4, 5, 6), short_dual), 0.1, 0.5, True)


@pytest.mark.parametrize("weight", [0.001, 0.03, 1.0])
def test_momentum_does_not_set_flat_regions_oscillating(weight):
    # The data holds the volume only weakly, as in the frequencies that laminography misses.
    shape = 24, 12, 24
    target, state = random_state(shape).ahead, State(shape, in_memory)
    target[:12] += 2
    v = state.ahead
    for iteration in range(600):
        v -= 0.01 * (v - target)
        change, size = step(state, weight, momentum(iteration), True)
    assert np.sqrt(change / size) < 2e-4
