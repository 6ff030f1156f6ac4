"""Solving with a geometry that the examination of the scan has yet to confirm.

It runs at a86eac3, in `nearhit.recon.start`.
"""

from collections.abc import Callable
from enum import IntEnum
from typing import Protocol


class Known(IntEnum):
    """How much of the geometry is more than a guess."""

    NOTHING = 0
    AXIS = 1
    EVERYTHING = 2


class WrongGuess(Exception):
    """The work must begin again with another geometry. All ranks raise it in the same call."""


class Guess(Protocol):
    """What set-up asks about the geometry that it works with."""

    @property
    def is_wrong(self) -> bool:
        """Whether this node has heard so. It may then skip its own work until the next `check`."""

    def check(self, wait_for: Known) -> None:
        """Collective. Raises `WrongGuess`. Free once the geometry is confirmed."""

    def once_confirmed(self, action: Callable[[], object]) -> None:
        """Call `action` now or in a later `check`, or never if the guess is wrong."""
