"""Shows an operator's inputs to the search for a faint mixture: see `mixtures`."""

from collections.abc import Callable, Hashable

import numpy as np

from nearhit.cache.keys.mixtures import AcrossLocations

SURVEY_EVERY = 8
"""Rounds, while any location uses the gates."""


class Survey:
    """The inputs of all of a client's gated operators in some rounds, taken as chunks of planes."""

    def __init__(self, pay: Callable[[int], bool]) -> None:
        self.pay, self.mixtures = pay, AcrossLocations(True, pay)
        self.names: set[str] = set()
        self.wanted_by: dict[str, int] = {}  # the last iteration in which each used the gates


class Planes:
    """One operator's inputs: as planes in every round, and as chunks in a survey.

    They are also mixed without the other operators', which may crowd them out or keep another pace.
    """

    def __init__(self, name: str, gated: bool, survey: Survey) -> None:
        self._name, self._survey, self._own = name, survey, AcrossLocations(False)
        self._chunks = AcrossLocations(True, survey.pay)
        if gated:
            survey.names.add(name)

    def is_wanted_by_others(self, iteration: int) -> bool:
        wanted = list(self._survey.wanted_by.items())
        return any(name != self._name and iteration - at <= SURVEY_EVERY for name, at in wanted)

    def add(self, site: Hashable, arrays: list[np.ndarray], now: int) -> None:
        self._own.add(site, arrays, now)

    def survey(self, site: Hashable, arrays: list[np.ndarray], now: int, iteration: int) -> None:
        if any(x.ndim > 1 for x in arrays):  # a vector is no chunk
            self._chunks.add(site, arrays, now)
        if len(self._survey.names) > 1:
            self._survey.mixtures.add((self._name, site), arrays, iteration)

    def measure(self, now: int, iteration: int) -> None:
        self._survey.wanted_by[self._name] = iteration
        self._own.measure(now)
        self._chunks.measure(now)
        self._survey.mixtures.measure(iteration)

    def norm_for(self, arrays: list[np.ndarray], norm: float) -> float:
        every = self._own, self._chunks, self._survey.mixtures
        return min(each.norm_for(arrays, norm) for each in every)
