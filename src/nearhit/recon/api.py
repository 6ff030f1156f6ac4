"""`nearhit.reconstruct`: what the `recon` command does."""

import difflib
import os
import time
from collections.abc import Callable, Iterable
from contextlib import nullcontext
from functools import partial
from operator import call
from typing import TYPE_CHECKING, Any, cast

import msgspec
from msgspec.structs import asdict

from nearhit.cluster import limits
from nearhit.cluster.cluster_folder import holds_cluster
from nearhit.cluster.launch.roll_call import RANKS_VARIABLE, place_in_launch
from nearhit.cluster.launch.stop_signal import StopSignal
from nearhit.cluster.registry.etcd_url import is_url
from nearhit.cluster.resources import parse_size
from nearhit.errors import NearhitError, check_recordable
from nearhit.garbage import uncollected
from nearhit.jobs.client import background_call
from nearhit.jobs.records import Progress, Watcher
from nearhit.recon.command.begun_work import with_begun_work
from nearhit.recon.command.caller import Caller
from nearhit.recon.command.choose_cluster import awaits_hand_off, cluster_for, work_folder
from nearhit.recon.command.full_disk import make_room
from nearhit.recon.command.task_group import task_group
from nearhit.recon.job import config as parameter_files
from nearhit.recon.job import giving_way
from nearhit.recon.job.modes import TRIAL_OPTIONS, check_modes
from nearhit.recon.job.options import PATH_OPTIONS, SIZE_OPTIONS, Options
from nearhit.recon.job.run_report import RunReport
from nearhit.scans.source import FILE_FIELDS, ScanSource, as_path

if TYPE_CHECKING:
    from numpy.typing import ArrayLike

_ARRAYS = ("angles", "flats", "darks")


def reconstruct(
    scan: "str | os.PathLike[str] | ArrayLike | None" = None,
    *,
    lamino_angle: float | None = None,
    out: str | os.PathLike[str] | None = None,
    config: str | os.PathLike[str] | None = None,
    write_config: str | os.PathLike[str] | None = None,
    progress: Callable[[Progress], None] | None = None,
    angles: "ArrayLike | None" = None,
    flats: "ArrayLike | None" = None,
    darks: "ArrayLike | None" = None,
    **options: Any,
) -> RunReport | None:
    """Reconstruct a scan into `out`, and return the figures of the run.

    The options are those of `nearhit recon`, with underscores: `rotation_axis=1290.5`,
    `no_cache=True`, `tv_weight=[0.5, 1]`, `memory="16G"`. `progress` is called as the job runs.
    Under `srun` or `mpirun`, the lowest of the ranks that make the same call gets the figures, and
    the others get None. If a check doubts the finished volume, `DoubtfulVolume` says where it is.

    `scan` is a path, or frames `[angle, row, col]`. With frames, give the `angles` in degrees, and
    either `flats` and `darks` or `normalised`.

    `config` names a parameter file, over which the arguments win. It may also give `scan`,
    `lamino_angle` and `out`, which are required. `write_config` saves a file that repeats the run.
    """
    began = time.monotonic()
    if progress is not None and not callable(progress):
        raise NearhitError(f"progress must be a function, not {type(progress).__name__}")
    options |= {"angles": angles, "flats": flats, "darks": darks}
    options = with_config(
        config,
        options,
        parameter_files.OF_MANY_SCANS,
        path=scan,
        lamino_angle=lamino_angle,
        out=out,
    )
    scan = options["path"]
    arrays = {name: options.pop(name) for name in _ARRAYS}
    if not _is_array(scan):
        for name in (name for name, array in arrays.items() if array is not None):
            raise NearhitError(
                f"`{name}` goes with a scan that is an array. With a file, name other files by "
                "angles_file, flat_file_name and dark_file_name"
            )
        report = _from_file(options, progress, began, write_config)
    elif write_config:
        raise NearhitError("a parameter file can't hold arrays; leave out write_config")
    elif place_in_launch():
        raise NearhitError(
            "the tasks of srun or mpirun can't share a scan that is an array. Save it, and pass "
            f"the file's path. Or set {RANKS_VARIABLE}=none, so that each task that calls "
            "reconstructs its own arrays alone"
        )
    else:
        from nearhit.scans import from_arrays  # it imports NumPy

        with from_arrays.saved_as_scan({"scan": scan, **arrays}, options) as path:
            options |= {"path": path} | from_arrays.naming_constant_darks(arrays["darks"])
            report = _from_file(options, progress, began)
        report = report and msgspec.structs.replace(report, scan=from_arrays.NAME)
    if report:
        report.raise_doubts()
    return report


def with_config(
    config: str | os.PathLike[str] | None,
    options: dict[str, Any],
    unused: Iterable[str],
    **required: Any,
) -> dict[str, Any]:
    """A call's options on top of its parameter file's, less the file's that are `unused` here.

    One of the two must give the `required`.
    """
    found = options | {name: value for name, value in required.items() if value is not None}
    if config is not None:
        file = parameter_files.read(config)
        passed_over = (*TRIAL_OPTIONS, *unused, *giving_way.displaced(_as_typed(found), file))
        found = {name: value for name, value in file.items() if name not in passed_over} | found
    if missing := ["scan" if name == "path" else name for name in required if name not in found]:
        raise NearhitError(f"give {' and '.join(missing)}, in the call or in its config file")
    return found


def _is_array(scan: object) -> bool:
    return (hasattr(scan, "shape") or isinstance(scan, list | tuple)) and not isinstance(scan, str)


def _as_typed(given: dict[str, Any]) -> dict[str, Any]:
    """With paths as text. Frames that are an array are `scan`, and have no `path`."""
    typed = {}
    for name, value in given.items():
        if name == "path" and _is_array(value):
            typed["scan"] = value
        else:
            typed[name] = value if name in _ARRAYS else _plain(name, value)
    return typed


def parse_request(given: dict[str, Any]) -> tuple[ScanSource, Options]:
    """Check the keywords of a call, with its scan as `path`, and make their paths absolute."""
    names = given.keys() & ScanSource.__struct_fields__
    source = ScanSource(**{name: _plain(name, given[name]) for name in names}).checked()
    options = parse_options({name: given[name] for name in given if name not in names})
    return source, _anchored(options)


def _from_file(
    given: dict[str, Any],
    progress: Callable[[Progress], None] | None,
    began: float,
    write_config: str | os.PathLike[str] | None = None,
) -> RunReport | None:
    with limits.heeding():
        source, options = parse_request(given)
        check_modes(used := asdict(source) | asdict(options))
        try:
            with parameter_files.Pending(write_config, used) as pending:
                watch = pending.watching(progress or (lambda _: None))
                return run(source, options, watch, Caller(began), background_call.run)
        except background_call.DiskStalled as error:
            raise NearhitError(str(error)) from None


def run(
    source: ScanSource,
    options: Options,
    watcher: Watcher,
    caller: Caller,
    do: Callable[[Callable[[Watcher], Any], Watcher], Any] = call,
) -> RunReport | None:
    """Tasks that come late are taken in by stopping at a save, and resuming with them.

    `do(step, watcher)` runs each step that may have to wait for the scan's or the volume's disk.
    """
    together = not options.cluster
    do(lambda _: _check_paths(source, options), watcher)
    options = do(lambda _: with_begun_work(options), watcher)
    stop = StopSignal(partial(awaits_hand_off, work_folder(options)))
    with (
        stop.caught() if together else nullcontext(),  # on a standing cluster the job just goes on
        task_group(
            source, options, options.out, options.work_dir, together=together, stop=stop
        ) as group,
    ):
        if options.device == "cuda" and together and group.place:
            options = _for_own_gpus(options, group.place.size)
        if options.restart and together and group.place and not group.place.rank:
            make_room(work_folder(options), source, options, stop)
        while group.place:
            is_new = together and group.place.size == 1 and not holds_cluster(work_folder(options))
            with cluster_for(options, group.place, group.name, stop) as ready:
                if ready:
                    # Imported only now, so that the workers import NumPy at the same time.
                    with uncollected():
                        from nearhit.recon.driver import Launch, drive

                    launch = Launch(ready, stop, group.has_latecomers, is_new)
                    step = partial(drive, source, options, launch, caller)
                    with stop.interrupting():
                        if report := do(step, watcher):
                            return cast(RunReport, report)
            options = msgspec.structs.replace(options, restart=False)
            group.regroup()
    return None


def _for_own_gpus(options: Options, ranks: int) -> Options:
    """One solves unless more are asked for, since a job that fits one is fastest on one."""
    if ranks > 1 or place_in_launch():
        return options
    from nearhit.backends.cuda.card import count_cards

    count_cards()
    return msgspec.structs.replace(options, nodes=options.nodes or 1)


def _check_paths(source: ScanSource, options: Options) -> None:
    for file in source.files:
        os.path.realpath(file)  # a disk that has stalled already shows here
    places = filter(None, (options.out, options.work_dir, options.cluster, options.initial))
    check_recordable(*source.files, *(os.path.realpath(at) for at in places if not is_url(at)))


def _anchored(options: Options) -> Options:
    """With absolute paths, since the program may change its folder while the job runs."""
    paths = {}
    for name in PATH_OPTIONS:
        if (given := getattr(options, name)) and not is_url(given):
            path = os.path.expanduser(given)
            paths[name] = path if os.path.isabs(path) else os.path.join(os.getcwd(), path)
    return msgspec.structs.replace(options, **paths)


def parse_options(given: dict[str, Any]) -> Options:
    for name in sorted(given.keys() - Options.__struct_fields__):
        known = *Options.__struct_fields__, *ScanSource.__struct_fields__
        hint = "".join(f"; try `{near}`" for near in difflib.get_close_matches(name, known, 1))
        raise NearhitError(f"there is no option `{name}`{hint}")
    try:
        return msgspec.convert({name: _plain(name, given[name]) for name in given}, Options)
    except msgspec.ValidationError as error:
        raise NearhitError(f"bad option: {error}") from None


def _plain(name: str, value: Any) -> Any:
    if name in FILE_FIELDS and value is not None:
        return as_path(name, value)
    if name in PATH_OPTIONS and isinstance(value, str | os.PathLike):
        value = as_path(name, value)
    if isinstance(value, os.PathLike):
        value = os.fspath(value)
    if name in ("report", "cluster") and isinstance(value, str):
        return os.path.expanduser(value)
    if hasattr(value, "tolist"):
        value = value.tolist()
    if isinstance(value, list | tuple):
        return [each.tolist() if hasattr(each, "tolist") else each for each in value]
    if name == "tv_weight" and (isinstance(value, int | float) or value == "auto"):
        return (value,)
    if name in SIZE_OPTIONS and isinstance(value, str):
        return parse_size(value)
    return value
