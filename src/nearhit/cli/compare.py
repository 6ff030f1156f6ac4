"""`nearhit compare`: the drift between two volumes."""

import json
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from nearhit.errors import NearhitError

if TYPE_CHECKING:
    from nearhit.scans.volumes.reading import Volume


def compare(
    volume: Annotated[Path, typer.Argument(metavar="A", help="A volume in any output format.")],
    reference: Annotated[
        Path, typer.Argument(metavar="B", help="The reference, such as the --no-cache volume.")
    ],
    simulation: Annotated[
        Path | None,
        typer.Option(
            metavar="SCAN.h5",
            help="The simulated scan that both came from: also compare its faint features.",
        ),
    ] = None,
    as_json: Annotated[bool, typer.Option("--json", help="Print JSON, in fractions.")] = False,
) -> None:
    """Print how far volume A is from volume B."""
    from nearhit.scans.volumes import drift
    from nearhit.scans.volumes.labels import labels_of, what_differs
    from nearhit.scans.volumes.reading import open_volume

    with open_volume(volume) as first, open_volume(reference) as second:
        for each in first, second:
            each.check_slices()
        one, other = labels_of(first, str(volume)), labels_of(second, str(reference))
        if one and other and first.shape == second.shape and (what := what_differs(one, other)):
            raise NearhitError(
                f"the volumes were solved with different {what}, so their voxels don't correspond"
            )
        found = drift.measure_drift(first, second)
        faint = _faint_change(simulation, first, second) if simulation else None
    if as_json:
        print(json.dumps(msgspec.json.decode(msgspec.json.encode(found)) | {"faint": faint}))
        return
    rows = [
        ("Drift", found.whole, drift.DRIFT_LIMIT),
        ("Drift in the sample, less its mean", found.sample, drift.SAMPLE_DRIFT_LIMIT),
        ("Change in faint features' contrast", faint, drift.CONTRAST_LIMIT),
    ]
    for label, value, limit in rows:
        if value is not None:
            verdict = "within" if value <= limit else "above"
            print(f"{label:<36}{f'{100 * value:.3g}%':<11}{verdict} the {limit:.0%} limit")
    print(f"{'Largest difference in a voxel':<36}{100 * found.largest_difference:.3g}% of B's peak")
    print(f"{'The sample fills':<36}{100 * found.sample_fraction:.3g}% of B")


def _faint_change(scan: Path, volume: "Volume", reference: "Volume") -> float:
    import numpy as np

    from nearhit.lamino.simulation.scan import Simulator
    from nearhit.lamino.simulation.scan_file import read_simulation
    from nearhit.scans.volumes.drift import contrast_change
    from nearhit.scans.volumes.labels import Labels, labels_of

    try:
        simulator = Simulator(read_simulation(scan))
    except OSError as error:
        raise NearhitError(f"cannot read {scan}: {error}") from None
    nz, _, n = volume.shape
    if n != simulator.width - simulator.width % 2 or nz < simulator.slices:
        raise NearhitError(f"faint features need unbinned volumes that hold all of {scan}'s slices")
    for each in volume, reference:
        at = labels_of(each, "a volume") or Labels(0)
        end = simulator.height if at.end_row == -1 else at.end_row
        if at.z_offset or (at.start_row + end) // 2 != simulator.height // 2:
            raise NearhitError(f"faint features need volumes that are centred on {scan}'s slices")
    both = (simulator.phantom.contrasts(each) for each in (volume, reference))  # type: ignore[arg-type]
    return contrast_change(*map(np.asarray, both))
