"""`nearhit jobs`: `list`, `preview`, `finish`, `set`, `collect` and `cancel`."""

import signal
import sys
from pathlib import Path
from typing import Annotated

import typer

from nearhit.errors import NearhitError
from nearhit.recon.job.options import Priority

app = typer.Typer(no_args_is_help=True, help="List, preview, steer, collect and cancel jobs.")

_Place = Annotated[
    str, typer.Argument(metavar="DIR|URL", help="A cluster, or the work folder of a private one.")
]
_Through = Annotated[
    int | None, typer.Option(min=0, help="Counted in the solved slab.", show_default="the middle")
]
_Job = Annotated[str, typer.Argument(help="The job's id.")]
_PlaceAndJob = Annotated[
    list[str],
    typer.Argument(metavar="[DIR|URL] JOB", help="A cluster or a work folder, and a job's id."),
]
_Cluster = Annotated[
    str | None,
    typer.Option(
        metavar="DIR|URL", help="In place of the argument.", show_default="the folder with that job"
    ),
]
_COLUMNS = "JOB", "STATUS", "ITERATION", "SAVED", "PLACE", "PRIORITY", "OWNER", "OUTPUT"
_ROW = "{:<17} {:<11} {:<10} {:<6} {:<6} {:<9} {:<10} {}"


@app.command("list")
def list_(cluster: _Place) -> None:
    """Show the running jobs, the queue in its order, and the jobs that have stopped."""
    from nearhit.recon.command.listing import list_jobs

    print(_ROW.format(*_COLUMNS))
    for job in list_jobs(cluster):
        reached = f"{job.iteration}/{job.iterations or '?'}"
        cells = job.id, job.status, reached, job.saved_iteration, job.place, job.priority, job.owner
        outputs = job.notice or ", ".join(job.outputs)
        print(_ROW.format(*("-" if cell in (None, "") else cell for cell in cells), outputs))


@app.command()
def preview(
    cluster: _Place,
    job: _Job,
    out: Annotated[Path, typer.Option(metavar="PICTURE.png", help="The picture to write.")],
    z: _Through = None,
    y: _Through = None,
    x: _Through = None,
) -> None:
    """Draw three slices of a running job, through one voxel."""
    from nearhit import outputs
    from nearhit.cli.html.figures import draw_preview
    from nearhit.cluster.handle import Cluster
    from nearhit.recon.job.preview import fetch_preview

    if out.suffix.lower() != ".png":
        raise NearhitError(f"--out must name a .png file, not {out}")
    outputs.check(out, "picture", "--out")
    fetched = fetch_preview(Cluster.open(cluster), job, (z, y, x))
    outputs.write(out, draw_preview(fetched), "picture", "--out")
    print(f"wrote {out}, after iteration {fetched.iteration}")


@app.command()
def finish(words: _PlaceAndJob, cluster: _Cluster = None) -> None:
    """End a job's iterations as soon as it can, and have it write its volume."""
    from nearhit.jobs.client.steering import finish_job

    place, job = _place_and_job(words, cluster)
    print(f"job {job} ends after {finish_job(place, job)} iterations")


@app.command("set")
def set_(
    words: _PlaceAndJob,
    iterations: Annotated[int | None, typer.Option(help="In all. None is repeated.")] = None,
    priority: Annotated[Priority | None, typer.Option(help="In the cluster's queue.")] = None,
    cluster: _Cluster = None,
) -> None:
    """Change an unfinished job's length or priority. Its command stays the same."""
    from nearhit.jobs.client.steering import set_job

    place, job = _place_and_job(words, cluster)
    if length := set_job(place, job, iterations=iterations, priority=priority):
        print(f"job {job} ends after {length} iterations")
    if priority:
        print(f"job {job} has {priority} priority")


def _place_and_job(words: list[str], cluster: str | None, out: str = "") -> tuple[str, str]:
    *places, job = [cluster, *words] if cluster else words
    if len(places) > 1:
        raise typer.BadParameter("name one cluster and one job")
    if places:
        return places[0], job
    from nearhit.recon.command.collecting import find_place

    return find_place(job, out), job


@app.command()
def collect(
    words: _PlaceAndJob,
    out: Annotated[str, typer.Option(metavar="VOLUME.h5", help="The volume to write.")],
    cluster: _Cluster = None,
    overwrite: Annotated[
        bool, typer.Option("--overwrite", help="Replace an existing volume.")
    ] = False,
) -> None:
    """Write a job's volume, without its scan or its first command."""
    from nearhit.cli.progress import progress_bar, summary
    from nearhit.recon.command import collecting

    place, job = _place_and_job(words, cluster, out)
    noticed: set[str] = set()
    for each in signal.SIGTERM, signal.SIGHUP:  # so that its drafts are deleted
        if signal.getsignal(each) == signal.SIG_DFL:
            signal.signal(each, lambda number, _: sys.exit(128 + number))
    with progress_bar(noticed=noticed) as watcher:
        report = collecting.collect(place, job, out, overwrite, watcher)
    print(summary(report, noticed))
    report.raise_doubts()


@app.command()
def cancel(cluster: _Place, job: _Job) -> None:
    """End a job and delete its saved state."""
    from nearhit.cluster.handle import Cluster
    from nearhit.jobs.queue import endings
    from nearhit.state.ledger import Ledger

    endings.cancel(handle := Cluster.open(cluster), job)
    record = Ledger(handle.registry, job).read()
    has_finished = record and record.status == "done"
    print(f"job {job} had finished, and its volume stays" if has_finished else f"cancelled {job}")
    if left := endings.delete_saves_of_down_nodes(handle, job):
        print("These nodes are down. Unless they return, delete their saves yourself:")
        print(*left, sep="\n")
