"""Runs of frames that have one another's angles, as when a scan's parts are joined wrongly.

Within each run the views change smoothly. At a seam they jump, and go on elsewhere in the scan.
"""

from collections.abc import Callable

import numpy as np

from nearhit.errors import NearhitError
from nearhit.scans.scan import Scan
from nearhit.scans.translations import moves_between

Views = tuple[int, ...]

_LEAST_VIEWS, _LEAST_PATCHES = 32, 6
_AROUND = 3  # steps on each side of a seam
_JUMP = 3  # times the longest of those steps
_FAR = 0.4  # of the usual distance between any two views
_CONTINUES = 1.5  # times the longest step
_RARE = 0.15  # of the views: if more look like one, it could go on anywhere
_ROWS_CROSSED = 2  # of patches, by one small marker


def check_order(
    scan: Scan, attenuation: np.ndarray, sound: np.ndarray, opaque: Callable[[int], np.ndarray]
) -> None:
    """Stop at a seam among the `sound` projections. `attenuation` is `[projection, patch]`.

    `opaque` marks the patches in which a projection has an opaque part. Its edge may uncover a
    whole line of pixels in one step, which is no seam.
    """
    attenuation, angles, places = attenuation[sound], scan.angles[sound], np.flatnonzero(sound)

    def beside_opaque(find: Callable[[np.ndarray, np.ndarray], Views | None]) -> Views | None:
        counted = np.ones(attenuation.shape[1], bool)
        while found := find(attenuation[:, counted], angles):
            if not (edges := counted & (opaque(places[found[0]]) | opaque(places[found[1]]))).any():
                break
            counted &= ~edges
        return None if found and moves_between(scan, *places[list(found[:2])]) else found

    if scan.source.angle_step is not None and (second := beside_opaque(_second_scan)):
        raise NearhitError(
            f"the frames of {scan.source.path} jump after half a turn, as if another scan began "
            f"with projection {scan.numbers[sound][second[1]]}. Choose one with --start-proj or "
            "--end-proj or, if they are one scan, pass --angles-file with each frame's angle"
        )
    if seam := beside_opaque(_find_seam):
        own, neighbour, match = scan.numbers[sound][list(seam)]
        raise NearhitError(
            f"the frames of {scan.source.path} are not in the order of their angles: projection "
            f"{own} is unlike {neighbour}, which has the next angle, and like {match}. Check the "
            "names of the files, or pass --angles-file with each frame's angle"
        )


def _second_scan(attenuation: np.ndarray, angles: np.ndarray) -> Views | None:
    """The views around a jump at a half turn, where even steps would run on into another scan."""
    if len(angles) < _LEAST_VIEWS // 2 or attenuation.shape[1] < _LEAST_PATCHES:
        return None
    views = attenuation - attenuation.mean(axis=1, keepdims=True)
    steps, turn = np.linalg.norm(np.diff(views, axis=0), axis=1), np.abs(np.diff(angles))
    turned = np.abs(angles[1:] - angles[0])
    for at in np.flatnonzero(np.abs(turned - np.pi - turn / 2) <= turn).tolist():
        if len(steps) // 4 <= at < 3 * len(steps) // 4 and turn[at] < _CONTINUES * turn.min():
            near = np.r_[at - _AROUND : at, at + 1 : at + 1 + _AROUND]
            if steps[at] > _JUMP * max(steps[near].max(), np.median(steps)):
                return at, at + 1
    return None


def _find_seam(attenuation: np.ndarray, angles: np.ndarray) -> Views | None:
    """A view, its unlike neighbour in angle, and the distant view that does continue it."""
    if len(angles) < _LEAST_VIEWS or attenuation.shape[1] < _LEAST_PATCHES:
        return None
    order = np.argsort(angles, kind="stable")
    angles, views = angles[order], attenuation[order]
    views = views - views.mean(axis=1, keepdims=True)  # a change of beam is no jump
    steps, turns = np.linalg.norm(np.diff(views, axis=0), axis=1), np.diff(angles)
    for at in np.flatnonzero(steps > _JUMP * np.median(steps)).tolist():
        # A lattice flares up as it lines up, which only the steps on both sides tell from a seam.
        if not _AROUND <= at < len(steps) - _AROUND:
            continue
        near = np.r_[at - _AROUND : at, at + 1 : at + 1 + _AROUND]
        usual = max(steps[near].max(), np.median(steps))
        jump = _without_a_crossing(views[at + 1] - views[at])
        if jump < _JUMP * usual or turns[at] > _CONTINUES * turns[near].max():
            continue
        for own, other in ((at, at + 1), (at + 1, at)):
            apart = np.linalg.norm(views - views[own], axis=1)
            alike = apart < _CONTINUES * usual
            turned = np.abs((angles - angles[own] + np.pi) % (2 * np.pi) - np.pi)
            distant = alike & (turned > 2 * _AROUND * turns[near].max())
            if distant.any() and alike.mean() < _RARE and steps[at] > _FAR * np.median(apart):
                match = np.where(distant, apart, np.inf).argmin()
                return int(order[own]), int(order[other]), int(order[match])
    return None


def _without_a_crossing(change: np.ndarray) -> float:
    """The length of a step, less what a small marker may have taken from one patch to the next.

    Such a marker changes nothing while it is inside a patch, so its crossing looks like a jump.
    """
    rest = change.copy()
    for _ in range(_ROWS_CROSSED):
        left, right = rest[:-1], rest[1:]
        moved = np.minimum(np.abs(left), np.abs(right)) * (left * right < 0)
        pair = rest[moved.argmax() :][:2]
        pair -= np.sign(pair) * moved.max()
    return float(np.linalg.norm(rest))
