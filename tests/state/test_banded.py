from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from nearhit.state.offload.pager import Pager

SHAPE = (11, 23, 2, 301)
BANDS = [slice(0, 5), slice(5, 6), slice(6, 14), slice(14, 19), slice(19, 23)]
GROUPS = [range(0, 4), range(4, 5), range(5, 8), range(8, 10), range(10, 11)]


@pytest.mark.parametrize("budget", [0, 300_000, None])
def test_what_is_written_along_one_axis_is_read_along_the_other(tmp_path, budget):
    expected = np.random.default_rng(0).random(SHAPE, np.float32)
    room = np.empty((4, *SHAPE[1:]), np.float32)
    with Pager(tmp_path, budget) as pager, ThreadPoolExecutor(2) as pool:
        array = pager.banded("a", SHAPE, np.float32, BANDS)
        assert budget is None or budget / 2 <= array.resident <= budget
        for view, band in zip(array.bands(read=False, write=True), BANDS, strict=True):
            view[...] = expected[:, band]
        changing = array.layers(GROUPS, room, pool, read=True, write=True)
        for view, group in zip(changing, GROUPS, strict=True):
            np.testing.assert_array_equal(view, expected[group])
            view *= 2
        for view, band in zip(array.bands(read=True, write=False), BANDS, strict=True):
            np.testing.assert_array_equal(view, 2 * expected[:, band])
    assert not list(tmp_path.iterdir())
