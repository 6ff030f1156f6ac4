"""What an HDF5 file declares about the instrument: translations, energy and distance."""

import h5py
import numpy as np

from nearhit.scans.frames import Frames
from nearhit.scans.read import hdf5, hdf5_values
from nearhit.scans.read.hdf5_declared import entry_of
from nearhit.scans.read.layout import Instrument, Quantity

MICROMETRES = {"m": 1e6, "cm": 1e4, "mm": 1e3, "um": 1.0, "µm": 1.0, "μm": 1.0, "nm": 1e-3}
MICROMETRES |= {"micron": 1.0, "angstrom": 1e-4, "å": 1e-4} | {
    prefix + metre: size
    for prefix, size in {"": 1e6, "centi": 1e4, "milli": 1e3, "micro": 1.0, "nano": 1e-3}.items()
    for metre in ("meter", "metre")
}
_KEV = {"kev": 1.0, "kiloelectron_volt": 1.0, "ev": 1e-3, "electron_volt": 1e-3}
_ENERGIES = (
    "beam/incident_energy",
    "instrument/beam/incident_energy",
    "instrument/monochromator/energy",
)


def read_instrument(
    file: h5py.File, data_path: str, detectors: list[str], projections: Frames
) -> Instrument:
    paths = [data_path, *(f"{detector}/data" for detector in detectors)]
    entries = [entry.rstrip("/") for entry in dict.fromkeys(map(entry_of, paths))]

    def first(places: list[str], units: dict[str, float]) -> Quantity | None:
        for place in places:
            if (values := hdf5_values.optional_numbers(file, place)) is None:
                continue
            if len(values) == projections.stack.shape[0]:
                values = values[projections.indices]
            if np.isfinite(values).any():
                stated = hdf5.units(file[place]).lower().removesuffix("s")
                return Quantity(values, units.get(stated), hdf5.describe(file[place]))
        return None

    moves = [
        first([f"{e}/sample/{axis}_translation" for e in entries], MICROMETRES) for axis in "xyz"
    ]
    energies = [f"{entry}/{place}" for entry in (*entries, "/measurement") for place in _ENERGIES]
    distances = [f"{entry}/sample/propagation_distance" for entry in entries]
    distances += [f"{detector}/distance" for detector in detectors]
    distances += ["/measurement/instrument/detector/distance"]
    return Instrument(
        tuple(filter(None, moves)), first(energies, _KEV), first(distances, MICROMETRES)
    )
