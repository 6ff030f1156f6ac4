"""The file in which `--align` leaves the shifts that it found."""

from contextlib import suppress
from pathlib import Path

import msgspec
import numpy as np

from nearhit import outputs
from nearhit.checks.instrument import as_listed
from nearhit.checks.outline import is_wide_and_level
from nearhit.recon.command.companions import Companion
from nearhit.recon.job.options import Options
from nearhit.recon.job.run_report import RunReport
from nearhit.recon.job.spec import JobSpec
from nearhit.scans.read.shift_text import shifts_text
from nearhit.scans.source import ScanSource

_VOLUMES = b"# nearhit: for the volumes "
"""Begins the last line, which goes on with their names in JSON."""


def check_place(source: ScanSource, options: Options) -> None:
    if options.align:
        path = _file_of([*map(str, options.outputs)], source, options).path()
        outputs.check(path, "list of shifts", "--out")


def restore(
    volumes: list[str], report: RunReport | None, source: ScanSource, options: Options
) -> bool:
    """Write a finished job's file again if it has gone. False if the report has gone too."""
    if not options.align or (file := _file_of(volumes, source, options)).path().exists():
        return True
    if report and report.shifts:
        _write(file, np.array(report.shifts))
    return report is not None


def _file_of(volumes: list[str], source: ScanSource, options: Options) -> Companion:
    return Companion(options, volumes, ".shifts.txt", _volumes_in, source.shifts_file)


def _volumes_in(path: Path) -> list[str] | None:
    with suppress(OSError, ValueError, msgspec.DecodeError):
        return msgspec.json.decode(path.read_bytes().partition(_VOLUMES)[2], type=list[str])
    return None


def _write(file: Companion, table: np.ndarray) -> Path:
    content = shifts_text(table).encode() + _VOLUMES + msgspec.json.encode(file.volumes) + b"\n"
    outputs.write(path := file.claim(), content, "list of shifts", "--out")
    return path


def deliver(report: RunReport, spec: JobSpec, options: Options) -> None:
    """Put the report's shifts into the form that `--shifts-file` reads, and save found ones."""
    if not report.shifts:
        return
    table = as_listed(spec.source, spec.flips, np.array(report.shifts))
    report.shifts = list(map(tuple, table.tolist()))
    if options.align:
        path = _write(_file_of(report.volumes, spec.source, options), table)
        size = f"by {np.sqrt(np.mean(table**2)):.2f} pixels, and at most {np.abs(table).max():.1f}"
        found = f"the views had moved {size}" if table.any() else "the views had not moved"
        report.notices.append(f"{found}; their shifts are in {path}")
        if table.any() and is_wide_and_level(spec.survey, spec.problem.geometry):
            report.notices.append(
                "views of a wide sample with so little tilt hardly check one another, so slow "
                "wobble and drift may remain"
            )
