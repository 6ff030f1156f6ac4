"""`nearhit info`: what was found in a scan's files."""

import json
from typing import Annotated

import typer

from nearhit.cli.options.scan import with_scan_options
from nearhit.scans.source import ScanSource


@with_scan_options
def info(
    source: ScanSource,
    as_json: Annotated[bool, typer.Option("--json", help="Print JSON, with every angle.")] = False,
) -> None:
    """Show what a scan holds, as `recon` would read it with the same options."""
    from nearhit.checks.summary import describe, summarise
    from nearhit.recon.job.synthetic import open_any

    with open_any(source) as scan:
        summary = summarise(scan)
    print(json.dumps(summary) if as_json else describe(summary))
