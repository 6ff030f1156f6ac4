"""Finding each tile's place, from the motors and from what the overlaps show."""

from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import Executor
from itertools import combinations, permutations
from typing import NamedTuple

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import connected_components
from scipy.sparse.linalg import spsolve

from nearhit.errors import NearhitError
from nearhit.mosaic.levels import levelled
from nearhit.mosaic.matching import Match, least_overlap, match, reach
from nearhit.mosaic.tiles import RELATIVE, Tile
from nearhit.parallel import parallel_map

Pair = tuple[int, int]

_DIRECTIONS = {"x": (0, 0, 1), "-x": (0, 0, -1), "-y": (0, -1, 0), "y": (0, 1, 0)}
MOTOR_AXES = {
    f"{one},{other}": np.array([_DIRECTIONS[one], _DIRECTIONS[other]])
    for one, other in permutations(_DIRECTIONS, 2)
    if one[-1] != other[-1]
}
"""For each way in which two motors can lie, where each moves the view, in z, y and x."""
_PAIRS_FOR_AXES = 6
NOTED_STEP, _REFUSED_STEP = 0.03, 0.1
_CLEARLY_WORSE, _CLEARLY_FURTHER = 0.75, 2.0
_LEAST_MISFIT, _MISFIT_BY_WIDTH = 1.0, 1 / 512
"""A pair that is further than both from the other pairs' verdict, in pixels, contradicts them."""
_MOTORS_WEIGHT = 0.002
"""In a direction that an overlap doesn't measure, beside 1 in those that it does."""


class Placement(NamedTuple):
    axes: str
    by_motors: np.ndarray
    """`[tile, 3]`: where the motors put each tile's first voxel."""
    corners: np.ndarray
    """Where it is."""
    matches: dict[Pair, Match]
    """Those that were set aside have `agrees` False."""
    tiles: list[Tile]
    """Those of relative density are levelled on their neighbours."""
    steps: str
    """Words on any steps in density, from when the tiles were open."""

    def notices(self) -> list[str]:
        def named(pairs: Iterable[Pair]) -> str:
            return ", ".join(f"{self.tiles[a].name} with {self.tiles[b].name}" for a, b in pairs)

        found = self.matches.items()
        unused = named(pair for pair, each in found if not each.agrees)
        lines = named(pair for pair, each in found if each.agrees and len(each.unmeasured))
        notices = [
            unused and f"these overlaps are plain or don't agree, and placed no tile: {unused}",
            lines
            and "these overlaps show only parallel lines, and so left any error of the motors "
            f"along those: {lines}",
            "the densities are relative. Each such tile was levelled on its neighbours, so "
            "contrasts over many tiles are less sure" * bool(are_relative(self.tiles)),
            self.steps,
        ]
        return [*filter(None, notices)]


def overlapping(names: Sequence[str], motors: np.ndarray, widths: np.ndarray) -> list[Pair]:
    """The pairs that can be matched. Raises unless they join all the tiles."""
    distances = {
        (a, b): np.hypot(*motors[a] - motors[b]) for a, b in combinations(range(len(names)), 2)
    }
    if not _apart(names, [pair for pair, distance in distances.items() if distance <= reach(0)]):
        raise NearhitError(
            f"the motors moved by {reach(0)} pixels or less from each tile to the next. Check that "
            "the positions are the motors' and not the tiles' numbers, and their --position-unit"
        )
    pairs = [
        (a, b)
        for (a, b), distance in distances.items()
        if distance <= (widths[a] + widths[b]) / 2 - least_overlap(widths[a])
    ]
    if apart := _apart(names, pairs):
        raise NearhitError(
            f"by the motors, which span {np.ptp(motors, 0).max():.0f} pixels, the round views of "
            f"{apart} don't overlap the other tiles' by a sixteenth of their width. Check the "
            "positions and --position-unit, or leave those tiles out"
        )
    return pairs


def place(
    tiles: Sequence[Tile], motors: np.ndarray, axes: str | None, trust_motors: bool, pool: Executor
) -> Placement:
    """`motors` are in the tiles' pixels. Without `axes`, the overlaps show how they lie."""
    names, widths = [tile.name for tile in tiles], np.array([2 * tile.radius for tile in tiles])
    pairs, known = overlapping(names, motors, widths), dict[tuple[int, ...], Match]()
    heights = [(tile.volume.parameters.get("z_offset", 0), 0, 0) for tile in tiles]
    own = heights - np.array([tile.shape // 2 for tile in tiles])

    def matched(axes: str, pairs: list[Pair]) -> list[Match]:
        corners = own + motors @ MOTOR_AXES[axes]
        keys = [(a, b, *np.rint(corners[b] - corners[a]).astype(int).tolist()) for a, b in pairs]
        new = [key for key in keys if key not in known]
        found = parallel_map(
            lambda k: _at_either_height(tiles[k[0]], tiles[k[1]], k[2:]), new, pool
        )
        known.update(zip(new, found, strict=True))
        return [known[key] for key in keys]

    axes = axes or _found_axes(motors, pairs, matched, reach(widths[0]))
    by_motors = own + motors @ MOTOR_AXES[axes]
    matches = dict(zip(pairs, matched(axes, pairs), strict=True))
    corners = _fitted(names, by_motors, matches, max(_LEAST_MISFIT, _MISFIT_BY_WIDTH * widths[0]))
    if not trust_motors and (apart := _apart(names, [p for p in pairs if matches[p].agrees])):
        raise NearhitError(
            f"the overlaps of {apart} don't agree with the other tiles, within "
            f"{reach(widths[0])} pixels of where the motors put them. Check their positions, and "
            "that they are of this sample and tilt. If the overlaps are plain, pass --trust-motors"
        )
    if not trust_motors and (steps := uneven(tiles, matches, _REFUSED_STEP)):
        raise NearhitError(f"{steps}, or pass --trust-motors to join them as they are")
    steps = uneven(tiles, matches, NOTED_STEP)
    return Placement(axes, by_motors, corners, matches, levelled(tiles, corners, pairs), steps)


def are_relative(tiles: Sequence[Tile]) -> dict[str, bool]:
    """The labels by which any tile says that its level is not measured."""
    return {name: True for name in RELATIVE for tile in tiles if name in tile.volume.parameters}


def uneven(tiles: Sequence[Tile], matches: dict[Pair, Match], share: float) -> str:
    """Words on the pairs whose densities differ by over this share of their overlap's own.

    Air reads a little of the matter elsewhere in its tile, so a step that lies only in the air of
    an overlap must be as large beside the tiles' densities too.
    """
    pairs = [
        (a, b)
        for (a, b), found in matches.items()
        if found.agrees
        and abs(found.step) > share * found.density
        and not (tiles[a].is_relative or tiles[b].is_relative)
        and (
            abs(found.matter_step) > share
            or abs(found.step) > share * max(tiles[a].mean_density(), tiles[b].mean_density())
        )
    ]
    if not pairs:
        return ""
    names = ", ".join(f"{tiles[a].name} with {tiles[b].name}" for a, b in pairs)
    return (
        f"these tiles' densities differ by over {share:.0%} where they overlap: {names}. Check "
        "their flats, beam and slices"
    )


def _at_either_height(one: Tile, other: Tile, expected: tuple[int, ...]) -> Match:
    """Slabs lie at two heights on the detector if the sample bends, or if the stage was raised."""
    found, level = match(one, other, np.array(expected)), one.shape[0] // 2 - other.shape[0] // 2
    if expected[0] == level:
        return found
    rival = match(one, other, np.array([level, *expected[1:]]))
    return max(found, rival, key=lambda each: (each.agrees, each.correlation))


def _found_axes(
    motors: np.ndarray,
    pairs: list[Pair],
    matched: Callable[[str, list[Pair]], list[Match]],
    reach: int,
) -> str:
    """Each way is tried on the central pairs. The best must win wherever another differs."""
    middle = motors.mean(0)
    pairs = sorted(pairs, key=lambda pair: np.hypot(*motors[[*pair]].mean(0) - middle))
    steps = np.array([motors[b] - motors[a] for a, b in pairs])
    longest = np.abs(steps).argmax(0).tolist()  # so that each motor is tried
    chosen = sorted({*range(min(_PAIRS_FOR_AXES, len(pairs))), *longest})
    found = {axes: matched(axes, [pairs[n] for n in chosen]) for axes in MOTOR_AXES}
    scores = {axes: np.array([m.correlation * m.agrees for m in found[axes]]) for axes in found}
    best = max(scores, key=lambda axes: scores[axes].sum())
    if not scores[best].any():
        raise NearhitError(
            f"no overlaps agree within {reach} pixels of where the motors put them, however those "
            "lie. Check the positions and --position-unit, and that the tiles are of one sample. "
            "If the overlaps are plain, pass --motor-axes and --trust-motors"
        )
    for rival, directions in MOTOR_AXES.items():
        differs = np.abs(steps[chosen] @ (directions - MOTOR_AXES[best])).max(1) > reach
        if differs.any() and not _is_clearly_better(
            *(scores[a][differs].mean() for a in (best, rival))
        ):
            raise NearhitError(
                f"the overlaps fit --motor-axes={best} hardly better than --motor-axes={rival}; "
                "pass the way in which the motors move the view"
            )
    return best


def _is_clearly_better(best: float, rival: float) -> bool:
    """Of two correlations. Noise lowers both, and a regular structure raises the rival."""
    return rival < _CLEARLY_WORSE * best or 1 - rival > _CLEARLY_FURTHER * (1 - best) + 0.02


def _fitted(
    names: Sequence[str], by_motors: np.ndarray, matches: dict[Pair, Match], most_misfit: float
) -> np.ndarray:
    """The least corrections that fit the pairs best. A pair that others outvote is set aside.

    What a pair's offset leaves unmeasured is filled in from the result.
    """
    while pairs := [pair for pair, found in matches.items() if found.agrees]:
        first, second = np.transpose(pairs)
        each_tile = sparse.identity(len(names), format="csr")
        differences = sparse.kron(each_tile[second] - each_tile[first], sparse.identity(3), "csr")
        free = np.array([matches[p].unmeasured.T @ matches[p].unmeasured for p in pairs])
        measured = np.eye(3) - free
        wanted = [matches[pair].offset for pair in pairs] - (by_motors[second] - by_motors[first])
        normal = differences.T @ sparse.block_diag(measured + _MOTORS_WEIGHT * free) @ differences
        corrections = spsolve(
            (normal + 1e-9 * sparse.identity(by_motors.size)).tocsc(),
            differences.T @ np.einsum("pij,pj->pi", measured, wanted).ravel(),
        ).reshape(-1, 3)
        left = corrections[second] - corrections[first] - wanted
        misfits = np.linalg.norm(np.einsum("pij,pj->pi", measured, left), axis=1)
        if misfits.max() <= most_misfit:
            for pair, rest in zip(pairs, np.einsum("pij,pj->pi", free, left), strict=True):
                matches[pair] = matches[pair]._replace(offset=matches[pair].offset + rest)
            return np.asarray(by_motors + corrections)
        # Pairs in one chain of a loop share their misfit, so nothing tells which is wrong.
        worst = [pairs[n] for n in np.flatnonzero(misfits > 0.95 * misfits.max())]
        if len(worst) > 1:
            tiles = ", ".join(names[tile] for tile in np.unique(worst))
            raise NearhitError(
                f"the overlaps of {tiles} contradict one another by {misfits.max():.1f} pixels. "
                "Check that they share one tilt and pixel size, and that the sample stayed still"
            )
        matches[worst[0]] = matches[worst[0]]._replace(agrees=False)
    return by_motors


def _apart(names: Sequence[str], pairs: list[Pair]) -> str:
    """The tiles that these pairs don't join to the largest group."""
    joined = np.zeros((len(names), len(names)), bool)
    for pair in pairs:
        joined[pair] = True
    groups = connected_components(joined, directed=False)[1]
    return ", ".join(np.array(names)[groups != np.bincount(groups).argmax()])
