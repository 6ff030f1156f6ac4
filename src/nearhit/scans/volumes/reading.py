"""Reading a finished volume, a few slices at a time."""

import json
import math
import os
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any, Self

import numpy as np
import zstandard

from nearhit import waits
from nearhit.errors import NearhitError
from nearhit.scans.frames import MOST_PIXELS, Frames, Stack, read_at
from nearhit.scans.volumes import pyramid
from nearhit.scans.volumes.coding import Coding
from nearhit.scans.volumes.formats import DATASET, PARAMETERS_FILE, slice_file

_MOST_MOSAIC_PIXELS = 1 << 38


@waits.on(waits.VOLUME)
class Volume:
    """`shape` is (z, y, x), and `pixel_size` in micrometres or None. Threads may share one."""

    def __init__(self, stack: Stack, description: dict[str, Any], files: ExitStack) -> None:
        self.shape = stack.shape
        self.pixel_size: float | None = description.get("pixel_size_um")
        self.parameters: dict[str, Any] = description.get("parameters", {})
        self.run: str | None = description.get("run")
        self.paths = stack.paths
        self.coding = Coding.labelled(stack.dtype, description.get("coding", self.parameters))
        """How the files store its values. Reading undoes that."""
        self._stack = stack
        self._files = files

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._files.close()

    def is_whole(self) -> bool:
        """Whether it has all the files that its job wrote, at full length. No voxel is read."""
        if self.shape[0] != self.parameters.get("slices"):
            return False
        try:
            if isinstance(self._stack, _ZarrStack):
                return self._stack.has_every_chunk()
            sizes = {os.path.getsize(path) for path in self.paths}  # slices have equal headers
        except OSError:
            return False
        least = self._stack.dtype.itemsize * math.prod(self.shape[1:])
        return len(sizes) == 1 and (sizes.pop() > least or bool(self._stack.decoded_together))

    def check_slices(self) -> None:
        """Raise if it has lost or gained any, since the rest would then lie elsewhere."""
        if (written := self.parameters.get("slices")) not in (None, self.shape[0]):
            raise NearhitError(
                f"{self._stack.name} has {self.shape[0]} slices, but was written with {written}; "
                "copy the whole volume again"
            )

    def read(self, start: int = 0, stop: int | None = None) -> np.ndarray:
        """Slices `start` to `stop` as float32 `[z, y, x]`."""
        return self[start:stop]

    def __getitem__(self, box: slice | tuple[slice, ...]) -> np.ndarray:
        """A box, as of an array. Only its slices and rows are read."""
        z, y, x = (*(box if isinstance(box, tuple) else (box,)), slice(None), slice(None))[:3]
        first, stop, _ = y.indices(self.shape[1])
        frames = Frames(self._stack, np.arange(self.shape[0])[z], range(first, max(first, stop)))
        return self.coding.decode(frames.read(0, len(frames))[:, :: y.step, x])


@waits.on(waits.VOLUME)
def open_volume(path: str | Path) -> Volume:
    path = Path(path)
    with ExitStack() as files:
        try:
            if (path / ".zgroup").exists() or (path / "zarr.json").exists():
                stack, description = _open_zarr(path)
            elif path.is_dir() or path.suffix.lower() in (".tif", ".tiff"):
                stack, description = _open_tiff(path)
            else:
                stack, description = _open_hdf5(path, files)
            volume = Volume(stack, description, kept := ExitStack())
        except (OSError, ValueError, KeyError, TypeError) as error:
            raise NearhitError(f"cannot read the volume {path}: {error}") from None
        kept.enter_context(files.pop_all())
        return volume


@waits.on(waits.VOLUME)
def read_description(path: Path) -> dict[str, Any]:
    """A volume's `run`, `parameters` and `pixel_size_um`, or nothing if they can't be read.

    It works for one that has lost slices, and for one that a program has open for writing.
    """
    import h5py

    with suppress(OSError, ValueError, KeyError, TypeError, NearhitError):
        if path.is_file():
            with path.open("rb") as opened, h5py.File(opened, "r") as file:
                return _described_dataset(file, path)[1]
        if (path / ".zattrs").is_file():
            return dict(json.loads((path / ".zattrs").read_bytes())["nearhit"])
        if (path / PARAMETERS_FILE).is_file():
            return dict(json.loads((path / PARAMETERS_FILE).read_bytes()))
    return {}


def _open_hdf5(path: Path, files: ExitStack) -> tuple[Stack, dict[str, Any]]:
    from nearhit.scans.read import hdf5
    from nearhit.scans.read.hdf5_stack import Hdf5Stack

    dataset, description = _described_dataset(files.enter_context(hdf5.open_file(path)), path)
    stack = Hdf5Stack(dataset, most_pixels=_most_pixels(description))
    return stack, description | {"coding": dataset.attrs}


def _most_pixels(description: dict[str, Any]) -> int:
    """In a slice. Any other volume is no wider than a detector."""
    is_mosaic = "parameters" in description and "mosaic" in description["parameters"]
    return _MOST_MOSAIC_PIXELS if is_mosaic else MOST_PIXELS


def _described_dataset(file: Any, path: Path) -> tuple[Any, dict[str, Any]]:
    from nearhit.scans.read import hdf5

    dataset = hdf5.find(file, DATASET)
    if dataset is None:
        raise NearhitError(f"{path} holds no volume at {DATASET}")
    description: dict[str, Any] = {}
    if "element_size_um" in dataset.attrs:
        description["pixel_size_um"] = float(np.ravel(dataset.attrs["element_size_um"])[-1])
    if (parameters := hdf5.find(file, "/process/parameters")) is not None:
        description["parameters"] = json.loads(parameters[()])
        description["run"] = parameters.parent.attrs.get("run")
    return dataset, description


def _open_tiff(path: Path) -> tuple[Stack, dict[str, Any]]:
    import tifffile

    from nearhit.scans.read import tiff

    slices = tiff.files_in(path)
    if not slices:
        raise NearhitError(f"{path} holds no TIFF slices")
    described = path / PARAMETERS_FILE
    if described.exists():
        description = json.loads(described.read_bytes())
        return tiff.TiffStack(slices, str(path), most_pixels=_most_pixels(description)), description
    stack = tiff.TiffStack(slices, str(path))
    with suppress(KeyError, ValueError, TypeError), tifffile.TiffFile(slices[0]) as first:
        labels = first.imagej_metadata or (first.shaped_metadata or [{}])[0]
        return stack, {"coding": json.loads(labels["Info"])["parameters"]}
    return stack, {}


def _open_zarr(path: Path) -> tuple[Stack, dict[str, Any]]:
    array = path / "0/.zarray"
    layout = json.loads(array.read_bytes()) if array.exists() else {}
    shape = layout.get("shape", [])
    compressor = (layout.get("compressor") or {}).get("id")
    is_known = compressor in (None, "zstd") and layout.get("dtype") in ("<f4", "<u2", "<f2")
    if not is_known or layout["chunks"] != [1, *shape[1:]] or layout.get("filters"):
        raise NearhitError(f"{path} is not laid out as the Zarr volumes that nearhit writes")
    description = json.loads((path / ".zattrs").read_bytes()).get("nearhit", {})
    return _ZarrStack(path, tuple(shape), layout["dtype"], bool(compressor)), description


class _ZarrStack(Stack):
    def __init__(self, path: Path, shape: pyramid.Shape, dtype: str, is_compressed: bool) -> None:
        self.name, self.shape, self.dtype = str(path), shape, np.dtype(dtype)
        self.decoded_together = (1, shape[1]) if is_compressed else None
        self.paths = [str(slice_file(path, "zarr", z)) for z in range(shape[0])]

    def has_every_chunk(self) -> bool:
        """On every level. Other readers take a missing chunk for zeros. Raises `OSError`."""
        path = Path(self.name)
        for level, (depth, height, width) in enumerate(pyramid.shapes(self.shape)):
            sizes = {slice_file(path, "zarr", z, level).stat().st_size for z in range(depth)}
            plain = {self.dtype.itemsize * height * width}
            are_right = all(sizes) if self.decoded_together else sizes == plain
            if not (are_right and (path / f"{level}/.zarray").exists()):
                return False
        return True

    def read_into(self, out: np.ndarray, first: int, first_row: int) -> None:
        for z, frame in enumerate(out, first):
            chunk = slice_file(Path(self.name), "zarr", z)
            skipped = first_row * self.shape[2] * self.dtype.itemsize
            try:
                with chunk.open("rb", buffering=0) as file:
                    if self.decoded_together:
                        voxels = zstandard.decompress(file.read())
                        frame.ravel()[:] = np.frombuffer(voxels, self.dtype, frame.size, skipped)
                    else:
                        read_at(file.fileno(), frame, skipped, str(chunk))
            except OSError as error:
                raise NearhitError(f"cannot read {chunk}: {error.strerror}") from None
            except (zstandard.ZstdError, ValueError) as error:
                raise NearhitError(f"{chunk} is damaged: {error}") from None
