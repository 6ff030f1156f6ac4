"""A write to a closed connection must raise, even in a program that SIGPIPE would end."""

import signal
from collections.abc import Iterator
from contextlib import contextmanager

_SIGPIPE = {signal.SIGPIPE}


@contextmanager
def without_sigpipe() -> Iterator[None]:
    """For this thread's writes that can't be given `MSG_NOSIGNAL`, such as those of TLS."""
    if signal.SIGPIPE in signal.pthread_sigmask(signal.SIG_BLOCK, _SIGPIPE):
        yield
        return
    try:
        yield
    finally:
        signal.sigtimedwait(_SIGPIPE, 0)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, _SIGPIPE)
