"""Showing a running job, and summing up a finished one."""

import shlex
import sys
import time
from collections.abc import Callable, Container, Iterator
from contextlib import AbstractContextManager, contextmanager

from nearhit.cli.stuck import ending_if_stuck
from nearhit.jobs.records import STUCK, Progress
from nearhit.recon.job.run_report import RunReport

_LOG_SECONDS = 10.0
_MOST_RECOVERIES = 5  # in a summary. The report has them all


def _figures(progress: Progress) -> str:
    saved = "none" if progress.saved_iteration is None else progress.saved_iteration
    return f"hits {progress.hit_rate:.0%}  saved {saved}"


@contextmanager
def progress_bar(
    label: str = "", cluster: str | None = None, noticed: set[str] | None = None
) -> Iterator[Callable[[Progress], None]]:
    """A bar on a terminal, and a line every few seconds in a log. Notices are printed once.

    Those that have been printed are added to `noticed`.
    After Ctrl-C it says what became of the job, which goes on if it is on a standing `cluster`.
    """
    noticed, job, stuck = set() if noticed is None else noticed, "", ""

    def watch(progress: Progress) -> None:
        nonlocal job, stuck
        if progress.state == STUCK:
            stuck = progress.notice
            return
        job = progress.id
        if progress.notice and progress.notice not in noticed:
            noticed.add(progress.notice)
            print(f"note: {progress.notice}", file=sys.stderr)
        show(progress)

    try:
        with ending_if_stuck(lambda: stuck), display(label) as show:
            yield watch
    except KeyboardInterrupt:
        if job:
            print(_interrupted(job, cluster), file=sys.stderr)
        raise


def _interrupted(job: str, cluster: str | None) -> str:
    if not cluster:
        return "interrupted; run the same command again to resume"
    return (
        "the job goes on in the cluster. Run the same command again to follow it, or end it with "
        f"`{shlex.join(['nearhit', 'jobs', 'cancel', cluster, job])}`"
    )


def display(
    label: str, transient: bool = False
) -> AbstractContextManager[Callable[[Progress], None]]:
    """Only the bar or the lines. A `transient` bar is cleared at the end."""
    return _bar(label, transient) if sys.stderr.isatty() else _lines(label)


@contextmanager
def _bar(label: str, transient: bool) -> Iterator[Callable[[Progress], None]]:
    from rich import progress as rich
    from rich.console import Console

    columns = (
        rich.TextColumn("{task.description:<9}", markup=False),
        rich.BarColumn(),
        rich.MofNCompleteColumn(),
        rich.TextColumn("{task.fields[figures]}", markup=False),
        rich.TimeRemainingColumn(),
    )
    with rich.Progress(*columns, console=Console(stderr=True), transient=transient) as bar:
        task = bar.add_task(f"{label}starting", total=None, figures="")
        yield lambda progress: bar.update(
            task,
            description=label + progress.state,
            total=progress.iterations,
            completed=progress.iteration,
            figures=_figures(progress),
        )


@contextmanager
def _lines(label: str) -> Iterator[Callable[[Progress], None]]:
    then, reached = time.monotonic(), 0

    def show(progress: Progress) -> None:
        nonlocal then, reached
        if (gap := time.monotonic() - then) < _LOG_SECONDS:
            return
        line = f"{label}{progress.state} {progress.iteration}/{progress.iterations}"
        line += f"  {_figures(progress)}"
        if reached and progress.iteration > reached:
            pace = gap / (progress.iteration - reached)
            line += f"  about {pace * (progress.iterations - progress.iteration):.0f} s left"
        print(line, file=sys.stderr, flush=True)
        then, reached = time.monotonic(), progress.iteration

    yield show


def _fit(report: RunReport) -> Iterator[str]:
    """How well the volume explains the scan, and with which geometry."""
    used = report.parameters
    yield "misfit not measured" if report.misfit is None else f"misfit {report.misfit:.3g}"
    if isinstance(axis := used.get("rotation_axis"), float):
        assumed = " (the middle column, not measured)" * bool(used.get("rotation_axis_assumed"))
        yield f"rotation axis {axis:.2f}{assumed}"
    if isinstance(roll := used.get("rotation_axis_roll"), float) and roll:
        yield f"roll {roll:.2f}°"
    if isinstance(slab := used.get("solved_slices"), list) and slab != [0, used["slices"]]:
        if slab[0] >= 0 and slab[1] <= int(str(used["slices"])):
            yield f"solved slices {slab[0]} to {slab[1] - 1} of {used['slices']}"
        else:
            yield f"solved {slab[1] - slab[0]} slices and wrote the {used['slices']} chosen"


def summary(report: RunReport, noticed: Container[str] = ()) -> str:
    """The closing lines, with the notices that have not been printed yet."""
    nodes = f"{report.nodes} node" + "s" * (report.nodes != 1)
    work = f"{report.iterations} iterations" if report.iterations else "filtered backprojection"
    parts = [f"{work} on {nodes} in {report.seconds:.1f} s"]
    if report.cache:
        parts.append(f"{report.hit_rate:.0%} hits")
    if report.left_cache:
        parts.append("then exact, as they saved no time")
    if report.near_misses:
        parts.append(f"{report.near_miss_rate:.0%} near misses")
    if report.iterations:
        parts.append(f"{len(report.saved)} save{'s' * (len(report.saved) != 1)}")
    if report.resumed_from:
        parts.append(f"resumed from iteration {', '.join(map(str, report.resumed_from))}")
    if report.repaired_pixels:
        parts.append(f"{report.repaired_pixels} bad pixels repaired")
    lines = [f"wrote {path}" for path in report.volumes]
    lines.append(", ".join(parts))
    recent = [each for each in report.recoveries if each.set_aside is None][-_MOST_RECOVERIES:]
    lines += [f"  at iteration {each.iteration}, {each.reason}" for each in recent]
    lines.append(", ".join(_fit(report)))
    lines += [f"note: {each.reason}" for each in report.recoveries if each.set_aside is not None]
    return "\n".join([*lines, *(f"note: {n}" for n in report.notices if n not in noticed)])
