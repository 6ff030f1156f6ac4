"""A faint channel of a declared FISTA's unknown keeps its course beside bright ones."""

import numpy as np
import pytest
from scipy.ndimage import gaussian_filter

import nearhit

SIDE = 48
# The order of the axes `[channels, y, x]` in memory, and the shape that the operator is given.
LAYOUTS = {
    "stacked": ((0, 1, 2), (1, -1, SIDE, SIDE)),
    "last axis": ((1, 2, 0), (1, SIDE, SIDE, -1)),
    "interleaved": ((1, 2, 0), (1, -1)),
    "locations": ((0, 1, 2), (-1, SIDE, SIDE)),
    "end to end": ((0, 1, 2), (1, -1)),
}


@pytest.fixture(autouse=True)
def patient(monkeypatch):
    for module in ("operator_entries", "split.stream"):
        monkeypatch.setattr(f"nearhit.cache.{module}.DEADLINE", 10.0)


def images(count, kind):
    noise = np.random.default_rng(count).standard_normal((count, SIDE, SIDE))
    truth = np.float32(0.1 + (gaussian_filter(noise, (0, 2, 2)) > 0))
    if kind == "dim":
        truth[1] = (1 + truth[1] / 10) / 300
    elif kind == "flat":
        truth[1] = 1 + truth[1] / 300
    elif kind == "scaled":
        truth[1] /= 300
    elif kind == "bare":
        truth[1] = (truth[1] > 1) / 300
    elif kind == "fading":
        truth = 1 + truth * np.float32(np.geomspace(300, 1 / 300, count).clip(0, 1))[:, None, None]
    elif kind == "levels":
        truth = truth / 100 + np.arange(1, count + 1, dtype=np.float32)[:, None, None]
        truth[:, :8] = 0
    return truth


def laid_out(channels, layout):
    order, shape = LAYOUTS[layout]
    return np.ascontiguousarray(channels.transpose(order)).reshape(shape)


def drift_and_hits(way, layout, truth, capped=False, low=0):
    """The worst channel's drift with its mean removed, away from any margin."""
    order, seen = LAYOUTS[layout][0], np.random.default_rng(0).random((SIDE, SIDE)) < 0.5

    def channels(x):
        shape = np.array([-1, SIDE, SIDE])[list(order)]
        return x.reshape(shape).transpose(np.argsort(order))

    def normal(x, _=None):
        y = gaussian_filter(seen * gaussian_filter(channels(x), (0, 1.5, 1.5)), (0, 1.5, 1.5))
        return laid_out(y, layout).reshape(x.shape)

    data = normal(laid_out(truth, layout))
    high = laid_out(truth.max((1, 2), keepdims=True) + 0 * truth, layout) if capped else None

    def solve(apply):
        x = ahead = np.zeros_like(data)
        for i in range(100):
            new = np.clip(ahead - apply(ahead) + data, low, high)
            x, ahead = new, new + np.float32(i / (i + 3)) * (new - x)
        inside = channels(x)[:, 16:-8]
        return inside - inside.mean((1, 2), keepdims=True)

    options = {"tolerance": 0.1, "iterations": 100, "cost_rule": False, "memory": 1 << 26}
    with nearhit.connect(None, job="j", geometry={}, **options) as cache:
        declared = {"solver": "plain-fista", "detail": truth[:, 16:-8].std((1, 2)).min()}
        if way == "split":
            cached = solve(cache.split_operator("n", None, **declared).wrap(normal))
        else:
            wrapped = cache.operator("n", linear=True, **declared).wrap(normal)
            cached = solve(lambda x: wrapped(x[0] if x.ndim == 2 else x))
        exact, counts = solve(normal), cache.stats()
    drifts = np.linalg.norm(cached - exact, axis=(1, 2)) / np.linalg.norm(exact, axis=(1, 2))
    return drifts.max(), counts["hits_local"] / counts["lookups"]


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("way", ["wrap", "split"])
@pytest.mark.parametrize("kind", ["dim", "flat", "levels"])
@pytest.mark.parametrize(("count", "capped"), [(3, False), (5, False), (5, True), (8, True)])
def test_a_faint_channel_keeps_its_course(layout, way, kind, count, capped):
    assert drift_and_hits(way, layout, images(count, kind), capped)[0] < 0.02


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("way", ["wrap", "split"])
def test_channels_that_are_alike_keep_their_hits(layout, way):
    assert drift_and_hits(way, layout, images(5, "alike"))[0] < 0.02
    drift, hits = drift_and_hits(way, layout, images(5, "alike"), low=-np.inf)
    assert drift < 0.02 and hits > 0.1


def test_a_faint_channel_in_one_stretch_of_a_flat_vector_keeps_its_course():
    for count in 8, 10, 12:
        assert drift_and_hits("split", "end to end", images(count, "flat"))[0] < 0.02


def test_a_dim_channel_among_over_16_keeps_its_course():
    assert drift_and_hits("split", "last axis", images(24, "dim"), capped=True)[0] < 0.02


@pytest.mark.parametrize(
    ("way", "layout", "kind", "capped"),
    [
        ("wrap", "last axis", "flat", True),
        ("wrap", "last axis", "fading", True),
        ("wrap", "stacked", "bare", True),
        ("wrap", "end to end", "bare", True),
        ("split", "stacked", "flat", False),
        ("split", "last axis", "dim", False),
        ("split", "last axis", "scaled", False),
    ],
)
def test_other_faint_channels_along_a_long_axis_keep_their_course(way, layout, kind, capped):
    assert drift_and_hits(way, layout, images(19, kind), capped)[0] < 0.02


@pytest.mark.parametrize("layout", ["stacked", "last axis"])
@pytest.mark.parametrize("way", ["wrap", "split"])
@pytest.mark.parametrize("slices", [8, 20])
def test_a_light_slice_of_one_quantity_keeps_its_course(way, layout, slices):
    truth = images(slices, "alike")
    truth[0] = 1e-3 * np.random.default_rng(0).standard_normal((SIDE, SIDE))
    assert drift_and_hits(way, layout, truth)[0] < 0.02


def test_a_faint_location_keeps_its_course_among_many():
    drift, _ = drift_and_hits("split", "locations", images(20, "dim"), low=-np.inf)
    assert drift < 0.02


def test_a_faint_location_keeps_its_course_under_a_bound():
    drift, _ = drift_and_hits("split", "locations", images(20, "dim"))
    assert drift < 0.02


PAIRS = {
    "parts": (lambda x: x.view(np.complex64)[..., 0], lambda x: np.stack([x.real, x.imag], -1)),
    "last axis": (np.asarray, np.asarray),
    "interleaved": (
        lambda x: x.reshape(*x.shape[:-3], -1),
        lambda x: x.reshape(*x.shape[:-1], SIDE, SIDE, 2),
    ),
}


@pytest.mark.parametrize("layout", PAIRS)
def test_a_channel_that_is_faint_at_one_location_keeps_its_course(layout):
    (given, taken), seen = PAIRS[layout], np.random.default_rng(0).random((SIDE, SIDE, 1)) < 0.5
    truth, width = np.stack(np.split(images(8, "alike"), 2), -1), (0, 1.5, 1.5, 0)
    truth[1, ..., 1] /= 1000

    def normal(x):
        return gaussian_filter(seen * gaussian_filter(x, width), width)

    def solve(apply):
        x = ahead = np.zeros_like(data := normal(truth))
        for i in range(80):
            new = np.maximum(ahead - apply(ahead) + data, 0)
            x, ahead = new, new + np.float32(i / (i + 3)) * (new - x)
        return x[1, ..., 1]

    options = {"tolerance": 0.1, "iterations": 80, "cost_rule": False, "memory": 1 << 26}
    with nearhit.connect(None, job="j", geometry={}, **options) as cache:
        operator = cache.split_operator("n", None, solver="plain-fista", detail=5e-4)
        wrapped = operator.wrap(lambda x, _: given(normal(taken(x)[None])[0]))
        cached, exact = solve(lambda x: taken(wrapped(given(x)))), solve(normal)
    assert np.std(cached - exact) < 0.02 * np.std(exact)


@pytest.mark.parametrize("kind", ["on a substrate", "complex noise"])
def test_a_sample_with_mere_noise_in_some_slices_or_one_part_keeps_its_course(kind):
    truth, noise = images(20, "alike"), np.random.default_rng(0).normal(0, 1e-3, (7, SIDE, SIDE))
    truth[:7] = 0.5 + noise
    if kind == "complex noise":
        truth = np.complex64(truth[-1:] + 1j * noise[0])
    assert drift_and_hits("wrap", "stacked", truth)[0] < 0.02


def test_one_complex_quantity_keeps_its_hits_although_it_is_nearly_real():
    noise = np.random.default_rng(0).normal(0, 1e-3, (SIDE, SIDE))
    truth = np.complex64(images(20, "alike")[-1:] + 1j * noise)
    drift, hits = drift_and_hits("wrap", "stacked", truth, low=-np.inf)
    assert drift < 0.02 and hits > 0.15
