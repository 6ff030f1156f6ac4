"""What an HDF5 file declares about the instrument: its moves, energy and distances."""

import math
from collections.abc import Iterator
from dataclasses import replace
from itertools import dropwhile

import h5py
import numpy as np

from nearhit.errors import NearhitError
from nearhit.scans.frames import Frames
from nearhit.scans.read import hdf5, hdf5_values
from nearhit.scans.read.hdf5_declared import entry_of
from nearhit.scans.read.hdf5_transformations import in_groups, on_chain
from nearhit.scans.read.layout import Instrument, Quantity

MICROMETRES = {"m": 1e6, "cm": 1e4, "mm": 1e3, "um": 1.0, "µm": 1.0, "μm": 1.0, "nm": 1e-3}
MICROMETRES |= {"micron": 1.0, "angstrom": 1e-4, "å": 1e-4} | {
    prefix + metre: size
    for prefix, size in {"": 1e6, "centi": 1e4, "milli": 1e3, "micro": 1.0, "nano": 1e-3}.items()
    for metre in ("meter", "metre")
}
_UP, _BEAM = [0, 1, 0], [0, 0, 1]
_KEV = {"kev": 1.0, "kiloelectron_volt": 1.0, "ev": 1e-3, "electron_volt": 1e-3}
_RADIANS = {"rad": 1.0, "radian": 1.0, "mrad": 1e-3, "urad": 1e-6, "µrad": 1e-6, "μrad": 1e-6}
_RADIANS |= dict.fromkeys(("deg", "degree", "°"), math.pi / 180)
_RADIANS |= {"arcmin": math.pi / 180 / 60, "arcsec": math.pi / 180 / 3600}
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
        found = [each for place in places if (each := _read(file, place, units, projections))]
        return next(iter(found), None)

    moves: list[Quantity] = []
    turns: list[Quantity] = []
    for component in dict.fromkeys([*(f"{entry}/sample" for entry in entries), *detectors]):
        moves += _translations(file, component, projections)
        turns += _rotations(file, component, projections)
    energies = [f"{entry}/{place}" for entry in (*entries, "/measurement") for place in _ENERGIES]
    distances = [f"{entry}/sample/propagation_distance" for entry in entries]
    distances += [f"{detector}/distance" for detector in detectors]
    distances += ["/measurement/instrument/detector/distance"]
    energy, distance = first(energies, _KEV), first(distances, MICROMETRES)
    sources = [
        place
        for entry in (*entries, "/measurement")
        for place in _source_distances(file, f"{entry}/instrument")
    ]
    declared = (_read(file, place, MICROMETRES, projections) for place in sources)
    source = next((each for each in declared if each and np.nan_to_num(each.values).any()), None)
    return Instrument(tuple(moves), energy, distance, tuple(turns), source)


def _source_distances(file: h5py.File, instrument: str) -> Iterator[str]:
    """The places that may say how far away the instrument's source is."""
    if not isinstance(home := hdf5.child(file, instrument), h5py.Group):
        return
    for name in home:
        group, source = hdf5.child(home, name), f"{instrument}/{name}"
        if not isinstance(group, h5py.Group):
            continue
        if name == "source" or hdf5.text(group.attrs.get("NX_class", "")) == "NXsource":
            yield f"{source}/distance"
            for path in (*on_chain(file, source), *in_groups(file, source)):
                node = hdf5.child(file, path)
                if node is not None and _is_along(node, _BEAM) and _kind(node) != "rotation":
                    yield path


def _read(
    file: h5py.File, path: str, units: dict[str, float], projections: Frames
) -> Quantity | None:
    if isinstance(hdf5.child(file, path), h5py.Group):  # an NXlog or an NXpositioner
        path += "/value"
    try:
        if (dataset := hdf5.find(file, path)) is None or not dataset.size:
            return None
        if dataset.size == 1 and dataset.dtype.kind not in "buif":
            return None
        values = hdf5_values.numbers(dataset)
    except NearhitError as error:
        return Quantity(np.empty(0), None, path, str(error))
    if len(values) == projections.stack.shape[0]:
        values = values[projections.indices]
    unit = units.get(hdf5.units(dataset).lower().removesuffix("s"))
    return Quantity(values, unit, hdf5.describe(dataset)) if np.isfinite(values).any() else None


def _translations(file: h5py.File, component: str, projections: Frames) -> Iterator[Quantity]:
    """Those of a sample or a detector: in its own fields, and among its transformations."""
    named = [f"{component}/{axis}_translation" for axis in "xyz"]
    named += [f"{component}/transformations", f"{component}/depends_on"]  # their links may break
    chain = on_chain(file, component)
    under_stage = list(dropwhile(lambda path: not path.endswith("/rotation_angle"), chain))
    for path in dict.fromkeys([*named, *chain, *in_groups(file, component)]):
        node, found = hdf5.child(file, path), _read(file, path, MICROMETRES, projections)
        if node is not None and _is_along(node, _BEAM) and not component.endswith("/sample"):
            continue  # a detector's distance; a sample's z may be up, or turn with its stage
        kind = "" if node is None else _kind(node)
        if found and (node is None or found.unit or "translation" in (kind or path)):
            yield replace(found, may_turn=component.endswith("/sample") and path not in under_stage)
        elif node is None and path in chain and component.endswith("/sample"):
            fault = f"{file.filename}:{component} depends on {path}, which is missing"
            yield Quantity(np.empty(0), None, path, fault)


def _rotations(file: h5py.File, component: str, projections: Frames) -> Iterator[Quantity]:
    """Those among its transformations, but for the turns that the scan's angles stand for."""
    for path in dict.fromkeys([*on_chain(file, component), *in_groups(file, component)]):
        node = hdf5.child(file, path)
        if node is None or _is_along(node, _UP) or path.endswith("/rotation_angle"):
            continue
        found = _read(file, path, _RADIANS, projections) if "vector" in node.attrs else None
        if found and (found.unit or _kind(node) == "rotation"):
            yield found


def _kind(node: h5py.HLObject) -> str:
    return hdf5.text(node.attrs.get("transformation_type", "")).lower()


def _is_along(node: h5py.HLObject, axis: list[int]) -> bool:
    return np.ravel(node.attrs.get("vector", ())).tolist() in (axis, [-each for each in axis])
