"""A dataset whose bytes are in raw files of their own."""

import math
import os
from pathlib import Path

import h5py
import numpy as np

from nearhit.errors import NearhitError
from nearhit.scans.frames import read_at
from nearhit.scans.read import hdf5
from nearhit.scans.source import absolute


class RawFiles:
    """HDF5 would look for a relative name in the working directory, and pad a short file.

    With `by_library`, HDF5 will do the reading, so the files are checked where it looks.
    """

    def __init__(self, dataset: h5py.Dataset, by_library: bool) -> None:
        self._shape, self._dtype = dataset.shape, dataset.dtype
        self._parts: list[tuple[str, int, int]] = []
        folder, left = Path(dataset.file.filename).parent, dataset.nbytes
        prefix = os.environ.get("HDF5_EXTFILE_PREFIX", "").replace("${ORIGIN}", str(folder))
        for name, offset, size in dataset.external:
            beside = not (prefix or by_library) and os.path.exists(folder / name)
            path, size = absolute(Path(folder if beside else prefix, name)), min(size, left)
            if size and not (os.path.isfile(path) and os.path.getsize(path) >= offset + size):
                fault = "cut short" if os.path.isfile(path) else "missing"
                raise NearhitError(f"{hdf5.describe(dataset)} needs {path}, which is {fault}")
            self._parts += [(path, offset, size)] * bool(size)
            left -= size
        self.paths = [path for path, _, _ in self._parts]

    def read(self, box: tuple[slice, ...]) -> np.ndarray:
        if not box:
            self._fill(whole := np.empty(self._shape, self._dtype), 0)
            return whole
        layers = range(self._shape[0])[box[0]]
        layer = np.empty(self._shape[1:], self._dtype)
        out = np.empty((len(layers), *layer[box[1:]].shape), self._dtype)
        for place, index in enumerate(layers):
            self._fill(layer, index * math.prod(layer.shape) * layer.itemsize)
            out[place] = layer[box[1:]]
        return out

    def _fill(self, out: np.ndarray, start: int) -> None:
        rest = out.reshape(-1).view(np.uint8)
        for path, offset, size in self._parts:
            if start < size and len(rest):
                with open(path, "rb") as file:
                    read_at(file.fileno(), rest[: size - start], offset + start, path)
                rest = rest[size - start :]
            start = max(0, start - size)
