"""The signals that stop a command whose nodes end with it, and whose job must be saved first.

Open MPI 5 kills its ranks just after SIGTERM, but passes SIGUSR1 on and lets them be.
LSF and submitit warn of a time limit with SIGUSR2.
"""

import signal
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import cache

from nearhit.cluster.launch import tasks

_WARNINGS = (signal.SIGUSR1, signal.SIGUSR2)
_STOPPING = (signal.SIGTERM, *_WARNINGS)
_PATIENCE = 3.0
"""Seconds after a signal for other tasks to come. It kills those in which Python is starting."""
_PATIENCE_FOR_A_SAVE = 30.0
_held: list[int] = []
_lifted: list[int] = []


def hold() -> None:
    """Put the signals off while the command starts, until `StopSignal.caught` or `release`."""
    for number in _STOPPING:
        if signal.getsignal(number) is signal.SIG_DFL:
            signal.signal(number, _keep)


def lift() -> None:
    """Let new signals end the process until `hold_again`. No handler runs while a disk hangs."""
    for number in _STOPPING:
        if signal.getsignal(number) is _keep:
            signal.signal(number, signal.SIG_DFL)
            _lifted.append(number)


def hold_again() -> None:
    while _lifted:
        signal.signal(_lifted.pop(), _keep)


def release() -> None:
    """Let the signals take their course, also any that came since `hold`."""
    lift()
    _lifted.clear()
    while _held:
        signal.raise_signal(_held.pop())


def _keep(number: int, _: object) -> None:
    _held.append(number)


class Interrupted(BaseException):
    """Raised in the main thread as Ctrl-C is, but only within `StopSignal.interrupting`."""


class StopSignal:
    """Notes when the process was told to stop.

    `needs_everyone` says whether the tasks' disks may hold a save that is yet to be handed off.
    """

    def __init__(self, needs_everyone: Callable[[], bool] = lambda: True) -> None:
        self._needs_everyone = cache(needs_everyone)
        self._received_at: float | None = None
        self._interrupts = False

    @property
    def received(self) -> bool:
        return self._received_at is not None

    @property
    def age(self) -> float:
        """Seconds since the first signal, or 0 without one."""
        return 0.0 if self._received_at is None else time.monotonic() - self._received_at

    def ends_the_wait(self, all_have_come: bool = False) -> bool:
        """Whether to give up on the launcher's other tasks."""
        if self.age <= _PATIENCE:
            return False
        return self.age > _PATIENCE_FOR_A_SAVE or not (all_have_come or self._needs_everyone())

    @contextmanager
    def caught(self) -> Iterator["StopSignal"]:
        """Only the main thread can catch signals. A lone program keeps its own SIGUSR handlers."""
        with ExitStack() as stack:
            if threading.current_thread() is threading.main_thread():
                handlers = {signal.SIGTERM: self._note}
                for number in _WARNINGS:
                    if tasks.detect() or signal.getsignal(number) in (signal.SIG_DFL, _keep):
                        handlers[number] = lambda *_: signal.raise_signal(signal.SIGTERM)
                for number, handler in handlers.items():
                    old = signal.signal(number, handler)
                    stack.callback(signal.signal, number, signal.SIG_DFL if old is _keep else old)
                release()
            yield self

    @contextmanager
    def interrupting(self) -> Iterator[None]:
        """For work that is not worth finishing after a signal. It lasts until `defer`, at most."""
        try:
            self._interrupts = True
            if self.received:
                raise Interrupted
            yield
        finally:
            self.defer()

    def defer(self) -> None:
        self._interrupts = False

    def _note(self, *_: object) -> None:
        self._received_at = self._received_at or time.monotonic()
        if self._interrupts:
            self.defer()
            raise Interrupted
