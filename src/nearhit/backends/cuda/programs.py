"""Putting the files in `kernels/` together. A job's sizes are constants in them."""

import math
from importlib.resources import files

import numpy as np

from nearhit.backends.cuda.butterflies import butterfly, radices
from nearhit.backends.cuda.card import Card, Launch
from nearhit.backends.errors import DeviceUnfit
from nearhit.backends.host import state
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.native.fft import fast_length

SLOTS = 16
"""The parts of each sum that a kernel adds up."""
_THREADS, _MOST_BLOCKS = 256, 2048  # of `EACH_ITEM`
_MOST_FFT_THREADS = 512


def row_bytes(g: Geometry) -> int:
    """Of one row of the state on the card."""
    size = state.VOXEL_BYTES * g.nz * g.n
    return size + -size % 128


def grid_sizes(g: Geometry) -> dict[str, int]:
    return {"WIDTH": g.n, "DEPTH": g.nz, "PLANES": g.convolved_planes, "ROW_BYTES": row_bytes(g)}


def blocks_for(items: int, sharing: int = 1) -> int:
    """For `EACH_ITEM`, in a grid that has so many such rows of blocks."""
    return min(math.ceil(items / _THREADS), math.ceil(_MOST_BLOCKS / sharing))


def fft_length(least: int) -> int:
    """The shortest that `fft.h` does quickly."""
    length = fast_length(least, (2, 3, 5, 7))
    if length > max(radices()):
        raise DeviceUnfit(_too_long(length))
    return length if length in radices() else fft_length(length + 1)


class Program:
    """The kernels in some files."""

    def __init__(self, card: Card, names: list[str], sizes: dict, code: str = "") -> None:
        self._card, self._threads, self._shared = card, _THREADS, 0
        constants = [f"#define {name} {value}" for name, value in {**sizes, "SLOTS": SLOTS}.items()]
        parts = *map(_text, ("cuda.h", "common.h")), code, *map(_text, names)
        self.source = "\n".join([*constants, *parts])

    def kernel(self, name: str, threads: int = 0, shared: int = 0) -> Launch:
        block = threads or self._threads, shared or self._shared
        return self._card.kernel(self.source, name, *block)


class FftProgram(Program):
    """A file built on `fft.h`. A block has at most so many `lines`, which are `filled` in part."""

    def __init__(
        self, card: Card, name: str, sizes: dict, length: int, filled: int, lines: int
    ) -> None:
        r1, r2, r3 = radices()[length]
        while 8 * lines * (length + r1) > card.shared_bytes:
            lines //= 2
        if not lines:
            raise DeviceUnfit(_too_long(length))
        threads = math.ceil(r2 * r3 / math.ceil(lines * r2 * r3 / _MOST_FFT_THREADS))
        blocks = 2 if r1 <= 16 else 1  # a longer butterfly needs the other block's registers
        sizes = sizes | dict(R1=r1, R2=r2, R3=r3, LINES=lines, THREADS=threads, BLOCKS=blocks)
        dfts = ("1", r1, r1), ("2", r2, r2), ("3", r3, r3), ("padded", r1, -(-filled // (r2 * r3)))
        code = "".join(butterfly(*each) for each in dfts)
        super().__init__(card, ["fft.h", name], sizes | {"LENGTH": filled}, code)
        self.lines, self._threads, self._shared = lines, lines * threads, 8 * lines * (length + r1)
        self.roots = card.array(np.exp(-2j * np.pi * np.arange(length) / length), np.complex64)


def _text(name: str) -> str:
    return (files(__package__) / "kernels" / name).read_text("utf-8")


def _too_long(length: int) -> str:
    return (
        f"this job needs FFTs of {length} values, which are too long for the GPU's shared memory. "
        "Bin the scan, solve fewer --slices, or pass --device cpu"
    )
