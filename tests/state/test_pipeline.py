"""Passes over offloaded rows through a ring of buffers."""

import errno
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from nearhit.spans import batches
from nearhit.state.errors import DiskFailed
from nearhit.state.offload.checked_file import CheckedFile
from nearhit.state.offload.pager import Pager
from nearhit.state.offload.pipeline import in_huge_pages

ROWS, ROW = 11, 190_001  # rows need padding, and straddle huge pages
CUTS = batches(ROWS, 2)


@pytest.fixture
def pager(tmp_path):
    with Pager(tmp_path, None) as pager:
        yield pager


@pytest.mark.parametrize("kept", [0, 2, 3, ROWS])
def test_pipelines_and_work_in_place_see_each_others_changes(pager, kept):
    counts = pager.array("counts", (ROWS, ROW), "f4", rows=kept)
    constant = pager.array("constant", (ROWS, 3, 5), "u1", rows=0)
    assert pager.rows_in_memory(counts) == kept
    for _ in range(2):
        counts[5] += 1  # unannounced
        for row in pager.stream(range(ROWS), lambda row: [counts[row]]):
            counts[row] += row
        with pager.pipeline([[counts[cut], constant[cut]] for cut in CUTS], 3) as pipeline:
            for step in range(len(CUTS)):
                for part in pipeline.take(step):
                    part += 100
                pipeline.give(step, [True, False])
    with pager.using([counts, constant]):
        assert (2 * (np.arange(ROWS) + (np.arange(ROWS) == 5) + 100) == counts.T).all()
        assert not constant.any()


def test_steps_taken_in_order_stay_within_the_ring(pager):
    def allocate(size):
        rings.append(np.frombuffer(memory := in_huge_pages(size), "u1", size))
        return memory

    array, rings = pager.array("a", (ROWS, 4096), "u1", rows=0), []
    with pager.pipeline([[row] for row in array], 3, allocate) as pipeline:
        for step in range(ROWS):
            assert np.shares_memory(pipeline.take(step)[0], rings[0])
            pipeline.give(step, True)
    assert [len(ring) for ring in rings] == [3 * 4096]


def test_threads_may_take_more_steps_than_there_are_buffers_in_any_order(pager):
    def fill(step):
        pipeline.take(step)[0][:] = step
        pipeline.give(step, True)

    array = pager.array("a", (40, 5000), "u1", rows=3)
    with pager.pipeline([[row] for row in array], 2) as pipeline, ThreadPoolExecutor(5) as pool:
        list(pool.map(fill, np.random.default_rng(0).permutation(40).tolist()))
    with pager.using([array]):
        assert (np.arange(40) == array.T).all()


def test_work_in_place_waits_for_the_end_of_a_pipeline(pager):
    def look():
        looking.set()
        with pager.using([array]):
            return array.min()

    array, looking = pager.array("a", (ROWS, ROW), "u1", rows=0), threading.Event()
    with ThreadPoolExecutor(1) as other, pager.pipeline([[row] for row in array], 2) as pipeline:
        seen = other.submit(look)
        looking.wait()
        for step in range(ROWS):
            pipeline.take(step)[0][:] = 1
            pipeline.give(step, True)
    assert seen.result() == 1


def test_a_failed_last_write_is_raised_at_the_end(pager, monkeypatch):
    def fail(*_):
        raise OSError(errno.EIO, "Input/output error")

    monkeypatch.setattr(CheckedFile, "write", fail)
    array = pager.array("a", (1, ROW), "u1", rows=0)
    with pytest.raises(DiskFailed, match="Input/output"), pager.pipeline([[array]], 2) as pipeline:
        pipeline.take(0)
        pipeline.give(0, True)
