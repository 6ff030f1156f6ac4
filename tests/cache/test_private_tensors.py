"""A tensor that a function returns is copied only if the function could still write to it."""

import numpy as np
import pytest

import nearhit

torch = pytest.importorskip("torch")


def is_copied(function):
    addresses = []

    def noting(x):
        addresses.append((y := function(x)).data_ptr())
        return y

    with nearhit.connect(None, job="j", geometry={}, tolerance=0.1) as cache:
        wrapped = cache.operator("f").wrap(noting)
        return {wrapped(torch.full((8, 8), 1.0 + n)).data_ptr() != addresses[-1] for n in range(40)}


@pytest.mark.parametrize("make", [torch.fft.fft2, torch.neg], ids=["fft", "neg"])
def test_a_new_tensor_is_not_copied(make):
    assert is_copied(make) == {False}


KEEPING = {
    "the tensor": lambda t: (t, t),
    "a view": lambda t: (t, t[1:]),
    "its base": lambda t: (t[:], t),
    "a detached one": lambda t: (t.detach(), t),
    "its array": lambda t: (t, t.numpy()),
    "its storage": lambda t: (t, t.untyped_storage()),
    "a capsule": lambda t: (t, np.from_dlpack(t)),
    "the array that it is made of": lambda t: (torch.from_numpy(array := np.ones(4)), array),
    "the buffer that it is made of": lambda t: (
        torch.frombuffer(buffer := bytearray(8), dtype=torch.uint8),
        buffer,
    ),
}


@pytest.mark.parametrize("keep", KEEPING.values(), ids=KEEPING)
def test_a_tensor_whose_memory_is_kept_in_any_way_is_copied(keep):
    kept = []

    def function(x):
        result, memory = keep(-x)
        kept.append(memory)
        return result

    assert is_copied(function) == {True}


def test_an_empty_out_is_sized_by_the_function():
    x = torch.arange(4.0)
    with nearhit.connect(None, job="j", geometry={}, tolerance=0.1) as cache:
        wrapped = cache.operator("sine").wrap(torch.sin)
        for _ in range(3):
            assert wrapped(x, out=(out := torch.empty(0))) is out
            assert torch.equal(out, torch.sin(x))
