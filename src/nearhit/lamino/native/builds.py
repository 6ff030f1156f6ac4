"""Chooses among the builds of the native operators, which differ only in vector width."""

from functools import cache
from importlib import import_module
from types import ModuleType

# The layouts of the native code's working memory, which checks every size that it is given.
PANEL_GAP = 3
DFT_WORK = 372
PLANE_ROWS, PLANE_COLUMNS = 72, 32
PLANE_CHUNK = 16
GRID_ROWS, GRID_MARGIN = 42, 24
LINE_WORK = 32
TAPS = 6
TAP_STEPS = 128


def widths() -> list[int]:
    """The numbers of floats in a vector that this processor can run, widest last."""
    return [lanes for lanes in (4, 8, 16) if lanes <= build(4).most_lanes()]


def build(lanes: int) -> ModuleType:
    """The module for one of `widths()`."""
    return import_module(f"nearhit.lamino.native._lanes{lanes}")


@cache
def operators() -> ModuleType:
    """The fastest build for this processor."""
    return build(widths()[-1])
