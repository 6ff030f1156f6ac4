"""Shows an operator's inputs to the search for a faint mixture: see `mixtures`."""

from collections.abc import Callable, Hashable

import numpy as np

from nearhit.cache.keys.mixtures import AcrossLocations

SURVEY_EVERY = 8
"""Rounds, while any location uses the gates."""


class Survey:
    """The inputs of all of a client's gated operators in some rounds, taken as chunks of planes."""

    def __init__(self, pay: Callable[[int], bool]) -> None:
        self.mixtures = AcrossLocations(True, pay)
        self.wanted_by: dict[str, int] = {}  # the last iteration in which each used the gates


class Planes:
    """One operator's. Its inputs are also mixed among themselves, as planes, in every round."""

    def __init__(self, name: str, survey: Survey) -> None:
        self._name, self._survey, self._own = name, survey, AcrossLocations(False)

    def is_wanted_by_others(self, iteration: int) -> bool:
        wanted = list(self._survey.wanted_by.items())
        return any(name != self._name and iteration - at <= SURVEY_EVERY for name, at in wanted)

    def add(self, site: Hashable, arrays: list[np.ndarray], now: int) -> None:
        self._own.add(site, arrays, now)

    def survey(self, site: Hashable, arrays: list[np.ndarray], iteration: int) -> None:
        self._survey.mixtures.add((self._name, site), arrays, iteration)

    def measure(self, now: int, iteration: int) -> None:
        self._survey.wanted_by[self._name] = iteration
        self._own.measure(now)
        self._survey.mixtures.measure(iteration)

    def norm_for(self, arrays: list[np.ndarray], norm: float) -> float:
        return min(self._own.norm_for(arrays, norm), self._survey.mixtures.norm_for(arrays, norm))
