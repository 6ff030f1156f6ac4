"""Filling a cluster's cache, counting its hits, and pausing its processes."""

import contextlib
import os
import signal

import numpy as np
import psutil

from tests.cache.storage_rig import eventually, floats, get, scope

MB = 1 << 20
COUNT = 20_000  # floats of a payload that is too large to travel with its key


def fill(store, locations, count=COUNT, usage=None):
    for i in locations:
        assert store.put(scope(i), floats(i), floats(i + 1, count), usage=usage)
    assert store.flush(20)


def hits(store, locations, count=COUNT, **options):
    """How many of the locations hit. Every hit must be right."""
    results = {i: get(store, scope(i), floats(i), count, **options) for i in locations}
    results = {i: result for i, result in results.items() if result is not None}
    assert all(np.array_equal(result, floats(i + 1, count)) for i, result in results.items())
    return len(results)


@contextlib.contextmanager
def paused(pid):
    os.kill(pid, signal.SIGSTOP)
    try:  # a process stops only once it gets a core
        eventually(lambda: psutil.Process(pid).status() == psutil.STATUS_STOPPED)
        yield
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGCONT)
