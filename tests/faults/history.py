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
    """Follows a history as it grows. Files may lie in subfolders, one for each machine."""

    def __init__(self, folder):
        self._folder = Path(folder)
        self._read = {}
        self._events = {}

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
                self._events.setdefault(event.kind, []).append(event)
        return self

    def of(self, *kinds):
        """The events of these kinds, in order of time."""
        return sorted((e for kind in kinds for e in self._events.get(kind, ())), key=lambda e: e.t)
