"""`nearhit simulate`."""

from pathlib import Path
from typing import Annotated

from typer import Argument, Option

from nearhit import outputs
from nearhit.errors import NearhitError


def simulate(
    scan: Annotated[Path, Argument(help="The Data Exchange file to write.")],
    phantom: Annotated[str, Option(help="chip, tissue or particles.")] = "chip",
    size: Annotated[int, Option(help="Detector width in pixels.")] = 128,
    slices: Annotated[
        int | None, Option(min=1, help="Thickness of the slab.", show_default="size / 4")
    ] = None,
    lamino_angle: Annotated[float, Option(help="Tilt in degrees; 0 is tomography.")] = 20.0,
    seed: Annotated[int, Option(help="Chooses the sample and the noise.")] = 0,
    dose: Annotated[float, Option(help="Photons a pixel in the open beam.")] = 10_000,
    angles: Annotated[
        int | None, Option(min=1, help="Number of projections.", show_default="size")
    ] = None,
    arc: Annotated[float, Option(help="Degrees that the sample turns.")] = 360.0,
    rotation_axis: Annotated[
        float | None, Option(help="Detector column of the axis.", show_default="size / 2")
    ] = None,
    sample_width: Annotated[
        float | None, Option(help="Sample diameter in detector widths.", show_default="just fits")
    ] = None,
    rows: Annotated[
        int | None, Option(min=1, help="Detector height.", show_default="holds a sample that fits")
    ] = None,
    truth: Annotated[Path | None, Option(help="Also write the true volume here.")] = None,
    overwrite: Annotated[bool, Option("--overwrite", help="Replace existing files.")] = False,
) -> None:
    """Simulate a scan of a phantom, with flats, darks and photon noise."""
    from nearhit.lamino.simulation.scan import Simulation, Simulator
    from nearhit.lamino.simulation.scan_file import write_scan, write_truth

    if truth and truth.resolve() == scan.resolve():
        raise NearhitError("--truth must name another file than the scan")
    outputs.refuse_another_kind(scan, "simulated scan", "name for the scan")
    if truth:
        outputs.refuse_another_kind(truth, "true volume", "--truth")
    for path in filter(None, [scan, truth]):
        if path.exists() and not overwrite:
            raise NearhitError(f"{path} exists; pass --overwrite to replace it")
    simulator = Simulator(
        Simulation(
            phantom=phantom,
            size=size,
            slices=slices or 0,
            tilt=lamino_angle,
            seed=seed,
            dose=dose,
            angles=angles or 0,
            arc=arc,
            axis=rotation_axis,
            sample_width=sample_width,
            height=rows or 0,
        )
    )
    write_scan(simulator, scan)
    if truth:
        write_truth(simulator, truth)
    axis = "" if rotation_axis is None else f" --rotation-axis {rotation_axis:g}"
    print(f"{scan}: {len(simulator.angles)} projections of {size} x {simulator.height} pixels")
    print(f"Reconstruct with --lamino-angle {lamino_angle:g} --slices {simulator.slices}{axis}")
