"""The `nearhit` command."""

import io
import os
import sys
from typing import Annotated

import typer

from nearhit.cli import jobs
from nearhit.cli.batch import batch
from nearhit.cli.cluster import cluster_app
from nearhit.cli.compare import compare
from nearhit.cli.demo import demo
from nearhit.cli.info import info
from nearhit.cli.lossy import explained, lossy
from nearhit.cli.mosaic import mosaic
from nearhit.cli.node import node
from nearhit.cli.options.config import ScanCommand
from nearhit.cli.plan import plan
from nearhit.cli.recon import recon
from nearhit.cli.report import report
from nearhit.cli.simulate import simulate
from nearhit.cluster import limits
from nearhit.cluster.registry.etcd_url import move_login_to_environment
from nearhit.errors import NearhitError, refusing_other_encodings

app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)


def _show_version(asked: bool) -> None:
    if asked:
        from importlib.metadata import version

        print(f"nearhit {version('nearhit')}")
        raise typer.Exit


@app.callback()
def _root(
    version: Annotated[
        bool, typer.Option("--version", help="Show the version.", callback=_show_version)
    ] = False,
) -> None:
    """Laminography reconstruction that reuses transform results across iterations."""


app.command()(demo)
app.command(cls=ScanCommand)(recon)
app.command(cls=ScanCommand)(batch)
app.command(cls=ScanCommand)(mosaic)
app.add_typer(jobs.app, name="jobs")
app.command()(simulate)
app.command(cls=ScanCommand)(info)
app.command(cls=ScanCommand)(plan)
app.command()(compare)
app.command()(report)
app.command()(node)
app.add_typer(cluster_app, name="cluster")


def main() -> None:
    # Commands run their own threads. Starting one for each core would also slow NumPy's import.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    sys.argv[1:] = map(move_login_to_environment, sys.argv[1:])  # so that no message can show it
    if isinstance(sys.stdout, io.TextIOWrapper):
        is_utf_8 = sys.stdout.encoding == "utf-8"  # then a file's name is printed as it is
        sys.stdout.reconfigure(errors="surrogateescape" if is_utf_8 else "backslashreplace")
    sys.stdout, sys.stderr = explained(sys.stdout), lossy(sys.stderr)
    try:
        with limits.heeding(), refusing_other_encodings():
            app()
    except NearhitError as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(1)
