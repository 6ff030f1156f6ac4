"""Refusing a `--report` that can't be written, before any work is done."""

from pathlib import Path

from nearhit import outputs
from nearhit.errors import NearhitError
from nearhit.recon.job.options import Options
from nearhit.scans.source import ScanSource


def check_report(source: ScanSource, options: Options) -> None:
    if options.report:
        path, others = Path(options.report), [*source.files, *map(str, options.outputs)]
        if path.resolve() in [Path(other).resolve() for other in others]:
            raise NearhitError(f"--report {path} would replace the scan or the volume")
        outputs.check(path, "report", "--report")
