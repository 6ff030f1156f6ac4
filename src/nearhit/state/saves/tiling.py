"""How declared arrays lie in a save: as tiles that don't depend on the team, named `ARRAY-NUMBER`.

A save says how it has cut each array, so it also loads into another layout.
"""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from itertools import product

import numpy as np

from nearhit.errors import NearhitError
from nearhit.parallel import split
from nearhit.spans import shifted
from nearhit.state.arrays import Array, Region, shape_of
from nearhit.state.node_arrays import Part
from nearhit.state.offload.pager import Pager
from nearhit.state.records import Manifest, SavedArray, array_of

Tiles = Mapping[str, np.ndarray]


def described(array: Array) -> SavedArray:
    return SavedArray(array.name, array.shape, np.dtype(array.dtype).str, array.grid)


def tiles_of(parts: Iterable[Part]) -> Tiles:
    """Views of these parts' values, by the names of their tiles."""
    return {
        name: part.values[_within(tile, part.region)]
        for part in parts
        for name, tile in _overlapping(described(part.array), part.region)
    }


def names_in(manifest: Manifest) -> set[str]:
    """Those of the arrays that a save holds."""
    return {array_of(tile) for tile in manifest.tiles}


def as_saved(manifest: Manifest, arrays: Iterable[Array]) -> list[SavedArray]:
    """How a save holds these arrays. It refuses any that it lacks, or has in another shape."""
    stored = {each.name: each for each in manifest.arrays}
    counts = Counter(() if stored else map(array_of, manifest.tiles))
    found = []
    for wanted in map(described, arrays):
        if counts[wanted.name]:  # a save that describes no arrays has cut only their first axes
            grid = counts[wanted.name], *[1] * (len(wanted.shape) - 1)
            stored[wanted.name] = wanted._replace(grid=grid)
        if not (saved := stored.get(wanted.name)):
            raise NearhitError(f"The save of iteration {manifest.iteration} has no {wanted.name}")
        if (saved.shape, saved.dtype) != (wanted.shape, wanted.dtype):
            raise NearhitError(
                f"The save of iteration {manifest.iteration} has {saved.name} as {saved.shape} of "
                f"{np.dtype(saved.dtype)}, not as {wanted.shape} of {np.dtype(wanted.dtype)}"
            )
        found.append(saved)
    return found


def fill(
    parts: list[Part], manifest: Manifest, load: Callable[[Tiles], None], pager: Pager
) -> None:
    """Fill the parts from a save. `load` reads some of its tiles into arrays."""
    inside = {}
    for part, saved in zip(parts, as_saved(manifest, [p.array for p in parts]), strict=True):
        for name, tile in _overlapping(saved, part.region):
            shared = tuple(map(_overlap, tile, part.region))
            target = part.values[_within(shared, part.region)]
            if shared == tile:
                inside[name] = target
                continue
            load({name: (whole := np.empty(shape_of(tile), target.dtype))})
            with pager.using([target]):
                target[...] = whole[_within(shared, tile)]
    load(inside)


def _overlapping(saved: SavedArray, region: Region) -> Iterator[tuple[str, Region]]:
    """The names and regions of the tiles that lie at least partly in `region`."""
    axes = [
        [(n, span) for n, span in enumerate(split(size, count)) if _is_any(_overlap(span, mine))]
        for size, count, mine in zip(saved.shape, saved.grid, region, strict=True)
    ]
    for places in product(*axes):
        number = np.ravel_multi_index([n for n, _ in places], saved.grid)
        yield f"{saved.name}-{number}", tuple(span for _, span in places)


def _overlap(one: slice, other: slice) -> slice:
    return slice(max(one.start, other.start), min(one.stop, other.stop))


def _is_any(span: slice) -> bool:
    return bool(span.start < span.stop)


def _within(inner: Region, outer: Region) -> Region:
    """`inner`, counted from the start of `outer`."""
    return tuple(shifted(span, -around.start) for span, around in zip(inner, outer, strict=True))
