"""`--thickness` on a chip that lies off centre: where the slab is put, its density, and the time.

    python -m benchmarks.thickness FOLDER SIZE

Each chip is also solved with its true slices and rows.
"""

import sys
import time
from dataclasses import replace
from pathlib import Path

import nearhit
from benchmarks.phase_scans import score
from nearhit.lamino.geometry import default_slices
from nearhit.lamino.simulation.phantoms import make_phantom
from nearhit.lamino.simulation.projector import CENTRE
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.lamino.simulation.scan_file import write_scan

TILT = 20.0


def main(folder: str, size: str) -> None:
    columns, scan, out = int(size), Path(folder, "lifted.h5"), str(Path(folder, "placed.h5"))
    slices, lift = columns // 8, columns // 24
    simulation = Simulation(size=columns, slices=slices, tilt=TILT, height=5 * columns // 8)
    first = default_slices(simulation.height, TILT) // 2 + lift - slices // 2
    true_slab = {"slices": slices, "lamino_start_row": first, "lamino_end_row": first + slices}
    print("sample given slices_off error density seconds")
    for name, radius in {"fits": 0.4 * columns, "wide": 1.3 * columns}.items():
        phantom = make_phantom("chip", columns, slices, radius, 0)
        phantom.shapes[:, CENTRE] += [0, 0, -0.5]  # onto whole slices
        truth, lifted = Simulator(simulation, phantom).truth(), phantom.shapes.copy()
        lifted[:, CENTRE] += [0, 0, lift]
        scan.unlink(missing_ok=True)
        write_scan(Simulator(simulation, replace(phantom, shapes=lifted)), scan)
        for given, options in {"slices": true_slab, "thickness": {"thickness": slices}}.items():
            began = time.monotonic()
            report = nearhit.reconstruct(
                scan, lamino_angle=TILT, out=out, overwrite=True, beam="steady", **options
            )
            seconds, off = time.monotonic() - began, report.parameters["z_offset"] - lift
            figures = (f"{each:.3f}" for each in score(out, truth))
            print(name, given, off, *figures, f"{seconds:.1f}", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
