"""The reserve of pages that a worker touches ahead of its job."""

import threading
from unittest import mock

import numpy as np
import psutil
import pytest

from nearhit import touched_memory
from nearhit.state.offload.pager import in_memory
from tests.recon.jobs import wait_for

MIB = 1 << 20


@pytest.fixture
def grown():
    """The MiB by which this process has grown, after a reserve of 256 has been touched."""
    before = (process := psutil.Process()).memory_info().rss

    def grown():
        return (process.memory_info().rss - before) / MIB

    touched_memory.fill(256 * MIB, 2)
    wait_for(lambda: grown() > 250, "the reserve")
    yield grown
    touched_memory.release()


def test_arrays_take_touched_pages_and_free_them(grown):
    first, second = in_memory((100, MIB), np.uint8), in_memory((MIB + 1, 100), np.uint8)
    first += 1
    second += 2
    assert grown() < 280
    touched_memory.release()
    assert 190 < grown() < 220
    row = second[-1]
    del first, second
    assert 90 < grown() < 120 and (row == 2).all()


def test_threads_that_make_way_leave_the_rest_untouched():
    with mock.patch.object(touched_memory, "touch", lambda _: touched_memory.make_way(0)):
        touched_memory.fill(256 * MIB, 2)
        wait_for(lambda: not any(t.name == "first touch" for t in threading.enumerate()), "them")
    assert touched_memory._reserve._touched < 8 * MIB
    touched_memory.release()


def test_a_reserve_that_nobody_takes_goes_back(monkeypatch):
    monkeypatch.setattr(touched_memory, "_LONGEST_SECONDS", 0)
    touched_memory.fill(256 * MIB, 2)
    wait_for(lambda: not any(isinstance(t, threading.Timer) for t in threading.enumerate()), "it")
    assert touched_memory.take(16 * MIB) is None
    touched_memory.release()


def test_an_array_that_the_reserve_cannot_hold_gets_memory_of_its_own(grown):
    array = in_memory((300, MIB), np.uint8)
    array += 1
    assert grown() > 500 and array.min() == 1
