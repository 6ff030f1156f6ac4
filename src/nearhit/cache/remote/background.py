"""When and how a client does its chores, which take its solver's cores."""

import os
import time
import zlib
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

from nearhit.cache.local.threads import try_to_start
from nearhit.cache.policy.budget import LossBudget

_NICENESS = 10
_THRESHOLD = 0.002  # seconds to earn first, since the first requests also pay for connecting


def until_beat(period: float, job: str) -> float:
    """Seconds to the next of the moments, `period` apart, that all clients of a job share.

    In lockstep everyone waits for any client's chores, so they are best done at the same time.
    """
    return period - (time.time() + zlib.crc32(job.encode()) % 1000 / 1000) % period


def in_background(task: Callable[[], None]) -> bool:
    """Run it in a thread that gives way to the solver. False if none can be started."""

    def run() -> None:
        with suppress(OSError):
            os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
        give_way_on_one_core()
        task()

    return try_to_start(run)


def give_way_on_one_core() -> None:
    """If this thread has only one core, which is also the solver's, let the solver have it first.

    It then takes the core neither as it wakes, nor straight after another such thread has had its
    turn, so a lookup waits for one turn at most. It still gets a tenth of a busy core. With more
    cores that would do harm: while it waited for one, it might be holding the interpreter.
    """
    if len(os.sched_getaffinity(0)) == 1:
        with suppress(OSError):
            os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
            os.nice(_NICENESS)  # on Linux, of this thread alone


def can_afford(budget: LossBudget) -> bool:
    return budget.balance > _THRESHOLD


@contextmanager
def charged(budget: LossBudget) -> Iterator[None]:
    """Charge this thread's CPU time, and as much again for the work that it causes elsewhere."""
    began = time.thread_time()
    try:
        yield
    finally:
        budget.record(spent=2 * (time.thread_time() - began))
