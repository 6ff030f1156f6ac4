"""Finding a thread of the solve that the kernel keeps waiting for the node's own disk.

Such a thread raises nothing and can't be interrupted, while the worker's other threads go on
telling its peers that all is well.
"""

import threading
from contextlib import suppress
from pathlib import Path

from nearhit.state.offload.transfers import waits_for_disk
from nearhit.waits import NOTHING, Wait, by_thread, threads_by_id

STALL_SECONDS = 60.0
_SOLVING = (
    "MainThread", "solver", "rows", "descent", "follower", "halo", "prefetch", "write-behind"
)  # fmt: skip
"""Not the threads that save: they turn to other disks, and the solve goes on."""
_SHARED_FILES = Wait.SCAN | Wait.VOLUME | Wait.REGISTRY
"""Every node would wait for the scan, the volume or the registry, so leaving would gain nothing."""


class DiskWaits:
    """Tells one unbroken wait from the many short ones of a disk that is only slow."""

    def __init__(self) -> None:
        self._since: dict[tuple[int, str], float] = {}

    def stalled(self, now: float) -> bool:
        """Whether a thread has not run at all since a call `STALL_SECONDS` ago."""
        waits = [
            (number, switches)
            for number, thread in threads_by_id().items()
            if thread.name.startswith(_SOLVING)
            if (switches := _switches_if_waiting(number))
            if not _uses_shared_files(thread)
        ]
        self._since = {wait: self._since.get(wait, now) for wait in waits}
        return any(now - since >= STALL_SECONDS for since in self._since.values())


def _switches_if_waiting(thread: int) -> str | None:
    """How often a thread that is in disk wait has given up its core. It rises with each wait."""
    with suppress(OSError):
        lines = Path(f"/proc/self/task/{thread}/status").read_text(errors="replace").splitlines()
        status = dict(line.partition(":\t")[::2] for line in lines)
        if waits_for_disk(thread, status["State"][0]):
            return status.get("voluntary_ctxt_switches")
    return None


def _uses_shared_files(thread: threading.Thread) -> bool:
    return bool(by_thread().get(thread.ident or 0, NOTHING) & _SHARED_FILES)
