"""Handing a batch's scans to lanes, and giving each job its turn.

A small job leaves most of a large machine idle while it starts, reads and writes. So the next
scans are screened and their nodes started meanwhile, and small jobs overlap.
See journal/decisions/job/batch.md.
"""

import os
import selectors
import signal
import subprocess
from collections import deque
from collections.abc import Callable, Iterable
from contextlib import suppress

import msgspec

from nearhit.cluster.agent import children
from nearhit.cluster.launch.stop_signal import StopSignal
from nearhit.errors import NearhitError
from nearhit.jobs.records import Progress
from nearhit.recon.batch.messages import Ended, FromLane, Outcome, Ready, Running, Task

_MOST_AHEAD = 2
"""Scans that are prepared before their turn."""
_LOOK = 0.1
_ENDING_SECONDS = 60.0


class _Lane:
    """A running `lane` process, as its batch sees it."""

    task: Task
    room: int | None
    """None until the task's scan has been screened."""
    has_turn: bool

    def __init__(self) -> None:
        with children.signals_held():
            # In a session of its own it gets Ctrl-C only once: from the batch.
            self.process = subprocess.Popen(
                [*children.python("nearhit.recon.batch.lane"), str(os.getpid())],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                env={"OPENBLAS_NUM_THREADS": "1"} | os.environ,
                start_new_session=True,
            )
        self._unread = b""

    def fileno(self) -> int:
        assert self.process.stdout
        return self.process.stdout.fileno()

    def begin(self, task: Task) -> None:
        self.task, self.room, self.has_turn = task, None, False
        self._tell(msgspec.json.encode(task))

    def give_turn(self) -> None:
        self.has_turn = True
        self._tell(b"")

    def messages(self) -> list[FromLane]:
        """Once there is something to read. A lane that has died has failed its task."""
        if not (received := os.read(self.fileno(), 1 << 16)):
            code = self.process.wait()
            how = signal.strsignal(-code) if code < 0 else f"status {code}"
            problem = f"the process that ran this scan has died ({how})"
            return [Ended(Outcome(self.task.source.path, "failed", problem=problem), is_last=True)]
        *lines, self._unread = (self._unread + received).split(b"\n")
        return [msgspec.json.decode(line, type=FromLane) for line in lines]

    def stopped(self) -> Outcome:
        """The outcome of a task that a signal has ended."""
        if not self.has_turn:
            return Outcome(self.task.source.path, "not begun")
        problem = "run the command again to resume"
        if self.task.options.cluster:
            problem = "its job goes on in the cluster; run the command again to follow it"
        return Outcome(self.task.source.path, "stopped", problem=problem)

    def close(self) -> None:
        """Let the process end in order, but not take long."""
        try:
            with suppress(subprocess.TimeoutExpired):
                self.process.communicate(timeout=_ENDING_SECONDS)
        finally:
            self.process.kill()

    def _tell(self, line: bytes) -> None:
        assert self.process.stdin
        with suppress(BrokenPipeError):  # `messages` will say so
            self.process.stdin.write(line + b"\n")
            self.process.stdin.flush()


class Schedule:
    """Runs tasks in their order, at most `at_once` at a time, and tells `ended` of each outcome."""

    def __init__(
        self,
        tasks: Iterable[Task],
        at_once: int,
        progress: Callable[[str, Progress], None],
        ended: Callable[[Outcome], None],
    ) -> None:
        self._tasks, self._at_once = deque(tasks), at_once
        self._progress, self._ended = progress, ended
        self._busy: list[_Lane] = []
        self._idle: list[_Lane] = []
        self._room = 0
        self._signal, self._is_cut_short = StopSignal(), False

    def run(self) -> None:
        """After SIGTERM the jobs save, and it raises. Ctrl-C ends them as it does `recon`."""
        with self._signal.caught() as stop:
            try:
                while (self._tasks or self._busy) and not stop.received:
                    self._give_turns()
                    self._begin_tasks()
                    self._listen()
                if stop.received:
                    self._stop()
            finally:
                self._close()

    def _give_turns(self) -> None:
        most = self._at_once
        for count, lane in enumerate(self._busy, 1):
            if lane.room is None or count > max(most := min(most, lane.room), 1):
                return
            if not lane.has_turn:
                lane.give_turn()

    def _begin_tasks(self) -> None:
        rooms = (lane.room for lane in self._busy if lane.room is not None)
        self._room = min(rooms, default=self._room)
        ahead = min(self._room, self._at_once, _MOST_AHEAD)
        while self._tasks:
            if self._busy and sum(not lane.has_turn for lane in self._busy) >= ahead:
                return
            lane = self._idle.pop() if self._idle else _Lane()
            if lane.process.poll() is not None:
                lane.close()
                lane = _Lane()
            lane.begin(self._tasks.popleft())
            self._busy.append(lane)

    def _listen(self) -> None:
        with selectors.DefaultSelector() as selector:
            for lane in self._busy:
                selector.register(lane, selectors.EVENT_READ, lane)
            heard = [key.data for key, _ in selector.select(_LOOK)]
        for lane in heard:
            for message in lane.messages():
                match message:
                    case Running(progress):
                        self._progress(lane.task.source.path, progress)
                    case Ready(room):
                        lane.room = room
                    case Ended(outcome, is_last):
                        self._end_task(lane, outcome, is_last)

    def _end_task(self, lane: _Lane, outcome: Outcome, is_last: bool) -> None:
        self._busy.remove(lane)
        if is_last:
            lane.close()
        else:
            self._idle.append(lane)
        if self._signal.received and outcome.state == "failed" and (is_last or not lane.has_turn):
            outcome = lane.stopped()
        self._is_cut_short |= outcome.state in ("stopped", "not begun")
        self._ended(outcome)

    def _stop(self) -> None:
        for lane in self._busy:
            lane.process.terminate()
        while self._busy:
            self._listen()
        if self._tasks or self._is_cut_short:
            raise NearhitError("the batch was told to stop; run it again to go on")

    def _close(self) -> None:
        for lane in self._busy:
            lane.process.send_signal(signal.SIGINT)
        try:
            for lane in (*self._busy, *self._idle):
                lane.close()
        finally:  # after a second Ctrl-C
            for lane in (*self._busy, *self._idle):
                lane.process.kill()
            for lane in self._busy:
                self._ended(lane.stopped())
