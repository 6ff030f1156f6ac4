"""`nearhit recon`."""

import sys
import time
from collections.abc import Callable
from typing import Annotated, Any, Literal

import psutil
from msgspec.structs import asdict
from typer import Option

from nearhit.cli.options.config import PANEL, with_config
from nearhit.cli.options.scan import INSTRUMENT, with_scan_options
from nearhit.cli.trials import with_trials
from nearhit.cluster.launch import stop_signal
from nearhit.cluster.resources import machine_cores
from nearhit.libc import keep_freed_arrays, limit_heaps
from nearhit.recon.job.options import (
    CacheMode,
    Priority,
    parse_axis,
    parse_iterations,
    parse_weights,
)
from nearhit.scans.slab import parse_slices
from nearhit.scans.source import ScanSource


def _option(panel: str, text: str, *flags: str, **more: Any) -> Any:
    return Option(*flags, help=text, rich_help_panel=panel, **more)


_VOLUME, _SOLVER, _NODES = "Geometry and output", "Solver", "Nodes and saving"
_FOUND = "found, on a full turn"
_AXIS = "Unbinned detector column. auto: accept the one found on less than a full turn."
_ROLL = "The axis's lean on the detector. Without it, the run asks if it sees one."
_SLICES = (
    "The sample's thickness after binning, centred. A tilted solve needs it or --thickness. "
    "all: every slice that is seen, in which a flat, tilted sample's density reads too low."
)
_DEVICE = (
    "cuda: each node solves on an NVIDIA GPU, and a private cluster has one unless --nodes asks "
    "for more."
)
_CACHE = (
    "auto: reuse results where that is safe and saves time. on: wherever it is safe. "
    "off: the exact solve."
)
_TYPES = (
    "full: the iterative volume. fbp: a direct, filtered backprojection. "
    "try: a slice for each rotation axis. try_lamino: for each tilt. try_roll: for each roll."
)


@with_config()
@with_scan_options
@with_trials
def recon(
    source: ScanSource,
    lamino_angle: Annotated[
        float, _option(_VOLUME, "Tilt in degrees; 0 is plain tomography.", metavar="DEG")
    ],
    out: Annotated[str, _option(_VOLUME, "The volume to write.", metavar="VOLUME.h5")],
    rotation_axis: Annotated[
        str | None,
        _option(_VOLUME, _AXIS, metavar="COL|auto", show_default=_FOUND),
    ] = None,
    rotation_axis_roll: Annotated[
        float | None,
        _option(_VOLUME, _ROLL, metavar="DEG", show_default="0"),
    ] = None,
    slices: Annotated[
        str | None,
        _option(_VOLUME, _SLICES, metavar="N|all", show_default="all, if untilted"),
    ] = None,
    thickness: Annotated[
        str | None,
        _option(
            _VOLUME,
            "In place of --slices: a tilted sample's thickness in unbinned pixels, mm or um. The "
            "slab is put where the sample lies.",
            metavar="24|120um",
        ),
    ] = None,
    sample_width: Annotated[
        str | None,
        _option(
            _VOLUME,
            "A wide sample's diameter or two sides, in unbinned pixels, mm or um. Under 5° of "
            "tilt its density depends on that.",
            metavar="2.5mm|8x1.2mm|unknown",
        ),
    ] = None,
    lamino_start_row: Annotated[int, _option(_VOLUME, "The slab's first unbinned slice.")] = 0,
    lamino_end_row: Annotated[int, _option(_VOLUME, "The slice after its last; -1: all.")] = -1,
    region: Annotated[
        str | None,
        _option(_VOLUME, "Write only these voxels of every slice.", metavar="X0:X1,Y0:Y1"),
    ] = None,
    approximate_region: Annotated[
        bool, _option(_VOLUME, "Solve the rest coarsely: 2 to 14% off.", "--approximate-region")
    ] = False,
    save_format: Annotated[
        Literal["h5", "tiff", "zarr"] | None,
        _option(_VOLUME, "The volume's format.", show_default="from --out"),
    ] = None,
    dtype: Annotated[
        Literal["float32", "uint16", "float16"],
        _option(_VOLUME, "How voxels are stored. 16 bits come with a scale, and clip nothing."),
    ] = "float32",
    compress: Annotated[
        bool, _option(_VOLUME, "Compress an HDF5 or Zarr volume, without loss.", "--compress")
    ] = False,
    out_on_nodes: Annotated[
        bool, _option(_VOLUME, "Each node keeps its rows, in its data folder.", "--out-on-nodes")
    ] = False,
    overwrite: Annotated[
        bool, _option(_VOLUME, "Replace an existing volume.", "--overwrite")
    ] = False,
    report: Annotated[
        str | None, _option(_VOLUME, "Write the run's figures here.", metavar="RUN.json")
    ] = None,
    reconstruction_type: Annotated[
        Literal["full", "fbp", "try", "try_lamino", "try_roll"], _option(_SOLVER, _TYPES)
    ] = "full",
    initial: Annotated[
        str | None,
        _option(_SOLVER, "Start from this volume, which may be binned.", metavar="VOLUME"),
    ] = None,
    iterations: Annotated[
        str, _option(_SOLVER, "How many to run; auto ends once the volume settles.", metavar="N")
    ] = "80",
    tv_weight: Annotated[
        str,
        _option(
            _SOLVER, "Strength of TV, scaled from the data, or auto. A,B,C makes a volume for each."
        ),
    ] = "1",
    weighting: Annotated[
        float | None,
        _option(
            _SOLVER,
            "Power of the ramp filter on the misfit; 0 is plain least squares.",
            show_default="0.5",
        ),
    ] = None,
    allow_negative: Annotated[
        bool, _option(_SOLVER, "No non-negativity, for phase data.", "--allow-negative")
    ] = False,
    align: Annotated[
        bool, _option(INSTRUMENT, "Find each view's shift, and save them beside --out.", "--align")
    ] = False,
    detector_blur: Annotated[
        float, _option(INSTRUMENT, "Undo a Gaussian blur, in unbinned pixels.", metavar="SIGMA")
    ] = 0.0,
    ray_weights: Annotated[
        Literal["none", "counts"], _option(INSTRUMENT, "Trust rays behind metal by their photons.")
    ] = "none",
    no_checks: Annotated[
        bool, _option(_SOLVER, "Solve even if the scan or the geometry looks wrong.", "--no-checks")
    ] = False,
    cache: Annotated[CacheMode, _option(_SOLVER, _CACHE)] = "auto",
    no_cache: Annotated[bool, _option(_SOLVER, "The same as --cache off.", "--no-cache")] = False,
    tolerance: Annotated[
        float | None,
        _option(_SOLVER, "Reuse a result only if its input is this close.", show_default="0.1"),
    ] = None,
    device: Annotated[Literal["cpu", "cuda"], _option(_NODES, _DEVICE)] = "cpu",
    nodes: Annotated[
        int | None,
        _option(_NODES, "Nodes to solve on.", show_default="sized to the machine, or all"),
    ] = None,
    cluster: Annotated[
        str | None, _option(_NODES, "Run on a cluster that is already up.", metavar="DIR|URL")
    ] = None,
    priority: Annotated[
        Priority | None, _option(_NODES, "In the queue of --cluster.", show_default="normal")
    ] = None,
    memory: Annotated[
        str | None, _option(_NODES, "Limit for each node; the rest goes to disk.", metavar="SIZE")
    ] = None,
    cache_memory: Annotated[
        str | None, _option(_NODES, "For your own solvers; recon uses none.", metavar="SIZE")
    ] = None,
    save_every: Annotated[
        int | None, _option(_NODES, "Save every Nth iteration.", show_default="by cost")
    ] = None,
    copies: Annotated[
        int | None, _option(_NODES, "Disks that hold a save, at least 2.", show_default="2")
    ] = None,
    work_dir: Annotated[
        str | None, _option(_NODES, "Where a private cluster keeps state.", show_default="OUT.work")
    ] = None,
    interface: Annotated[
        str | None,
        _option(
            _NODES,
            "The network between ranks: ib0, 'hsn*' or 10.1.0.0/16.",
            metavar="NAME|SUBNET",
            show_default="the fastest",
        ),
    ] = None,
    restart: Annotated[
        bool, _option(_NODES, "Delete this job's saved state and start afresh.", "--restart")
    ] = False,
    write_config: Annotated[
        str | None, _option(PANEL, "Write the file that repeats this run.", metavar="FILE.toml")
    ] = None,
) -> None:
    """Reconstruct a scan. Run the same command again to resume it."""
    given = {name: value for name, value in locals().items() if value is not None}
    del given["source"]
    given.pop("write_config", None)
    given = as_keywords(given)
    began = time.monotonic() - _age()
    stop_signal.hold_again()

    from nearhit.cli.lossy import lossy
    from nearhit.cli.progress import progress_bar, summary
    from nearhit.recon.api import parse_options, run
    from nearhit.recon.command.caller import Caller
    from nearhit.recon.job import config

    options = parse_options(given)
    if options.cluster:
        stop_signal.release()
    if not options.memory:  # every frame and block of rows passes through a few arrays
        limit_heaps(2 * machine_cores())
        keep_freed_arrays()
    noticed: set[str] = set()
    with (
        progress_bar(cluster=options.cluster, noticed=noticed) as bar,
        config.Pending(write_config, asdict(source) | asdict(options)) as pending,
    ):
        result = run(source, options, pending.watching(bar), Caller(began))
    if result:
        print(summary(result, noticed), file=lossy(sys.stdout), flush=True)
        result.raise_doubts()


def as_keywords(typed: dict[str, Any]) -> dict[str, Any]:
    """Options as `reconstruct` takes them, where the command line has text."""
    readers: dict[str, Callable[[str], object]]
    readers = {"tv_weight": parse_weights, "slices": parse_slices, "rotation_axis": parse_axis}
    readers["iterations"] = parse_iterations
    return typed | {name: read(typed[name]) for name, read in readers.items() if name in typed}


def _age() -> float:
    """Seconds since this process started, so that the report counts the imports too."""
    started = psutil.Process().create_time() - psutil.boot_time()
    return float(time.clock_gettime(time.CLOCK_BOOTTIME) - started)
