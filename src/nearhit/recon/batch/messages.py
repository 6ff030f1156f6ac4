"""What a batch and its lanes tell each other, as lines of JSON."""

from typing import Literal

import msgspec

from nearhit.jobs.records import Progress
from nearhit.questions import Question
from nearhit.recon.job.options import Options
from nearhit.recon.job.run_report import RunReport
from nearhit.scans.source import ScanSource
from nearhit.scans.volumes.spec import Present

State = Literal["done", "skipped", "doubtful", "failed", "stopped", "not begun", "helped"]


class Task(msgspec.Struct):
    """One scan for a lane."""

    source: ScanSource
    options: Options
    present: dict[str, Present] = {}
    """What `--overwrite` was given for, by output."""


class Ready(msgspec.Struct, tag=True):
    """The scan has been screened. The lane waits for an empty line before it submits the job."""

    room: int
    """How many jobs of this size may run at once. With 0, no other scan may even be prepared."""


class Running(msgspec.Struct, tag=True):
    progress: Progress


class Outcome(msgspec.Struct):
    """What became of one scan of a batch."""

    scan: str
    state: State
    """`skipped` means that an earlier run has made the volumes. Under `srun` or `mpirun`, `helped`
    means that another task led the job, and only that one knows how it went."""
    volumes: list[str] = msgspec.field(default_factory=list)
    problem: str = ""
    """The error, or the reason for a doubt."""
    report: RunReport | None = None
    questions: tuple[Question, ...] = ()
    """Those that the scan has failed for, as in `OpenQuestions`."""

    @property
    def ok(self) -> bool:
        """Whether the volumes are there, and no check doubts them."""
        return self.state in ("done", "skipped")


class Ended(msgspec.Struct, tag=True):
    outcome: Outcome
    is_last: bool = False
    """Whether the lane is unfit for another scan, and exits."""


FromLane = Ready | Running | Ended
