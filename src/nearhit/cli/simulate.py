"""`nearhit simulate`."""

from pathlib import Path
from typing import Annotated

from typer import Argument, Option

from nearhit import outputs
from nearhit.errors import NearhitError


def simulate(
    scan: Annotated[Path, Argument(help="The Data Exchange file to write.")],
    phantom: Annotated[str, Option(help="chip, tissue, particles, board or solder.")] = "chip",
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
    attenuation: Annotated[float, Option(help="Along the longest ray, at the mean density.")] = 0.8,
    jitter: Annotated[
        float, Option(help="Pixels by which the stage jitters, wobbles and drifts.")
    ] = 0.0,
    detector_blur: Annotated[float, Option(help="The scintillator's sigma in pixels.")] = 0.0,
    propagation_distance: Annotated[
        float, Option(help="Millimetres to the detector, which give phase fringes.")
    ] = 0.0,
    energy: Annotated[float, Option(help="For fringes: in keV.")] = 25.0,
    pixel_size: Annotated[float, Option(help="For fringes: in micrometres.")] = 1.6,
    delta_beta: Annotated[float, Option(help="For fringes: the sample's δ/β.")] = 100.0,
    true_shifts: Annotated[Path | None, Option(help="Also write the stage's shifts here.")] = None,
    truth: Annotated[Path | None, Option(help="Also write the true volume here.")] = None,
    overwrite: Annotated[bool, Option("--overwrite", help="Replace existing files.")] = False,
) -> None:
    """Simulate a scan of a phantom, with flats, darks and photon noise."""
    from nearhit.lamino.simulation.scan import Simulation, Simulator
    from nearhit.lamino.simulation.scan_file import write_scan, write_truth
    from nearhit.scans.read.shift_text import shifts_text

    if truth and truth.resolve() == scan.resolve():
        raise NearhitError("--truth must name another file than the scan")
    if true_shifts and true_shifts.resolve() in (scan.resolve(), truth and truth.resolve()):
        raise NearhitError("--true-shifts must name a file of its own")
    if true_shifts:
        outputs.refuse_another_kind(true_shifts, "list of shifts", "--true-shifts")
    outputs.refuse_another_kind(scan, "simulated scan", "name for the scan")
    if truth:
        outputs.refuse_another_kind(truth, "true volume", "--truth")
    for path in filter(None, [scan, truth, true_shifts]):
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
            attenuation=attenuation,
            jitter=jitter,
            detector_blur=detector_blur,
            propagation_distance=propagation_distance,
            energy=energy,
            pixel_size=pixel_size,
            delta_beta=delta_beta,
        )
    )
    write_scan(simulator, scan)
    if truth:
        write_truth(simulator, truth)
    if true_shifts:
        with outputs.replacing(true_shifts, "list of shifts") as new:
            new.write_text(shifts_text(simulator.shifts))
    axis = f" --rotation-axis {simulator.axis:g}" * (rotation_axis is not None or arc < 360)
    print(f"{scan}: {len(simulator.angles)} projections of {size} x {simulator.height} pixels")
    print(f"Reconstruct with --lamino-angle {lamino_angle:g} --slices {simulator.slices}{axis}")
