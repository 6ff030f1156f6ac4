"""Keeps one worker running for each active job."""

import fcntl
import hashlib
import logging
import os
import pkgutil
import re
import signal
import time
from collections.abc import Callable, Set
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import BinaryIO

import msgspec

from nearhit.cluster.agent import children
from nearhit.cluster.handle import NODE_VARIABLE
from nearhit.cluster.jobs import Assignment, Invitation
from nearhit.cluster.membership.control import WorkerHealth
from nearhit.cluster.options import NodeOptions
from nearhit.libc import trim_heaps

NICENESS = 10  # below agents and cache processes, whose answers have deadlines
KEPT_LOGS = 40
"""How many logs of workers whose jobs are no longer active stay on a node."""
_PIPE_BYTES = 1 << 20
_PROGRAM = "NEARHIT_WORKER_PROGRAM"
_log = logging.getLogger(__name__)


@dataclass
class _Worker:
    child: children.Child
    stdin: BinaryIO
    log: Path


@dataclass
class _Job:
    worker: _Worker | None = None
    since: float = 0.0
    last_exit: int | None = None
    log: str = ""
    backoff: children.Backoff = field(default_factory=children.Backoff)


class Workers:
    """A node's worker processes, one for each active job.

    An idle node holds one in standby, so that a job does not wait for its imports. Only `health`
    and `is_runnable` may be called from other threads than the main one.
    """

    def __init__(self, options: NodeOptions, assignment: Callable[[str], Assignment]) -> None:
        self.restarts = 0
        self._options = options
        self._assignment = assignment
        self._jobs: dict[str, _Job] = {}
        self._ending: list[children.Child] = []
        self._standby: _Worker | None = None

    def stand_by(self, *, fork: bool = False) -> None:
        """`fork` is for a process that has the worker's modules loaded, and no threads."""
        self._standby = self._start(fork=fork)

    def tend(self, active: Set[str]) -> float:
        """Start, reap and end workers. Returns when it next needs to be called."""
        ended = self._jobs.keys() - active
        for name in ended:
            if worker := self._jobs.pop(name).worker:
                worker.child.signal(signal.SIGKILL)
                self._ending.append(worker.child)
        self._ending = [child for child in self._ending if child.poll() is None]
        for name in sorted(active):
            self._tend_job(name, self._jobs.setdefault(name, _Job()))
        if ended:
            logs = Path(self._options.data_dir, "logs")
            _delete_old_logs(logs, {_log_name(name) for name in active})
            trim_heaps()
        if not active and self._standby is None:
            self.stand_by()
        elif self._standby:
            self._standby.child.poll()
        dues = [job.backoff.due for job in self._jobs.values() if job.worker is None]
        return min(dues, default=float("inf"))

    def invite(self, invitation: Invitation) -> None:
        """Pass it to the worker that stands by, unless the node has work."""
        if self._standby and not self._jobs:
            with suppress(BrokenPipeError):
                os.write(self._standby.stdin.fileno(), msgspec.json.encode(invitation) + b"\n")

    def health(self) -> dict[str, WorkerHealth]:
        return {
            name: WorkerHealth(
                worker.child.pid if (worker := job.worker) else None,
                job.backoff.crashes,
                job.last_exit,
                job.log,
            )
            for name, job in list(self._jobs.items())
        }

    def is_runnable(self, name: str) -> bool:
        """Whether a thread of the job's worker has a core or is waiting for one.

        That tells a starved worker from one that is stopped, deadlocked or waiting for a device.
        """
        job = self._jobs.get(name)
        if not (job and (worker := job.worker)):
            return False
        threads = f"/proc/{worker.child.pid}/task"
        with suppress(OSError):
            return any(_state(Path(threads, thread)) == b"R" for thread in os.listdir(threads))
        return False

    def is_paused(self, name: str) -> bool:
        worker = job.worker if (job := self._jobs.get(name)) else None
        return bool(worker and _state(Path(f"/proc/{worker.child.pid}")) == b"T")

    def processes(self) -> list[children.Child]:
        workers = [self._standby, *(job.worker for job in self._jobs.values())]
        return [*self._ending, *(worker.child for worker in workers if worker)]

    def _tend_job(self, name: str, job: _Job) -> None:
        if job.worker and (code := job.worker.child.poll()) is not None:
            if code:  # or it has finished the job, which this agent has yet to hear
                _log.warning("the worker of job %s ended with code %d; see %s", name, code, job.log)
                self.restarts += 1
            job.worker, job.last_exit = None, code
            job.backoff.died(job.since)
        if job.worker is None and time.monotonic() >= job.backoff.due:
            worker, self._standby = self._standby, None
            if worker is None or worker.child.poll() is not None:
                worker = self._start()
            job.worker, job.since = worker, time.monotonic()
            job.log = str(_name_log(worker.log, name))
            with suppress(BrokenPipeError), worker.stdin:  # a death shows at the next call
                worker.stdin.write(msgspec.json.encode(self._assignment(name)) + b"\n")

    def _start(self, *, fork: bool = False) -> _Worker:
        log = Path(self._options.data_dir, "logs", "standby.log")
        try:
            output = os.open(log, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o666)
        except OSError:  # a full disk must not stop the solve
            output = os.dup(2)
        read_end, write_end = os.pipe()
        with suppress(OSError):  # so that writing an assignment never waits for the worker
            fcntl.fcntl(write_end, fcntl.F_SETPIPE_SZ, _PIPE_BYTES)
        descriptors = (read_end, output, output)
        environment = {NODE_VARIABLE: self._options.name, _PROGRAM: self._options.programs.worker}

        def become_worker() -> None:
            children.leave_signals_to_parent()
            for place, descriptor in enumerate(descriptors):
                os.dup2(descriptor, place)
            os.environ.update(environment)
            work()

        try:
            if fork:
                child = children.fork(become_worker)
            else:
                child = children.spawn(f"{__name__}:work", descriptors, environment)
        finally:
            os.close(read_end)
            os.close(output)
        return _Worker(child, open(write_end, "wb"), log)


def work() -> None:
    """The start of a worker process."""
    os.nice(NICENESS)
    children.name_process("worker")
    pkgutil.resolve_name(os.environ.pop(_PROGRAM))()


def _state(thread: Path) -> bytes:
    """The kernel's letter for a thread's state, or nothing if the thread has ended."""
    with suppress(OSError):
        return (thread / "stat").read_bytes().rpartition(b") ")[2][:1]
    return b""


def _log_name(job: str) -> str:
    plain = job if re.fullmatch(r"[\w.-]{1,100}", job) else hashlib.sha256(job.encode()).hexdigest()
    return f"worker-{plain}.log"


def _delete_old_logs(folder: Path, in_use: Set[str]) -> None:
    with suppress(OSError):
        logs = folder.glob("worker-*.log")
        old = [log for log in logs if log.name.replace(".previous.log", ".log") not in in_use]
        for log in sorted(old, key=lambda log: log.stat().st_mtime)[:-KEPT_LOGS]:
            log.unlink()


def _name_log(log: Path, job: str) -> Path:
    """Rename a worker's log after its job, keeping the one before it."""
    named = log.with_name(_log_name(job))
    with suppress(OSError):
        named.replace(named.with_suffix(".previous.log"))
    with suppress(OSError):
        log.replace(named)
        os.utime(named)  # or a log that stood by for long, and stays empty, would count as old
    return named
