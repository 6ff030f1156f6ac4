"""Follows a declared solver's inputs, and audits its hits, for signs that reuse is unsafe."""

import math
from collections import deque
from typing import Any

import numpy as np

from nearhit.cache.keys.key import ROUNDING
from nearhit.cache.keys.path import differences
from nearhit.cache.native._vectors import gram

AUDIT_SHARE = 0.01
_SHARPEST_BEND = 0.5  # of a step, on a steady path
_STEADY = 2  # calls
_STRAIGHT_BACK = 0.95  # a cosine
_PARTLY = 0.9  # of a step. A solver that returns all the way has only looked elsewhere
_RESTART = 4.0  # steps: a bend by which a steady path all but stops
_LARGE_ERROR = 0.01  # of a result
_AUDITS_KEPT = 4096


class Track:
    """The path of one location's inputs. Norms are infinite until they are known."""

    def __init__(self) -> None:
        self.norm = 0.0
        self.step = self.bend = self.roughness = math.inf
        """The norms of its first three differences in time."""
        self.hits = 0
        """Those of near inputs."""
        self.calm = 0
        """The calls since the path last bent."""
        self.has_stopped_short = False
        """In the latest call, and after a near hit, which may have caused that."""
        self.kinks = 0
        """The times that it has left a steady course."""
        self._has_searched = False
        self._path: list[np.ndarray] = []
        self._since_hit = _STEADY  # calls

    @property
    def is_steady(self) -> bool:
        """Never again after it has taken part of a step straight back, as a line search does."""
        return self.calm >= _STEADY and not self._has_searched

    @property
    def has_just_hit(self) -> bool:
        """In the call before the latest."""
        return self._since_hit == 1

    def interrupt(self) -> None:
        """Calls have been made that it was not shown."""
        self._path, self.calm = [], 0

    def measure(self, key: np.ndarray) -> list[float]:
        """Take in a key. Returns squares that add up over the parts of an input, for `follow`."""
        self._path = differences(key, self._path, 3)
        squares = [row[i] for i, row in enumerate(gram([*self._path]))]
        return squares + [math.inf] * (4 - len(squares))

    def follow(self, squares: list[float]) -> None:
        last, (self.norm, self.step, self.bend, self.roughness) = self.step, map(math.sqrt, squares)
        step, bend = self.step, self.bend
        was_calm = self.calm >= _STEADY
        stops = was_calm and step > 0 and math.inf > bend > _RESTART * step + ROUNDING * self.norm
        self._has_searched |= stops
        self.has_stopped_short = stops and self.hits > 0
        self.calm = self.calm + 1 if bend <= _SHARPEST_BEND * step < math.inf else 0
        self.kinks += was_calm and not self.calm
        if ROUNDING * self.norm < step < _PARTLY * last < math.inf and bend < math.inf:
            self._has_searched |= bend**2 - step**2 - last**2 > 2 * _STRAIGHT_BACK * step * last
        self._since_hit += 1

    def count_hit(self) -> None:
        """The latest call got a near hit."""
        self.hits, self._since_hit = self.hits + 1, 0


class Audits:
    """One hit in a hundred is computed anyway. After a large error, nothing more is reused."""

    def __init__(self) -> None:
        self.alarms = 0
        self._credit, self._count, self._worst = 0.0, 0, 0.0
        self._latest: deque[tuple[int, object, float]] = deque(maxlen=_AUDITS_KEPT)

    def is_due(self) -> bool:
        """Ask once for each hit."""
        due, self._credit = divmod(self._credit + AUDIT_SHARE, 1)
        return bool(due)

    def judge(
        self, error: float, size: float, is_identical: bool, where: tuple[int, object]
    ) -> None:
        """Take in the norms of a hit's error and of the true result."""
        relative = error / size if size else float(error > 0)
        self._count, self._worst = self._count + 1, max(self._worst, relative)
        self._latest.append((*where, relative))
        self.alarms += relative > (10 * ROUNDING if is_identical else _LARGE_ERROR)

    def report(self) -> dict[str, Any]:
        """`audits` lists the latest as (iteration, location, error relative to the result)."""
        return {
            "audit_count": self._count,
            "audit_alarms": self.alarms,
            "audit_error_max": self._worst,
            "audits": list(self._latest),
            "swerves": 0,  # for programs that read it
        }
