"""A result that was computed under other settings of PyTorch is no hit."""

from contextlib import contextmanager, nullcontext
from functools import partial

import numpy as np
import pytest

import nearhit
from tests.cache.solvers import declared_as

torch = pytest.importorskip("torch")


@contextmanager
def default_dtype(dtype):
    torch.set_default_dtype(dtype)
    try:
        yield
    finally:
        torch.set_default_dtype(torch.float32)


@contextmanager
def coarse_products():
    torch.set_float32_matmul_precision("medium")
    try:
        yield
    finally:
        torch.set_float32_matmul_precision("highest")


MODES = [
    coarse_products,
    nullcontext,
    partial(torch.autocast, "cpu", dtype=torch.bfloat16),
    partial(torch.autocast, "cpu", dtype=torch.float16),
    partial(default_dtype, torch.float64),
]


@pytest.mark.parametrize("as_given", [torch.clone, torch.Tensor.numpy], ids=["tensor", "array"])
def test_each_setting_has_its_own_results(as_given, monkeypatch):
    for module in ("operator_entries", "split.stream"):
        monkeypatch.setattr(f"nearhit.cache.{module}.DEADLINE", 10.0)
    matrix = torch.linspace(0, 1, 64).reshape(8, 8)

    def function(x):
        return (matrix @ torch.as_tensor(x)).float() * torch.fft.fftfreq(8)

    x = as_given(matrix.sin())
    with nearhit.connect(None, job="j", geometry={}, tolerance=0.1, cost_rule=False) as cache:
        wrapped = cache.operator("f").wrap(function)
        for mode in 2 * MODES:
            with mode():
                torch.testing.assert_close(wrapped(x, location=0), function(x), rtol=0, atol=0)
        assert cache.stats()["hits_local"] == len(MODES)


@pytest.mark.parametrize("kind", ["matmul", "conv", "rnn"])
def test_each_precision_of_onednn_has_its_own_results(kind, monkeypatch, request):
    """Only some processors round, so the stored results say which setting they are of."""
    if (settings := getattr(torch.backends.mkldnn, kind, None)) is None:
        pytest.skip("this PyTorch has no such setting")
    monkeypatch.setattr("nearhit.cache.operator_entries.DEADLINE", 10.0)
    request.addfinalizer(partial(setattr, settings, "fp32_precision", settings.fp32_precision))
    with nearhit.connect(None, job="j", geometry={}, tolerance=0.1, cost_rule=False) as cache:
        wrapped = cache.operator("f").wrap(lambda x: x * (settings.fp32_precision == "bf16"))
        for precision in 2 * ["ieee", "bf16"]:
            settings.fp32_precision = precision
            assert wrapped(np.ones(8)).any() == (precision == "bf16")
        assert cache.stats()["hits_local"] == 2


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_the_autocast_functions_of_version_2_3_are_enough(monkeypatch):
    is_enabled = torch.is_autocast_enabled
    monkeypatch.delattr(torch, "get_autocast_dtype", raising=False)
    monkeypatch.setattr(torch, "is_autocast_enabled", lambda: is_enabled())
    with nearhit.connect(None, job="j", geometry={}, tolerance=0.1) as cache:
        assert torch.equal(cache.operator("f").wrap(torch.neg)(torch.ones(3)), -torch.ones(3))


@pytest.mark.parametrize("iterations", [None, 9])
@pytest.mark.parametrize("x", [torch.ones(8), (torch.ones(8), torch.ones(3))], ids=["one", "two"])
def test_lookup_and_put_keep_the_settings_apart_too(iterations, x, monkeypatch):
    monkeypatch.setattr("nearhit.cache.operator_entries.DEADLINE", 10.0)
    options = {"tolerance": 0.1, "iterations": iterations, "cost_rule": False}
    with nearhit.connect(None, job="j", geometry={}, **options) as cache:
        operator = cache.operator("f")
        for number, mode in enumerate(MODES):
            with mode():
                assert operator.lookup(x, 0) is None and operator.put(x, number, 0)
        for number, mode in enumerate(MODES):
            with mode():
                assert operator.lookup_many([x] * 4, [0] * 4) == [number] * 4


@pytest.mark.parametrize("marks", [False, True])
@pytest.mark.parametrize("solver", [None, "unchecked", "fixed-step"])
def test_a_split_operator_keeps_the_modes_apart(solver, marks):
    rng = np.random.default_rng(0)
    matrix = torch.from_numpy(rng.normal(size=(64, 64)).astype(np.float32))
    x = rng.normal(size=(2, 64, 64)).astype(np.float32)

    def product(image, _=None):
        return (matrix @ torch.from_numpy(image)).float().numpy()

    with nearhit.connect(None, job="j", geometry={}, tolerance=0.1, cost_rule=False) as cache:
        call = cache.split_operator("f", None, **declared_as(solver)).wrap(product)
        for rough in [True] * 6 + [False] * 6 + [True, False] * 3:
            with torch.autocast("cpu", enabled=rough):
                np.testing.assert_allclose(call(x), [product(each) for each in x], atol=1e-4)
            if marks and not rough:
                cache.next_iteration()


@pytest.mark.filterwarnings("ignore")
def test_a_trace_records_the_function_and_not_a_stored_result():
    with nearhit.connect(None, job="j", geometry={}, tolerance=0.1, cost_rule=False) as cache:
        double, x = cache.operator("f").wrap(lambda x: 2 * x), torch.ones(100)
        double(x)
        traced = torch.jit.trace(lambda x: double(x), x, check_trace=False)
        assert torch.equal(traced(3 * x), 6 * x)
