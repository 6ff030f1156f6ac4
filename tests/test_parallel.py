import threading
import time
from concurrent.futures import CancelledError, ThreadPoolExecutor

import pytest

from nearhit.parallel import in_runs, parallel_map


@pytest.fixture(params=["pool", "number", "none"])
def threads(request):
    with ThreadPoolExecutor(2) as pool:
        yield {"pool": pool, "number": 2, "none": None}[request.param]


def test_results_keep_the_order_of_the_items(threads):
    assert parallel_map(lambda n: time.sleep(-n % 3 / 1000) or n, range(9), threads) == [*range(9)]
    assert parallel_map(str, [], threads) == []


def test_a_failure_skips_what_has_not_started_and_waits_for_what_has():
    started, finished, running = [], [], threading.Event()

    def call(number):
        started.append(number)
        if number == 1:
            running.wait()
            raise KeyError(number)
        running.set()
        time.sleep(0.3)
        finished.append(number)

    with ThreadPoolExecutor(2) as pool:
        with pytest.raises(KeyError):
            parallel_map(call, range(50), pool)
        assert (sorted(started), finished) == ([0, 1], [0])


def test_shutting_the_pool_down_ends_the_wait():
    pool, submitted, go = ThreadPoolExecutor(1), threading.Semaphore(0), threading.Event()
    submit = pool.submit
    pool.submit = lambda *call: (submit(*call), submitted.release())[0]
    with ThreadPoolExecutor(1) as caller:
        mapped = caller.submit(parallel_map, lambda _: go.wait(), range(5), pool)
        for _ in range(5):
            submitted.acquire()
        pool.shutdown(wait=False, cancel_futures=True)
        go.set()
        assert isinstance(mapped.exception(timeout=30), CancelledError)


@pytest.mark.parametrize("count", [0, 1, 2, 10])
def test_runs_cover_every_item_once(count):
    done = []
    with ThreadPoolExecutor(3) as pool:
        in_runs(lambda run: done.extend(range(count)[run]), count, pool)
    assert sorted(done) == list(range(count))
