"""Watching the command's own waits for its files."""

import threading
from typing import Any

from nearhit.jobs import file_waits
from nearhit.jobs.client.watching import Watch
from nearhit.jobs.file_waits import Stalled
from nearhit.jobs.records import STUCK, Progress, Watcher


class StallWatch:
    """Names a file for which the command itself is kept waiting, within a `with` block.

    Once it follows a job, it stops that job if the wait lasts too long.
    """

    def __init__(self, scan: str, volume: str, iterations: int, watcher: Watcher) -> None:
        self._paths = {Stalled.SCAN: scan, Stalled.VOLUME: volume}
        self._iterations, self._watcher = iterations, watcher
        self._ended = threading.Event()
        self._watch: Watch[Any] | None = None

    def __enter__(self) -> "StallWatch":
        self._thread = file_waits.watch_files(self._ended, self._tell, self._give_up)
        return self

    def __exit__(self, *_: object) -> None:
        self._ended.set()
        # Or the interpreter's exit could stop it while it holds a lock.
        self._thread.join(file_waits.LOOK)

    def follow(self, watch: Watch[Any]) -> None:
        self._watch = watch

    def _tell(self, which: Stalled) -> None:
        if self._watch:
            self._watch.note_stall(bool(which))
        if which:
            notice = file_waits.notice(self._paths[which], "this command")
            job = self._watch.job if self._watch else ""
            self._watcher(Progress(job, self._iterations, "waiting", notice=notice))

    def _give_up(self, which: Stalled) -> None:
        cause = file_waits.failure(self._paths[which], "the command")
        self._watcher(Progress("", self._iterations, STUCK, notice=cause))
        if self._watch:
            self._watch.fail_unless_relieved(cause)
