"""Ending an epoch whose solver has stopped advancing, though every worker still answers.

A worker that waits for a slow peer can't tell that it isn't waiting for a stuck one. So each judges
only whether it is working itself, and the pulses spread the time at which any worker last was.
"""

import threading
from contextlib import suppress
from pathlib import Path

from nearhit.clock import awake
from nearhit.jobs.records import Progress
from nearhit.state.offload.transfers import waits_for_disk
from nearhit.team.mesh import Mesh
from nearhit.waits import NOTHING, Wait, by_thread, threads_by_id

IDLE_SECONDS = 60.0
"""The longest time in which no worker may be working."""
IDLE_WHILE_WRITING = 900.0
"""The same after the last iteration, when most waits are for the command and the registry."""
LONGEST_ITERATION = 600.0
_OF_THE_SLOWEST = 50
"""Threads that spin look like work. So an iteration may last `LONGEST_ITERATION`, or so many times
as long as the slowest before it, whichever is more."""
_WORK_TICKS = 200
"""Hundredths of a second of processor time that show work. A minute of short naps takes less."""
_STARVED_LOOKS = 5
"""A thread that wants a core so many times running is working, however little it gets."""
_BOUNDED = Wait.SCAN | Wait.VOLUME | Wait.REGISTRY | Wait.PEER
"""These waits have their own limits."""


class Standstill:
    """One worker's watch for one epoch. Call `look` about once a second."""

    def __init__(self, mesh: Mesh, progress: Progress) -> None:
        self._mesh, self._progress = mesh, progress
        self._ticks: dict[int, int] = {}
        self._worked = self._sent = self._running = 0
        self._looked = awake()
        self._iteration, self._lasted, self._slowest = -1, 0.0, 0.0

    def look(self) -> None:
        mesh, state, now = self._mesh, self._progress.state, awake()
        passed, self._looked = now - self._looked, now
        waiting = state in ("saving", "suspended") or self._waits_for_others()
        advanced = self._time_iteration(0.0 if waiting else passed)
        if self._is_working() or waiting or advanced:
            mesh.silence.worked_at = now
        idle = now - mesh.silence.worked_at
        if idle > (IDLE_WHILE_WRITING if state in ("writing", "finishing") else IDLE_SECONDS):
            mesh.end(f"the solver stopped advancing: no worker did any work for {idle:.0f} s")
        elif self._slowest and self._lasted > max(
            LONGEST_ITERATION, _OF_THE_SLOWEST * self._slowest
        ):
            mesh.end(f"the solver stopped advancing: an iteration took over {self._lasted:.0f} s")

    def _time_iteration(self, passed: float) -> bool:
        """Whether one has ended. Only the leader times them, as it knows when it waits to save."""
        progress = self._progress
        if self._mesh.rank or progress.state != "solving":
            self._iteration, self._lasted = progress.iteration, 0.0
            return False
        self._lasted += passed
        if progress.iteration == self._iteration:
            return False
        self._slowest = max(self._slowest, self._lasted)
        self._iteration, self._lasted = progress.iteration, 0.0
        return True

    def _is_working(self) -> bool:
        before, self._ticks, states = self._ticks, {}, set()
        for number, thread in threads_by_id().items():
            with suppress(OSError):
                if _solves(thread):
                    stat = Path(f"/proc/self/task/{number}/stat").read_bytes()
                    fields = stat.rpartition(b")")[2].split()
                    states.add(b"D" if waits_for_disk(number, fields[0].decode()) else fields[0])
                    self._ticks[number] = int(fields[11]) + int(fields[12])
                    self._worked += self._ticks[number] - before.get(number, 0)
        sent, self._sent = self._sent, self._mesh.bytes_sent
        self._running = self._running + 1 if b"R" in states else 0
        working = b"D" in states or sent != self._sent or self._running >= _STARVED_LOOKS
        if working := working or self._worked >= _WORK_TICKS:
            self._worked = 0
        return working

    def _waits_for_others(self) -> bool:
        waiting, solving = by_thread(), filter(_solves, threading.enumerate())
        return any(waiting.get(thread.ident or 0, NOTHING) & _BOUNDED for thread in solving)


def _solves(thread: threading.Thread) -> bool:
    """Daemon threads don't: they watch and report, whatever the solver does."""
    return not thread.daemon and thread is not threading.current_thread()
