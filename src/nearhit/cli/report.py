"""`nearhit report`: one HTML page about a run."""

from pathlib import Path
from typing import Annotated

import msgspec
import typer

from nearhit import outputs
from nearhit.errors import NearhitError

_MOST_BYTES = 256 << 20


def report(
    run: Annotated[Path, typer.Argument(metavar="RUN.json", help="Written by `recon --report`.")],
    out: Annotated[
        Path | None, typer.Option(metavar="PAGE.html", show_default="RUN.html", help="The page.")
    ] = None,
) -> None:
    """Make a self-contained page of a run's slices, convergence, reuse, saves and recoveries."""
    from nearhit.cli.html.page import render
    from nearhit.recon.job.run_report import RunReport

    try:
        if run.stat().st_size > _MOST_BYTES:
            raise NearhitError(f"{run} is too large to be the report of a run")
        figures = msgspec.json.decode(run.read_bytes(), type=RunReport)
    except OSError as error:
        raise NearhitError(f"cannot read {run}: {error.strerror}") from None
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise NearhitError(f"{run} is not the report of a run: {error}") from None
    if not (figures.iterations or figures.job):
        raise NearhitError(f"{run} is not the report of a run: it has no iterations")
    out = out or run.with_suffix(".html")
    if out.suffix.lower() not in (".html", ".htm") or out.resolve() == run.resolve():
        raise NearhitError(f"--out must name a new .html file, not {out}")
    outputs.write(out, render(figures, run.parent).encode(), "report page", "--out")
    print(out)
