"""Finding a thread that is kept waiting for the scan or the volume.

Such a thread raises nothing and can't be interrupted. Every node needs these files, so another team
would wait as well: the user is told, and in the end the job stops.
"""

import threading
from collections.abc import Callable
from contextlib import suppress
from enum import IntEnum
from pathlib import Path
from weakref import WeakSet

from nearhit.clock import awake
from nearhit.waits import NOTHING, Wait, by_thread, threads_by_id

NOTICE_SECONDS = 30.0
LONGEST = 600.0
LOOK = 1.0
_disregarded = WeakSet[threading.Thread]()


class Stalled(IntEnum):
    """Which file doesn't answer."""

    NOTHING = 0
    SCAN = 1
    VOLUME = 2
    OTHER = 3


def notice(path: str, who: str) -> str:
    return f"the disk of {path} has not answered {who} for {NOTICE_SECONDS:.0f} s"


def failure(path: str, who: str) -> str:
    return (
        f"the disk of {path} has not answered {who} for {LONGEST:.0f} s. "
        "Whatever was saved is kept; run the command again once the disk answers."
    )


class Waits:
    """A thread has stalled if it stays in the code of a file and uses no processor time.

    Its state in the kernel would not do: network file systems wait in several, and wake now and
    then to retry.
    """

    def __init__(self, only: threading.Thread | None = None) -> None:
        self._only = only
        self._since: dict[tuple[Stalled, int, str], float] = {}

    def longest(self, any_file: bool = False) -> tuple[float, Stalled]:
        """Look again. The seconds for which some thread has stalled, and on which file."""
        now = awake()
        found = threads_in_files(any_file)
        if self._only:
            found = [wait for wait in found if wait[1] == self._only.native_id]
        self._since = {wait: self._since.get(wait, now) for wait in found}
        waits = ((now - began, wait[0]) for wait, began in self._since.items())
        return max(waits, default=(0.0, Stalled.NOTHING))


def watch_files(
    ended: threading.Event, tell: Callable[[Stalled], None], give_up: Callable[[Stalled], None]
) -> threading.Thread:
    """Until `ended`, `tell` when a stall begins or ends, and `give_up` if it lasts too long."""

    def watch() -> None:
        waits, told = Waits(), Stalled.NOTHING
        while not ended.wait(LOOK):
            seconds, which = waits.longest()
            if seconds >= LONGEST:
                return give_up(which)
            if told != (stalled := which if seconds >= NOTICE_SECONDS else Stalled.NOTHING):
                tell(told := stalled)

    thread = threading.Thread(target=watch, name="file waits", daemon=True)
    thread.start()
    return thread


def threads_in_files(any_file: bool = False) -> list[tuple[Stalled, int, str]]:
    """Each with its file, its id and the processor time that it has had."""
    waiting, found = by_thread(), []
    for number, thread in threads_by_id().items():
        which = _file_of(waiting.get(thread.ident or 0, NOTHING))
        if which and thread not in _disregarded and (any_file or which is not Stalled.OTHER):
            with suppress(OSError):
                stat = Path(f"/proc/self/task/{number}/stat").read_text(errors="replace")
                ticks = " ".join(stat.rpartition(")")[2].split()[11:13])
                found.append((which, number, ticks))
    return found


def disregard_those_waiting() -> None:
    """They have been given up on, and must not stop a later job of this process."""
    threads = threads_by_id()
    _disregarded.update(threads[n] for _, n, _ in threads_in_files(True) if n in threads)


def _file_of(wait: Wait) -> Stalled:
    if Wait.THREAD in wait:  # those threads are judged themselves
        return Stalled.NOTHING
    if Wait.VOLUME in wait:
        return Stalled.VOLUME
    if Wait.SCAN in wait:
        return Stalled.SCAN
    return Stalled.OTHER if Wait.FILE in wait else Stalled.NOTHING
