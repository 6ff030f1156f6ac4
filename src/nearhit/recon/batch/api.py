"""`nearhit.reconstruct_batch`: what the `batch` command does."""

import os
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path
from typing import Any

from msgspec.structs import asdict, replace

from nearhit import outputs
from nearhit.errors import NearhitError, check_recordable
from nearhit.jobs.records import Progress
from nearhit.recon.api import parse_request, with_config
from nearhit.recon.batch.folder import OutputFolder
from nearhit.recon.batch.messages import Outcome, Task
from nearhit.recon.batch.schedule import Schedule
from nearhit.recon.command.begun_work import batch_work_folder
from nearhit.recon.job import config as parameter_files
from nearhit.recon.job.options import AT_ONCE, ONE_SCAN_OPTIONS
from nearhit.scans.source import absolute, as_path

_MOST_AT_ONCE = 16
_OF_ONE_SCAN = {"path", *ONE_SCAN_OPTIONS}


def reconstruct_batch(
    scans: Iterable[str | os.PathLike[str]] | None = None,
    *,
    lamino_angle: float | None = None,
    out_dir: str | os.PathLike[str] | None = None,
    config: str | os.PathLike[str] | None = None,
    write_config: str | os.PathLike[str] | None = None,
    progress: Callable[[str, Progress], None] | None = None,
    **options: Any,
) -> list[Outcome]:
    """Reconstruct each of the `scans` into `out_dir`, and return what became of each, in order.

    The options are those of `reconstruct`, and `at_once`. A scan that fails or is doubted raises
    nothing, so look at each outcome's `ok`. One whose volume an earlier run has made is skipped.
    `progress` is called with a scan's path and its job's progress.
    """
    if progress is not None and not callable(progress):
        raise NearhitError(f"progress must be a function, not {type(progress).__name__}")
    unused = *_OF_ONE_SCAN, *parameter_files.MOSAIC_KINDS
    given = with_config(
        config, options, unused, scans=scans, lamino_angle=lamino_angle, out_dir=out_dir
    )
    batch = Batch(**given, write_config=write_config)
    batch.run(progress or (lambda scan, _: None), lambda _: None)
    return batch.outcomes


class Batch:
    """A batch whose options have been checked, and whose scans have their names."""

    def __init__(
        self,
        scans: Iterable[str | os.PathLike[str]],
        out_dir: str | os.PathLike[str],
        at_once: int = AT_ONCE,
        write_config: str | os.PathLike[str] | None = None,
        **options: Any,
    ) -> None:
        for name in options.keys() & _OF_ONE_SCAN:
            raise NearhitError(f"leave out `{name}`: a batch writes all of its outputs to out_dir")
        if at_once not in range(1, _MOST_AT_ONCE + 1):
            raise NearhitError(f"--at-once must be 1 to {_MOST_AT_ONCE}, not {at_once!r}")
        self._at_once = int(at_once)
        outputs.refuse_planted_link(given := Path(os.path.expanduser(as_path("out_dir", out_dir))))
        self.folder = Path(os.path.realpath(given))
        stand_ins = dict.fromkeys(("path", "out"), str(self.folder))
        self._source, self._options = parse_request(options | stand_ins)
        common = asdict(self._source) | asdict(self._options)
        check_recordable(*(value for value in common.values() if isinstance(value, str)))
        paths = _scan_paths(scans, self.folder)
        self._outcomes = {str(path): _before_the_run(path) for path in paths}
        usable = [path for path in paths if self._outcomes[str(path)].state == "not begun"]
        names = OutputFolder(self.folder, self._was_made_from).claim_names(usable)
        self.names = {str(path): names[path] for path in usable}
        """For each scan that can be run, what its outputs are called."""
        self._tasks = [_with_present(self._task(*named)) for named in self.names.items()]
        own: dict[str, Any] = {"scans": [*self._outcomes], "out_dir": str(self.folder)}
        own |= {"at_once": self._at_once} if at_once != AT_ONCE else {}
        self._config = parameter_files.Pending(
            write_config, common | dict.fromkeys(stand_ins) | own
        )

    @property
    def outcomes(self) -> list[Outcome]:
        """So far, and so also after an interruption."""
        return list(self._outcomes.values())

    def run(
        self, progress: Callable[[str, Progress], None], ended: Callable[[Outcome], None]
    ) -> None:
        def note(outcome: Outcome) -> None:
            self._outcomes[outcome.scan] = outcome
            if outcome.volumes:
                self._config.write()
            ended(outcome)

        def watch(scan: str, told: Progress) -> None:
            self._config.watching(partial(progress, scan))(told)

        Schedule(self._tasks, self._at_once, watch, note).run()

    def _was_made_from(self, name: str, scan: Path) -> bool:
        from nearhit.recon.batch.finished import has_made  # it imports NumPy

        task = self._task(str(scan), name)
        return has_made(task.source, task.options)

    def _task(self, scan: str, name: str) -> Task:
        options = self._options
        volume = f"{name}.{options.save_format or 'h5'}"
        options = replace(
            options,
            out=str(self.folder / volume),
            report=str(self.folder / f"{name}.json"),
            work_dir=options.work_dir and batch_work_folder(options.work_dir, volume),
        )
        return Task(replace(self._source, path=scan), options)


def _with_present(task: Task) -> Task:
    """A scan's turn may come hours after `--overwrite` was given."""
    if not task.options.overwrite:
        return task
    from nearhit.scans.volumes.target import present_at  # it imports NumPy

    return replace(
        task, present={path: present_at(path) for path in map(str, task.options.outputs)}
    )


def _scan_paths(scans: Iterable[str | os.PathLike[str]], folder: Path) -> list[Path]:
    """Each scan once, however its folder was spelt."""
    if isinstance(scans, str | bytes | os.PathLike) or not isinstance(scans, Iterable):
        raise NearhitError("scans must be a list of paths, such as sorted(glob.glob('*.h5'))")
    given = (Path(absolute(os.path.expanduser(as_path("path", scan)))) for scan in scans)
    paths = dict.fromkeys(Path(os.path.realpath(path.parent), path.name) for path in given)
    if not (found := OutputFolder(folder).without_outputs(list(paths))):
        raise NearhitError("the batch has no scans")
    for path in (path for path in found if folder in (path.parent, Path(os.path.realpath(path)))):
        raise NearhitError(
            f"{folder} holds the scan {path.name}, and volumes are named after their scans; "
            "choose another folder for them"
        )
    return found


def _before_the_run(scan: Path) -> Outcome:
    """A mistyped path must not take a name from the scan that was meant."""
    try:
        check_recordable(str(scan))
        scan.stat()
    except NearhitError as error:
        return Outcome(str(scan), "failed", problem=str(error))
    except OSError as error:
        return Outcome(str(scan), "failed", problem=f"cannot read {scan}: {error.strerror}")
    return Outcome(str(scan), "not begun")
