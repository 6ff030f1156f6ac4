"""Ending a command whose own threads are kept waiting by a disk.

Such a thread can't be interrupted, and Python would wait for it at exit. So the process ends from
another thread, without any clean-up. Whatever was saved survives that, as it does a crash.
"""

import os
import signal
import socket
import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

from nearhit.clock import awake
from nearhit.jobs import file_waits

GRACE = 5.0
"""Seconds of a stall after a signal, and beyond the longest wait, in which to end in order."""
_STOPPING = {signal.SIGINT, signal.SIGTERM, signal.SIGUSR1, signal.SIGUSR2}


@contextmanager
def ending_if_stuck(cause: Callable[[], str]) -> Iterator[None]:
    """`cause` gives the error to print, if the command has found out which file it waits for.

    After an error in the block the watch goes on, since the exit may get stuck too.
    """
    if threading.current_thread() is not threading.main_thread():
        yield
        return
    heard, bell = socket.socketpair()
    for end in (heard, bell):
        end.setblocking(False)
    before, ended = signal.set_wakeup_fd(bell.fileno()), threading.Event()

    def watch() -> None:
        waits, stopped_at = file_waits.Waits(), None
        while not ended.wait(file_waits.LOOK):
            # This makes the kernel deliver here a signal that it had left for the stuck thread.
            signal.pthread_sigmask(
                signal.SIG_SETMASK, signal.pthread_sigmask(signal.SIG_BLOCK, _STOPPING)
            )
            with suppress(BlockingIOError):
                if _STOPPING.intersection(heard.recv(64)):
                    stopped_at = stopped_at or awake()
            seconds = waits.longest(any_file=True)[0]
            if seconds >= file_waits.LONGEST + GRACE:
                _end(cause() or file_waits.failure("a file", "the command"))
            if stopped_at and min(seconds, awake() - stopped_at) >= GRACE:
                _end("stopped while a disk did not answer. Whatever was saved is kept.")

    thread = threading.Thread(target=watch, name="stuck", daemon=True)
    thread.start()
    try:
        yield
    finally:
        if not file_waits.threads_in_files(any_file=True):
            ended.set()
            thread.join()  # or the interpreter's exit could stop it while it holds a lock
            signal.set_wakeup_fd(before)
            heard.close()
            bell.close()


def _end(error: str) -> None:
    def say() -> None:
        print(f"error: {error}", file=sys.stderr, flush=True)

    (saying := threading.Thread(target=say, daemon=True)).start()  # the log may be on that disk
    saying.join(GRACE)
    os._exit(1)
