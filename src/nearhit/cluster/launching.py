"""A launcher process, as seen by whoever started it."""

import os
import select
import signal
import subprocess
import threading
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO

import msgspec

from nearhit.cluster import children
from nearhit.cluster.options import Plan
from nearhit.errors import NearhitError

_START_TIMEOUT = 600.0  # the launcher gives up long before, unless it is stuck itself
_STOP_TIMEOUT = 60.0


class Launch:
    """The launcher and its nodes inherit `lock`, so it is held until the last of them has died."""

    def __init__(self, plan: Plan, lock: BinaryIO | None) -> None:
        self._log = Path(plan.cluster, "cluster.log")
        self._ready = False
        with open(self._log, "ab") as output:
            self._process = subprocess.Popen(
                children.python("nearhit.cluster.launcher"),
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=output,
                env=os.environ | children.ONE_BLAS_THREAD,
                pass_fds=[lock.fileno()] if lock else [],
                start_new_session=True,
            )
        self._tell(msgspec.json.encode(plan))

    def wait_until_ready(self) -> None:
        if self._ready:
            return
        answers = self._process.stdout
        assert answers
        answered = select.poll()
        answered.register(answers, select.POLLIN)
        try:
            if not answered.poll(_START_TIMEOUT * 1000) or not (line := answers.readline()):
                raise NearhitError(f"the nodes' launcher failed; see {self._log}")
            if error := msgspec.json.decode(line, type=str | None):
                raise NearhitError(f"{error} (the nodes' log is {self._log})")
        except BaseException:
            self.dismiss()
            raise
        self._ready = True

    def detach(self) -> None:
        """Let the nodes stay, and reap the launcher if it ends while this process lives."""
        threading.Thread(target=self._process.communicate, daemon=True).start()

    def dismiss(self) -> None:
        """End the nodes, and wait until they are gone."""
        if self._process.returncode is not None:
            return
        self._tell(b"")  # closing its input is not enough if a fork of this process holds that
        try:
            self._process.communicate(timeout=_STOP_TIMEOUT)
        except subprocess.TimeoutExpired:
            os.killpg(self._process.pid, signal.SIGKILL)

    def _tell(self, line: bytes) -> None:
        assert self._process.stdin
        with suppress(BrokenPipeError):
            self._process.stdin.write(line + b"\n")
            self._process.stdin.flush()
