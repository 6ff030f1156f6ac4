"""`location=` reaches a callee that is made or chosen only as the wrapped function runs."""

import cProfile
import sys
import weakref
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import pytest

from nearhit import NearhitError
from tests.cache.test_true_results import X, chunk, connect, hidden

NAMES = "lambda x, location=0: x * (1 + location)"
SCALES = "lambda x, scale=1: x * scale"
OPTIONS = {"scale": 0.5}
READS = "lambda x, **given: x * (1 + given.get('location', 0))"


class Plan:
    def __init__(self, source):
        self.source, self.kernel = source, np.negative

    def rebound(self, x, **given):
        self.kernel = eval(self.source)
        return self.kernel(x, **given)

    def never_kept(self, x, **given):
        return eval(self.source)(x, **given)

    def merged(self, x, **given):
        options = {} | given
        return partial(eval(self.source))(x, **options)

    def bound(self, x, **given):
        return partial(eval(self.source), **given)(x)

    def in_parts(self, x, **given):
        kernel = eval(self.source)
        return np.concatenate([kernel(part, **given) for part in np.split(x, 2)])

    def unless_zero(self, x, **given):
        return eval(self.source)(x, **given) if x.any() else np.zeros_like(x)


@pytest.mark.parametrize("source", [NAMES, READS])
@pytest.mark.parametrize("way", ["rebound", "never_kept", "merged", "in_parts", "unless_zero"])
def test_every_call_gets_its_location(way, source):
    with connect() as cache:
        wrapped = cache.operator("f").wrap(getattr(Plan(source), way))
        for x in 0 * X, X, X, 2 * X:
            for location in range(3):
                np.testing.assert_array_equal(wrapped(x, location=location), (1 + location) * x)
    assert sys.gettrace() is None and sys.getprofile() is None


def reads_its_scale(x, **given):
    return given.pop("scale", 1) * np.positive(x, **given)


@pytest.mark.parametrize(
    "function",
    [
        reads_its_scale,
        Plan(SCALES).never_kept,
        Plan(SCALES).merged,
        Plan(SCALES).bound,
        Plan(SCALES).in_parts,
        Plan(SCALES).unless_zero,
        hidden(eval(SCALES)),
    ],
)
def test_only_a_parameter_of_that_name_gets_the_scale_and_others_are_told(function, caplog):
    with connect() as cache:
        named = cache.operator("f").wrap(lambda x, scale=1, **_: function(x, scale=scale))
        for given in 2 * [{}, {"scale": 0.5}, {}, {"scale": 2.0}]:
            np.testing.assert_array_equal(named(X, **given), given.get("scale", 1) * X)
        unnamed = cache.operator("g").wrap(function)
        unnamed(X)
        assert "`scale=`" not in caplog.text
        for x in X, 0 * X, 2 * X:
            np.testing.assert_array_equal(unnamed(x, scale=2.0), x)
            assert caplog.text.count("`scale=`") == 1


def kernel(x, scale=1):
    return x * scale


def with_other_options(x, **given):
    given.get("verbose")
    return eval(SCALES)(x, **OPTIONS)


@pytest.mark.parametrize(
    "function",
    [
        lambda x, **given: eval(SCALES)(x, 0.5, **given),
        lambda x, **given: partial(eval(SCALES), scale=0.5)(x, **given),
        lambda x, **given: partial(kernel, scale=0.5)(x, **given),
        lambda x, **given: kernel(x, 0.5, **given),
        lambda x, **given: kernel(x, scale=0.5, **given),
        lambda x, **given: kernel(x, **(OPTIONS | given)),
        hidden(partial(kernel, scale=0.5)),
        with_other_options,
    ],
)
def test_a_callee_with_a_scale_of_its_own_leaves_ours_to_the_cache(function):
    with connect() as cache:
        wrapped = cache.operator("f").wrap(function)
        for scale in range(5, 10):
            np.testing.assert_array_equal(wrapped(X, location=0, scale=float(scale)), 0.5 * X)
        assert cache.stats()["hits_local"] > 0


def test_a_location_comes_beside_a_scale_of_the_callees_own_and_through_a_closure():
    source = "lambda x, scale, location=0: x * scale * (1 + location)"

    def plan(**given):
        return lambda x: eval(source)(x, 0.5, **given)

    with connect() as cache:
        direct = cache.operator("f").wrap(lambda x, **given: eval(source)(x, 0.5, **given))
        closed = cache.operator("g").wrap(lambda x, **given: plan(**given)(x))
        for wrapped in 2 * (direct, closed):
            np.testing.assert_array_equal(wrapped(X, location=3, scale=7.0), 2 * X)


@pytest.mark.xfail(strict=True, raises=TypeError, reason="it is passed on as in a direct call")
def test_a_named_callee_that_is_given_a_location_of_its_own_leaves_ours_to_the_cache():
    with connect() as cache:
        wrapped = cache.operator("f").wrap(lambda x, **given: chunk(x, 1, **given))
        np.testing.assert_array_equal(wrapped(X, location=3), 2 * X)


def test_a_kind_of_call_is_watched_once_and_keeps_no_helpers_variables():
    hooks, made = [], []

    def helper(x, **given):
        made.append(weakref.ref(y := x + 1))
        return y.sum()

    def function(x, **given):
        for _ in range(20):
            helper(x, **given)
        hooks.append(sys.gettrace())
        assert sum(each() is not None for each in made) <= 1
        return -x

    with connect() as cache:
        wrapped = cache.operator("f").wrap(function)
        for location in range(4):
            wrapped(X, location=location)
    assert [hook is None for hook in hooks] == [False, True, True, True]


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_a_compiled_module_can_be_wrapped():
    torch = pytest.importorskip("torch")
    module, x = type("Net", (torch.nn.Module,), {"forward": lambda _, x: x.tanh()}), torch.ones(3)
    net = torch.compile(module(), backend="eager", fullgraph=True)
    with connect() as cache:
        for name, function in ("module", net), ("method", net.forward):
            wrapped = cache.operator(name).wrap(function)
            assert all(torch.equal(wrapped(x, location=p), x.tanh()) for p in range(2))


def test_a_profiler_or_a_debugger_keeps_its_hook_and_hides_nothing():
    def debugger(*_):
        return None

    with connect() as cache:
        first, second = (cache.operator(name).wrap(Plan(NAMES).rebound) for name in "fg")
        with cProfile.Profile():
            np.testing.assert_array_equal(first(X, location=3), 4 * X)
        sys.settrace(debugger)
        try:
            np.testing.assert_array_equal(second(X, location=3), 4 * X)
            assert sys.gettrace() is debugger
        finally:
            sys.settrace(None)


def test_an_input_that_was_overwritten_is_never_computed_on_again():
    def in_place(x, **given):
        x *= 2
        return eval(NAMES)(x, **given)

    with connect() as cache, pytest.raises(NearhitError, match="needs `location`"):
        cache.operator("f").wrap(in_place)(X.copy(), location=3)


def test_a_callee_that_never_gets_the_keywords_causes_no_second_call():
    calls = []

    def function(x, **given):
        calls.append("location")
        return np.negative(eval(NAMES)(chunk(x, 1), **{"location": 1}), **given)

    with connect() as cache:
        np.testing.assert_array_equal(cache.operator("f").wrap(function)(X, location=3), -4 * X)
    assert len(calls) == 1


@pytest.mark.xfail(strict=True, reason="only the calling thread's Python code is watched")
def test_a_location_reaches_a_callee_that_is_made_in_another_thread():
    def function(x, **given):
        with ThreadPoolExecutor(1) as pool:
            return pool.submit(lambda: eval(NAMES)(x, **given)).result()

    with connect() as cache:
        np.testing.assert_array_equal(cache.operator("f").wrap(function)(X, location=3), 4 * X)


class Module:
    def forward(self, x, scale=1):
        return scale * x

    def __call__(self, *args, **given):
        return self.forward(*args, **given)


class ModuleOfOneInput(Module):
    def __call__(self, x, **given):
        return self.forward(x, **given)


class ModuleOfChunks(Module):
    def forward(self, x, index):
        return index * x


@pytest.mark.parametrize("module", [Module(), ModuleOfOneInput()])
def test_an_object_like_a_module_gets_the_scale_that_its_forward_names(module, caplog):
    with connect() as cache:
        wrapped = cache.operator("f").wrap(module)
        for given in 2 * [{}, {"scale": 5.0}, {"scale": 2.0}]:
            np.testing.assert_array_equal(wrapped(X, location=3, **given), module(X, **given))
    assert "`scale=`" not in caplog.text


def test_an_object_like_a_module_gets_the_second_argument_that_its_forward_needs():
    with connect() as cache:
        wrapped = cache.operator("f").wrap(ModuleOfChunks())
        np.testing.assert_array_equal(wrapped(X, location=3), 3 * X)
        np.testing.assert_array_equal(wrapped(X, 2, location=3), 2 * X)


@pytest.mark.xfail(strict=True, reason="its signatures are those of ModuleOfChunks")
def test_an_object_that_supplies_an_argument_of_its_forward_gets_no_more():
    class WithWeights:
        def forward(self, weights, x, gain=1):
            return gain * weights * x

        def __call__(self, *args, **given):
            return self.forward(2, *args, **given)

    with connect() as cache:
        np.testing.assert_array_equal(cache.operator("f").wrap(WithWeights())(X, location=3), 2 * X)
