"""A worker that has the solver imported, and helps to read scans until it is given a job."""

import sys
from functools import partial
from importlib import import_module

import msgspec

from nearhit.cluster.jobs import Assignment, Invitation
from nearhit.jobs.kinds import Job
from nearhit.jobs.worker import main as worker
from nearhit.recon.job.held_frames import HeldFrames
from nearhit.recon.worker.early_reading import EarlyReading
from nearhit.recon.worker.kind import Reconstruction

for _name in ("nearhit.recon.worker.epoch", "nearhit.scans.opening", "numpy.fft", "numpy.ma"):
    import_module(_name)  # while the worker stands by, and not once a job is waiting


def _frames_for(early: EarlyReading | None, job: Job) -> HeldFrames:
    if early and isinstance(job, Reconstruction) and early.hand_to(job.spec):
        return early.frames
    if early:
        _end_reading(early)
    return HeldFrames()


def _end_reading(early: EarlyReading) -> None:
    if not early.end():
        worker.start_afresh("a scan that this worker was helping to screen does not answer")


def _stand_by() -> None:
    early = None
    for line in sys.stdin:
        asked = msgspec.json.decode(line, type=Assignment | Invitation)
        if isinstance(asked, Assignment):
            return worker.serve(asked, partial(_frames_for, early))
        if early:
            _end_reading(early)
        early = EarlyReading(asked)


def main() -> None:
    worker.run(_stand_by)


if __name__ == "__main__":
    main()
