"""The product's one parallel map, and so its one rule for failure.

After a call fails, those that have not started are skipped and those that are running are waited
for. So nothing still touches the caller's arrays when the first error is raised.
"""

import os
import threading
import weakref
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from concurrent.futures import CancelledError, Executor, Future, ThreadPoolExecutor, wait
from contextlib import contextmanager, suppress
from functools import partial, reduce
from itertools import pairwise
from queue import SimpleQueue
from typing import Any, TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")

_END = object()


class PhasedPool(Executor):
    """A pool whose threads can be ended between phases, which frees the scratch that they keep.

    While it has a thread for each of `cores`, each stays on its own.
    """

    def __init__(self, threads: int, name: str, cores: Sequence[int] = ()) -> None:
        self._max_workers, self._name, self._closed, self._cores = threads, name, False, cores
        self._threads, self._swapping = self._new_threads(), threading.Lock()

    @property
    def is_bound(self) -> bool:
        return len(self._cores) == self._max_workers

    def renew(self, threads: int | None = None) -> None:
        """Go on with new threads, by default as many, and wait for the old ones to end."""
        with self._swapping:
            old = self._threads
            if not self._closed:
                self._max_workers = threads or self._max_workers
                self._threads = self._new_threads()
        old.shutdown()

    def resize(self, threads: int) -> None:
        if threads != self._max_workers:
            self.renew(threads)

    def submit(self, call: Callable[..., Result], /, *args: Any, **kwargs: Any) -> Future[Result]:
        with self._swapping:
            return self._threads.submit(call, *args, **kwargs)

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        self._closed = True
        self._threads.shutdown(wait, cancel_futures=cancel_futures)

    def _new_threads(self) -> ThreadPoolExecutor:
        free = list(self._cores)
        start = (lambda: bind_thread([free.pop()])) if self.is_bound else None
        return ThreadPoolExecutor(self._max_workers, self._name, start)


def threads_of(pool: Executor | None) -> int:
    return getattr(pool, "_max_workers", 1)


def split(total: int, parts: int) -> list[slice]:
    """Consecutive ranges that cover `total` and differ in length by at most one."""
    return [slice(a, b) for a, b in pairwise(total * part // parts for part in range(parts + 1))]


def bind_thread(cores: Collection[int]) -> None:
    """Keep the calling thread, and those that it starts, on these cores, if it still has any."""
    with suppress(OSError):
        os.sched_setaffinity(0, cores)


class Stages:
    """Threads that work beside the caller. Each keeps its place in a chain, and so its scratch."""

    def __init__(self, name: str) -> None:
        self._threads = defaultdict[int, Executor](partial(ThreadPoolExecutor, 1, name))

    @contextmanager
    def beside(self, task: Callable[[], None] | None) -> Iterator[None]:
        """Run the task, if any, during this block, which ends only with it."""
        running = self._threads[0].submit(task) if task else None
        try:
            yield
        finally:
            if running:
                running.result()

    @contextmanager
    def chain(
        self,
        items: Iterator[Item],
        stages: Sequence[Callable[[Iterator[Item]], Iterator[Item]]],
        most: int,
    ) -> Iterator[Iterator[Item]]:
        """The items after each stage in turn, of which `most` are under way, the caller's included.

        If that is more than one, the stages work side by side. None is still at work when the block
        has ended.
        """
        if most == 1 or not stages:
            yield reduce(lambda earlier, stage: stage(earlier), stages, items)
            return
        queues = [SimpleQueue[Any]() for _ in range(len(stages) + 1)]  # the first has permits
        errors: list[BaseException] = []

        def taken(queue: SimpleQueue[Any]) -> Iterator[Any]:
            while (item := queue.get()) is not _END and not errors:
                yield item
            if errors:
                raise CancelledError

        def end(error: BaseException) -> None:
            errors.append(error)
            for queue in queues:
                queue.put(_END)

        def run(number: int) -> None:
            given = taken(queues[number])
            given = given if number else (item for _, item in zip(given, items, strict=False))
            try:
                for item in stages[number](given):
                    queues[number + 1].put(item)
                queues[number + 1].put(_END)
            except BaseException as error:
                end(error)

        def results() -> Iterator[Item]:
            with suppress(CancelledError):
                for item in taken(queues[-1]):
                    yield item
                    queues[0].put(None)
            if errors:
                raise errors[0]

        for _ in range(most):
            queues[0].put(None)
        running = [self._threads[number].submit(run, number) for number in range(len(stages))]
        try:
            yield results()
        finally:
            end(CancelledError())
            wait(running)
            errors.clear()  # or a cycle through a traceback would keep the stages' arrays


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


def in_rounds(
    call: Callable[[Item], Result], items: Sequence[Item], pool: Executor | None
) -> Iterator[Result]:
    """Each item's result, in order, holding only one for each of the pool's threads at a time."""
    threads = threads_of(pool)
    for start in range(0, len(items), threads):
        yield from parallel_map(call, items[start : start + threads], pool)


def in_runs(work: Callable[[slice], object], count: int, pool: Executor | None) -> None:
    """Do `count` items, in one run for each of the pool's threads.

    The caller takes the first, unless it would share a core with a thread that can't move away.
    """
    runs = max(1, min(count, threads_of(pool)))
    if pool is None or runs == 1:
        work(slice(0, count))
    else:
        _run(work, split(count, runs), pool, here=0 if getattr(pool, "is_bound", False) else 1)


def with_help(work: Callable[[], object], pool: Executor | None, threads: int) -> None:
    """Call `work`, which so many `threads` can share, here and on the pool's that fall idle first.

    The caller may be one of the pool's threads, since it waits only for those that have begun.
    """
    helpers: list[Future[object]] = []
    lent = weakref.proxy(work)  # or a cancelled call would keep its arrays while it is in the queue
    try:
        while pool and len(helpers) + 1 < min(threads, threads_of(pool)):
            helpers.append(pool.submit(lent))
        work()
    finally:
        wait(begun := [each for each in helpers if not each.cancel()])
    for each in begun:
        each.result()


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
        # The last comes first, so that this thread isn't woken for each.
        results = [attempt(item) for item in items[:here]]
        results += [future.result() for future in futures[::-1]][::-1]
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
