"""The kernels that work on a band of the state, which is always wide on a card."""

import math

import numpy as np

from nearhit.backends.cuda.card import Array, Card
from nearhit.backends.cuda.paged import Paged
from nearhit.backends.cuda.programs import Program, blocks_for, grid_sizes
from nearhit.cache.keys.key import FOLDS, WIDTH, Sketch
from nearhit.lamino.geometry import Geometry

MARGINS = 2, 1
"""The rows before and after a band that its TV step reads. Of the first it reads only the dual."""
AHEAD, VOLUME, DUAL = PARTS = range(3)
KEY_ROWS = 8

_TX, _TZ, _MARCH, _SLICES = 34, 15, 32, 16
_DUAL_UNIT, _LEAST_WEIGHT = 32767, 1e-33  # as in `tv.h`


def ahead_of(state: Paged, band: int, with_volume: bool = False) -> Array:
    """A band's rows, for a pass that reads only `ahead`, and perhaps the volume."""
    return state.inner(state.take(band, parts=[AHEAD, VOLUME] if with_volume else [AHEAD]))


class StateKernels:
    """`state.cu` and `keys.cu` for one grid. `seed` is that of the keys."""

    def __init__(self, card: Card, g: Geometry, seed: int) -> None:
        self._card, self._area, self._nz, self.sketch = card, g.nz * g.n, g.nz, Sketch(seed)
        runs = g.n // math.gcd(g.n, 4)
        tx, tz = min(_TX, runs + 2), min(_TZ, g.nz + 2)
        self._tiles = math.ceil(runs / (tx - 2)), math.ceil(g.nz / (tz - 2))
        sizes = grid_sizes(g) | dict(TX=tx, TZ=tz, MARCH=_MARCH, SLICES=_SLICES, KEY_ROWS=KEY_ROWS)
        sizes |= dict(FOLDS=FOLDS, OFFSETS=len(self.sketch.signs) - WIDTH)
        program = Program(card, ["state.cu", "keys.cu"], sizes)
        self._tv = program.kernel("tv_step", tx * tz, 72 * tx * tz)
        self._fold = program.kernel("fold_rows", WIDTH, 8 * WIDTH * _SLICES)
        self._add_parts, self._combine = program.kernel("add_parts"), program.kernel("combine")
        self._signs = card.array(self.sketch.signs, np.float32)

    def tv(
        self,
        old: Array,
        new: Array,
        first_row: int,
        weight: float,
        momentum: float,
        nonnegative: bool,
        sample: tuple[Array, Array],
        sums: Array,
    ) -> None:
        """TV and momentum. `old` has its margins. `sample` is the rows' heights and last steps."""
        gain = _DUAL_UNIT / 12 / weight if weight > _LEAST_WEIGHT else 0
        settings = weight / _DUAL_UNIT, gain, momentum, 0 if nonnegative else -math.inf
        grid = *self._tiles, math.ceil(len(new) / _MARCH)
        self._tv(grid, old, new, first_row, len(new), *map(float, settings), *sample, sums)

    def add_keys(self, rows: Array, first_row: int, keys: Array) -> None:
        """Add those of `ahead` to `keys[z, key]`."""
        parts = self._card.empty((math.ceil(len(rows) / KEY_ROWS), *keys.shape), np.float32)
        grid, seed = (math.ceil(self._nz / _SLICES), len(parts)), np.uint64(self.sketch.seed)
        self._fold(grid, rows, first_row, len(rows), self._signs, seed, parts)
        self._add_parts((blocks_for(math.prod(keys.shape)),), parts, len(parts), keys)

    def combine(self, rows: Array, matrix: tuple[float, ...], sums: Array) -> None:
        grid = blocks_for(self._area, len(rows)), len(rows)
        self._combine(grid, rows, *map(float, matrix), sums)
