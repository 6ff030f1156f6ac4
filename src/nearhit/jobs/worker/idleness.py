"""How much of a node's core time goes unused."""

import time

import psutil


class Idleness:
    """Counts from when it is made."""

    def __init__(self, cores: int) -> None:
        self._cores = cores
        self._began = self._now()

    def seconds(self) -> tuple[float, float]:
        """The unused and the whole core time. What other programs have used is not unused."""
        wall, own, idle = (now - then for now, then in zip(self._now(), self._began, strict=True))
        whole = wall * self._cores
        return max(min(whole - own, idle), 0.0), whole

    def _now(self) -> tuple[float, float, float]:
        idle = (times := psutil.cpu_times()).idle + times.iowait
        return time.monotonic(), time.process_time(), idle
