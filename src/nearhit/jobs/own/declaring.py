"""What a user's solver says of its arrays and its geometry, and whether a save agrees with that."""

import hashlib
import math
import operator
import re
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple, Self

import msgspec
import numpy as np
from numpy.typing import DTypeLike

from nearhit import checking
from nearhit.cache.keys.geometry import lasting_identity_of
from nearhit.cache.turns.doubts import Doubt
from nearhit.errors import NearhitError
from nearhit.state.arrays import Array, Rows, Saves, Shape
from nearhit.state.packs import EXTENT_SIZE
from nearhit.state.records import Manifest
from nearhit.state.saves import tiling

TILE_BYTES = 16 << 20
"""About the most. A rank holds one whole while it loads a part of it."""


class Notes(msgspec.Struct):
    """What a save's manifest keeps beside the arrays."""

    geometry: str
    values: dict[str, Any]
    doubt: Doubt | None = None
    """Set if the state rests on hits of the cache that are yet to be judged."""


@dataclass(frozen=True)
class _RowsInTiles(Rows):
    """Rows may be single numbers or gigabytes, so the tiles are cut for the present team."""

    tiles: Shape = ()

    def grid(self, shape: Shape) -> Shape:
        return self.tiles


def whole_number(name: str, value: Any, least: int) -> int:
    """A file of parameters may give 80 as 80.0, and h5py as one of NumPy's numbers."""
    if (number := checking.number(name, value)) % 1 or not least <= number < 1 << 62:
        raise checking.BadArgument(f"{name} must be a whole number from {least} on, not {value!r}")
    return int(number)


def declared(
    name: str, shape: int | Sequence[int], dtype: DTypeLike, axis: int, save: str, ranks: int
) -> Array:
    if not (isinstance(name, str) and re.fullmatch(r"\w{1,64}", name, re.ASCII)):
        raise NearhitError(f"an array's name takes up to 64 letters, digits or _, not {name!r}")
    if save not in (kinds := [each.value for each in Saves]):
        raise NearhitError(f"save= must be one of {', '.join(kinds)}, not {save!r}")
    try:
        sizes, kind = tuple(map(operator.index, np.atleast_1d(shape))), np.dtype(dtype)
        axis = operator.index(axis)
    except (TypeError, ValueError) as error:
        raise NearhitError(f"{name} needs whole numbers and a NumPy type: {error}") from None
    if not sizes or min(sizes) < 1 or not -len(sizes) <= axis < len(sizes):
        raise NearhitError(f"{name} needs positive sizes and an axis {axis}, but has {sizes}")
    if kind.kind not in "biufc" or EXTENT_SIZE % kind.itemsize:
        raise NearhitError(f"{name} must hold plain numbers, not {kind}")
    axis %= len(sizes)
    layout = _RowsInTiles(axis, is_even=True, tiles=_tiles(sizes, kind.itemsize, axis, ranks))
    return Array(name, sizes, kind, layout, Saves(save), is_cold=True)


def _tiles(shape: Shape, itemsize: int, axis: int, ranks: int) -> Shape:
    """Each rank's part is whole tiles. The first axes are cut first, so that tiles are compact."""
    grid = [min(ranks, size) if number == axis else 1 for number, size in enumerate(shape)]
    wanted = math.prod(shape) * itemsize / TILE_BYTES
    for number, size in enumerate(shape):
        grid[number] = min(grid[number] * math.ceil(wanted / math.prod(grid)), size)
    return tuple(grid)


class Geometry(NamedTuple):
    """The digests by which saves name a geometry. They must be the same in every release."""

    digest: str
    of_fields: str | None
    """What 0.6.0 stored, which misses a record's class and all that isn't one of its fields."""

    @classmethod
    def of(cls, geometry: object) -> Self:
        return cls(lasting_identity_of(geometry).hex(), _digest_of_fields(geometry))


def _digest_of_fields(geometry: object) -> str | None:
    def plain(value: object) -> object:
        if isinstance(value, np.generic):
            return value.item()
        if isinstance(value, complex):
            return value.real, value.imag
        if isinstance(value, np.ndarray) and not value.dtype.hasobject:
            return value.dtype.str, value.shape, hashlib.sha256(value.tobytes()).digest()
        raise TypeError(f"it has a {type(value).__name__}")

    try:
        encoded = msgspec.msgpack.encode(geometry, enc_hook=plain, order="sorted")
    except (TypeError, ValueError, OverflowError):
        return None
    return hashlib.sha256(encoded).hexdigest()


def encoded(notes: Notes) -> bytes:
    """Only values that come back as they are, types included, or a resumed solve might differ."""
    for name, value in notes.values.items():
        if not (type(name) is str and _is_plain([name, value])):
            raise NearhitError(
                f"values[{name!r}] can't be saved as it is. Use Python's own numbers, text, bytes "
                "and lists of those, such as float(t) or os.fsencode(path), or an array"
            )
    return msgspec.msgpack.encode(notes)


def _is_plain(value: object) -> bool:
    if type(value) is list:
        return all(map(_is_plain, value))
    if type(value) is int:
        return -(1 << 63) <= value < 1 << 64
    if type(value) is str:
        return not re.search(r"[\ud800-\udfff]", value)  # as a name that isn't UTF-8 has
    return value is None or type(value) in (bool, float, bytes)


def doubt_of(manifest: Manifest) -> Doubt | None:
    return msgspec.msgpack.decode(manifest.meta, type=Notes).doubt


def values_of(manifest: Manifest, geometry: Geometry, arrays: Collection[Array]) -> dict[str, Any]:
    """Refuses a save of another geometry, or of other arrays."""
    notes = msgspec.msgpack.decode(manifest.meta, type=Notes)
    if notes.geometry not in geometry:
        raise NearhitError(f"The save of iteration {manifest.iteration} has another geometry")
    tiling.as_saved(manifest, arrays)
    if others := sorted(tiling.names_in(manifest) - {array.name for array in arrays}):
        raise NearhitError(
            f"The save of iteration {manifest.iteration} also has {', '.join(others)}, which the "
            "next would lose"
        )
    return notes.values
