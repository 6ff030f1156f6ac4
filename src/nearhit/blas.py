"""One BLAS thread while nearhit's own threads use the cores, as in a worker."""

import os
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

from threadpoolctl import threadpool_limits

_lock, _limit, _users = threading.Lock(), ExitStack(), 0
# A child keeps the count of threads that it lacks, and so the limit, which only they could lift.
os.register_at_fork(
    before=_lock.acquire, after_in_parent=_lock.release, after_in_child=_lock.release
)


@contextmanager
def one_blas_thread() -> Iterator[None]:
    """The setting is the whole process's, so only the last of overlapping calls puts it back."""
    global _users
    with _lock:
        if not _users:
            _limit.enter_context(_limited())
        _users += 1
    try:
        yield
    finally:
        with _lock:
            _users -= 1
            if not _users:
                _limit.close()


@contextmanager
def _limited() -> Iterator[None]:
    """Any thread may end this. threadpoolctl lets only the one that set a limit lift it."""
    with ThreadPoolExecutor(1, "blas-limit") as keeper:
        limits = keeper.submit(threadpool_limits, 1, "blas")
        try:
            limits.result()
            yield
        finally:
            keeper.submit(limits.result().restore_original_limits).result()
