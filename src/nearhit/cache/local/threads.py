"""A client's threads only do chores, so it goes on without one that can't be started."""

import _thread
from collections.abc import Callable


def try_to_start(task: Callable[[], object]) -> bool:
    """False at a limit on threads, or while Python exits. Nothing waits for the thread to end."""
    try:
        _thread.start_new_thread(task, ())  # Thread.start would wait for a free core
    except RuntimeError:
        return False
    return True
