"""`nearhit demo`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

from typer import Option

if TYPE_CHECKING:
    from nearhit.recon.job.run_report import RunReport

_TILT = 30.0


def demo(
    folder: Annotated[Path, Option(help="Where to put the files.")] = Path("nearhit-demo"),
    size: Annotated[int, Option(help="Detector width in pixels.")] = 512,
    nodes: Annotated[int | None, Option(min=1, show_default="sized to the machine")] = None,
) -> None:
    """Simulate a scan, solve it on a local cluster with and without the cache, and compare."""
    from nearhit import outputs
    from nearhit.cli.progress import progress_bar
    from nearhit.errors import NearhitError
    from nearhit.lamino.simulation.scan import Simulation, Simulator
    from nearhit.lamino.simulation.scan_file import write_scan
    from nearhit.recon.api import reconstruct
    from nearhit.scans.volumes.drift import measure_drift
    from nearhit.scans.volumes.writing import open_volume

    thickness = max(2 * (3 * size // 64), 8)  # laminography is for flat samples
    simulator = Simulator(Simulation(phantom="chip", size=size, slices=thickness, tilt=_TILT))
    try:
        folder.mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise NearhitError(f"cannot make the folder {folder}: {error.strerror}") from None
    scan, picture = folder / "demo-scan.h5", folder / "demo.png"
    volumes = {name: folder / f"demo-{name}.h5" for name in ("exact", "cached")}
    outputs.refuse_another_kind(scan, "simulated scan", "--folder")
    outputs.check(picture, "picture", "--folder")
    for path in volumes.values():
        outputs.refuse_another_kind(path, "h5 volume", "--folder")
        outputs.check(path.with_suffix(".json"), "report", "--folder")
    print(f"Simulating a {size} x {size} x {simulator.slices} chip, tilted by {_TILT:g} degrees")
    write_scan(simulator, scan)

    runs = {}
    for name, path in volumes.items():
        with progress_bar(f"{name}: ") as watcher:
            runs[name] = reconstruct(
                scan,
                lamino_angle=_TILT,
                slices=simulator.slices,
                out=path,
                no_cache=name == "exact",
                nodes=nodes,
                overwrite=True,
                report=path.with_suffix(".json"),
                progress=watcher,
            )
    with open_volume(volumes["exact"]) as reference, open_volume(volumes["cached"]) as volume:
        drift = measure_drift(volume, reference)
        layers = [slice(z, z + 1) for z in range(simulator.slices)]
        busiest = max(layers, key=lambda layer: float(reference[layer].std()))
        _draw(reference[busiest][0], volume[busiest][0], picture)
    exact, cached = runs["exact"], runs["cached"]
    assert exact and cached
    print(f"Without the cache  {exact.seconds:6.1f} s")
    print(f"With the cache     {cached.seconds:6.1f} s, {_compared(cached.seconds, exact.seconds)}")
    print(*_savings(cached), sep="\n")
    print(f"Drift              {drift.whole:8.2%}, the relative distance between the two volumes")
    print(f"Picture            {picture}")


def _compared(cached: float, exact: float) -> str:
    return f"{abs(1 - cached / exact):.0%} {'less' if cached < exact else 'more'} time"


def _savings(run: "RunReport") -> list[str]:
    from nearhit.recon.job.memory import size_text

    hits, plane_bytes = run.hits_local + run.hits_remote, 8 * int(str(run.parameters["grid"])) ** 2
    lines = [
        f"Hits               {run.hit_rate:8.0%}, {hits:,} of {run.lookups + run.bypassed:,} "
        "plane transforms",
        f"Bytes saved      {size_text(hits * plane_bytes):>10} of planes that were reused, "
        "not computed and exchanged",
    ]
    if run.near_misses:
        lines.append(f"Near misses        {run.near_miss_rate:8.0%}, sent as small differences")
    return lines


def _draw(exact: Any, cached: Any, picture: Path) -> None:
    from matplotlib.figure import Figure

    top = float(exact.max())
    panels = [
        ("Without the cache", exact, "gray", 0, top),
        ("With the cache", cached, "gray", 0, top),
        ("Difference, on a scale 100 times finer", cached - exact, "RdBu", -top / 100, top / 100),
    ]
    figure = Figure(figsize=(14, 4.4), layout="constrained")
    for axes, (title, image, colours, low, high) in zip(figure.subplots(1, 3), panels, strict=True):
        figure.colorbar(axes.imshow(image, colours, vmin=low, vmax=high), shrink=0.85)
        axes.set(title=title, xticks=[], yticks=[])
    figure.savefig(picture, dpi=110)
