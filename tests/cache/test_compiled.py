"""The cache inside a step under `torch.compile`."""

import numpy as np
import pytest

import nearhit
from tests.cache.solvers import COARSE

torch = pytest.importorskip("torch")
pytestmark = pytest.mark.filterwarnings("ignore:Dynamo does not know how to trace")


def double(x):
    return 2 * x


def wrapped(cache):
    function = cache.operator("f").wrap(double)
    return lambda x, location: function(x, location=location)


def by_hand(cache, many=False):
    operator = cache.operator("f")

    def call(x, location):
        y = operator.lookup_many([x], [location])[0] if many else operator.lookup(x, location)
        if y is None:
            operator.put(x, y := double(x), location)
        return y

    return call


def in_place(cache):
    operator = cache.operator("f")

    def call(x, location):
        if (y := operator.lookup(x, location)) is None:
            with operator.putting(x, x.shape, np.float32, location) as y:
                y[...] = double(x).numpy()
        return torch.from_numpy(y.copy())

    return call


@pytest.mark.parametrize("way", [wrapped, by_hand, lambda cache: by_hand(cache, True), in_place])
def test_a_compiled_step_gets_right_results_and_hits(way, monkeypatch):
    monkeypatch.setattr("nearhit.cache.operator_entries.DEADLINE", 60.0)
    torch.compiler.reset()
    with nearhit.connect(None, job="j", geometry={}, tolerance=0.1, cost_rule=False) as cache:
        call = way(cache)

        @torch.compile(backend="eager")
        def step(x, location):
            y = x + call(x, location)
            if location == 11:
                cache.next_iteration()
            return y

        for _ in range(3):
            for location in range(12):  # more than PyTorch compiles one function for
                x = torch.arange(600.0) + location
                assert torch.equal(step(x, location), 3 * x)
        assert cache.stats()["hits_local"] >= 12


def test_a_compiled_step_can_call_a_split_operator():
    torch.compiler.reset()
    with nearhit.connect(None, job="j", geometry={}, tolerance=0.1) as cache:
        call = cache.split_operator("f", None).wrap(lambda x, _: double(x))
        step = torch.compile(lambda x: x + torch.as_tensor(call(x.numpy())), backend="eager")
        for x in torch.arange(720.0).reshape(3, 2, 4, 30):
            assert torch.equal(step(x), 3 * x)


def filling(cache):
    operator = cache.operator("f", linear=True, solver="fixed-step", detail=COARSE)

    def call(x):
        if (y := operator.lookup(x, 0)) is None:
            with operator.putting(x, (20, 30), np.float32, 0) as y:
                y[...] = double(x).numpy()
        return torch.tensor(y)

    return call


def split_by_hand(cache):
    layout = {"locations": 1, "rows": (0, 20), "shape": (20, 30)}
    operator = cache.split_operator("f", None, solver="fixed-step", detail=COARSE, **layout)
    out = np.zeros((1, 20, 30), np.float32)

    def call(x):
        rows = x.numpy()[None]
        operator.apply(operator.keys_of(rows), out, lambda _: np.multiply(rows, 2, out=out))
        return torch.from_numpy(out)[0]

    return call


@pytest.mark.parametrize("way", [filling, split_by_hand])
def test_a_declared_solver_can_compile_its_step(way):
    torch.compiler.reset()
    with nearhit.connect(None, job="j", geometry={}, tolerance=0.1, iterations=10) as cache:
        call, x = way(cache), torch.ones(20, 30)
        step = torch.compile(lambda x: x - call(x) / 4, backend="eager")
        for _ in range(10):
            x = step(x)
            cache.next_iteration()
    assert torch.equal(x, torch.full((20, 30), 2.0**-10))


def test_a_wrapped_function_can_itself_be_compiled():
    torch.compiler.reset()
    with nearhit.connect(None, job="j", geometry={}, tolerance=0.1) as cache:
        call, x = torch.compile(cache.operator("f").wrap(double), backend="eager"), torch.ones(600)
        assert all(torch.equal(call(x, location=0), 2 * x) for _ in range(3))
