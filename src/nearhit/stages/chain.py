"""The one chain of stages through which every reader passes its frames.

Frames are float32 `[view, row, column]`, and `first` is the number of the first of them among the
scan's views. A stage treats each frame by itself, so the result doesn't depend on how frames are
batched or on which node reads them. Threads may share a stage.
"""

from dataclasses import dataclass, replace
from typing import Protocol

import numpy as np
from numpy.typing import ArrayLike

from nearhit.stages.phase import Paganin
from nearhit.stages.roll import Roll
from nearhit.stages.shifts import Shifts, Trim

MOST_SHIFT = 1 / 4
"""Of the frame. Beyond this, too much of a placed view would be made up."""


class Stage(Protocol):
    def apply(self, frames: np.ndarray, first: int, /) -> np.ndarray: ...

    def memory(self, rows: int, columns: int, /) -> int:
        """The bytes of scratch that one thread needs for each output frame of this size."""


class Move(Stage, Protocol):
    """A stage that moves the image within its frame. It leaves its input as it is."""

    def revert(self, frames: np.ndarray, first: int, /) -> np.ndarray:
        """Move the image back to where the detector saw it."""


@dataclass(frozen=True)
class Chain:
    """From flat-corrected frames to the views of an ideal instrument.

    It has two halves, because stripes and gaps belong to the detector's own pixels: readers treat
    them after the `filters` and before the `moves`.
    """

    filters: tuple[Stage, ...] = ()
    moves: tuple[Move, ...] = ()

    @property
    def phase_length(self) -> float:
        """That of its Paganin filter, or 0."""
        return sum(stage.length for stage in self.filters if isinstance(stage, Paganin))

    def attenuation(self, frames: np.ndarray, first: int = 0) -> np.ndarray:
        """The first half, which may overwrite `frames`."""
        for stage in self.filters:
            frames = stage.apply(frames, first)
        return frames

    def place(self, frames: np.ndarray, first: int = 0) -> np.ndarray:
        """The second half. Pixels that come from outside the detector repeat the nearest one."""
        for move in self.moves:
            frames = move.apply(frames, first)
        return frames

    def on_detector(self, frames: np.ndarray, first: int = 0) -> np.ndarray:
        """The reverse of `place`: ideal views as the detector would have seen them."""
        for move in reversed(self.moves):
            frames = move.revert(frames, first)
        return frames

    def shifted(self, shifts: ArrayLike, spare_rows: int = 0) -> "Chain":
        """The same filters, and then these `[view, 2]` shifts undone, in the output's pixels.

        A band's `spare_rows` are dropped before any interpolation, since a holder there would ring.
        """
        left, moves = np.asarray(shifts, np.float64), list[Move]()
        if spare_rows and left.any():
            whole = np.rint(left).clip(-spare_rows, spare_rows) * [0, 1]
            left, moves = left - whole, [Shifts(whole)]
        moves += [Trim(spare_rows)] if spare_rows else []
        return replace(self, moves=(*moves, Shifts(left)) if left.any() else (*moves,))

    def rolled(self, axis: float, roll: float) -> "Chain":
        """The same chain, ending with the turn that undoes a roll in radians."""
        return replace(self, moves=(*self.moves, Roll(axis, roll))) if roll else self

    def memory(self, rows: int, columns: int) -> int:
        """The most scratch that any stage needs, for a finished frame of this size."""
        return max((each.memory(rows, columns) for each in (*self.filters, *self.moves)), default=0)
