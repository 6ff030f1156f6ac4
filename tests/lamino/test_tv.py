from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

import numpy as np
import pytest

from nearhit.backends.cpu import tv
from nearhit.backends.host.state import State, in_memory
from nearhit.cache.keys.key import Sketch
from nearhit.lamino.solver.momentum import momentum
from tests.engine.states import contents, plain_prox
from tests.lamino.tv_reference import narrow_gradient, narrow_state, step

pytestmark = pytest.mark.usefixtures("each_width")
DUAL_UNIT = 510
ROUGH = 3.7e-4  # the most error of a processor's inverse root, which shortens a narrow dual


def wide_state(shape):
    state = State(shape, False, in_memory)
    v, x, _ = state.arrays.values()
    v[...], x[...] = np.random.default_rng(0).normal(0.5, 1, (2, *shape))
    return state


def narrow_dual(state):
    words = state.dual[..., : state.shape[2]]
    return np.array([words << 22 - 10 * axis >> 22 for axis in range(3)]) / DUAL_UNIT


SHAPES = [(9, 7, 34), (1, 1, 2), (5, 1, 16), (2, 70, 5), (40, 37, 1), (3, 4, 261)]


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize("nonnegative", [True, False])
def test_matches_the_formulas(shape, nonnegative):
    state, p = wide_state(shape), np.zeros((3, *shape))
    v, x, _ = state.arrays.values()
    for _ in range(3):
        x_old = x.copy()
        expected, p = plain_prox(v, 0.7 * x, p, 0.2, 0 if nonnegative else -np.inf)
        sums = step(state, 0.2, 0.7, nonnegative)
        np.testing.assert_allclose(x, expected, atol=5e-5)
        np.testing.assert_allclose(v, x + 0.7 * (x - x_old), atol=1e-5)
        np.testing.assert_allclose(sums, [((x - x_old) ** 2).sum(), (x**2).sum()], rtol=1e-4)


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize("nonnegative", [True, False])
@pytest.mark.parametrize("dither", [0, -0.499, 0.499])
def test_a_narrow_step_is_the_formulas_rounded_once(shape, nonnegative, dither):
    state, random, every = narrow_state(shape), np.random.default_rng(1), slice(None)
    for _ in range(3):
        counts, units, size = gradient = narrow_gradient(random.normal(size=shape), 0.6)
        slope = (counts * units[..., None]).reshape(*shape[:2], -1)[..., : shape[2]]
        v, x_old = state.ahead(every) - size * slope, state.volume.floats(every)
        x, p = plain_prox(v, 0.7 * x_old, narrow_dual(state), 0.2, 0 if nonnegative else -np.inf)
        sums = step(state, 0.2, 0.7, nonnegative, gradient, None, dither)
        for found, expected, levels in (
            (state.volume.floats(every), x, 32767),
            (state.momentum(every), 0.7 * (x - x_old), 127),
        ):
            unit = abs(expected).max(2, keepdims=True) / levels
            assert (abs(found - expected) <= 0.51 * unit + 0.2 * 6 * ROUGH).all()
        assert abs(DUAL_UNIT * (narrow_dual(state) - p) - dither).max() <= 0.5 + ROUGH * DUAL_UNIT
        np.testing.assert_allclose(sums, [((x - x_old) ** 2).sum(), (x**2).sum()], rtol=ROUGH)


def test_a_dense_voxel_costs_its_narrow_line_little_precision():
    shape, every = (2, 3, 200), slice(None)
    x = np.random.default_rng(2).uniform(1, 2, shape)
    x[..., 150] = 200  # in another piece of the gradient than the first 128 columns
    state = State(shape, True, in_memory)
    step(state, 0.0, 0.0, True, narrow_gradient(-x, 1.0))
    assert abs(state.volume.floats(every) - x)[..., :128].max() < 200 / 32767 / 16
    assert state.narrow_peak() == pytest.approx(200, rel=1e-4)


def test_a_step_reads_the_signed_counts_that_earlier_releases_saved():
    shape, every = (2, 3, 70), slice(None)
    state, counts = State(shape, True, in_memory), np.arange(70) * 400
    state.volume.values[...], state.volume.units[...] = counts, 0.5
    step(state, 0.0, 0.0, True, narrow_gradient(np.full(shape, -1.0), 1.0))
    np.testing.assert_allclose(state.volume.floats(every)[1, 2], 0.5 * counts + 1, atol=0.25)


@pytest.mark.parametrize("shape", SHAPES)
def test_widening_keeps_every_value(shape):
    narrow, wide, every = narrow_state(shape), State(shape, False, in_memory), slice(None)
    for row in range(shape[0]):
        wide.widen(narrow, row)
    np.testing.assert_array_equal(wide.volume.values, narrow.volume.floats(every))
    np.testing.assert_array_equal(wide.ahead(every), narrow.ahead(every))
    np.testing.assert_allclose(np.moveaxis(wide.dual, 2, 0) / 32767, narrow_dual(narrow), rtol=4e-3)


@pytest.mark.parametrize("cuts", [(0, 70), (0, 35, 70), (0, 1, 2, 4, 7, 40, 68, 69, 70)])
@pytest.mark.parametrize("threads", [1, 3, 16])
@pytest.mark.parametrize("new_state", [wide_state, narrow_state])
def test_result_does_not_depend_on_blocks_or_threads(cuts, threads, new_state, monkeypatch):
    monkeypatch.setattr(tv, "_LEAST_VOXELS", 1)
    shape = 70, 67, 22
    whole, split, slope = new_state(shape), new_state(shape), np.random.default_rng(1).random(shape)
    settings = 0.2, 0.7, True, narrow_gradient(slope - 0.5) if whole.narrow else None
    with ThreadPoolExecutor(threads) as pool:
        for _ in range(3):
            step(whole, *settings, None, 0.3)
            prox, first = tv.Prox(split, *settings, pool, 0.3), None
            for y0, y1 in pairwise(cuts):
                end = tv.Front(*np.empty((2, 1, *shape[1:]), np.float32)) if y1 < 70 else None
                prox.step(slice(y0, y1), first, {}, end)
                first = end
    for found, expected in zip(contents(split), contents(whole), strict=True):
        np.testing.assert_array_equal(found, expected)


def test_slabs_that_run_side_by_side_show_each_line_to_their_own_reader(monkeypatch):
    monkeypatch.setattr(tv, "_LEAST_VOXELS", 1)
    state, sketch = wide_state((130, 9, 22)), Sketch(0)
    keys = np.zeros((4, 9, sketch.size), np.float32)
    with ThreadPoolExecutor(4) as pool:
        prox = tv.Prox(state, 0.2, 0.7, True, None, pool)
        prox.step(slice(0, 130), None, {}, None, lambda row, slab: sketch.reader(row, keys[slab]))
    assert keys.any(axis=(1, 2)).all()
    np.testing.assert_allclose(keys.sum(0), sketch.of_rows(state.floats[0], 0), atol=1e-4)


@pytest.mark.parametrize("n", [128, 2304])
def test_lines_of_whole_segments_give_the_keys_of_the_new_rows(n):
    state, sketch = wide_state((3, 2, n)), Sketch(0)
    keys = np.zeros((2, sketch.size), np.float32)
    prox = tv.Prox(state, 0.2, 0.7, True)
    prox.step(slice(0, 3), None, {}, None, lambda row, _: sketch.reader(5 + row, keys))
    np.testing.assert_allclose(keys, sketch.of_rows(state.floats[0], 5), atol=1e-4)


@pytest.mark.parametrize("weight", [0, 1e-20, 1e-40])
def test_a_vanishing_weight_only_clips(weight):
    state = wide_state((4, 5, 6))
    expected = np.maximum(state.ahead(slice(None)), 0)
    step(state, weight, 0.0, True)
    np.testing.assert_allclose(state.volume.values, expected, rtol=0, atol=10 * weight)


def test_a_nan_shows_in_the_sums():
    wide, slope = wide_state((4, 5, 6)), np.ones((4, 5, 6))
    wide.ahead(2)[2, 2] = slope[2, 2, 2] = np.nan
    assert np.isnan(step(wide, 0.1, 0.5, True)).all()
    assert np.isnan(step(narrow_state(slope.shape), 0.1, 0.5, True, narrow_gradient(slope))).all()


def test_mismatched_arrays_are_refused():
    def short_dual(name, shape, dtype):
        return np.zeros((shape[0] - (name == "dual"), *shape[1:]), dtype)

    with pytest.raises(ValueError, match="dual"):
        step(State((4, 5, 6), False, short_dual), 0.1, 0.5, True)
    for shape in (3, 5, 6), (4, 4, 6), (4, 5, 130):
        with pytest.raises(ValueError, match="gradient"):
            step(narrow_state((4, 5, 6)), 0.1, 0.5, True, narrow_gradient(np.ones(shape)))


@pytest.mark.parametrize("weight", [0.001, 0.03, 1.0])
def test_momentum_does_not_set_flat_regions_oscillating(weight):
    # The data holds the volume only weakly, as in the frequencies that laminography misses.
    shape = 24, 12, 24
    target, state = wide_state(shape).ahead(slice(None)), State(shape, False, in_memory)
    target[:12] += 2
    v = state.ahead(slice(None))
    for iteration in range(600):
        v -= 0.01 * (v - target)
        change, size = step(state, weight, momentum(iteration), True)
    assert np.sqrt(change / size) < 2e-4
