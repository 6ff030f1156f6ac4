"""`nearhit batch`."""

import inspect
import sys
from contextlib import closing, suppress
from typing import Annotated, Any, Literal

import typer

from nearhit.cli.options.config import with_config
from nearhit.cli.options.scan import Command, extend, scan_options
from nearhit.cli.recon import as_keywords, recon
from nearhit.errors import NearhitError
from nearhit.recon.job.modes import check_modes
from nearhit.recon.job.options import AT_ONCE, ONE_SCAN_OPTIONS

_SCANS = "Data Exchange or NXtomo files, or TIFF folders."
_OVERWRITE = "Replace volumes that were made with other options, or from a scan that has changed."
_RESTART = "Delete the saved state of unfinished scans. With --overwrite, solve every scan again."


def with_options_of_recon(command: Command) -> Command:
    """Those that the command doesn't have itself. It gets none that is at its default."""
    left_out = {"source", *ONE_SCAN_OPTIONS, *inspect.signature(command).parameters}
    of_recon = inspect.signature(inspect.unwrap(recon)).parameters.values()
    added = [p.replace(kind=p.KEYWORD_ONLY) for p in of_recon if p.name not in left_out]
    added += scan_options()

    def run(**given: Any) -> None:
        at_default = {each.name for each in added if given[each.name] == each.default}
        command(**{name: value for name, value in given.items() if name not in at_default})

    return extend(command, run, added, hidden="options")


@with_config()
@with_options_of_recon
def batch(
    scans: Annotated[list[str], typer.Argument(metavar="SCAN", help=_SCANS)],
    out_dir: Annotated[
        str, typer.Option(metavar="DIR", help="The folder for each scan's volume and figures.")
    ],
    at_once: Annotated[
        int, typer.Option(metavar="N", help="The most scans to solve at a time, if they are small.")
    ] = AT_ONCE,
    overwrite: Annotated[bool, typer.Option("--overwrite", help=_OVERWRITE)] = False,
    restart: Annotated[bool, typer.Option("--restart", help=_RESTART)] = False,
    reconstruction_type: Annotated[
        Literal["full", "fbp"], typer.Option(help="fbp: a direct, filtered backprojection.")
    ] = "full",
    save_format: Annotated[
        Literal["h5", "tiff", "zarr"] | None,
        typer.Option(help="The volumes' format.", show_default="h5"),
    ] = None,
    work_dir: Annotated[
        str | None, typer.Option(help="Where each scan's work folder goes.", show_default="DIR")
    ] = None,
    **options: Any,
) -> None:
    """Reconstruct many scans with the same options. Run it again to do what is left."""
    from nearhit.cli.batch_display import BatchDisplay, table
    from nearhit.cli.lossy import lossy
    from nearhit.recon.batch.api import Batch

    options |= {"overwrite": overwrite, "restart": restart, "work_dir": work_dir}
    options |= {"reconstruction_type": reconstruction_type, "save_format": save_format}
    work = Batch(scans, out_dir, at_once, **as_keywords(options))
    with suppress(NearhitError):  # a refusal concerns that scan alone
        for notice in check_modes(options | {"path": scans[0]}):
            print(f"note: {notice}", file=sys.stderr)
    try:
        with closing(BatchDisplay(work.names)) as display:
            work.run(display.show_progress, display.show_outcome)
    finally:
        states = {each.state for each in work.outcomes}
        if leads := "done" in states or "helped" not in states:  # among a launcher's tasks
            print(table(work.outcomes, work.folder), file=lossy(sys.stdout), flush=True)
    if leads and (lacking := sum(not each.ok for each in work.outcomes)):
        raise NearhitError(f"no sound volume for {lacking} of {len(work.outcomes)} scans")
