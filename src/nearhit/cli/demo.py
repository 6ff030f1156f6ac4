"""`nearhit demo`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

from typer import Option

if TYPE_CHECKING:
    from nearhit.lamino.simulation.scan import Simulator
    from nearhit.recon.job.run_report import RunReport

_TILT = 30.0
_SIZES = {896: (16, 14), 768: (8, 10), 640: (4, 6), 512: (1, 3), 320: (1, 0)}
"""Each size, with the cores and the GiB that a machine must have.

See `journal/decisions/job/demo.md`.
"""
_RUNS: dict[str, dict[str, Any]] = {
    "fbp": {"reconstruction_type": "fbp"},  # first, so that both solves find the files in memory
    "exact": {"no_cache": True},
    "cached": {},
}


def demo(
    folder: Annotated[Path, Option(help="Where to put the files.")] = Path("nearhit-demo"),
    size: Annotated[
        int | None, Option(help="Detector width in pixels.", show_default="sized to the machine")
    ] = None,
    nodes: Annotated[int | None, Option(min=1, show_default="sized to the machine")] = None,
) -> None:
    """Simulate a scan, solve it on a local cluster with and without the cache, and compare."""
    from nearhit.cli.progress import progress_bar
    from nearhit.cluster.resources import machine_cores, machine_memory
    from nearhit.lamino.simulation.scan import Simulation, Simulator
    from nearhit.lamino.simulation.scan_file import write_scan
    from nearhit.recon.api import reconstruct

    cores, memory = machine_cores(), machine_memory()
    width = size_for(cores, memory) if size is None else size
    slices = max(2 * (width // 16), 8)  # laminography is for flat samples
    simulator = Simulator(Simulation(size=width, slices=slices, tilt=_TILT, angles=width // 2))
    scan, picture = folder / "demo-scan.h5", folder / "demo.png"
    volumes = {name: folder / f"demo-{name}.h5" for name in _RUNS}
    _check_outputs(folder, scan, picture, list(volumes.values()))
    print(
        f"Simulating {width // 2} views of a {width} x {width} x {slices} chip, "
        f"tilted by {_TILT:g} degrees"
    )
    if size is None:
        print(
            f"That size is chosen for {cores} {'core' if cores == 1 else 'cores'} and "
            f"{memory / 2**30:.0f} GiB"
        )
    write_scan(simulator, scan)

    runs = {}
    for name, path in volumes.items():
        with progress_bar(f"{name}: ") as watcher:
            run = reconstruct(
                scan,
                lamino_angle=_TILT,
                slices=slices,
                out=path,
                nodes=nodes,
                overwrite=True,
                report=path.with_suffix(".json"),
                progress=watcher,
                **_RUNS[name],
            )
        if run is None:
            return  # this rank has only lent its machine
        runs[name] = run
    _compare(simulator, runs, picture)


def size_for(cores: int, memory: int) -> int:
    """A detector width that keeps this machine busy for about a minute. `memory` is in bytes."""
    fitting = (size for size, (c, gib) in _SIZES.items() if cores >= c and memory >= gib << 30)
    return max(fitting)


def _check_outputs(folder: Path, scan: Path, picture: Path, volumes: list[Path]) -> None:
    from nearhit import outputs
    from nearhit.errors import NearhitError

    try:
        folder.mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise NearhitError(f"cannot make the folder {folder}: {error.strerror}") from None
    outputs.refuse_another_kind(scan, "simulated scan", "--folder")
    outputs.check(picture, "picture", "--folder")
    for path in volumes:
        outputs.refuse_another_kind(path, "h5 volume", "--folder")
        outputs.check(path.with_suffix(".json"), "report", "--folder")


def _compare(simulator: "Simulator", runs: dict[str, "RunReport"], picture: Path) -> None:
    from concurrent.futures import ThreadPoolExecutor
    from contextlib import ExitStack

    from nearhit import outputs
    from nearhit.cli.demo_picture import draw
    from nearhit.cluster.resources import machine_cores
    from nearhit.scans.volumes.drift import measure_drift
    from nearhit.scans.volumes.writing import open_volume

    with ThreadPoolExecutor(machine_cores()) as pool:
        truth = simulator.truth(pool)
    seconds = {name: run.seconds for name, run in runs.items()}
    speed = f"{seconds['exact'] / seconds['cached']:.2f} times as fast"
    with ExitStack() as stack:
        volumes = {
            name: stack.enter_context(open_volume(Path(run.volumes[0])))
            for name, run in runs.items()
        }
        errors = {name: measure_drift(volume, truth).whole for name, volume in volumes.items()}
        drift = measure_drift(volumes["cached"], volumes["exact"]).whole
        scores = {
            name: f"{seconds[name]:.1f} s, {errors[name]:.0%} from the truth" for name in runs
        }
        columns = {
            "The truth\n" + " × ".join(map(str, truth.shape[::-1])) + " voxels": truth,
            f"Filtered backprojection\n{scores['fbp']}": volumes["fbp"],
            f"Iterative, with the cache\n{scores['cached']}": volumes["cached"],
        }
        change = f"What the cache changes: {drift:.2%}\nWithout it, {seconds['exact']:.1f} s"
        png = draw(columns, volumes["exact"], change)
    outputs.write(picture, png, "picture", "--folder")

    labels = "Filtered backprojection", "Iterative, without the cache", "Iterative, with the cache"
    print(f"\n{'':28}  Seconds  From the truth")
    for name, label in zip(_RUNS, labels, strict=True):
        print(f"{label:28}  {seconds[name]:7.1f}  {errors[name]:14.1%}")
    print(f"\nSpeed    {speed} with the cache, from the scan's file to the volume's")
    print(f"Reuse    {_reuse(runs['cached'])}")
    print(f"Drift    {drift:.2%}, the relative distance between the two iterative volumes")
    print(f"Picture  {picture}")


def _reuse(run: "RunReport") -> str:
    if not run.cache:
        return "none: it would not pay on so small a scan, so both solves were exact"
    return (
        f"{run.near_misses:,} of {run.lookups + run.bypassed:,} planes kept their last result, "
        "and convolved only the change"
    )
