"""How one node of a solve spends its threads and its memory."""

from dataclasses import dataclass
from typing import NamedTuple

from nearhit.engine.form import Form

BATCH_BYTES = 4 << 20
"""How much of the scan one thread reads at a time, unless a frame is larger."""
STREAMED_COPIES = 4.2
"""Of streamed planes: on their way, arriving, at their owner and answered, and the last answers."""
WINDOWS_AHEAD = 2
BAND_BUFFERS = 3
"""Blocks of an array of planes: one being read, one in use and one being written."""
MOST_KEPT = 0.5
"""Postponed steps' planes, which each pass reads again, as a share of the bytes not written."""
REMAINDER_SLOTS = 3
"""Bands of an offloaded solve's remainders: one being read, one in use and one being written."""
FRESH_SLOTS = 2 / 3
"""The share of the `slots` that a cached step has if its bands also hold the data term."""
LEAST_SLOTS = 3
"""The bands that a step can't do without: TV's, the next, and the last, which may go first."""
PLANE_SLOTS = 2
"""For each thread, the planes whose kernels and owed results are in use or on their way."""

ANY_ROOM = 1 << 62


class Threads(NamedTuple):
    """How many each phase may use. Their scratch differs tenfold."""

    frames: int
    setup: int
    planes: int
    rows: int
    misfit: int
    """Also for any other work of the set-up's kind, once the state is in memory."""


class Exchanges(NamedTuple):
    """Each phase's bytes for the planes of a stack on disk, on their way to an owner and back."""

    setup: int = ANY_ROOM
    planes: int = ANY_ROOM
    misfit: int = ANY_ROOM


@dataclass(frozen=True)
class Budget:
    """How a worker spends its memory, in bytes. Every worker of a team has the same."""

    threads: Threads
    arrays: int | None = None
    """For the state and the entries. None if they all fit."""
    window: int | None = None
    """The most of an array to work on at a time. None unless they are offloaded."""
    band_rows: int = 0
    """Likewise, the most rows in a band."""
    joined_rows: int = 0
    """The most that TV takes at a time of the bands that stay in memory."""
    slots: int = 6
    """How many bands a pass over the state may hold: in work, being read and being written."""
    stack_block: int = 0
    """The most of a stack of an iteration's planes to move at a time, or else a band."""
    overlaps: bool = True
    """Whether a stack has spare buffers, so that the disk moves one block while another is used."""
    exchanges: Exchanges = Exchanges()  # noqa: RUF009
    rows_kept: int = ANY_ROOM
    """The most rows in memory of a state or its total. Only the others' writes can wait."""
    postponed: int = 0
    """How many steps in a row may leave the rows on disk as they are, to be replayed later."""
    kernels: int = ANY_ROOM
    data: int = ANY_ROOM
    """For the data term. A cached solve reads it only when it starts."""
    stack: int = ANY_ROOM
    """For an iteration's stacked planes."""
    streams: int = 0
    """For its streamed planes."""
    has_trends: bool = True
    """Whether there is room for those of planes that cross links, unless the state is offloaded."""
    form: Form = Form.EXACT
    """The kind of solve that all this is planned for, and that the backend and the engine run."""
    snapshot: int = 0
    """For a save's copy of the state. Without it the solver waits for a write to its own disk."""
    roomy: bool = False
    """Whether the state and the kernels may be in memory during the set-up."""
    coarse: "Budget | None" = None
    """If this one is for a region: that of the coarse solve before it."""

    @classmethod
    def unlimited(cls, cores: int, form: Form = Form.EXACT) -> "Budget":
        """Everything is in memory, and every phase uses every core."""
        return cls(Threads(*[cores] * 5), form=form)
