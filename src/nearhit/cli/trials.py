"""`nearhit recon --reconstruction-type try|try_lamino|try_roll`."""

import os
import sys
from typing import Any

from msgspec.structs import asdict

from nearhit.cli.options.scan import Command, extend, options_from
from nearhit.cluster.launch import stop_signal
from nearhit.garbage import uncollected
from nearhit.libc import keep_freed_arrays
from nearhit.recon.command.task_group import task_group
from nearhit.recon.job import config
from nearhit.recon.job.options import given_column, parse_axis
from nearhit.scans.slab import parse_slices
from nearhit.scans.source import ScanSource
from nearhit.trials.options import TrialOptions

_PANEL = "Finding the geometry"
_HELP: dict[str, tuple[str | None, str]] = {
    "center_search_width": (
        "COLS",
        "Try axes this far either side of --rotation-axis. Default: 50, or a quarter of the width.",
    ),
    "center_search_step": ("COLS", "Binned columns between the axes tried."),
    "lamino_search_width": ("DEG", "Try tilts this far either side of --lamino-angle."),
    "lamino_search_step": ("DEG", "Degrees between the tilts tried."),
    "roll_search_width": ("DEG", "Try rolls this far either side of --rotation-axis-roll."),
    "roll_search_step": ("DEG", "Degrees between the rolls tried."),
    "nsino": ("FRACTION", "Which slice to try: 0 is the slab's first, and 1 its last."),
}


def with_trials(command: Command) -> Command:
    """Give `recon` the options of trials, and run a trial in its place when they ask for one."""
    added = options_from(TrialOptions, _PANEL, _HELP)

    def run(**given: Any) -> None:
        if given["reconstruction_type"] in ("full", "fbp"):
            own = {each.name for each in added}
            command(**{name: value for name, value in given.items() if name not in own})
        else:
            stop_signal.release()
            given["slices"] = parse_slices(given["slices"])
            given["rotation_axis"] = given_column(parse_axis(given["rotation_axis"]))
            options = TrialOptions(**{name: given[name] for name in TrialOptions.__struct_fields__})
            used = asdict(given["source"]) | asdict(options) | {"out": given["out"]}
            with (
                config.Pending(given["write_config"], used),
                task_group(given["source"], options, given["out"], together=False) as group,
            ):
                if group.place:
                    _try(given["source"], options, given["out"])

    return extend(command, run, added)


def _try(source: ScanSource, options: TrialOptions, out: str) -> None:
    with uncollected():
        from rich.console import Console
        from rich.progress import Progress

        from nearhit.cli.stuck import ending_if_stuck
        from nearhit.trials.folder import SHEET, folder_beside
        from nearhit.trials.search import run_trials

    keep_freed_arrays()
    sys.setswitchinterval(0.0005)  # or one thread's imports hold up the others' many short calls
    console = Console(stderr=True)
    shown = Progress(console=console, transient=True, disable=not sys.stderr.isatty())
    with ending_if_stuck(str), shown as bar:
        task = bar.add_task("Backprojecting", total=1)
        folder = folder_beside(os.path.expanduser(out), options)
        result = run_trials(source, options, folder, lambda done: bar.update(task, completed=done))
    first, last = result.trials[0].value, result.trials[-1].value
    print(f"{len(result.trials)} slices for {result.option} {first:.2f} to {last:.2f} in {folder}")
    print(f"Contact sheet: {folder / SHEET}")
    doubt = f", but {result.doubt}" if result.doubt else ""
    print(f"Sharpest: {result.option} {result.suggestion:.2f}{doubt}")
