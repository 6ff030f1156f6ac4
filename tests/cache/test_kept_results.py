"""A result never changes, however its function has kept hold of it."""

import weakref

import numpy as np
import pytest

import nearhit


def changed(function):
    with nearhit.connect(None, job="j", geometry={}, tolerance=0.1) as cache:
        wrapped = cache.operator("f").wrap(function)
        results = [wrapped(np.full(8, float(n)), location=n) for n in range(5)]
    return [n for n, y in enumerate(results) if not (np.asarray(y) == 2 * n).all()]


@pytest.mark.parametrize(
    "give", [lambda y: y, lambda y: y[1:], lambda y: (y,)], ids=["array", "view", "tuple"]
)
def test_an_array_from_a_pool_of_weak_references_is_not_written_again(give):
    pool = weakref.WeakValueDictionary()

    def double(x):
        return give(np.multiply(x, 2, out=pool.setdefault("y", np.empty(8))))

    assert not changed(double)


@pytest.mark.parametrize("kept", ["tensor", "storage"])
def test_a_tensor_from_a_pool_of_weak_references_is_not_written_again(kept):
    torch, pool = pytest.importorskip("torch"), weakref.WeakValueDictionary()

    def double(x):
        y = torch.empty(8)
        if kept == "tensor":
            y = pool.setdefault("y", y)
        else:
            y.set_(pool.setdefault("y", y.untyped_storage()))
        return y.copy_(torch.from_numpy(2 * x))

    assert not changed(double)
