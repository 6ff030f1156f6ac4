"""A child that is forked while another thread of its parent is at work."""

import multiprocessing
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import nearhit
from nearhit import blas
from nearhit.lamino.operators.planes import Planes

pytestmark = pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
GEOMETRY = nearhit.Geometry(np.arange(24) * 15, 20, (16, 16), 8)


def normal():
    projector = nearhit.Projector(GEOMETRY)
    return projector.normal(np.ones(projector.volume_shape))


def solve():
    projector = nearhit.Projector(GEOMETRY)
    frames = projector.forward(np.pad(np.ones((4, 6, 6)), [(2, 2), (5, 5), (5, 5)]))
    return nearhit.solve(frames, GEOMETRY, 3, no_cache=True)


@pytest.mark.parametrize(
    ("work", "owner", "name"),
    [
        (normal, Planes, "kernel"),
        (solve, Planes.lipschitz, "func"),
        (solve, blas, "threadpool_limits"),
    ],
)
def test_it_inherits_no_lock_of_that_thread(work, owner, name, monkeypatch):
    is_inside, original = threading.Event(), getattr(owner, name)

    def slowly(*arguments, **options):
        if not is_inside.is_set():
            is_inside.set()
            time.sleep(0.5)
        return original(*arguments, **options)

    monkeypatch.setattr(owner, name, slowly)
    with ThreadPoolExecutor(1) as thread:
        in_parent = thread.submit(work)
        assert is_inside.wait(60)
        with multiprocessing.get_context("fork").Pool(1) as child:
            assert np.array_equal(child.apply_async(work).get(30), in_parent.result())
