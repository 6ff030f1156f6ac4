"""A simulated scan as a Data Exchange file, which also records how to make its true volume."""

import os
from collections.abc import Callable
from pathlib import Path

import h5py
import msgspec
import numpy as np

from nearhit import outputs
from nearhit.errors import NearhitError
from nearhit.lamino.simulation.scan import REFERENCE_FRAMES, Simulation, Simulator
from nearhit.parallel import parallel_map

_RECORD = "/process/simulation"
_INSTRUMENT = {
    "/measurement/instrument/monochromator/energy": ("energy", "keV"),
    "/measurement/instrument/detector/distance": ("propagation_distance", "mm"),
    "/measurement/instrument/detector/actual_pixel_size_x": ("pixel_size", "um"),
}


def write_scan(simulator: Simulator, path: Path) -> None:
    """Write the scan, holding one frame for each thread. `path` appears only when complete."""

    def fill(file: h5py.File) -> None:
        file["/exchange/theta"] = simulator.degrees
        file["/exchange/theta"].attrs["units"] = "degrees"
        file[_RECORD] = simulator.simulation.record()
        if simulator.simulation.propagation_distance:
            for place, (field, units) in _INSTRUMENT.items():
                file[place] = getattr(simulator.simulation, field)
                file[place].attrs["units"] = units
        for name, make, count in [
            ("data_dark", simulator.dark, REFERENCE_FRAMES),
            ("data_white", simulator.flat, REFERENCE_FRAMES),
            ("data", simulator.frame, len(simulator.angles)),
        ]:
            shape = (count, simulator.height, simulator.width)
            _stream(file.create_dataset(f"/exchange/{name}", shape, np.uint16), make, 0)

    _write_whole(path, "simulated scan", fill)


def write_truth(simulator: Simulator, path: Path) -> None:
    """Write the true volume in the layout of a reconstruction."""
    n = simulator.width - simulator.width % 2

    def fill(file: h5py.File) -> None:
        dataset = file.create_dataset("/exchange/data", (simulator.slices, n, n), np.float32)
        dataset.attrs["description"] = outputs.TRUTH_MARK
        _stream(dataset, lambda y: simulator.truth_rows(range(y, y + 1))[0], 1)

    _write_whole(path, "true volume", fill)


def read_simulation(path: Path) -> Simulation:
    """The parameters that a scan was simulated with."""
    with h5py.File(path) as file:
        if _RECORD not in file:
            raise NearhitError(f"{path} was not made by `nearhit simulate`, so it has no truth")
        return msgspec.json.decode(file[_RECORD][()], type=Simulation)


def _stream(dataset: h5py.Dataset, make: Callable[[int], np.ndarray], axis: int) -> None:
    def store(index: int) -> None:
        dataset[(slice(None),) * axis + (index,)] = make(index)

    parallel_map(store, range(dataset.shape[axis]), len(os.sched_getaffinity(0)))


def _write_whole(path: Path, kind: outputs.Kind, fill: Callable[[h5py.File], None]) -> None:
    with outputs.replacing(path, kind) as new, h5py.File(new, "w") as file:
        file["implements"] = "exchange"
        fill(file)
