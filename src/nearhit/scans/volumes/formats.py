"""Empty volumes in each format.

A draft keeps its slices uncompressed at known offsets, so that any process can write any rows with
plain `pwrite`, and none needs a lock or the format's library.
"""

import json
import math
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import msgspec

from nearhit import libc, waits
from nearhit.outputs import VOXEL_VALUES
from nearhit.scans.volumes import pyramid
from nearhit.scans.volumes.coding import Coding
from nearhit.scans.volumes.spec import SaveFormat, VolumeSpec

DATASET = "/exchange/data"
PARAMETERS_FILE = "parameters.json"


def slice_file(volume: Path, format: SaveFormat, z: int, level: int = 0) -> Path:
    """The file that holds a slice, in the formats that are folders."""
    return volume / (f"recon_{z:05d}.tiff" if format == "tiff" else f"{level}/{z}/0/0")


def levels_of(spec: VolumeSpec) -> list[pyramid.Shape]:
    return pyramid.shapes(spec.shape) if spec.format == "zarr" else [spec.shape]


def slice_place(
    spec: VolumeSpec, volume: Path, offset: int, level: int, z: int
) -> tuple[Path, int]:
    """The file that holds a slice, and the offset of its first voxel."""
    if spec.format == "h5":
        return volume, offset + z * spec.voxel_bytes * math.prod(spec.shape[1:])
    return slice_file(volume, spec.format, z, level), offset


@waits.on(waits.VOLUME)
def create_empty(spec: VolumeSpec, volume: Path, run: str = "") -> int:
    """Make the volume's files, and return the offset in each at which its voxels start.

    `run` is stored too, so that a job can tell whether a volume is the one that it was making.
    Every file is a new one, so a link in its place is an error.
    """
    return {"h5": _hdf5, "tiff": _tiff, "zarr": _zarr}[spec.format](spec, volume, run)


def coding_of(spec: VolumeSpec) -> Coding:
    return Coding.labelled(spec.dtype, spec.parameters)


def _description(spec: VolumeSpec) -> dict[str, object]:
    parameters = msgspec.to_builtins(spec.parameters)
    return {"values": VOXEL_VALUES, "pixel_size_um": spec.pixel_size, "parameters": parameters}


def write_json(path: Path, content: object) -> None:
    with path.open("x", encoding="utf-8") as file:
        file.write(json.dumps(content, indent=2))


@contextmanager
def new_hdf5(spec: VolumeSpec, volume: Path, run: str, **layout: Any) -> Iterator[Any]:
    """The dataset of a new file that has all of its labels."""
    import h5py

    aligned = {"alignment_threshold": 1 << 16, "alignment_interval": 4096}
    with h5py.File(volume, "x", locking=False, **({} if "chunks" in layout else aligned)) as file:
        file["implements"] = "exchange:process"
        file["process/parameters"] = msgspec.json.encode(spec.parameters).decode()
        file["process"].attrs["run"] = run
        data = file.create_dataset(DATASET, spec.shape, (coding := coding_of(spec)).dtype, **layout)
        data.attrs.update(coding.labels, axes="z:y:x", description=VOXEL_VALUES)
        if spec.pixel_size:
            data.attrs["element_size_um"] = [spec.pixel_size] * 3  # the name that Fiji reads
        yield data


def _hdf5(spec: VolumeSpec, volume: Path, run: str) -> int:
    import h5py

    properties = h5py.h5p.create(h5py.h5p.DATASET_CREATE)
    properties.set_alloc_time(h5py.h5d.ALLOC_TIME_EARLY)
    with new_hdf5(spec, volume, run, dcpl=properties, fill_time="never") as data:
        offset = int(data.id.get_offset())
    with volume.open("r+b") as made:  # or writers that pass the page cache take turns to allocate
        libc.allocate(made.fileno(), volume.stat().st_size)
    return offset


def _tiff(spec: VolumeSpec, volume: Path, run: str) -> int:
    import tifffile

    volume.mkdir()
    write_json(volume / PARAMETERS_FILE, _description(spec) | {"run": run})
    first, size = slice_file(volume, "tiff", 0), spec.pixel_size
    metadata: dict[str, object] = {"Info": json.dumps(_description(spec))}
    if size:
        metadata |= {"unit": "micron", "spacing": size}
    if (coding := coding_of(spec)).dtype == "u2":  # ImageJ's calibration, as a straight line
        metadata |= {
            "cf": 0,
            "c0": coding.add_offset,
            "c1": coding.scale_factor,
            "vunit": "1/pixel",
        }
    placed = tifffile.imwrite(
        first,
        mode="x",
        shape=spec.shape[1:],
        dtype=coding.dtype,
        imagej=spec.dtype != "float16",  # its format has no such type
        resolutionunit="NONE",
        resolution=(1 / size, 1 / size) if size else None,
        metadata=metadata,
        returnoffset=True,
        align=4096,
    )
    assert placed is not None
    offset, length = placed
    with first.open("rb") as file:
        header = file.read(offset)
    for z in range(1, spec.shape[0]):
        _write_sparse(slice_file(volume, "tiff", z), header, length)
    return offset


def _zarr(spec: VolumeSpec, volume: Path, run: str) -> int:
    """OME-Zarr 0.4, the version that Fiji and napari both read, with one chunk for each slice."""
    volume.mkdir()
    shapes = pyramid.shapes(spec.shape)
    unit = {"unit": "micrometer"} if spec.pixel_size else {}
    image = {
        "version": "0.4",
        "name": Path(spec.path).stem,
        "axes": [{"name": name, "type": "space", **unit} for name in "zyx"],
        "datasets": [_zarr_level(level, spec.pixel_size or 1.0) for level in range(len(shapes))],
        "type": "mean",
    }
    write_json(volume / ".zgroup", {"zarr_format": 2})
    described = _description(spec) | {"run": run}
    write_json(volume / ".zattrs", {"multiscales": [image], "nearhit": described})
    plain: dict[str, object] = {"compressor": None, "filters": None, "fill_value": 0, "order": "C"}
    plain["dtype"] = (coding := coding_of(spec)).dtype.str
    for level, shape in enumerate(shapes):
        (volume / str(level)).mkdir()
        for z in range(shape[0]):
            chunk = slice_file(volume, "zarr", z, level)
            chunk.parent.parent.mkdir()  # never with `parents`: a deleted draft must stay so
            chunk.parent.mkdir()
            _write_sparse(chunk, b"", spec.voxel_bytes * math.prod(shape[1:]))
        array = {"zarr_format": 2, "shape": shape, "chunks": (1, *shape[1:])}
        if coding.labels:
            write_json(volume / f"{level}/.zattrs", coding.labels)
        write_json(volume / f"{level}/.zarray", array | plain | {"dimension_separator": "/"})
    return 0


def _zarr_level(level: int, pixel_size: float) -> dict[str, object]:
    """A coarse voxel lies at the centre of the fine ones that it is the mean of."""
    size = pixel_size * 2**level
    transforms = [{"type": "scale", "scale": [size] * 3}]
    if level:
        transforms.append({"type": "translation", "translation": [(size - pixel_size) / 2] * 3})
    return {"path": str(level), "coordinateTransformations": transforms}


def _write_sparse(path: Path, header: bytes, length: int) -> None:
    with path.open("xb") as file:
        file.write(header)
        file.truncate(len(header) + length)
