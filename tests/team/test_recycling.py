"""Reusing the memory of large arrays."""

import tracemalloc

import numpy as np
import pytest

from nearhit.team.recycling import LEAST_RECYCLED, Recycler

SIZE = LEAST_RECYCLED


@pytest.fixture
def held():
    """Gives the memory that is allocated, in units of `SIZE`."""
    tracemalloc.start()
    yield lambda: tracemalloc.get_traced_memory()[0] // SIZE
    tracemalloc.stop()


def test_memory_is_reused_only_once_every_view_is_gone(held):
    recycler = Recycler()
    array = recycler.empty((2, SIZE // 4), np.float32)
    address, view = array.ctypes.data, memoryview(array[1, 5:].view(np.uint8))
    del array
    other = recycler.empty((SIZE,), np.uint8)
    assert other.ctypes.data != address
    del view
    assert held() == 3
    assert recycler.empty((SIZE,), np.uint8).ctypes.data == address


def test_growing_arrays_leave_no_small_buffers_behind(held):
    recycler = Recycler()
    for factor in (1, 2, 3, 1, 2):
        recycler.empty((factor, SIZE), np.uint8)
    assert held() == 3


def test_a_release_also_frees_what_was_still_in_use(held):
    recycler = Recycler()
    arrays = [recycler.empty((SIZE,), np.uint8) for _ in range(3)]
    del arrays[1:]
    recycler.release()
    assert held() == 1
    arrays.clear()
    assert held() == 0
