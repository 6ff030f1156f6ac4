"""Showing a running batch, and summing it up in a table."""

import os
import sys
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

from nearhit.cli.progress import display
from nearhit.jobs.records import Progress
from nearhit.recon.batch.messages import Outcome

_HEADINGS = "Scan", "Result", "Volume", "Seconds", "Misfit", "Axis", "Notes"
_LEFT_ALIGNED = 3


class BatchDisplay:
    """Follows one job at a time, and prints every job's notices once. `names` is by scan."""

    def __init__(self, names: dict[str, str]) -> None:
        self._names, self._ended = names, 0
        self._noticed: set[tuple[str, str]] = set()
        self._followed, self._stack = "", ExitStack()

    def show_progress(self, scan: str, progress: Progress) -> None:
        self._note(scan, progress.notice)
        if not self._followed:
            self._followed = scan
            self._show = self._stack.enter_context(
                display(f"{self._names[scan]}: ", transient=True)
            )
        if scan == self._followed:
            self._show(progress)

    def show_outcome(self, outcome: Outcome) -> None:
        if outcome.scan == self._followed:
            self.close()
        self._ended += outcome.state != "not begun"
        if outcome.state in ("not begun", "helped"):
            return
        if outcome.report and outcome.state != "skipped":
            for notice in outcome.report.notices:
                self._note(outcome.scan, notice)
        line = f"[{self._ended}/{len(self._names)}] {self._names[outcome.scan]}: {outcome.state}"
        print(line + f": {outcome.problem}" * bool(outcome.problem), file=sys.stderr, flush=True)

    def close(self) -> None:
        self._followed = ""
        self._stack.close()

    def _note(self, scan: str, notice: str) -> None:
        if notice and (scan, notice) not in self._noticed:
            self._noticed.add((scan, notice))
            print(f"note: {self._names[scan]}: {notice}", file=sys.stderr)


def table(outcomes: list[Outcome], folder: Path) -> str:
    """A row for each scan, then each problem in full, then the counts."""
    base = os.path.commonpath([os.path.dirname(each.scan) for each in outcomes])
    rows, problems = [_HEADINGS], dict[str, list[str]]()
    for each in outcomes:
        rows.append((scan := os.path.relpath(each.scan, base), each.state, *_cells(each)))
        if each.problem:
            problems.setdefault(each.problem, []).append(scan)
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    lines = [
        "  ".join(
            cell.ljust(widths[at]) if at < _LEFT_ALIGNED else cell.rjust(widths[at])
            for at, cell in enumerate(row)
        ).rstrip()
        for row in rows
    ]
    lines += [f"\n{', '.join(scans)}: {problem}" for problem, scans in problems.items()]
    counts = Counter(each.state for each in outcomes).items()
    total = ", ".join(f"{count} {state}" for state, count in counts)
    return "\n".join([*lines, "", f"{total}. The volumes and their figures are in {folder}"])


def _cells(outcome: Outcome) -> tuple[str, str, str, str, str]:
    first, *others = [os.path.basename(path) for path in outcome.volumes] or [""]
    volume = first + f" and {len(others)} more" * bool(others)
    if not (report := outcome.report):
        return volume, "", "", "", ""
    axis = report.parameters.get("rotation_axis")
    return (
        volume,
        f"{report.seconds:.1f}",
        "" if report.misfit is None else f"{report.misfit:.4f}",
        f"{axis:.2f}" if isinstance(axis, float) else "",
        str(len(report.notices) or ""),
    )
