"""Finding a thread that is kept waiting for the scan or the volume.

Such a thread raises nothing and can't be interrupted. Every node needs these files, so another team
would wait as well: the user is told, and in the end the job stops.
"""

import gc
import os
import sys
import threading
import traceback
from collections.abc import Callable
from contextlib import suppress
from enum import IntEnum
from pathlib import Path
from weakref import WeakSet

from nearhit.clock import awake

NOTICE_SECONDS = 30.0
LONGEST = 600.0
LOOK = 1.0
READERS = ("nearhit.scans.", "nearhit.recon.job.scan_stamp", "nearhit.recon.job.synthetic")
"""The modules that touch the scan or the volume."""
_OTHER_FILES = (
    "pathlib", "posixpath", "shutil", "nearhit.outputs", "nearhit.cluster.cluster_folder",
    "nearhit.cluster.data_folder", "nearhit.cluster.disk.", "nearhit.cluster.registry.folder",
)  # fmt: skip
_looking = threading.Lock()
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


def modules_by_thread() -> dict[int, list[str]]:
    """For each thread's `ident`, the modules of its stack, innermost first.

    Python 3.11 can crash or deadlock if it collects garbage while it looks at other threads'
    frames. No frame is kept, since it would keep its function's arrays and files.
    """
    with _looking:
        collecting = gc.isenabled()
        gc.disable()
        try:
            return {
                ident: [f.f_globals.get("__name__", "") for f, _ in traceback.walk_stack(top)]
                for ident, top in sys._current_frames().items()
            }
        finally:
            if collecting:
                gc.enable()


def threads_by_id() -> dict[int, threading.Thread]:
    """By the kernel's ids. Python keeps the parent's for the main thread of a forked worker."""
    main = threading.main_thread()
    found = {t.native_id: t for t in threading.enumerate() if t.native_id and t is not main}
    return found | {os.getpid(): main}


def threads_in_files(any_file: bool = False) -> list[tuple[Stalled, int, str]]:
    """Each with its file, its id and the processor time that it has had."""
    stacks, found = modules_by_thread(), []
    for number, thread in threads_by_id().items():
        which = _file_of(stacks.get(thread.ident or 0, ["threading"]))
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


def _file_of(modules: list[str]) -> Stalled:
    if modules[0] == "threading":  # it waits for other threads, which are judged themselves
        return Stalled.NOTHING
    if any(name.startswith("nearhit.scans.volumes.") for name in modules):
        return Stalled.VOLUME
    if any(name.startswith(READERS) for name in modules):
        return Stalled.SCAN
    if any(name.startswith(_OTHER_FILES) for name in modules):
        return Stalled.OTHER
    return Stalled.NOTHING
