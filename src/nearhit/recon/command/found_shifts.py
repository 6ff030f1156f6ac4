"""The file in which `--align` leaves the shifts that it found."""

from pathlib import Path

import numpy as np

from nearhit import outputs
from nearhit.checks.instrument import as_listed
from nearhit.recon.job.options import Options
from nearhit.recon.job.run_report import RunReport
from nearhit.recon.job.spec import JobSpec
from nearhit.scans.read.shift_text import shifts_text


def _path(options: Options) -> Path:
    return options.outputs[0].with_name(f"{Path(options.out).stem}.shifts.txt")


def check_place(options: Options) -> None:
    if options.align:
        outputs.check(_path(options), "list of shifts", "--out")


def restore(report: RunReport | None, options: Options) -> bool:
    """Write a finished job's file again if it has gone. False if the report has gone too."""
    if not options.align or _path(options).exists():
        return True
    if report and report.shifts:
        _write(options, np.array(report.shifts))
    return report is not None


def _write(options: Options, table: np.ndarray) -> None:
    outputs.write(_path(options), shifts_text(table).encode(), "list of shifts", "--out")


def deliver(report: RunReport, spec: JobSpec, options: Options) -> None:
    """Put the report's shifts into the form that `--shifts-file` reads, and save found ones."""
    if not report.shifts:
        return
    table = as_listed(spec.source, spec.flips, np.array(report.shifts))
    report.shifts = list(map(tuple, table.tolist()))
    if options.align:
        _write(options, table)
        size = f"by {np.sqrt(np.mean(table**2)):.2f} pixels, and at most {np.abs(table).max():.1f}"
        found = f"the views had moved {size}" if table.any() else "the views had not moved"
        report.notices.append(f"{found}; their shifts are in {_path(options)}")
        if table.any() and report.parameters.get("mean_density_estimated"):
            report.notices.append(
                "views of a wide sample with so little tilt hardly check one another, so slow "
                "wobble and drift may remain"
            )
