"""The product's one parallel map, and so its one rule for failure.

After a call fails, those that have not started are skipped and those that are running are waited
for. So nothing still touches the caller's arrays when the first error is raised.
"""

from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from contextlib import suppress
from typing import Any, TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")


def parallel_map(
    call: Callable[[Item], Result], items: Iterable[Item], threads: Executor | int | None
) -> list[Result]:
    """Each item's result, in order.

    `threads` is a pool, or the most threads to start for this call, or None to use the caller's.
    If the pool is shut down meanwhile, this raises `CancelledError` or `RuntimeError`.
    """
    items = list(items)
    if isinstance(threads, Executor):
        return _run(call, items, threads, here=0)
    if threads is None or min(threads, len(items)) < 2:
        return [call(item) for item in items]
    with ThreadPoolExecutor(threads) as pool:
        return _run(call, items, pool, here=0)


def in_runs(work: Callable[[slice], object], count: int, pool: Executor | None) -> None:
    """Do `count` items, in one run for each of the pool's threads. The caller takes the first."""
    runs = max(1, min(count, getattr(pool, "_max_workers", 1)))
    if pool is None or runs == 1:
        work(slice(0, count))
    else:
        parts = [slice(count * i // runs, count * (i + 1) // runs) for i in range(runs)]
        _run(work, parts, pool, here=1)


def _run(
    call: Callable[[Item], Result], items: Sequence[Item], pool: Executor, here: int
) -> list[Result]:
    """The caller's own thread takes the first `here` items."""
    errors: list[BaseException] = []

    def attempt(item: Item) -> Any:
        try:
            return None if errors else call(item)
        except BaseException as error:
            errors.append(error)

    futures: list[Future[Result]] = []
    try:
        for item in items[here:]:
            futures.append(pool.submit(attempt, item))
        # Not `concurrent.futures.wait`, which never hears of futures that a shutdown has cancelled.
        results = [attempt(item) for item in items[:here]] + [f.result() for f in futures]
    except BaseException as error:
        errors.append(error)
        for future in futures:
            with suppress(Exception):
                future.cancel() or future.result()
    try:
        if errors:
            raise errors[0]
        return results
    finally:
        errors.clear()  # or a cycle through the traceback would keep the calls' arrays
