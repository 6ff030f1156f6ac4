"""The memory of an offloaded solve's streamed planes, which has no slack.

During a step a node holds the rows that arrive for its own planes, those that wait to leave, and
the answers that the step adds. After the step it holds the same arrivals, results that wait to
leave, and the new answers. What waits to leave can be held back, so only the rest has to fit.
"""

from typing import NamedTuple

_LEAST_BACKLOG = 1 / 16
"""Of the room, for rows that wait to leave."""


class Limits(NamedTuple):
    """On one stream."""

    fits: bool
    backlog: int
    """The most bytes of rows that may wait to leave."""
    paced: bool
    """As in `Trip`."""


class StreamRoom:
    """Of `room` bytes. Sizes must be alike on every node, and then so is every decision."""

    def __init__(self, room: int) -> None:
        self._room, self._answers = room, 0

    def note_step(self, answers: int) -> None:
        """A step begins, with so many bytes of new answers in memory."""
        self._answers = answers

    def limits(self, arriving: int, answers: int, in_work: int) -> Limits:
        """For that step's stream. A paced one has at most `in_work` bytes of results."""
        backlog, results = self._room - arriving - self._answers, self._room - arriving - answers
        fits = backlog >= _LEAST_BACKLOG * self._room and results >= min(in_work, answers)
        return Limits(fits, backlog, paced=results < answers)
