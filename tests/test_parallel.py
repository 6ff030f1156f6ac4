import os
import threading
import time
import weakref
from concurrent.futures import CancelledError, ThreadPoolExecutor

import pytest

from nearhit.backends.host.binding import own_cores
from nearhit.parallel import PhasedPool, in_runs, parallel_map, with_help


@pytest.fixture(params=["pool", "number", "none"])
def threads(request):
    with ThreadPoolExecutor(2) as pool:
        yield {"pool": pool, "number": 2, "none": None}[request.param]


def test_results_keep_the_order_of_the_items(threads):
    assert parallel_map(lambda n: time.sleep(-n % 3 / 1000) or n, range(9), threads) == [*range(9)]
    assert parallel_map(str, [], threads) == []


def test_a_failure_skips_what_has_not_started_and_waits_for_what_has():
    started, finished, running, over = [], [], threading.Event(), threading.Semaphore(0)

    def call(number):
        started.append(number)
        if number == 1:
            running.wait()
            raise KeyError(number)
        running.set()
        if number == 0:  # it runs on until the failure has been noted
            over.acquire(timeout=60)
            time.sleep(0.3)
        finished.append(number)

    def submit(*call):
        (future := ThreadPoolExecutor.submit(pool, *call)).add_done_callback(
            lambda _: over.release()
        )
        return future

    with ThreadPoolExecutor(2) as pool:
        pool.submit = submit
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


def test_each_thread_of_a_bound_pool_has_a_core_to_itself():
    allowed = os.sched_getaffinity(0)
    cores = sorted(allowed)[:3]
    pool = PhasedPool(len(cores), "test", cores)

    def where(count):
        together = threading.Barrier(count, timeout=30)
        found = parallel_map(
            lambda _: (together.wait(), os.sched_getaffinity(0)), range(count), pool
        )
        return sorted(sorted(each) for _, each in found)

    assert where(len(cores)) == [[core] for core in cores]
    pool.resize(4)
    assert where(4) == [sorted(allowed)] * 4
    pool.shutdown()


def test_only_a_large_job_that_fills_its_cores_shares_them_out():
    allowed, large = {9, 2, 4, 5, 7}, 512 * 512 * 128
    assert [own_cores([3, 2], rank, allowed, large) for rank in (0, 1)] == [[2, 4, 5], [7, 9]]
    assert not own_cores([2, 2], 0, allowed, large) and not own_cores([3, 3], 0, allowed, large)
    assert not own_cores([3, 2], 0, allowed, 64 * 64 * 16)


def test_idle_threads_help_with_work():
    together = threading.Barrier(3, timeout=30)
    with ThreadPoolExecutor(4) as pool:
        with_help(lambda: together.wait(), pool, 3)
    assert not together.broken and not together.n_waiting


def test_work_waits_for_no_busy_helper_and_is_not_kept_by_it():
    free, calls = threading.Event(), []

    def work():
        calls.append(threading.get_ident())

    with ThreadPoolExecutor(2) as pool:
        for _ in range(2):
            pool.submit(free.wait, 30)
        with_help(work, pool, 2)
        work = weakref.ref(work)
        is_freed = work() is None
        free.set()
    assert is_freed and calls == [threading.get_ident()]
