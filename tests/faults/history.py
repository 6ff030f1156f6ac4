"""A history: a folder with one file of JSON lines for each process that took part.

A line is written with one system call, so it survives its process being killed. Every event has
`kind`, `t` (the wall clock), `host`, `node`, `role` and `pid`.
"""

import json
import os
import time
from pathlib import Path
from types import SimpleNamespace
from typing import NamedTuple

FOLDER = "FAULTS_HISTORY"
NODE = "FAULTS_NODE"
_TIMES = "t", "began", "done"


class Violation(NamedTuple):
    rule: str
    evidence: str


def role():
    """`agent`, `worker` or `cache` for a node's processes, and otherwise `client`."""
    name = Path("/proc/self/comm").read_text().strip()
    return name.removeprefix("nearhit-") if name.startswith("nearhit-") else "client"


def node():
    return os.environ.get(NODE) or os.environ.get("NEARHIT_NODE", "")


class Writer:
    """Safe across threads and forks."""

    def __init__(self, folder):
        self._folder = Path(folder)
        self._folder.mkdir(parents=True, exist_ok=True)
        self._pid = None

    def __call__(self, kind, **details):
        if self._pid != (pid := os.getpid()):
            host = os.environ.get("NEARHIT_MACHINE") or os.uname().nodename
            self._who = {"host": host, "node": node(), "role": role(), "pid": pid}
            path = self._folder / f"{self._who['node']}-{pid}-{os.urandom(4).hex()}.jsonl"
            self._file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
            self._pid = pid
        event = {"kind": kind, "t": time.time(), **self._who, **details}
        os.write(self._file, json.dumps(event, separators=(",", ":")).encode() + b"\n")


class Reader:
    """Follows a history as it grows. Files may lie in subfolders, one for each machine.

    Machines may share a name, so a subfolder's is added to it. Where a machine's clock has been
    measured (`clocks.py`), its times are given by the reference clock.
    """

    def __init__(self, folder):
        self._folder = Path(folder)
        self._read = {}
        self._events = {}
        self._clocks = {}

    def refresh(self):
        for path in self._folder.rglob("*.jsonl"):
            done = self._read.get(path, 0)
            if path.stat().st_size == done:
                continue
            with path.open("rb") as file:
                file.seek(done)
                lines = file.read().split(b"\n")[:-1]
            self._read[path] = done + sum(len(line) + 1 for line in lines)
            for line in lines:
                event = SimpleNamespace(**json.loads(line))
                event.machine = str(path.parent.relative_to(self._folder))
                if event.machine != ".":
                    event.host = f"{event.machine}/{event.host}"
                if event.kind == "clock":
                    self._clocks.setdefault(event.host, []).append(event)
                self._events.setdefault(event.kind, []).append(event)
        return self

    def of(self, *kinds):
        """The events of these kinds, in order of time."""
        events = (e for kind in kinds for e in self._events.get(kind, ()))
        return sorted(map(self._corrected, events) if self._clocks else events, key=lambda e: e.t)

    @property
    def skew(self):
        """The most by which the corrected times of two machines that save may still differ."""
        saving = {event.host for event in self._events.get("fsync", ())}
        errors = [self._offset(host)[1] for host in saving & self._clocks.keys()]
        return sum(sorted(errors)[-2:])

    def unmeasured(self):
        """The machines that save by a clock of their own, which nobody has measured."""
        saving = {(event.machine, event.host) for event in self._events.get("fsync", ())}
        if len({machine for machine, _ in saving}) < 2:
            return []
        return sorted({host for _, host in saving} - self._clocks.keys())

    def _offset(self, host):
        """The middle and half the width of the range of all measurements, so drift is covered."""
        low = min(event.ahead - event.error for event in self._clocks[host])
        high = max(event.ahead + event.error for event in self._clocks[host])
        return (low + high) / 2, (high - low) / 2

    def _corrected(self, event):
        if event.host not in self._clocks:
            return event
        ahead, fields = self._offset(event.host)[0], vars(event)
        return SimpleNamespace(**fields | {n: fields[n] - ahead for n in _TIMES if n in fields})
