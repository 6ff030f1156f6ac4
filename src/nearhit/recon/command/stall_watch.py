"""Watching the command's own waits for its files."""

import threading

from nearhit.jobs.client.watching import Watch
from nearhit.jobs.records import STUCK, Progress, Watcher
from nearhit.recon.job import file_waits
from nearhit.recon.job.file_waits import Stalled
from nearhit.recon.job.options import Options
from nearhit.recon.job.run_report import RunReport


class StallWatch:
    """Names a file for which the command itself is kept waiting, within a `with` block.

    Once it follows a job, it stops that job if the wait lasts too long.
    """

    def __init__(self, scan: str, options: Options, watcher: Watcher) -> None:
        self._paths = {Stalled.SCAN: scan, Stalled.VOLUME: options.out}
        self._iterations, self._watcher = options.iterations, watcher
        self._ended = threading.Event()
        self._watch: Watch[RunReport] | None = None

    def __enter__(self) -> "StallWatch":
        self._thread = file_waits.watch_files(self._ended, self._tell, self._give_up)
        return self

    def __exit__(self, *_: object) -> None:
        self._ended.set()
        self._thread.join(
            file_waits.LOOK
        )  # or the interpreter's exit could stop it while it holds a lock

    def follow(self, watch: Watch[RunReport]) -> None:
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
