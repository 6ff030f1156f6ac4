"""Finds out where the time of a slow lookup went, for the recording client of the fault tests."""

import gc
import os
import resource
import threading
import time
from contextlib import suppress

from tests.faults import check_cache, load


class Machine:
    """Counters that tell apart the reasons for which this thread may not get on."""

    def __init__(self, processes: dict[str, int | None]) -> None:
        """`processes` are others on this machine, by name."""
        self._clocks = {name: ~pid << 3 | 2 for name, pid in processes.items() if pid}  # CPU time
        self._stat = os.open("/proc/stat", os.O_RDONLY)
        self._own = os.open(f"/proc/self/task/{threading.get_native_id()}/schedstat", os.O_RDONLY)
        self._collecting = 0.0
        gc.callbacks.append(self._time_collection)

    def read(self) -> dict[str, float]:
        """In milliseconds, but for the counts."""
        usage, own = resource.getrusage(resource.RUSAGE_THREAD), time.thread_time()
        seconds = {
            "working": own,
            "collecting garbage": self._collecting,
            "waiting for the core": int(os.pread(self._own, 100, 0).split()[1]) / 1e9,
            "stolen": int(os.pread(self._stat, 200, 0).split()[8]) / os.sysconf("SC_CLK_TCK"),
            "other threads": time.process_time() - own,
        }
        for name, clock in self._clocks.items():
            with suppress(OSError):  # it has been killed
                seconds[name] = time.clock_gettime(clock)
        counts = {"blocked": usage.ru_nvcsw, "page faults": usage.ru_minflt + usage.ru_majflt}
        return {name: 1e3 * value for name, value in seconds.items()} | counts

    def _time_collection(self, phase: str, _: object) -> None:
        self._collecting += time.perf_counter() * (1 if phase == "stop" else -1)


def explaining(machine: Machine, slow: list[dict]) -> type:
    """A recording client that adds the story of each call over the deadline to `slow`."""

    class Client(load.Client):
        def _lookup(self, *asked):
            before, call = machine.read(), super()._lookup(*asked)
            whole, _, until_first_look, after_last_look, answers = call
            if whole > check_cache.DEADLINE:
                story = {name: value - before[name] for name, value in machine.read().items()}
                story |= {"ms": whole / 1e3, "hit": any(y is not None for y in answers)}
                story |= {"before": until_first_look / 1e3, "after": after_last_look / 1e3}
                slow.append({name: round(value, 1) for name, value in story.items() if value})
                slow[-1] |= {"cause": cause(story), "time": round(time.time(), 3)}
            return call

    return Client


def cause(story: dict) -> str:
    """What took most of the call's time."""
    waiting, working = story["waiting for the core"], story["working"]
    rest = story["ms"] - waiting - working
    if working >= max(waiting, rest):
        if story["collecting garbage"] > working / 2:
            return "collecting garbage"
        return "stopped by the host" if story["stolen"] else "its own work, or page faults"
    if rest > waiting and not story["blocked"]:
        return "stopped by the host"
    others = {name: story.get(name, 0) for name in ("other threads", "cache process", "agent")}
    busiest = max(others, key=others.__getitem__)
    if rest > waiting:
        held = others["other threads"] > rest / 2
        return "waiting for the interpreter" if held else "waiting for the network"
    return f"the core ran {busiest if others[busiest] > waiting / 3 else 'another program'}"
