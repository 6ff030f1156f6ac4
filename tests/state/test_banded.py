import errno
import os
import tracemalloc

import numpy as np
import pytest

from nearhit.state.offload import transfers
from nearhit.state.offload.checked_file import BlockChecksums
from nearhit.state.offload.pager import Pager
from nearhit.state.packs import PAGE, aligned_buffer

SHAPE = (11, 23, 2, 301)
BANDS = [slice(0, 5), slice(5, 6), slice(6, 14), slice(14, 19), slice(19, 23)]
GROUPS = [[0, 1, 2, 5], [3], [4, 6, 7], [8, 9], [10]]


@pytest.fixture(params=["together", "one by one"], autouse=True)
def kernel(request, monkeypatch):
    monkeypatch.setattr(transfers, "_held", transfers.threading.local())
    if request.param == "one by one":
        monkeypatch.setattr(transfers, "_SYSCALLS", None)


@pytest.mark.parametrize("budget", [0, 300_000, None])
def test_what_is_written_along_one_axis_is_read_along_the_other(tmp_path, budget):
    expected = np.random.default_rng(0).random(SHAPE, np.float32)
    with Pager(tmp_path, budget) as pager:
        array = pager.banded("a", SHAPE, np.float32, BANDS)
        assert budget is None or budget / 2 <= array.resident <= budget
        for view, band in zip(array.bands(read=False, write=True), BANDS, strict=True):
            view[...] = expected[:, band]
        for layers, group in zip(array.layers(GROUPS, read=True, write=True), GROUPS, strict=True):
            np.testing.assert_array_equal([np.concatenate(one) for one in layers], expected[group])
            for pieces in layers:
                for piece in pieces:
                    piece *= 2
        expected *= 2
        expected[some := [1, 2, 7]] = 5
        for view in array.bands(read=False, write=True, only=some):
            view[some] = 5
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


def test_each_piece_of_a_long_layer_has_its_own_checksum():
    checksums = BlockChecksums(pitches=[5, 1, 4], layers=2, longest=2)
    offsets = [0, 2, 4, 5, 7, 9, 10, 11, 12, 14, 16, 18]
    checksums.note(offsets[1:], sums := [2**64 - offset for offset in offsets[1:]])
    assert checksums.of(offsets) == [0, *sums]


def test_a_refused_or_short_transfer_is_an_error(tmp_path):
    (path := tmp_path / "file").write_bytes(bytes(PAGE))
    with open(path, "rb") as file:
        both = file.fileno(), aligned_buffer(), [(0, 0, PAGE), (PAGE, PAGE, PAGE)]
        with pytest.raises(OSError, match="cut short"):
            transfers.transfer(*both, write=False)
        with pytest.raises(OSError, match=os.strerror(errno.EBADF)):
            transfers.transfer(*both, write=True)
