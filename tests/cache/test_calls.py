"""How real code calls a wrapped function. A hit must be as the call would have been."""

from collections import namedtuple

import numpy as np
import pytest
import scipy.sparse

import nearhit
from nearhit import NearhitError
from nearhit.cache.values import members
from tests.cache.solvers import COARSE

X = np.random.default_rng(0).random((8, 8))


@pytest.fixture
def cache(monkeypatch):
    monkeypatch.setattr("nearhit.cache.operator_entries.DEADLINE", 10.0)
    settings = {"tolerance": 0.1, "memory": np.int64(1 << 22), "iterations": np.int64(80)}
    with nearhit.connect(None, job="j", geometry={}, cost_rule=False, **settings) as cache:
        yield cache


@pytest.fixture
def wrap(cache):
    return cache.operator("f").wrap


@pytest.fixture
def torch():
    return pytest.importorskip("torch", reason="PyTorch is too large to be in the dev extra")


def assert_same(got, wanted):
    assert type(got) is type(wanted)
    if isinstance(wanted, tuple):
        for pair in zip(got, wanted, strict=True):
            assert_same(*pair)
    else:
        np.testing.assert_array_equal(np.asarray(got), np.asarray(wanted), strict=True)


@pytest.mark.parametrize(
    ("function", "calls"),
    [
        (lambda x, axis=-1: x.cumsum(axis), [(X,), (X, 0), (X, np.int64(1))]),
        (lambda x, gain: gain * x, [(X, 2.0), (X, 3.0), (X, X), (X, X + 1e-12), (X, 1j)]),
        (lambda x, gain: gain * x, [(X.astype("f"), 2.0), (X.astype("f"), np.float64(2))]),
        (lambda x, *more: x * sum(more), [(X, 1), (X, 1, 2), (X, 1, 2, 3)]),
        (lambda x, dtype: x.astype(dtype), [(X, np.float32), (X, complex), (X, "f2")]),
        (np.fft.fft, [(X,), (X, 4), (X, None, 0)]),
        (lambda x: (x.sum(), 2 * x, float(x.max()), x > 0.5), [(X,), (X[:3],)]),
        (lambda x: (x.T.copy(), x[0] + 1), [(X,)]),
        (lambda xs: xs[0].sum() - xs[1], [((X, X[0]),), ((X[0], X),), ((X, 4 * X[0]),)]),
        (lambda xs: xs[0] + xs[1], [((X, 1e-9 * X),), ((X, 1e-9 * X.T),), ((X, 0 * X),)]),
        (lambda x: x, [(X,)]),
    ],
)
def test_a_repeated_call_hits_and_gives_what_the_function_would(cache, wrap, function, calls):
    wrapped = wrap(function)
    for arguments in 2 * calls:
        assert_same(wrapped(*arguments), function(*arguments))
    assert cache.stats()["hits_local"] == len(calls)


def test_keywords_are_passed_on_including_the_functions_own_scale(cache, wrap):
    wrapped = wrap(lambda image, gain, *, scale=1: gain * scale * image)
    for _ in range(2):
        assert_same(wrapped(X, 2.0, location=3), 2 * X)
        assert_same(wrapped(image=X, gain=2.0, scale=4, location=np.int32(3)), 8 * X)
    assert cache.stats()["hits_local"] == 2


def test_the_location_follows_by_position_only_if_the_function_takes_it(cache):
    two = cache.operator("b").wrap(lambda x, p: p * x)
    assert_same(two(X, 3), two(X, location=3))
    assert_same(cache.operator("c").wrap(lambda x, location: x * (location is None))(X), X)
    with pytest.raises(nearhit.NearhitError, match="`location=` and `scale=` by name"):
        cache.operator("a").wrap(lambda x: -x)(X, 3)


@pytest.mark.parametrize("returns", [True, False])
def test_out_is_filled_by_a_hit_too(cache, wrap, returns):
    def double(x, out=None):
        result = np.multiply(x, 2, out=out)
        return result if returns else None

    wrapped = wrap(double)
    for out in (np.zeros((8, 8)), np.zeros((8, 16))[:, ::2], np.zeros((8, 8), "f")):
        assert wrapped(X, out=out) is (out if returns else None)
        assert_same(out, (2 * X).astype(out.dtype))
    wrapped(x := X.copy(), x)
    assert_same(x, 2 * X)
    assert cache.stats()["hits_local"] == 2


@pytest.mark.parametrize("view", [lambda y: y, lambda y: y[:], lambda y: (y, y[0])])
@pytest.mark.parametrize("second", [X + 1, X * np.nan], ids=["miss", "bypass"])
def test_a_result_outlasts_the_functions_buffer(wrap, view, second):
    buffer = np.empty((8, 8))
    wrapped = wrap(lambda x: view(np.multiply(x, 2, out=buffer)))
    results = [wrapped(x) for x in (X, second, X + 2)]
    assert_same(results[0], view(2 * X))
    assert_same(results[1], view(2 * second))


def test_a_fresh_result_is_not_copied(wrap):
    addresses = []
    wrapped = wrap(lambda x: (addresses.append((y := 2 * x).ctypes.data), y.ravel())[1])
    assert [wrapped(x).ctypes.data for x in (X, X * np.nan)] == addresses


def test_a_function_that_works_in_place_is_called_every_time(cache):
    in_place = cache.operator("a").wrap(lambda x: np.multiply(x, 2, out=x))
    into = cache.operator("b").wrap(lambda x, target: np.multiply(x, 2, out=target))
    for _ in range(2):
        in_place(x := X.copy())
        into(X, target := np.zeros((8, 8)))
        assert_same((x, target), (2 * X, 2 * X))


@pytest.mark.parametrize("per_location", [True, False])
def test_a_second_function_never_gets_the_first_ones_results(cache, per_location, caplog):
    operator = cache.operator("f", per_location=per_location)
    twice, thrice = operator.wrap(lambda x: 2 * x), operator.wrap(lambda x: 3 * x)
    for location in (0, 0, 1):
        assert_same(twice(X, location=0), 2 * X)
        assert_same(thrice(X, location=location), 3 * X)
    assert "a second function" in caplog.text


@pytest.mark.parametrize(
    ("function", "arguments", "named"),
    [
        (np.sum, [np.ma.masked_greater(X, 0.5)], "input of f is a numpy.ma.MaskedArray"),
        (np.sum, [[np.ma.masked_greater(X, 0.5)]], "MaskedArray"),
        (lambda x: np.ma.masked_greater(x, 0.5), [X], "result of f is a numpy.ma.MaskedArray"),
        (lambda x, m: x, [X, np.ma.masked_greater(X, 0.5)], "'m' of f is a MaskedArray"),
        (lambda x, plan: x, [X, object()], "'plan' of f is a object"),
        (np.sum, [scipy.sparse.csr_array(X)], "csr_array"),
        (lambda x: {"x": x}, [X], "dict"),
        (lambda x: None, [X * np.nan], "NoneType"),
        (lambda x: namedtuple("Pair", "a b")(x, x), [X], "Pair"),
        (lambda x: [x, x], [X], "list"),
        (lambda x, location: x, [X, [1]], "a location must be"),
    ],
)
def test_what_cannot_be_cached_is_refused_by_name(wrap, function, arguments, named):
    with pytest.raises(NearhitError, match=named):
        wrap(function)(*arguments)


def test_plain_lookups_refuse_masked_arrays_and_declarations_are_checked(cache):
    masked, operator = np.ma.masked_greater(X, 0.5), cache.operator("f")
    for refused in (lambda: operator.put(X, masked), lambda: operator.lookup(masked)):
        with pytest.raises(NearhitError, match="MaskedArray"):
            refused()
    with pytest.raises(NearhitError, match="'admm'"):
        cache.operator("g", solver="admm")
    with pytest.raises(NearhitError, match="declared differently"):
        cache.operator("f", solver="plain-fista", detail=COARSE)


def test_tensors_come_back_as_tensors(cache, torch):
    x, layer = torch.from_numpy(X), torch.nn.Linear(8, 3, dtype=torch.float64)
    transform, network = cache.operator("a").wrap(torch.fft.fft), cache.operator("b").wrap(layer)
    for _ in range(2):
        assert_same(transform(x), torch.fft.fft(x))
        out = torch.zeros(8, 8, dtype=torch.complex128)
        assert transform(x, out=out) is out
        assert_same(out, torch.fft.fft(x))
        with torch.no_grad():
            assert_same(network(x, location=1), layer(x))
    assert cache.stats()["hits_local"] == 3


def test_tensors_that_a_hit_would_falsify_are_refused(wrap, torch):
    for x, named in [
        (torch.ones(3, requires_grad=True), "requires grad"),
        (torch.ones(3, device="meta"), "meta"),
        (torch.ones(3, dtype=torch.bfloat16), "BFloat16"),
    ]:
        with pytest.raises(NearhitError, match=named):
            wrap(torch.sin)(x)


def test_derivatives_are_never_dropped(cache, torch):
    x, weight = torch.ones(3), torch.ones(3, requires_grad=True)
    scaled, sine = (
        cache.operator("a").wrap(lambda x: weight * x),
        cache.operator("b").wrap(torch.sin),
    )
    with torch.no_grad():
        scaled(x), sine(x)
    with pytest.raises(NearhitError, match="requires grad"):
        scaled(x)
    with torch.no_grad(), torch.autograd.forward_ad.dual_level():
        weight = torch.autograd.forward_ad.make_dual(x.clone(), x)
        for call in (lambda: sine(weight), lambda: scaled(x)):
            with pytest.raises(NearhitError, match="tangent"):
                call()
    with pytest.raises(NearhitError, match="Quantity"):
        sine(x.as_subclass(type("Quantity", (torch.Tensor,), {})))


@pytest.mark.parametrize(
    "function",
    [
        np.asfortranarray,
        lambda x: 2 * x,
        lambda x: np.stack([x, x]).transpose(1, 0, 2).copy("K"),
        lambda x: (np.asfortranarray(x), x.astype("f"), x[:1].T.copy()),
    ],
)
def test_a_hit_lies_in_memory_as_a_computed_result_does(cache, wrap, function):
    wrapped = wrap(function)
    for x in 2 * [X, np.asfortranarray(X)]:
        got, wanted = wrapped(x), function(x)
        assert_same(got, wanted)
        for one, other in zip(members(got), members(wanted), strict=True):
            assert one.squeeze().strides == other.squeeze().strides
    assert cache.stats()["hits_local"] == 2


def test_a_blend_of_a_symmetric_operator_is_corrected_in_its_own_order(cache):
    weights, heading = np.random.default_rng(1).random((2, 8, 8))
    wrapped = cache.operator("f", linear=True, solver="fixed-step", detail=COARSE).wrap(
        lambda x: np.asfortranarray(weights * x)
    )
    for i in range(20):
        x = X + 1e-3 * (i + 0.01 * i * i) * heading + 1e-6 * i * i * heading.T
        assert np.vdot(x, wrapped(x)) == pytest.approx(np.vdot(x, weights * x), rel=1e-8)
    assert cache.stats()["hits_local"] > 5
