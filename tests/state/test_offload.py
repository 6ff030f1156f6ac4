import ctypes
import errno
import mmap
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor, thread

import numpy as np
import psutil
import pytest

from nearhit.cluster.disk import space
from nearhit.errors import NearhitError
from nearhit.state.offload.mapping import Mapping
from nearhit.state.offload.pager import Pager

MB = 1 << 20
ROW = 3 * MB // 4 + 100  # rows straddle pages of every size


@pytest.fixture
def folder(tmp_path):
    partitions = [p for p in psutil.disk_partitions(True) if tmp_path.is_relative_to(p.mountpoint)]
    if max(partitions, key=lambda p: len(p.mountpoint)).fstype == "tmpfs":
        pytest.skip("the temporary folder is itself in memory")
    return tmp_path


def in_memory(array):
    """Bytes of the array that are in this process or in the page cache."""
    pages = np.zeros(array.nbytes // mmap.PAGESIZE, np.uint8)
    address, size = ctypes.c_void_p(array.ctypes.data), ctypes.c_size_t(pages.size * mmap.PAGESIZE)
    assert ctypes.CDLL(None).mincore(address, size, ctypes.c_void_p(pages.ctypes.data)) == 0
    return int((pages & 1).sum()) * mmap.PAGESIZE


@pytest.mark.parametrize("budget", [0, 21 * MB])
def test_passes_over_an_array_keep_its_values_and_little_of_it_in_memory(folder, budget):
    with Pager(folder, budget) as pager:
        array = pager.array("a", (40, ROW), np.float32)
        for _ in range(2):
            for y in pager.stream(range(40), lambda y: [array[y]]):
                array[y] += y
                assert in_memory(array) <= budget + 20 * MB
    assert budget - 2 * MB <= in_memory(array) <= budget + 4 * MB
    np.testing.assert_array_equal(array.min(1), 2 * np.arange(40))
    np.testing.assert_array_equal(array.max(1), 2 * np.arange(40))


def test_a_slow_read_ahead_does_not_bring_back_rows_that_are_done(folder, monkeypatch):
    read = Mapping.read
    monkeypatch.setattr(Mapping, "read", lambda *task: time.sleep(0.03) or read(*task))
    with Pager(folder, 0) as pager:
        array = pager.array("a", (12, ROW), np.float32)
        for y in pager.stream(range(12), lambda y: [array[y]]):
            array[y] = y
    assert in_memory(array) <= 4 * MB


def test_threads_may_page_rows_that_share_pages(folder):
    with Pager(folder, 0) as pager, ThreadPoolExecutor(2) as pool:
        array = pager.array("a", (60, ROW), np.uint16)

        def fill(y):
            with pager.using([array[y]]):
                array[y] = y
                return in_memory(array)

        assert max(pool.map(fill, range(60))) < array.nbytes / 3
    assert (array == np.arange(60)[:, None]).all()


def test_memory_and_disk_come_back_when_the_last_view_is_gone(folder):
    def files():
        links = (os.path.realpath(f"/proc/self/fd/{n}") for n in os.listdir("/proc/self/fd"))
        return [link for link in links if link.startswith(str(folder))]

    with Pager(folder, 8 * MB) as pager:
        view = pager.array("first", (20, MB), np.uint8)[3]
        assert files()
        view[:] = 1
        del view
        assert not files()
        second = pager.array("second", (8, MB), np.uint8)
        assert not files()
        assert not second.any()


def test_a_full_disk_is_refused_by_name(folder, monkeypatch):
    def no_space(*_):
        ctypes.set_errno(errno.ENOSPC)
        return -1

    monkeypatch.setattr(space, "_fallocate", no_space)
    with Pager(folder, 0) as pager, pytest.raises(NearhitError, match="1 MiB for volume: No space"):
        pager.array("volume", (MB,), np.uint8)


def test_a_failed_write_stops_the_solve(folder, monkeypatch):
    def fail(*_):
        raise OSError(errno.EIO, "Input/output error")

    monkeypatch.setattr(Mapping, "evict", fail)
    with Pager(folder, 0) as pager, pytest.raises(NearhitError, match="Input/output error"):
        array = pager.array("a", (4, 4 * MB), np.uint8)
        for y in pager.stream(range(4), lambda y: [array[y]]):
            array[y] = 1


def test_freeing_an_array_never_waits_for_the_pager(folder):
    """The collector may free one in a new thread, for whose start the lock's holder is waiting."""
    pager = Pager(folder, 4 * MB)
    arrays = [pager.array("a", (8 * MB,), np.uint8)]
    with ThreadPoolExecutor(1) as other, pager._lock:
        other.submit(arrays.clear).result(5)
    assert not pager._mappings
    assert not pager.is_offloaded(pager.array("b", (4 * MB,), np.uint8))


@pytest.mark.parametrize("closed", [False, True])
def test_freeing_an_abandoned_stream_never_waits_for_a_pool(folder, closed):
    """The collector may free one inside any pool's `submit`, which holds a lock of all pools."""
    pager = Pager(folder, 0)
    array = pager.array("a", (4, 4 * MB), np.uint8)
    streams = [pager.stream(range(4), lambda y: [array[y]], ahead=0)]
    next(streams[0])
    if closed:
        pager.close()
    freeing = threading.Thread(target=streams.clear)
    with pager._lock, thread._global_shutdown_lock:
        freeing.start()
        freeing.join(5)
        assert not freeing.is_alive()
    if not closed:
        with pager, pager.using([]):
            assert not any(any(mapping.pins) for mapping in pager._mappings.values())
