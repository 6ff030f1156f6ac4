"""What a shorter period of the padded detector, and so fewer planes, costs in image quality.

    python experiments/solver/detector_period.py

Prints the error from the truth after 80 iterations for each period. A period is `nz cos(tilt)` plus
a multiple of `n sin(tilt)`: 1.41 holds the shadow of the grid's corners, 1 that of the cylinder.
"""

from concurrent.futures import ProcessPoolExecutor

import numpy as np
from msgspec.structs import replace

from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.operators import spectra
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.lamino.solver import margin, serial, survey

MULTIPLES = (1.41, 1, 0.85, 0.7, 0.5, 0.25)
# phantom, tilt, dose, sample width in detector widths
SCANS = [
    ("chip", 20, 1e4, None),
    ("chip", 45, 1e4, None),
    ("tissue", 20, 1e4, None),
    ("tissue", 20, 1e4, 0.98),
    ("particles", 30, 1e3, None),
    ("chip", 20, 1e4, 2.5),
    ("tissue", 20, 1e4, 2.5),
    ("particles", 30, 1e3, 2.5),
]


def study(scan):
    phantom, tilt, dose, width = scan
    n = 128 if width and width > 1 else 160
    spec = Simulation(phantom=phantom, size=n, slices=40, tilt=tilt, dose=dose, sample_width=width)
    sim = Simulator(spec)
    data, truth = sim.attenuation(), sim.truth_rows()
    found = survey.survey(data[::8], tilt)
    weighting = survey.DEFAULT_WEIGHTING
    g = make_geometry(sim.angles, tilt, sim.height, n, None, sim.slices, weighting, found.grid)
    padded = margin.fill(g, margin.solve_coarse(g, data), data) if g.wide else spectra.pad(g, data)
    y, _, x = np.ogrid[:n, :1, :n]
    judged = np.hypot(y - n / 2, x - n / 2) < (n / 2 if g.wide else n)
    errors = []
    for multiple in MULTIPLES:
        geometry = replace(g, period=multiple * g.n * np.sin(g.tilt) + g.nz * np.cos(g.tilt))
        threshold = survey.tv_threshold(geometry, found, serial.Planes(geometry).lipschitz, 1)
        volume = serial.solve(geometry, padded, threshold)[g.crop, :, g.crop]
        errors.append(np.linalg.norm((volume - truth) * judged) / np.linalg.norm(truth * judged))
    return f"{scan!s:34}" + " ".join(f"{error:7.4f}" for error in errors)


if __name__ == "__main__":
    print(" " * 34 + " ".join(f"{multiple:7}" for multiple in MULTIPLES))
    with ProcessPoolExecutor(4) as pool:
        print("\n".join(pool.map(study, SCANS)))
