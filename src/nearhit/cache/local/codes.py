"""The one codec for differences, and the one table of entries that they are differences from.

Arrays are `[places, rows, ...]`, and each row is cut into pieces of 128 values. A piece of *codes*
is one unit and 128 integers of a few bits, or plain floats at `WHOLE` bits. The unit is *scaled* to
the piece's largest value, which uses all of its room, or else is a given *step*. Stepped codes are
small integers, which `squeeze` shortens for a journey. Both ends may keep a *trend* of the changes,
and then only what that doesn't foresee is coded.

A piece of a *table* has a checksum, which is verified whenever the piece is built on.

The work is done by *ports* (`ports.h`). A native transform can use one as its input or output, so
that whole values never reach memory. `pass_rows` uses one on an ordinary array.
"""

import math
from collections.abc import Sequence
from importlib import import_module
from typing import NamedTuple

import numpy as np

from nearhit.cache.native import _codes4
from nearhit.cache.policy.rounding import WHOLE

PIECE = 128
TREND, DUES, OWED = 8, 16, 24
"""The bits of the tables that aren't `WHOLE`. See `Update`."""
STEPPED_WIDTHS = (8, 16)
_OPEN, _SEND, _ANSWER, _ADD, _PAY = range(5)
_NO_TREND = None, None
_NO_CODES = 0, None, None, None, _NO_TREND
_SQUEEZED_SLACK = 512
_UNIT_IN_HEAD = 0x7FFE  # the upper half of a float, without two flags
_FIRST = np.zeros(1, np.int32)
_NO_ENDS = np.empty(0, np.int64)
_codes = import_module(f"nearhit.cache.native._codes{_codes4.most_lanes()}")

Port = object


class Damaged(Exception):
    """An entry does not match its checksum."""


def code_bytes(width: int, bits: int) -> int:
    """Of the codes for one row of `width` values."""
    return math.ceil(width / PIECE) * (4 * PIECE if bits == WHOLE else 2 + PIECE // 8 * bits)


def kept_bytes(width: int, bits: int) -> int:
    """Of one row of a table."""
    return math.ceil(width / PIECE) * (PIECE // 8 * bits + {WHOLE: 4, DUES: 12}.get(bits, 8))


def slots_of(chosen: np.ndarray, places: int) -> np.ndarray:
    """For each place, its index in `chosen`, or -1."""
    slots = np.full(places, -1, np.int32)
    slots[chosen] = np.arange(len(chosen))
    return slots


def squeeze(
    codes: Sequence[np.ndarray], bits: int, width: int, ends: np.ndarray = _NO_ENDS
) -> np.ndarray:
    """Contiguous arrays of rows with room for one of the `STEPPED_WIDTHS`, joined in Rice's code.

    That takes little more than the entropy of what each row adds to the one before it, and at worst
    a fifth more than their room.
    The int64 `ends` are told where each array's bytes end. Those may then be joined in any order.
    """
    out = np.empty(sum(each.nbytes for each in codes) * 5 // 4 + _SQUEEZED_SLACK, np.uint8)
    return out[: _codes.squeeze(list(codes), out, bits, code_bytes(width, bits), ends)]


def spread(squeezed: np.ndarray, codes: Sequence[np.ndarray], bits: int, width: int) -> None:
    """The reverse of `squeeze`, into arrays that each have the room of one or more of those."""
    if _codes.spread(list(codes), squeezed, bits, code_bytes(width, bits)) != len(squeezed):
        raise Damaged("some codes did not fill their rows")


class Repayment(NamedTuple):
    """How an answer makes up for the rounding of earlier ones. See `split/owed.py`."""

    share: float = 0.0
    """Of the debt, that is repaid."""
    on_debt: float = 0.0
    on_owed: float = 0.0
    """The debt is by now these multiples of the last debt, and of what was last owed."""


class Codes(NamedTuple):
    """Rounded rows of `width` values: `array[slots[place], rows, bytes]` for some of the places."""

    array: np.ndarray
    width: int
    bits: int
    slots: np.ndarray = _FIRST
    units: np.ndarray | None = None
    """For each place, a float32 step. A piece that doesn't fit its room with it gets a larger one.
    Readers need not know the units."""
    trend: tuple = _NO_TREND
    """From `Update.trend`, for stepped codes. Each piece may then be written or read only once."""

    def peak(self, rows: slice) -> float:
        """A bound on what has been coded in these rows, mostly from their units."""
        if self.bits == WHOLE:
            return float(np.abs(self.array[:, rows].view(np.float32)).max(initial=0))
        words = self.array[:, rows].view(np.int16)
        pieces = words.reshape(*words.shape[:2], math.ceil(self.width / PIECE), 1 + 8 * self.bits)
        unit = np.int32((pieces[..., 0] & _UNIT_IN_HEAD).max(initial=0)) << 16
        level = 2 ** (self.bits - 1)
        if self.units is not None and self.bits == STEPPED_WIDTHS[-1]:  # they seldom fill that room
            level = max(int(pieces[..., 1:].max(initial=0)), -int(pieces[..., 1:].min(initial=0)))
        return level * float(unit.view(np.float32))

    def reader(self, also: Port | None = None) -> Port:
        """Gives their values, plus those of another reader."""
        return self._port(_OPEN, None, also=also)

    def writer(self) -> Port:
        """Rounds the values that it is given."""
        return self._port(_SEND, None)

    def _port(
        self,
        action: int,
        table: tuple | None,
        figures: np.ndarray | None = None,
        push: bool = False,
        repayment: Repayment = Repayment(),  # noqa: B008
        dues: tuple | None = None,
        also: Port = None,
    ) -> Port:
        shape = len(self.slots), self.array.shape[1], math.ceil(self.width / PIECE)
        codes = self.bits, self.array, self.slots, self.units, self.trend
        more = figures, 0.0, push, repayment
        return _codes.port(action, shape, codes, table, dues, more, also)


class Table:
    """Entries of `width` values a row, in `bits` bits. All start as zeros.

    The caller holds their bytes, `row_bytes` for each row, in memory or on a disk. The table knows
    which version of each place they must be.
    """

    def __init__(self, places: int, width: int, bits: int, versions: np.ndarray | None = None):
        """`versions` is for a table that several processes share."""
        self.width, self.bits, self.row_bytes = width, bits, kept_bytes(width, bits)
        self.versions = np.zeros(places, np.uint32) if versions is None else versions
        self._newest = 0

    def update(self, places: np.ndarray | slice = slice(None), fresh: bool = False) -> "Update":
        """Begin to change every row of these places, once. If `fresh`, they count as zeros."""
        old = self.versions * np.uint32(not fresh)
        self.versions[places] = self._newest = max(int(self.versions.max()), self._newest) + 1
        return Update(self, old, self._newest)

    def forget(self, places: np.ndarray | slice = slice(None)) -> None:
        """From the next update on, these places count as zeros."""
        self.versions[places] = 0

    def is_sound(self, kept: np.ndarray, first_place: int) -> bool:
        """Whether these places match their checksums. Nothing is changed."""
        reading = Update(self, self.versions, 0)
        _codes.verify(reading.adder(kept, (first_place, 0)))
        return not reading.damaged.any()


class Update:
    """One change to a table. Each port works on `kept`, its bytes from `origin` on."""

    def __init__(self, table: Table, old: np.ndarray, new: int) -> None:
        self._table, self._old, self._new = table, old, new
        self.damaged = np.zeros(len(old), bool)
        """The places at which a port has met damage so far. It has read those pieces as zeros."""

    def sender(self, kept: np.ndarray, codes: Codes, origin: tuple[int, int] = (0, 0)) -> Port:
        """`codes = round(values - kept)`, `kept += codes`, and `values = kept`.

        A table of `TREND` bits carries the rounding's loss instead: `codes = round(values + kept)`,
        and `kept += values - codes`.
        """
        return codes._port(_SEND, self.part(kept, origin))

    def payer(
        self,
        kept: np.ndarray,
        codes: Codes,
        terms: np.ndarray,
        takes_momentum: bool,
        origin: tuple[int, int] = (0, 0),
        dues: tuple | None = None,
    ) -> Port:
        """Moves entries by each place's float32 `terms` (`turns/ledger.py`), into `codes`.

        Unless it `takes_momentum`, that counts as zero. The `dues` are a `part` of a table of
        debts and marks, which only places that take turns touch.
        """
        table = self.part(kept, origin)
        return codes._port(_PAY, table, terms, takes_momentum, dues=dues)

    def adder(
        self, kept: np.ndarray, origin: tuple[int, int] = (0, 0), transient: float = 0.0
    ) -> Port:
        """`kept += values`, and `values = kept + transient * values`."""
        shape = len(kept), kept.shape[1], math.ceil(self._table.width / PIECE)
        table = self.part(kept, origin)
        return _codes.port(
            _ADD, shape, _NO_CODES, table, None, (None, transient, False, Repayment()), None
        )

    def answerer(
        self, kept: np.ndarray | None, codes: Codes, figures: np.ndarray, repayment: Repayment
    ) -> Port:
        """For one place: rounds the values and what is `OWED` into `codes`, and keeps the rest.

        Codes that are `WHOLE` leave nothing over, and so need no `kept`.
        It adds the values' squares to `figures[row, 0]`, and a signed sample of one in `PIECE` to
        `figures[row, 1]`. Threads may share it, if each has its own rows.
        """
        table = None if kept is None else self.part(kept, (0, 0))
        return codes._port(_ANSWER, table, figures, repayment=repayment)

    def trend(self, kept: np.ndarray, factors: np.ndarray, origin: tuple[int, int]) -> tuple:
        """One end's `TREND` of some `Codes`. With the table's float32 `factors[place] = g, k, l`:

            change = g trend + codes        trend = k trend + l codes

        Both ends must give the same factors, and then hold the same bits. A writer whose piece is
        damaged does without it, and says so in the codes. A reader can only note the damage.
        """
        return self.part(kept, origin), factors[origin[0] : origin[0] + len(kept)]

    def twin(self) -> "Update":
        """The same change to another copy of the table."""
        return Update(self._table, self._old, self._new)

    def check(self, what: str) -> None:
        if self.damaged.any():
            raise Damaged(f"{what} did not match its checksum")

    def part(self, kept: np.ndarray, origin: tuple[int, int]) -> tuple:
        """As a port takes it."""
        places = slice(origin[0], origin[0] + len(kept))
        versions = self._old[places], self._new
        return self._table.bits, kept, *versions, self.damaged[places], origin


def flat_rows(array: np.ndarray) -> np.ndarray:
    """A view `[places, rows, width]`. Each row must be contiguous."""
    view = array.reshape(*array.shape[:2], math.prod(array.shape[2:]))
    if view.size and not np.may_share_memory(view, array):
        raise ValueError("the rows of an array are not contiguous")
    return view


def pass_rows(values: np.ndarray, port: Port, then: Port = None, *, write: bool) -> None:
    """Pass the rows of those `values[place]` that `port` has, and with `write` keep the outcome."""
    _codes.pass_rows(port, then, flat_rows(values), write)
