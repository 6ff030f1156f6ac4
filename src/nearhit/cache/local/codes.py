"""The one codec for differences, and the one table of entries that they are differences from.

Arrays are `[places, rows, ...]`, and each row is cut into pieces of 128 values. A piece of *codes*
is one unit and 128 integers of a few bits, or plain floats at `WHOLE` bits. The unit is *scaled* to
the piece's largest value, which uses all of its room, or else is a given *step*. Stepped codes are
small integers, which `squeeze` shortens for a journey. Both ends may keep a *trend* of the changes,
and then only what that doesn't foresee is coded.

A piece of a *table* has a checksum of CRC-32Cs, which is verified whenever the piece is built on.

The work is done by *ports* (`ports.h`). A native transform can use one as its input or output, so
that whole values never reach memory. `pass_rows` uses one on an ordinary array.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from nearhit.cache.native import _codes, _rice
from nearhit.cache.policy.rounding import WHOLE

PIECE = 128
LEDGER = 48
"""The bits of a table that is a ledger: a float entry, and its *dues*, which are a byte each for a
debt and a mark. A row's dues follow its entries, and only a place that takes turns touches them."""
OWED = 24
"""The bits of what an answer's rounding has lost, and of its debt."""
TREND = 8
STEPPED_WIDTHS = (8, 16)
_OPEN, _SEND, _ANSWER, _ADD, _PAY = range(5)
_NO_TREND = None, None
_NO_CODES = 0, None, None, None, _NO_TREND
_SQUEEZED_SLACK = 256
_FIRST = np.zeros(1, np.int32)

Port = object


class Damaged(Exception):
    """An entry does not match its checksum."""


def code_bytes(width: int, bits: int) -> int:
    """Of the codes for one row of `width` values."""
    return math.ceil(width / PIECE) * (4 * PIECE if bits == WHOLE else 2 + PIECE // 8 * bits)


def kept_bytes(width: int, bits: int) -> int:
    """Of one row of a table."""
    return math.ceil(width / PIECE) * (PIECE // 8 * bits + {WHOLE: 4, LEDGER: 16}.get(bits, 8))


def slots_of(chosen: np.ndarray, places: int) -> np.ndarray:
    """For each place, its index in `chosen`, or -1."""
    slots = np.full(places, -1, np.int32)
    slots[chosen] = np.arange(len(chosen))
    return slots


def squeeze(codes: Sequence[np.ndarray], bits: int) -> np.ndarray:
    """Contiguous arrays of pieces with room for one of the `STEPPED_WIDTHS`, joined in Rice's code.

    That takes little more than the integers' entropy, and at worst a fifth more than their room.
    """
    out = np.empty(sum(each.nbytes for each in codes) * 5 // 4 + _SQUEEZED_SLACK, np.uint8)
    return out[: _rice.squeeze(list(codes), out, bits)]


def spread(squeezed: np.ndarray, out: np.ndarray, bits: int) -> None:
    """The reverse of `squeeze`, into one array."""
    if not _rice.spread(squeezed, out, bits):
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
        also: Port = None,
    ) -> Port:
        shape = len(self.slots), self.array.shape[1], math.ceil(self.width / PIECE)
        codes = self.bits, self.array, self.slots, self.units, self.trend
        return _codes.port(action, shape, codes, table, (figures, 0.0, push, repayment), also)


class Table:
    """Entries of `width` values a row, in `bits` bits. All start as zeros.

    The caller holds their bytes, `row_bytes` for each row, in memory or on a disk. The table knows
    which version of each place they must be.
    """

    def __init__(self, places: int, width: int, bits: int, versions: np.ndarray | None = None):
        """`versions` is for a table that several processes share."""
        self.width, self.bits, self.row_bytes = width, bits, kept_bytes(width, bits)
        self.versions = np.zeros(places, np.uint32) if versions is None else versions

    def update(
        self,
        places: np.ndarray | slice = slice(None),
        fresh: bool = False,
        with_dues: np.ndarray | bool = False,
    ) -> "Update":
        """Begin to change every row of these places, once. If `fresh`, they count as zeros.

        Those of a ledger that are left `with_dues` get an odd version.
        """
        old, new = self.versions * np.uint32(not fresh), (int(self.versions.max()) | 1) + 1
        self.versions[places] = new + with_dues
        return Update(self, old, new)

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
        """`codes = round(values - kept)`, `kept += codes`, and `values = kept`."""
        return codes._port(_SEND, self._arguments(kept, origin))

    def payer(
        self,
        kept: np.ndarray,
        codes: Codes,
        terms: np.ndarray,
        takes_momentum: bool,
        origin: tuple[int, int] = (0, 0),
        packed: bool = False,
    ) -> Port:
        """Settles a `LEDGER` by each place's float32 `terms` (`turns/ledger.py`), into `codes`.

        Unless it `takes_momentum`, that counts as zero.
        If `packed`, `kept` holds only the codes' places, in their slots.
        """
        table = self._arguments(kept, origin, len(codes.slots) if packed else None)
        return codes._port(_PAY, table, terms, takes_momentum)

    def adder(
        self, kept: np.ndarray, origin: tuple[int, int] = (0, 0), transient: float = 0.0
    ) -> Port:
        """`kept += values`, and `values = kept + transient * values`."""
        shape = len(kept), kept.shape[1], math.ceil(self._table.width / PIECE)
        table = self._arguments(kept, origin)
        return _codes.port(
            _ADD, shape, _NO_CODES, table, (None, transient, False, Repayment()), None
        )

    def answerer(
        self, kept: np.ndarray | None, codes: Codes, figures: np.ndarray, repayment: Repayment
    ) -> Port:
        """For one place: rounds the values and what is `OWED` into `codes`, and keeps the rest.

        Codes that are `WHOLE` leave nothing over, and so need no `kept`.
        It adds the values' squares to `figures[row, 0]`, and a signed sample of one in `PIECE` to
        `figures[row, 1]`. Threads may share it, if each has its own rows.
        """
        table = None if kept is None else self._arguments(kept, (0, 0))
        return codes._port(_ANSWER, table, figures, repayment=repayment)

    def trend(self, kept: np.ndarray, factors: np.ndarray, origin: tuple[int, int]) -> tuple:
        """One end's `TREND` of some `Codes`. With the table's float32 `factors[place] = g, k, l`:

            change = g trend + codes        trend = k trend + l codes

        Both ends must give the same factors, and then hold the same bits. A writer whose piece is
        damaged does without it, and says so in the codes. A reader can only note the damage.
        """
        return self._arguments(kept, origin), factors[origin[0] : origin[0] + len(kept)]

    def twin(self) -> "Update":
        """The same change to another copy of the table."""
        return Update(self._table, self._old, self._new)

    def check(self, what: str) -> None:
        if self.damaged.any():
            raise Damaged(f"{what} did not match its checksum")

    def _arguments(
        self, kept: np.ndarray, origin: tuple[int, int], packed_from: int | None = None
    ) -> tuple:
        places = slice(origin[0], origin[0] + (packed_from or len(kept)))
        versions = self._old[places], self._new
        return self._table.bits, kept, *versions, self.damaged[places], origin, bool(packed_from)


def flat_rows(array: np.ndarray) -> np.ndarray:
    """A view `[places, rows, width]`. Each row must be contiguous."""
    view = array.view()
    view.shape = (*array.shape[:2], math.prod(array.shape[2:]))
    return view


def pass_rows(values: np.ndarray, port: Port, then: Port = None, *, write: bool) -> None:
    """Pass the rows of those `values[place]` that `port` has, and with `write` keep the outcome."""
    _codes.pass_rows(port, then, flat_rows(values), write)
