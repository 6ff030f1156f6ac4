"""NXtomo scans of a stage that jitters, and the corrections that they get."""

from functools import cache

import h5py
import numpy as np

from nearhit.checks.instrument import corrected
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.scans import open_scan
from nearhit.scans.corrections import Corrections
from nearhit.scans.source import ScanSource

VIEWS = 96
PAGANIN = {"retrieve_phase_method": "paganin", "retrieve_phase_delta_beta": 300.0}


@cache
def made(jitter):
    simulator = Simulator(Simulation(size=96, height=64, sample_width=0.8, jitter=jitter))
    frames = [simulator.dark(0), simulator.flat(0), simulator.flat(1)]
    return np.array(frames + [simulator.frame(view) for view in range(VIEWS)]), simulator.shifts


def nxtomo(folder, jitter=1.5, pixel_size=2.0, units="um", **sample):
    fields = {f"sample/{name}": (np.r_[9, 500, 500, at], units) for name, at in sample.items()}
    fields["sample/rotation_angle"] = np.r_[0, 0, 0, np.arange(VIEWS) * 3.75], "degree"
    fields["beam/incident_energy"] = 25_000, "eV"
    fields["instrument/detector/distance"] = 0.05, "m"
    if pixel_size:
        fields["instrument/detector/x_pixel_size"] = pixel_size, "um"
    with h5py.File(path := folder / "scan.nx", "w") as file:
        file["entry/instrument/detector/data"] = made(jitter)[0]
        file["entry/instrument/detector/image_key"] = [2, 1, 1] + [0] * VIEWS
        for name, (values, unit) in fields.items():
            file[f"entry/{name}"] = values
            file[f"entry/{name}"].attrs["units"] = unit
    return path


def corrections_of(path, checks=True, tilt=None, **options):
    with open_scan(ScanSource(str(path), **options)) as scan:
        return corrected(scan, checks, tilt=tilt).source.corrections or Corrections()
