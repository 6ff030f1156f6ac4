"""A node's memory and disk, measured from outside.

Memory is the resident sizes of the node's processes, with shared pages counted in each, plus
whatever else the page cache holds of the files in its data folder.
"""

import ctypes
import os
from contextlib import suppress
from pathlib import Path

import psutil

CACHESTAT = 451  # Linux 6.5
libc = ctypes.CDLL(None, use_errno=True)


def cached_bytes(path):
    span, counts = (ctypes.c_uint64 * 2)(), (ctypes.c_uint64 * 5)()
    with open(path, "rb") as file:
        if libc.syscall(CACHESTAT, file.fileno(), span, counts, 0):
            raise SystemExit(f"cachestat: {os.strerror(ctypes.get_errno())}")
    return counts[0] * os.sysconf("SC_PAGE_SIZE")


class Meter:
    """The peak memory and disk of any node, sampled from outside."""

    def __init__(self, cluster):
        nodes = [member for member in cluster.members() if not member.cache_only]
        self._nodes = [(psutil.Process(node.pids.agent), Path(node.data_dir)) for node in nodes]
        self._children = {}
        self._calls = 0
        self.memory = self.disk = 0
        self.read, self.written = {}, {}

    def __call__(self):
        self._calls += 1
        for agent, folder in self._nodes:
            with suppress(psutil.Error, OSError):  # something ended while it was looked at
                if self._calls % 50 == 1:
                    self._children[agent] = agent.children(recursive=True)
                if self._calls % 2:
                    self._sample([agent, *self._children[agent]], folder)

    def _sample(self, processes, folder):
        files, memory = list(folder.glob("state/*/*")), 0
        scratch = {}
        for process in processes:
            if process is not processes[0]:  # the agent's count takes in its ended children's
                moved = process.io_counters()
                self.read[process.pid] = moved.read_bytes
                self.written[process.pid] = moved.write_bytes
            for link in Path(f"/proc/{process.pid}/fd").iterdir():
                if (target := os.readlink(link)).startswith(str(folder / "scratch")):
                    scratch[target] = link
            memory += process.memory_info().rss
        files += scratch.values()
        self.memory = max(self.memory, memory + self._unmapped(processes, files))
        self.disk = max(self.disk, sum(file.stat().st_size for file in files))

    def _unmapped(self, processes, files):
        """Cached pages, less the huge ones that a process maps and has been charged for."""
        mapped = 0
        for process in processes if files else ():
            for line in Path(f"/proc/{process.pid}/smaps_rollup").read_text().splitlines():
                mapped += int(line.split()[1]) << 10 if line.startswith("FilePmdMapped") else 0
        return max(sum(map(cached_bytes, files)) - mapped, 0)
