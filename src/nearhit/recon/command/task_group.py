"""What makes two tasks' `recon` commands the same, and where those tasks look for each other."""

import os
from contextlib import AbstractContextManager, suppress
from pathlib import Path

import msgspec

from nearhit.cluster.disk.files import make_folder
from nearhit.cluster.launch import roll_call, tasks
from nearhit.cluster.launch.stop_signal import StopSignal
from nearhit.scans.source import ScanSource

_MAY_DIFFER = ("report", "memory", "cache_memory")


def task_group(
    source: ScanSource,
    options: msgspec.Struct,
    out: str,
    work_dir: str | None = None,
    *,
    together: bool,
    stop: StopSignal | None = None,
) -> AbstractContextManager[roll_call.Group]:
    """`roll_call.group_for` a command, beside its work folder or else beside its output."""
    folder = Path(work_dir or f"{out}.work").expanduser().resolve()
    if work_dir and tasks.detect():
        with suppress(OSError):  # the cluster reports that it cannot make its folder
            make_folder(folder.parent)
    if not work_dir or (not os.path.ismount(folder) and os.access(folder.parent, os.W_OK)):
        folder = folder.parent
    given = msgspec.structs.asdict(source) | msgspec.structs.asdict(options) | {"out": out}
    paths = [path for path in (*source.files, out, work_dir, given.get("cluster")) if path]
    command = {
        name: roll_call.as_on_any_machine(value) if value in paths else value
        for name, value in given.items()
        if name not in _MAY_DIFFER
    }
    return roll_call.group_for(command, folder, together=together, stop=stop)
