"""A lane: a process that does what the `recon` command does, for one scan after another.

A scan that crashes a library, or whose disk stalls, therefore takes no other with it. The batch
starts it as `python -m nearhit.recon.batch.lane PARENT`, and talks to it over its standard streams.
"""

import gc
import os
import select
import signal
import sys
import threading
import time
import traceback
from contextlib import suppress
from pathlib import Path

import msgspec

from nearhit.cluster import limits
from nearhit.cluster.agent import children
from nearhit.cluster.handle import Cluster
from nearhit.errors import NearhitError, refusing_other_encodings
from nearhit.jobs.client import background_call
from nearhit.jobs.client.stopping import Suspended
from nearhit.jobs.records import Progress
from nearhit.libc import trim_heaps
from nearhit.questions import OpenQuestions
from nearhit.recon import api
from nearhit.recon.batch import finished
from nearhit.recon.batch.messages import Ended, FromLane, Outcome, Ready, Running, Task
from nearhit.recon.batch.room import room_for
from nearhit.recon.command.caller import Caller
from nearhit.recon.command.finding import Found
from nearhit.recon.job.modes import check_modes
from nearhit.recon.job.run_report import DoubtfulVolume, RunReport


class _Batch:
    """The lane's link to its parent."""

    def __init__(self) -> None:
        self._answers, self._sending = os.fdopen(os.dup(1), "wb"), threading.Lock()
        os.dup2(2, 1)

    def tell(self, message: FromLane) -> None:
        with self._sending:
            self._answers.write(msgspec.json.encode(message) + b"\n")
            self._answers.flush()

    def listen(self) -> bytes:
        while not select.select([sys.stdin], [], [], 0.1)[0]:
            pass  # a thread can be told to end only while it runs Python
        return sys.stdin.buffer.readline()


def _reconstruct(task: Task, batch: _Batch) -> Outcome:
    source, options, began, has_turn = task.source, task.options, time.monotonic(), False

    def watch(progress: Progress) -> None:
        batch.tell(Running(progress))

    def await_turn(cluster: Cluster, found: Found) -> bool:
        nonlocal has_turn
        finished.note_request(options, found.job, found.spec.identity)
        if has_turn or found.report:
            return False
        batch.tell(Ready(room_for(cluster, found.spec, options)))
        if not batch.listen():
            raise NearhitError("the batch has ended")
        return (has_turn := True)

    def report_place(report: RunReport) -> Path:
        return finished.report_file(report.volumes, options).claim()

    check_modes(msgspec.structs.asdict(source) | msgspec.structs.asdict(options))
    if earlier := background_call.run(lambda _: finished.earlier_outcome(source, options), watch):
        return earlier
    caller = Caller(began, await_turn, report_place, task.present)
    report = api.run(source, options, watch, caller, background_call.run)
    if not report:
        return Outcome(source.path, "helped")
    if report.doubts:
        return Outcome(source.path, "doubtful", report.volumes, str(DoubtfulVolume(report)), report)
    return Outcome(source.path, "done", report.volumes, report=report)


def _ending(task: Task, batch: _Batch) -> Ended:
    scan = task.source.path
    try:
        with limits.heeding(), refusing_other_encodings():
            return Ended(_reconstruct(task, batch))
    except DoubtfulVolume as doubt:
        return Ended(Outcome(scan, "doubtful", doubt.report.volumes, str(doubt), doubt.report))
    except Suspended as stop:
        return Ended(Outcome(scan, "stopped", problem=str(stop)))
    except OpenQuestions as stop:
        return Ended(Outcome(scan, "failed", problem=str(stop), questions=stop.questions))
    except NearhitError as error:
        is_stuck = isinstance(error, background_call.DiskStalled)
        return Ended(Outcome(scan, "failed", problem=str(error)), is_last=is_stuck)
    except Exception as error:
        traceback.print_exc()
        return Ended(Outcome(scan, "failed", problem=ascii(error)), is_last=True)


def main() -> None:
    children.die_with(int(sys.argv[1]))
    children.name_process("lane")
    batch = _Batch()
    with suppress(KeyboardInterrupt, BrokenPipeError):
        signal.signal(signal.SIGINT, signal.default_int_handler)
        signal.pthread_sigmask(signal.SIG_SETMASK, ())  # they were held during the imports
        while line := batch.listen():
            batch.tell(ended := _ending(msgspec.json.decode(line, type=Task), batch))
            if ended.is_last:
                break
            gc.collect()  # an idle lane should hold no frames
            trim_heaps()
    os._exit(0)  # a thread may have been left waiting for a disk


if __name__ == "__main__":
    main()
