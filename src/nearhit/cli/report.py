"""`nearhit report`: one HTML page about a run."""

from pathlib import Path
from typing import Annotated, Any

import msgspec
import typer

from nearhit import outputs
from nearhit.errors import NearhitError

_MOST_BYTES = 256 << 20


def report(
    run: Annotated[Path, typer.Argument(metavar="RUN.json", help="Written by `--report`.")],
    out: Annotated[
        Path | None, typer.Option(metavar="PAGE.html", show_default="RUN.html", help="The page.")
    ] = None,
) -> None:
    """Make a self-contained page of a run's slices, convergence, reuse, saves and recoveries."""
    from nearhit.cli.html import mosaic_page, page
    from nearhit.mosaic.report import MosaicReport
    from nearhit.recon.job.run_report import RunReport

    try:
        if run.stat().st_size > _MOST_BYTES:
            raise NearhitError(f"{run} is too large to be the report of a run")
        found = msgspec.json.decode(run.read_bytes(), type=dict[str, object])
        figures: Any = msgspec.convert(found, MosaicReport if "tiles" in found else RunReport)
    except OSError as error:
        raise NearhitError(f"cannot read {run}: {error.strerror}") from None
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise NearhitError(f"{run} is not the report of a run: {error}") from None
    if isinstance(figures, RunReport) and not (figures.iterations or figures.job):
        raise NearhitError(f"{run} is not the report of a run: it has no iterations")
    out = out or run.with_suffix(".html")
    if out.suffix.lower() not in (".html", ".htm") or out.resolve() == run.resolve():
        raise NearhitError(f"--out must name a new .html file, not {out}")
    if isinstance(figures, RunReport):
        text = page.render(figures, run.parent)
    else:
        text = mosaic_page.render(figures, run.parent)
    outputs.write(out, text.encode(), "report page", "--out")
    print(out)
