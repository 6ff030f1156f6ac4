"""Sharing a loop among the threads of a pool."""

from collections.abc import Callable
from concurrent.futures import Executor, wait


def in_runs(work: Callable[[slice], object], count: int, pool: Executor | None) -> None:
    """Do `count` items, in one run for each of the pool's threads. The caller takes the first."""
    runs = max(1, min(count, getattr(pool, "_max_workers", 1)))
    if pool is None or runs == 1:
        work(slice(0, count))
        return
    first, *others = [slice(count * i // runs, count * (i + 1) // runs) for i in range(runs)]
    futures = [pool.submit(work, part) for part in others]
    try:
        work(first)
    finally:
        wait(futures)
    for future in futures:
        future.result()
