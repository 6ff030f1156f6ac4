"""A solve's state on some rows of the volume, in one of two widths.

| | The volume `x` | `ahead`, where the gradient is taken | TV's dual | Bytes a voxel |
|---|---|---|---|---|
| Wide | float32 | float32 | 3 × 16 bits | 14 |
| Narrow | 16 bits | `x` plus a momentum of 8 bits | 3 × 10 bits | 7 |

Each narrow line, the values at one (y, z), has its own unit for `x` and for the momentum.
"""

from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import DTypeLike

from nearhit import line_counts

Allocate = Callable[[str, tuple[int, ...], DTypeLike], np.ndarray]
"""Makes a zeroed array, given its name, shape and type."""

NARROW = "narrow"
"""Starts the name of a narrow state's one array."""
_RUN = 64  # narrow lines are padded to a multiple of this, as in `lines.h`
_WIDE_DUAL, _NARROW_DUAL = 32767, 510  # the stored length of a dual vector of length 1


def row_bytes(nz: int, n: int, narrow: bool) -> int:
    """Of the state of one row."""
    return nz * (7 * (n + -n % _RUN) + 64 if narrow else 14 * n)


class Volume(NamedTuple):
    """Rows `[y, z, x]` as a solve holds them: floats, or `line_counts` and their units."""

    values: np.ndarray
    units: np.ndarray | None = None

    @property
    def arrays(self) -> list[np.ndarray]:
        return [self.values] if self.units is None else [self.values, self.units]

    def stored(self, rows: slice) -> tuple[np.ndarray, np.ndarray | None]:
        return self.values[rows], None if self.units is None else self.units[rows]

    def floats(self, lines: Any) -> np.ndarray:
        """`lines` indexes the first axis, or the first two. Floats may come as a view."""
        if self.units is None:
            return self.values[lines]
        return line_counts.to_floats(self.values[lines], self.units[lines])


class State:
    """Starts as zeros. `arrays` is all of it by name, with rows on the first axis."""

    def __init__(
        self, shape: tuple[int, int, int], narrow: bool, allocate: Allocate, name: str = ""
    ) -> None:
        self.shape, self.narrow = shape, narrow
        rows, nz, n = shape
        if narrow:
            lines = allocate(NARROW + name, (rows, nz, row_bytes(1, n, True)), np.uint8)
            self.arrays = {NARROW + name: lines}
            length = n + -n % _RUN
            dual, x, momentum, units = np.split(lines, [4 * length, 6 * length, 7 * length], 2)
            x, momentum, units = x.view(np.int16), momentum.view(np.int8), units.view("f")[..., :2]
            self.dual = dual.view(np.int32)
            self.volume = Volume(x[..., :n], units[..., 0])
            self._momentum, self._momentum_units = momentum[..., :n], units[..., 1:]
            self._parts = [momentum, x, self.dual, units]
        else:
            self.arrays = {
                f"ahead{name}": allocate(f"ahead{name}", shape, np.float32),
                f"volume{name}": allocate(f"volume{name}", shape, np.float32),
                f"dual{name}": allocate(f"dual{name}", (rows, nz, 3, n), np.int16),
            }
            self._parts = list(self.arrays.values())
            self.volume, self.dual = Volume(self._parts[1]), self._parts[2]

    @property
    def floats(self) -> list[np.ndarray]:
        """A wide state's `ahead` and volume."""
        assert not self.narrow
        return self._parts[:2]

    def lines(self, rows: slice) -> tuple:
        """These rows as the native operators take them."""
        parts = tuple(part[rows] for part in self._parts)
        return (*parts, self.shape[2]) if self.narrow else parts

    def views(self, rows: slice) -> list[np.ndarray]:
        return [array[rows] for array in self.arrays.values()]

    def ahead(self, lines: Any) -> np.ndarray:
        """As `Volume.floats`."""
        if self.narrow:
            return self.volume.floats(lines) + self.momentum(lines)
        return self._parts[0][lines]

    def momentum(self, lines: Any) -> np.ndarray:
        """`ahead` less the volume."""
        if self.narrow:
            return self._momentum[lines] * self._momentum_units[lines]
        return self.ahead(lines) - self.volume.values[lines]

    def narrow_peak(self) -> float:
        """The volume's largest magnitude, which its lines' units tell."""
        assert self.volume.units is not None
        return line_counts.peak(self.volume.units)

    def begin_at(self, lines: tuple[slice, slice], values: np.ndarray) -> None:
        """Give these rows and slices of a state of zeros their volume."""
        if self.volume.units is None:
            for volume in self.floats:
                volume[lines] = values
            return
        self.volume.values[lines], self.volume.units[lines] = line_counts.to_counts(values)

    def widen(self, narrow: "State", row: int) -> None:
        """Give a row of this wide state the values of a narrow one."""
        ahead, volume, dual = self.views(slice(row, row + 1))
        ahead[0], volume[0] = narrow.ahead(row), narrow.volume.floats(row)
        for component in range(3):
            counts = narrow.dual[row, :, : self.shape[2]] << 22 - 10 * component >> 22
            dual[0, :, component] = counts * (_WIDE_DUAL // _NARROW_DUAL)


def in_memory(_: str, shape: tuple[int, ...], dtype: DTypeLike) -> np.ndarray:
    """The plainest `Allocate`."""
    return np.zeros(shape, dtype)
