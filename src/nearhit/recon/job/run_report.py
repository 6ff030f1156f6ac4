"""The figures of a run: the content of `RUN.json`."""

# ruff: noqa: RUF012 (msgspec copies an empty default for each instance)

from contextlib import suppress
from pathlib import Path

import msgspec

from nearhit.engine.tally import Tally
from nearhit.errors import NearhitError
from nearhit.jobs.team import Recovery
from nearhit.scans.corrections import LeftOut


class RunReport(Tally):
    """Everything that is reported of a finished job."""

    job: str = ""
    scan: str = ""
    volumes: list[str] = []
    doubts: dict[str, str] = {}
    """Those of the volumes that a check doubts, each with the reason."""
    seconds: float = 0.0
    """From the start of the command that collected the result to the finished volume."""
    iterations: int = 0
    misfit: float | None = None
    """An estimate of |projection of the volume - data| / |data| (first TV weight)."""
    misfits: list[tuple[float, float]] = []
    """Each TV weight, and its volume's misfit."""
    noise_misfit: float | None = None
    """The misfit that the scan's noise alone would give."""
    residuals: list[tuple[float, float]] = []
    """Each solved view's angle in degrees, and an estimate of its RMS residual (first weight)."""
    saved: list[int] = []
    resumed_from: list[int] = []
    recoveries: list[Recovery] = []
    save_seconds: list[float] = []
    """From start to commit, for the saves of the last epoch."""
    nodes: int = 0
    device: str = "cpu"
    """On which the last epoch solved."""
    cache: bool = True
    parameters: dict[str, object] = {}
    phases: dict[str, float] = {}
    """The command's seconds before the job starts, then the leader's in the last epoch."""
    peak_memory: int = 0
    """The largest resident size of any worker, in bytes."""
    bytes_sent: int = 0
    """Sent between workers in the last epoch, saves excluded."""
    shifts: list[tuple[float, float]] = []
    """Each chosen projection's shift that was undone, as `--shifts-file` lists them."""
    left_out: list[LeftOut] = []
    """The projections, flats and darks that were not used. `notices` lists every mend in words."""
    notices: list[str] = []

    def raise_doubts(self) -> None:
        if self.doubts:
            raise DoubtfulVolume(self)


class DoubtfulVolume(NearhitError):
    """The job has finished, but a check doubts a volume. That was written under another name.

    `path` is where it lies, and `report` has the run's figures. Of a sweep or of parts on the
    nodes, `report.doubts` lists every such file.
    """

    def __init__(self, report: RunReport) -> None:
        super().__init__(report)
        self.report, self.path = report, next(iter(report.doubts))

    def __str__(self) -> str:
        by_reason: dict[str, list[str]] = {}
        for path, reason in self.report.doubts.items():
            by_reason.setdefault(reason, []).append(path)
        return "\n".join(
            f"the volume is doubtful, so it was written as {first}"
            + (f" and {len(others)} more" if others else "")
            + f": {reason}"
            for reason, (first, *others) in by_reason.items()
        )


def report_in(path: Path) -> RunReport | None:
    with suppress(OSError, ValueError, msgspec.DecodeError):
        return msgspec.json.decode(path.read_bytes(), type=RunReport) if path.is_file() else None
    return None
