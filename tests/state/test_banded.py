import errno
import os
import tracemalloc

import numpy as np
import psutil
import pytest

from nearhit.spans import batches
from nearhit.state.errors import DiskFailed
from nearhit.state.offload import banded, transfers
from nearhit.state.offload.pager import Pager
from nearhit.state.packs import PAGE, aligned_buffer

SHAPE = (11, 23, 2, 301)
BANDS = [slice(0, 5), slice(5, 6), slice(6, 14), slice(14, 19), slice(19, 23)]
GROUPS = [*map(np.array, [[0, 1, 2, 5], [3], [4, 6, 7], [8, 9], [10]])]


@pytest.fixture(params=["together", "one by one"], autouse=True)
def kernel(request, monkeypatch):
    monkeypatch.setattr(transfers, "_held", transfers.threading.local())
    if request.param == "one by one":
        monkeypatch.setattr(transfers._pieces, "open_queue", lambda: 0)


@pytest.mark.parametrize("budget", [0, 300_000, None])
@pytest.mark.parametrize("longest", [PAGE, 1 << 20])
def test_what_is_written_along_one_axis_is_read_along_the_other(
    tmp_path, budget, longest, monkeypatch
):
    """Each piece of a long layer needs its own checksum."""
    monkeypatch.setattr(banded, "_LONGEST_PIECE", longest)
    expected = np.random.default_rng(0).random(SHAPE, np.float32)
    with Pager(tmp_path, budget) as pager:
        array = pager.banded("a", SHAPE, np.float32, BANDS)
        assert budget is None or budget / 2 <= array.resident <= budget
        for view, band in zip(array.bands(read=False, write=True), BANDS, strict=True):
            view[...] = expected[:, band]
        room = np.empty((4, *SHAPE[1:]), np.float32)
        with array.layers(GROUPS, write=False) as read, array.layers(GROUPS, write=True) as write:
            for number, group in enumerate(GROUPS):
                read(number, room)
                np.testing.assert_array_equal(room[: len(group)], expected[group])
                write(number, 2 * room)
        expected *= 2
        for view, band in zip(array.bands(read=True, write=False), BANDS, strict=True):
            np.testing.assert_array_equal(view, expected[:, band])
    assert not list(tmp_path.iterdir())


def test_the_checksums_of_thin_bands_take_little_memory(tmp_path):
    """The least memory gives the thinnest bands, and so the most pieces."""
    layers, rows = 128, 64
    bands = [slice(row, row + 1) for row in range(rows)]
    with Pager(tmp_path, 0) as pager:
        tracemalloc.start()
        try:
            array = pager.banded("a", (layers, rows, 8), np.uint8, bands)
            for view in array.bands(read=False, write=True):
                view[...] = 1
            held = tracemalloc.get_traced_memory()[0]
        finally:
            tracemalloc.stop()
    assert held < 32 * layers * rows


def filled(pager, shape, bands, resident):
    array = pager.banded("a", shape, np.uint8, bands, resident)
    for number, view in enumerate(array.bands(read=False, write=True)):
        view[...] = number + 1
    return array


@pytest.mark.parametrize("resident", [0, 60_000, 1 << 20])
def test_a_retired_array_still_has_the_bands_that_it_was_to_keep(tmp_path, resident):
    def values(order):
        return [{*np.unique(view)} for view in array.bands(read=True, write=False, order=order)]

    with Pager(tmp_path, None) as pager:
        array = filled(pager, SHAPE, BANDS, resident)
        array.retire(range(1, 4))
        assert values([4, 0, 1, 2, 3]) == [{5}, {1}, {2}, {3}, {4}]
        assert values([1, 2, 3]) == values([1, 2, 3]) == [{2}, {3}, {4}]


def test_the_blocks_that_retiring_has_moved_are_verified(tmp_path):
    with Pager(tmp_path, None) as pager:
        array = filled(pager, SHAPE, BANDS, 1 << 20)
        array.retire([2])
        list(array.bands(read=True, write=False))
        os.pwrite(array._retired.file.descriptor, aligned_buffer(PAGE), PAGE)
        with pytest.raises(DiskFailed, match="other bytes"):
            list(array.bands(read=True, write=False, order=[2]))


def test_the_next_array_is_filled_in_the_memory_that_a_retired_one_frees(tmp_path):
    shape, bands, size, peak = (4, 32, 1 << 20), batches(32, 1), 128 << 20, 0
    with Pager(tmp_path, None) as pager:
        last = filled(pager, shape, bands, size)
        before = psutil.Process().memory_info().rss
        last.retire(range(8, 12))
        coming = pager.banded("b", shape, np.uint8, bands, size).bands(read=False, write=True)
        for old, new in zip(last.bands(read=True, write=False), coming, strict=True):
            new[...] = old
            peak = max(peak, psutil.Process().memory_info().rss)
    assert peak - before < size / 4


def test_a_refused_or_short_transfer_is_an_error(tmp_path):
    (path := tmp_path / "file").write_bytes(bytes(PAGE))
    with open(path, "rb") as file:
        both = file.fileno(), aligned_buffer(), np.array([(0, 0, PAGE, 0), (PAGE, PAGE, PAGE, 1)])
        with pytest.raises(OSError, match="cut short"):
            transfers.transfer(*both, write=False)
        with pytest.raises(OSError, match=os.strerror(errno.EBADF)):
            transfers.transfer(*both, write=True)
