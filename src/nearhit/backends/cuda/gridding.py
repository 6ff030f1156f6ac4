"""Projecting and backprojecting a plane on the card, and making its convolution's gains.

`lamino/operators/planes.py` has the mathematics, and its `Planes` supplies every table.
"""

import math
import threading
from typing import NamedTuple

import numpy as np

from nearhit.backends.cuda.card import Array, Card
from nearhit.backends.cuda.codec import Codec
from nearhit.backends.cuda.programs import Program, blocks_for, fft_length
from nearhit.cache.local.codes import Codes
from nearhit.lamino.native.builds import TAPS
from nearhit.lamino.operators.gridding import SHARPNESS, untaper
from nearhit.lamino.operators.planes import Planes

LANES = 4
"""How many of the host's threads may have a plane on the card at a time."""
_KERNELS = """
    find_largest spread from_counts interpolate to_image from_image weigh_columns add_lags to_gains
"""


def gridding_program(card: Card) -> Program:
    return Program(card, ["gridding.cu"], {"TAPS": TAPS, "SHARPNESS": SHARPNESS})


def padded_size(n: int) -> int:
    """Of the grid of frequencies, and of a convolution's FFTs."""
    size = fft_length(max(2 * n, 32))
    return padded_size(size // 2 + 1) if size % 16 else size


def gains_shape(operator: Planes) -> tuple[int, int]:
    """Of one plane's `[kx, ky]`. Each symmetry of the angles halves them."""
    size, symmetries = padded_size(operator.geometry.n), operator.paired + operator.mirrored
    return size // 2 + 1 if symmetries else size, size // 2 + 1 if symmetries == 2 else size


def gains_bytes(operator: Planes) -> int:
    return operator.convolves * 4 * math.prod(gains_shape(operator))


class Pixels(NamedTuple):
    """Where a plane is in an array, counted in floats. See `gridding.cu`."""

    array: Array
    first: int
    along_y: int
    along_x: int = 2
    apart: int = 1


class CardGridder:
    """A `Gridder`. Its other methods work on arrays of the card, for one thread at a time."""

    def __init__(self, card: Card, operator: Planes) -> None:
        self._card, self._operator, g = card, operator, operator.geometry
        self._n, self._size, self._shape = g.n, padded_size(g.n), (len(g.angles), g.padded_width)
        program = gridding_program(card)
        self._kernels = {name: program.kernel(name) for name in _KERNELS.split()}
        self._lanes, self._lock = threading.Semaphore(LANES), threading.Lock()

        def floats(*tables: np.ndarray) -> list[Array]:
            return [card.array(table, np.float32) for table in tables]

        def directions(angles: np.ndarray) -> Array:
            return card.array(np.stack([np.cos(angles), np.sin(angles)], 1), np.float64)

        self._directions = directions(operator.angles)
        self._lag_directions = [directions(sign * operator.kernel_angles) for sign in (1, -1)]
        self._unweighted, self._weights, self._lag_weights = floats(
            operator.unweighted, operator.weights, operator.kernel_weights
        )
        across = untaper(g.n, self._size)
        self._scales = floats(across[::-1], across)
        self._column_factors = [  # every other one also scales an inverse FFT
            card.array(factors / g.padded_width ** (number % 2), np.complex64)
            for number, factors in enumerate(operator.column_factors if g.offset_scan else [])
        ]

    def project(self, p: int, plane: np.ndarray) -> np.ndarray:
        with self._lanes:
            return self._spectrum(p, self._as_on_host(self._card.array(plane, np.float32)))

    def project_codes(self, codec: Codec, p: int, codes: Codes) -> np.ndarray:
        with self._lanes:
            plane = codec.plane_of(self._card.array(codes.array, np.uint8), codes.bits)
            return self._spectrum(p, Pixels(plane, 0, 2 * self._n))

    def backproject(self, p: int, spectrum: np.ndarray, out: np.ndarray) -> None:
        with self._lanes:
            values = self._card.array(spectrum, np.complex64)
            plane = self._card.empty(out.shape, np.float32)
            with self._lock:
                self._backproject(p, values, self._as_on_host(plane))
            self._card.download(plane, out)

    def normal(self, p: int, pixels: Pixels) -> None:
        """Replace a plane by `backproject(project(plane))`."""
        self._backproject(p, self._project(p, pixels), pixels)

    def lags(self, p: int, quadrant: int, out: np.ndarray) -> None:
        """`Planes.lags`, but with dY = -i."""
        with self._lanes:
            with self._lock:
                lags = self._lags(p, quadrant)
            self._card.download(lags, out)

    def make_gains(self, p: int, out: Array) -> None:
        """Without the plane's own factor for the blur."""
        self.gains_of([self._lags(p, each) for each in range(self._operator.quadrants)], out)

    def gains_of(self, quadrants: list[Array], out: Array) -> None:
        """Half of the lags give the other half. With both symmetries, a quarter does."""
        size, (n, parts, _) = self._size, self._operator.lags_shape
        lags = self._card.zeros((size, size), np.complex64)
        self._run("add_lags", n * n, lags, size, quadrants[0], n, parts, 1)
        if not (self._operator.paired and self._operator.mirrored):
            self._run("add_lags", n * n, lags, size, quadrants[-1], n, parts, -1)
        shape = gains_shape(self._operator)
        self._run("to_gains", math.prod(shape), self._card.fft(lags, (0, 1)), size, out, *shape)

    def _lags(self, p: int, quadrant: int) -> Array:
        n, (angles, columns), directions = self._n, self._shape, self._lag_directions[quadrant]
        lags = self._card.empty(self._operator.lags_shape, np.float32)
        image = self._image(p, None, self._lag_weights, directions, (n // 2, 1 - n // 2))
        factor, parts = angles / len(directions) / math.sqrt(columns), lags.shape[1]
        pixels = Pixels(lags, 0, parts * n, 1, (parts - 1) * n)
        self._run("from_image", n * n, *pixels, n, *self._scales, image, self._size, factor)
        return lags

    def _as_on_host(self, plane: Array) -> Pixels:
        return Pixels(plane, 0, 2 * self._n, 1, self._n)

    def _spectrum(self, p: int, pixels: Pixels) -> np.ndarray:
        with self._lock:
            values = self._project(p, pixels)
        self._card.download(values, out := np.empty(self._shape, np.complex64))
        return out

    def _project(self, p: int, pixels: Pixels) -> Array:
        card, n, size = self._card, self._n, self._size
        image, values = card.zeros((size, size), "F"), card.empty(self._shape, "F")
        self._run("to_image", n * n, *pixels, n, *self._scales, image, size)
        weights = self._unweighted, float(self._operator.gains[p])
        lines, grid = (self._directions, *self._shape, self._offset(p)), card.fft(image, (0, 1))
        self._run("interpolate", math.prod(self._shape), values, *weights, *lines, grid, size)
        return values

    def _backproject(self, p: int, values: Array, pixels: Pixels) -> None:
        for number, factors in enumerate(self._column_factors):
            values = self._card.fft(values, (1,), inverse=bool(number % 2)) if number else values
            self._run("weigh_columns", math.prod(self._shape), values, *self._shape, factors)
        weights = self._unweighted if self._column_factors else self._weights
        image = self._image(p, values, weights, self._directions, (0, 0))
        n, gain = self._n, float(self._operator.gains[p])
        self._run("from_image", n * n, *pixels, n, *self._scales, image, self._size, gain)

    def _image(
        self, p: int, values: Array | None, weights: Array, directions: Array, shifts: tuple
    ) -> Array:
        """The sum of the samples' waves, with the window's taper still in it."""
        card, size, largest = self._card, self._size, None
        samples = len(directions) * self._shape[1]
        if values is not None:
            largest = card.zeros((1,), np.float32)
            self._run("find_largest", samples // 8 + 1, values, 2 * samples, largest)
        counts, grid = card.zeros((size, size, 2), np.int64), card.empty((size, size), "F")
        lines = directions, len(directions), self._shape[1], self._offset(p)
        target = *map(np.float64, shifts), counts, size
        self._run("spread", samples * TAPS, values, largest, weights, *lines, *target)
        self._run("from_counts", size**2, counts, largest, grid, size)
        return card.fft(grid, (0, 1), inverse=True)

    def _offset(self, p: int) -> np.float64:
        return np.float64(self._operator.offsets[p] / (2 * np.pi))

    def _run(self, name: str, items: int, *arguments: object) -> None:
        self._kernels[name]((blocks_for(items),), *arguments)
