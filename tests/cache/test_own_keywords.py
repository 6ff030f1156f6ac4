"""A function gets `location=` and `scale=` by its signature. If that can't tell, the call stops."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial, singledispatch, singledispatchmethod, update_wrapper, wraps

import numpy as np
import pytest
from scipy import fft, ndimage, signal

import nearhit

X = np.arange(1.0, 7.0)


@pytest.fixture(autouse=True)
def patient(monkeypatch):
    for module in ("operator_entries", "split.stream"):
        monkeypatch.setattr(f"nearhit.cache.{module}.DEADLINE", 10.0)


def connect():
    return nearhit.connect(None, job="j", geometry={}, tolerance=0.1, cost_rule=False)


def chunk(x, location=0, scale=1):
    return x * (1 + location) * scale


def logged(function):
    return wraps(function)(lambda *args, **given: function(*args, **given))


def weighted(function):
    return wraps(function)(lambda x, location=0: (1 + location) * function(x))


class Weighted:
    def __init__(self, function):
        update_wrapper(self, function)

    def __call__(self, x, location=0):
        return (1 + location) * self.__wrapped__(x)


class Projector:
    def forward(self, x):
        return x

    def __call__(self, x, location=0):
        return chunk(x, location)


@pytest.mark.parametrize(
    ("function", "keywords", "factor"),
    [
        (Projector(), {}, 4),
        (Projector(), {"scale": 2.0}, 4),
        (lambda x: -x, {"scale": 2.0}, -1),
        (lambda x, location, /: x * location, {}, 3),
        (lambda x, location=0, scale=1, /: x * location * scale, {"scale": 2.0}, 6),
        (lambda x, location, scale, **_: location * scale * x, {"scale": 2.0}, 6),
        (lambda x, p, **_: x * p, {}, 3),
        (lambda x, p, out: np.multiply(x, p, out=out), {"out": np.empty(6)}, 3),
        (logged(chunk), {"scale": 2.0}, 8),
        (np.errstate(all="ignore")(lambda x: -x), {}, -1),
        (Weighted(lambda x: -x), {}, -4),
        (partial(weighted(lambda x: -x)), {}, -4),
        (logged(weighted(lambda x: -x)), {}, -4),
    ],
)
def test_a_function_gets_the_keywords_that_it_takes(function, keywords, factor):
    with connect() as cache:
        wrapped = cache.operator("f").wrap(function)
        for _ in range(3):
            np.testing.assert_array_equal(wrapped(X, location=3, **keywords), factor * X)
        assert cache.stats()["hits_local"] > 0


def in_another_thread(x, **given):
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(chunk, x, **given).result()


class WithWeights:
    def forward(self, weights, x, location=0, scale=1):
        return weights * chunk(x, location, scale)

    def __call__(self, *args, **given):
        return self.forward(2, *args, **given)


class Undocumented:
    __signature__ = "none that can be read"
    __call__ = staticmethod(partial(chunk))


class Dispatches:
    @singledispatchmethod
    def apply(self, x, location=0, scale=1):
        return chunk(x, location, scale)


dispatched = singledispatch(lambda x: x)
dispatched.register(np.ndarray, chunk)
AMBIGUOUS = {
    "dispatched": dispatched,
    "a dispatched method": Dispatches().apply,
    "its decorator reads them": wraps(lambda x: x)(lambda x, **given: chunk(x, **given)),
    "forwards them": lambda x, **given: chunk(x, **given),
    "reads them": lambda x, **given: x * given.get("location", 0) * given.get("scale", 1),
    "ignores them": lambda x, **_: x,
    "decorated": logged(lambda x, **given: chunk(x, **given)),
    "another thread": in_another_thread,
    "supplies an argument": WithWeights(),
    "no signature": Undocumented(),
}


@pytest.mark.parametrize("keyword", ["location", "scale"])
@pytest.mark.parametrize("f", AMBIGUOUS.values(), ids=AMBIGUOUS)
def test_an_ambiguous_keyword_is_refused_with_two_remedies_that_work(f, keyword):
    with connect() as cache:
        wrapped = cache.operator("f").wrap(f)
        np.testing.assert_array_equal(wrapped(X), f(X))
        with pytest.raises(nearhit.NearhitError, match=f"`{keyword}=`") as raised:
            wrapped(X, **{keyword: 0})
        remedies = [part for part in str(raised.value).split("`") if part.startswith("lambda")]
        for remedy, right in zip(remedies, [f(X, **{keyword: 3}), f(X)], strict=True):
            mended = cache.operator(remedy).wrap(eval(remedy, {"f": f}))
            np.testing.assert_array_equal(mended(X, **{keyword: 3}), right)


def test_other_keywords_pass_through_and_tell_calls_apart():
    with connect() as cache:
        wrapped = cache.operator("f").wrap(lambda x, **given: x * given["gain"])
        for gain in 2, 3, 2:
            np.testing.assert_array_equal(wrapped(X, gain=gain, location=None), gain * X)


@pytest.mark.parametrize(
    "function",
    [fft.dct, np.fft.fft, np.negative, partial(ndimage.gaussian_filter, sigma=1), signal.detrend],
)
def test_functions_of_libraries_get_none_of_our_keywords(function):
    with connect() as cache:
        wrapped = cache.operator("f").wrap(function)
        np.testing.assert_array_equal(wrapped(X, location=3, scale=1.0), function(X))


def test_a_pytorch_module_has_the_signature_of_its_forward():
    torch = pytest.importorskip("torch")
    forward = {"forward": lambda _, x, location=0: chunk(x, location)}
    module, x = type("Scaling", (torch.nn.Module,), forward)(), torch.ones(3)
    with connect() as cache:
        assert torch.equal(cache.operator("alone").wrap(module)(x, location=3), 4 * x)
        assert torch.equal(cache.operator("builtin").wrap(torch.neg)(x, location=3), -x)
        with pytest.raises(nearhit.NearhitError, match="`location=`"):
            cache.operator("inside").wrap(torch.nn.DataParallel(module))(x, location=3)


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_a_compiled_module_can_be_wrapped():
    torch = pytest.importorskip("torch")
    module, x = type("Net", (torch.nn.Module,), {"forward": lambda _, x: x.tanh()}), torch.ones(3)
    net = torch.compile(module(), backend="eager", fullgraph=True)
    with connect() as cache:
        assert torch.equal(cache.operator("module").wrap(net)(x), x.tanh())
        wrapped = cache.operator("placed").wrap(lambda x: net(x))
        assert all(torch.equal(wrapped(x, location=p), x.tanh()) for p in range(2))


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
        __call__ = staticmethod(partial(chunk))

    with connect() as cache:
        wrapped = cache.operator("f").wrap(Compiled())
        np.testing.assert_array_equal(wrapped(X, location=3), factor * X)
