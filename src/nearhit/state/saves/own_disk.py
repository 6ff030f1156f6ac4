"""Writing to this node's disk without hanging on it."""

import threading
import traceback
from collections.abc import Callable
from concurrent.futures import Future, wait
from functools import partial

from nearhit.clock import awake
from nearhit.state.disks import peers
from nearhit.state.packs import Advancing
from nearhit.state.saves.staging import Staged

_LOOK_SECONDS = 0.05
_SETTLE_SECONDS = 2.0


class OwnDisk:
    """Writes a node's packs to its own disk, and gives up on a disk that stalls.

    A write that stops making progress is left behind in its thread, which can't be interrupted.
    Until that thread comes back, further writes fail at once. Several may run at a time.
    """

    def __init__(self, check_open: Callable[[], None]) -> None:
        self._check_open = check_open
        self._abandoned: list[Future[BaseException | None]] = []

    def settle(self) -> None:
        """Give writes that were only cancelled the time to notice."""
        wait(self._abandoned, _SETTLE_SECONDS)

    def keep(self, staged: Staged, advancing: Advancing) -> None:
        if not all(write.done() for write in self._abandoned):
            raise OSError("its disk has stalled")
        written: Future[BaseException | None] = Future()  # nobody reads an abandoned one
        deadline = awake() + peers.STALL_SECONDS

        def progress(seconds: float | None = None) -> None:
            nonlocal deadline
            if written in self._abandoned:  # the tiles' memory may hold something else by now
                raise OSError("the write was abandoned")
            deadline = awake() + (seconds or peers.STALL_SECONDS)

        def write() -> None:
            try:
                syncing = partial(progress, peers.sync_seconds(staged.size))
                staged.keep_here(progress, syncing, advancing)
                written.set_result(None)
            except BaseException as failure:
                traceback.clear_frames(failure.__traceback__)  # which hold the save's memory
                written.set_result(failure.with_traceback(None))

        threading.Thread(target=write, name="own disk", daemon=True).start()
        try:
            while not wait([written], _LOOK_SECONDS).done:
                self._check_open()
                if awake() > deadline:
                    raise OSError("its disk has stalled")
        except BaseException:
            self._abandoned.append(written)
            raise
        if error := written.result():
            raise error
