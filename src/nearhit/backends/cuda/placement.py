"""How a solve spends the card's memory."""

import math
from bisect import bisect_left
from typing import NamedTuple

from nearhit.backends.cuda.gridding import LANES, gains_bytes, padded_size
from nearhit.backends.cuda.programs import SLOTS, row_bytes
from nearhit.backends.cuda.state import KEY_ROWS, MARGINS
from nearhit.backends.errors import DeviceUnfit
from nearhit.cache.keys.key import FOLDS, WIDTH
from nearhit.cache.local.codes import WHOLE, code_bytes
from nearhit.lamino.operators.planes import Planes, piece_width
from nearhit.spans import batches, length, shifted

OWED_BYTES = 12
LEDGER_BYTES = 16
"""Of a plane's pixel: see `entries.cu`."""
_USABLE = 0.93  # of the free memory; the rest is for kernels' code, cuFFT's plans and gaps
_MOST_ROWS, _MOST_BATCH = 128, 16
_BAND_SHARE, _BATCH_SHARE = 0.08, 0.03
_USUAL_MISSES = 0.65
_USUAL_BITS = 12
_AHEAD_SHARE = 4 / 14
_STATE_BANDS = 6
"""In a step: up to two last bands, the present one's old and new rows, the next band, and
one on its way back to the host."""
_PLANE_BANDS = 7
"""Of planes that cross the host: new ones, the volume's, their codes, and two each for their
ledgers and for those going back."""


class Placement(NamedTuple):
    """Made by `place`."""

    in_place: bool
    """Whether an exact solve's planes stay on the card. Others cross the host to their owners."""
    cuts: list[slice]
    """The bands of rows. If planes cross the host, each lies within one of the host's."""
    batch: int
    """How many planes are convolved together."""
    shares: dict[str, float]
    """How much of each array is on the card."""
    holds_all: bool
    """Whether more room would change nothing of that."""
    traffic: float
    """An estimate of the bytes that cross the bus in an iteration."""
    entries_away: float
    """The size of the entries that stay on the host, in that of the solves' planes."""


def least_room(operator: Planes, solves: int = 1) -> int:
    """With this much, every array stays on the host and visits the card a row at a time."""
    return math.ceil(_working(operator, 1, 1, solves) / _USABLE)


def full_room(operator: Planes, rows: int, owned: int, solves: int, cached: bool) -> int:
    """With this much, the card holds all of a node's arrays."""

    def holds_all(room: int) -> bool:
        return place(operator, [slice(0, rows)], owned, solves, cached, room).holds_all

    rooms = range(least_room(operator, solves), 1 << 60)
    return rooms[bisect_left(rooms, True, key=holds_all)]


def check_room(operator: Planes, room: int, solves: int = 1) -> None:
    if room < (least := least_room(operator, solves)):
        raise DeviceUnfit(
            f"this job needs at least {math.ceil(least / 2**20)} MiB of GPU memory for each "
            f"worker, and {max(room, 0) >> 20} MiB is free for this one. Free some, use fewer "
            "--nodes on this machine, bin the scan, or pass --device cpu"
        )


def place(
    operator: Planes, cuts: list[slice], owned: int, solves: int, cached: bool, room: int
) -> Placement:
    """For a node with so many `owned` planes, whose host has these `cuts` of its rows.

    The arrays get room in the order of how often each of their bytes would cross the bus.
    """
    check_room(operator, room, solves)
    g, usable, rows = operator.geometry, int(_USABLE * room), cuts[-1].stop
    plane, planes, gains = 8 * g.n**2, 8 * g.convolved_planes * rows * g.n, gains_bytes(operator)
    band = max(min(int(_BAND_SHARE * usable) // _per_row(operator), _MOST_ROWS, rows), 1)
    batch = max(min(int(_BATCH_SHARE * usable) // _per_plane(operator), _MOST_BATCH), 1)
    if _working(operator, band, batch, solves) > usable:
        band = batch = 1
    left = max(usable - _working(operator, band, batch, solves), 0)
    results = planes * (solves if cached else 1)
    in_place = rows == g.n and not cached and results <= left
    left -= in_place * results
    bands = [
        shifted(each, cut.start)
        for cut in ([slice(0, rows)] if in_place else cuts)
        for each in batches(length(cut), band)
    ]
    sizes = {
        "state": solves * (rows + len(bands) * sum(MARGINS)) * row_bytes(g),
        "results": cached * results,
        "held": cached * results * LEDGER_BYTES // 8,
        "data": 4 * rows * g.nz * g.n,
        "owed": cached * solves * owned * plane * OWED_BYTES // 8,
        "kernels": owned * gains * bool(g.tilt),
    }
    shares = {}
    for name, size in sizes.items():
        shares[name], left = min(left / size, 1.0) if size else 1.0, max(left - size, 0)
    holds_all = min(shares.values()) == 1 and (in_place or cached or rows < g.n)
    away = {name: size * (1 - shares[name]) for name, size in sizes.items()}
    missed, width = (_USUAL_MISSES, _USUAL_BITS / WHOLE) if cached else (1.0, 1.0)
    read = solves * (away["data"] + missed * away["kernels"]) + away["state"] * _AHEAD_SHARE
    rewritten = away["state"] + away["results"] + away["held"] + missed * away["owed"]
    traffic = read + 2 * rewritten + (not in_place) * 4 * missed * width * solves * planes
    entries = (away["results"] + away["held"] + away["owed"]) / results
    return Placement(in_place, bands, batch if in_place else 1, shares, holds_all, traffic, entries)


def _per_row(operator: Planes) -> int:
    g = operator.geometry
    planes = g.convolved_planes * code_bytes(piece_width(g.n), WHOLE)
    return _STATE_BANDS * row_bytes(g) + 4 * g.nz * g.n + _PLANE_BANDS * planes


def _per_plane(operator: Planes) -> int:
    """Of a batch: its rows' spectra and its gains."""
    n = operator.geometry.n
    return 8 * n * padded_size(n) + gains_bytes(operator)


def _working(operator: Planes, band: int, batch: int, solves: int) -> int:
    """All but the arrays that are paged."""
    g = operator.geometry
    spectrum, codes = 8 * len(g.angles) * g.padded_width, g.n * code_bytes(piece_width(g.n), WHOLE)
    gridding = 64 * padded_size(g.n) ** 2 + 3 * spectrum + gains_bytes(operator)
    lanes = LANES * (spectrum + 4 * codes + gains_bytes(operator))
    keys = 4 * g.nz * FOLDS * WIDTH * (2 + math.ceil(band / KEY_ROWS))
    small = solves * (4 * g.n**2 + 64 * SLOTS * g.convolved_planes) + keys + (1 << 16)
    bands = band * _per_row(operator) + _STATE_BANDS * sum(MARGINS) * row_bytes(g)
    frames = LANES * (g.padded_width + 1) * (4 * g.padded_height + 32 * g.planes)
    passing = max(gridding + frames, bands + gridding * (not operator.convolves))
    return passing + lanes + small + batch * _per_plane(operator)
