"""`location=` reaches a function that gets it through another's `**kwargs`, and no other."""

import tracemalloc
from dataclasses import dataclass
from functools import cached_property, partial, reduce, wraps
from types import MappingProxyType
from typing import NamedTuple

import numpy as np
import pytest
from scipy import fft, ndimage, signal
from scipy.sparse.linalg import LinearOperator

from tests.cache.test_true_results import X, chunk, connect, hidden

KEY = "location"


@dataclass(slots=True)
class InSlot:
    kernel: object

    def __call__(self, x, **options):
        return self.kernel(x, **options)


class InTuple(NamedTuple):
    kernel: object

    def apply(self, x, **options):
        return self.kernel(x, **options)


class Holder:
    def __init__(self, kernel):
        self._kernel, self.kernels, self.unused = kernel, [kernel], [chunk]

    kernel = property(lambda self: self._kernel)

    @cached_property
    def planned(self):
        return self.kernel

    @classmethod
    def plan(cls, x, location=0):
        return chunk(x, location)

    def by_property(self, x, **options):
        return self.kernel(x, **options)

    def by_cached_property(self, x, **options):
        return self.planned(x, **options)

    def by_list(self, x, **options):
        for kernel in self.kernels:
            x = kernel(x, **options)
        return x

    def by_comprehension(self, x, **options):
        return np.concatenate([self._kernel(part, **options) for part in np.split(x, 2)])


def by_table(kernel):
    table = {"normal": kernel}
    return partial(lambda x, name, **given: table[name](x, **given), name="normal")


HOLDERS = {
    "slot": InSlot,
    "named tuple": lambda kernel: InTuple(kernel).apply,
    "property": lambda kernel: Holder(kernel).by_property,
    "cached property": lambda kernel: Holder(kernel).by_cached_property,
    "list": lambda kernel: Holder(kernel).by_list,
    "comprehension": lambda kernel: Holder(kernel).by_comprehension,
    "table": by_table,
    "default": lambda kernel: lambda x, inner=kernel, **given: inner(x, **given),
    "partial": lambda kernel: partial(lambda f, x, **given: f(x, **given), kernel),
    "decorators": lambda kernel: reduce(lambda f, _: hidden(f), range(9), kernel),
}


@pytest.mark.parametrize("holder", HOLDERS.values(), ids=HOLDERS)
def test_a_location_reaches_a_callee_wherever_it_is_kept_and_only_if_that_asks(holder):
    with connect() as cache:
        for name, kernel, factor in ("asks", chunk, 4), ("refuses", np.negative, -1):
            wrapped = cache.operator(name).wrap(holder(kernel))
            np.testing.assert_array_equal(wrapped(X, location=3, scale=1.0), factor * X)


def place_in(options):
    return options.get("location", 0)


@pytest.mark.parametrize(
    "function",
    [
        lambda x, **given: Holder.plan(x, **given),
        lambda x, **given: chunk(x, place_in(given)),
        lambda x, **given: chunk(x, given.get(KEY, 0)),
    ],
)
def test_a_location_reaches_a_class_method_a_helper_and_a_named_key(function):
    with connect() as cache:
        np.testing.assert_array_equal(cache.operator("f").wrap(function)(X, location=3), 4 * X)


def test_a_location_reaches_the_submodules_that_a_method_calls():
    torch = pytest.importorskip("torch")
    inner = type("Inner", (torch.nn.Module,), {"forward": lambda _, x, location=0: x * location})

    class Net(torch.nn.Module):
        def one(self, x, **options):
            return self.inner(x, **options)

        def each(self, x, **options):
            return sum(layer(x, **options) for layer in self.layers)

    net, x = Net(), torch.ones(3)
    net.inner, net.layers = inner(), torch.nn.ModuleList([inner()])
    with connect() as cache:
        for method in net.one, net.each:
            assert torch.equal(cache.operator(method.__name__).wrap(method)(x, location=3), 3 * x)


def test_values_that_raise_when_they_are_looked_at_hide_no_callee():
    class Hostile:
        def __getattribute__(self, name):
            raise RuntimeError(name)

        def __call__(self, x, **options):
            return x

    kernels = [Hostile(), chunk, Hostile(), LinearOperator]
    with connect() as cache:
        wrapped = cache.operator("f").wrap(lambda x, **given: kernels[1](x, **given))
        np.testing.assert_array_equal(wrapped(X, location=3), 4 * X)


def test_functions_of_libraries_get_none_of_our_keywords():
    functions = [
        fft.dct,
        partial(ndimage.gaussian_filter, sigma=1),
        partial(np.pad, pad_width=1),
        partial(np.apply_along_axis, np.cumsum, 0),
        np.vectorize(np.negative),
        signal.detrend,
    ]
    with connect() as cache:
        for number, function in enumerate(functions):
            for way, each in enumerate([function, Holder(function).by_list]):
                wrapped = cache.operator(f"{number} {way}").wrap(each)
                np.testing.assert_array_equal(wrapped(X, location=3, scale=1.0), function(X))


@pytest.mark.filterwarnings("ignore:.*torch.jit.script")
def test_a_scripted_function_and_a_modules_call_get_the_location():
    torch = pytest.importorskip("torch")

    def scaled(x: torch.Tensor, location: int = 0):
        return x * location

    def by_place(x: torch.Tensor, z: int):
        return x * z

    inner = type("Inner", (torch.nn.Module,), {"forward": lambda _, x, location=0: x * location})
    x = torch.ones(3)
    with connect() as cache:
        for number, f in enumerate([*map(torch.jit.script, (scaled, by_place)), inner().__call__]):
            assert torch.equal(cache.operator(str(number)).wrap(f)(x, location=3), 3 * x)


@pytest.mark.parametrize(
    ("line", "factor"),
    [
        ("apply(x: numpy.ndarray, location: int = 0) -> numpy.ndarray", 4),
        ("y = apply(x,[location])", 4),
        ("apply(x)\n\nThe location (if any, location) is ignored.", 1),
    ],
)
def test_a_compiled_function_gets_the_location_that_its_docstring_names(line, factor):
    class Compiled:
        __doc__, __signature__ = line, "none that can be read"

        def __call__(self, x, location=0):
            return chunk(x, location)

    with connect() as cache:
        wrapped = cache.operator("f").wrap(Compiled())
        np.testing.assert_array_equal(wrapped(X, location=3), factor * X)


def test_a_further_argument_may_be_a_conjugated_or_negated_view():
    torch = pytest.importorskip("torch")
    x = torch.arange(4.0) + 2j
    with connect() as cache:
        wrapped = cache.operator("f").wrap(lambda x, kernel: x * kernel)
        for kernel in 2 * [x.conj(), x.conj().imag, x, x.imag]:
            assert torch.equal(wrapped(x, kernel), x * kernel)


def timed(function, *args, **given):
    return function(*args, **given)


def chunk_for(_):
    return chunk


def with_options(x, options):
    return chunk(x, **options)


def normalised(y, scale=4.0):
    return y / scale


class Model:
    mode, settings = "fast", MappingProxyType({"scale": 4.0})

    def fast(self, x, location=0):
        return chunk(x, location)

    def plan(self):
        return self.fast

    def by_name(self, x, **given):
        return getattr(self, self.mode)(x, **given)

    def by_plan(self, x, **given):
        return self.plan()(x, **given)

    def weighted(self, x, **given):
        return self.fast(np.array([np.negative(each, **given) for each in x]), 1)

    def padded(self, x, **given):
        return self.fast(np.pad(x, 1, **given), 1)

    def scaled(self, x, **given):
        return ndimage.gaussian_filter(x, 1, **{"mode": "wrap", **given}) * self.settings["scale"]


@pytest.mark.parametrize(
    "function",
    [
        lambda x, **given: timed(chunk, x, **given),
        lambda x, **given: partial(chunk, **given)(x),
        lambda x, **given: np.apply_along_axis(chunk, 0, x, **given),
        lambda x, **given: chunk_for(x.dtype)(x, **given),
        lambda x, **given: with_options(x, given),
        Model().by_name,
        Model().by_plan,
    ],
)
def test_a_location_reaches_a_callee_that_is_handed_over_or_picked_by_a_call(function):
    with connect() as cache:
        np.testing.assert_array_equal(cache.operator("f").wrap(function)(X, location=3), 4 * X)


@pytest.mark.parametrize(
    "function",
    [
        lambda x, **given: normalised(np.array([np.negative(each, **given) for each in x])),
        lambda x, **given: normalised(ndimage.gaussian_filter(x, 1, **dict(mode="wrap", **given))),
        lambda x, **given: chunk(timed(np.negative, x, **given), 1),
        Model().weighted,
        Model().padded,
        Model().scaled,
    ],
)
def test_a_helper_that_never_gets_the_keywords_asks_for_none(function):
    with connect() as cache:
        wrapped = cache.operator("f").wrap(function)
        np.testing.assert_array_equal(wrapped(X, location=3, scale=7.0), function(X))


def test_a_location_reaches_a_callee_that_is_put_in_place_later():
    holder = Holder(None)
    with connect() as cache:
        wrapped = cache.operator("f").wrap(holder.by_property)
        holder._kernel = chunk
        np.testing.assert_array_equal(wrapped(X, location=3), 4 * X)


def logged(function):
    @wraps(function)
    def inner(*args, **kwargs):
        return function(*args, **kwargs)

    return inner


@pytest.mark.parametrize("decorate", [logged, np.errstate(all="ignore")], ids=["own", "NumPy's"])
def test_a_location_reaches_a_decorated_function_or_method(decorate):
    class Decorated(Model):
        @logged
        @decorate
        def __call__(self, x, **given):
            return self.fast(x, **given)

    reads = decorate(lambda x, **given: chunk(x, given.get("location", 0)))
    refuses = decorate(lambda x, **given: np.multiply(x, 4, **given))
    with connect() as cache:
        for number, each in enumerate([reads, refuses, Decorated(), Decorated().__call__]):
            wrapped = cache.operator(str(number)).wrap(each)
            np.testing.assert_array_equal(wrapped(X, location=3), 4 * X)


def test_a_transposed_argument_is_told_apart_without_a_copy():
    matrix, x = np.random.default_rng(0).random((1000, 1000)), np.ones(1000)
    with connect() as cache:
        wrapped = cache.operator("f").wrap(lambda x, matrix: x * matrix[0])
        for each in 2 * [matrix, matrix.T, matrix[::-1].T, np.asfortranarray(matrix)]:
            np.testing.assert_array_equal(wrapped(x, each), each[0])
        tracemalloc.start()
        try:
            wrapped(x, matrix.T)
            assert tracemalloc.get_traced_memory()[1] < matrix.nbytes
        finally:
            tracemalloc.stop()
