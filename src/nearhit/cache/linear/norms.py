"""Bounds a linear function's norm, which a solver's own inputs may never show.

Lanczos's recurrence turns a random unit vector `v` into the unit vector `p(N) v`, where `p` is a
polynomial. So an eigenvalue `λ`, along whose left eigenvector `v` has the part `c`, obeys
`|c p(λ)| ≤ 1`. A random `c` is seldom much smaller than one over the root of the number of values,
and `p` grows fast beyond its roots. That bounds every eigenvalue, whether or not `N` is symmetric.
`journal/decisions/own-solver/measuring-the-norm.md` has the measurements.
"""

import math
from collections.abc import Callable, Iterable, Sequence

import numpy as np

_CHANCE = 0.01  # that a bound is too low at all; by a factor, about its fourth power less
_MOST_PROBES = 10
_BISECTIONS = 20

Apply = Callable[[list[int], list[np.ndarray]], Iterable[np.ndarray]]
"""Takes the numbers of some of the functions and a vector for each, and gives new vectors."""
Sums = Callable[[list[list[float]]], list[list[float]]]
"""Adds a table up over the nodes that hold parts of the vectors."""


def random_like(vector: np.ndarray, seed: Sequence[int]) -> np.ndarray:
    noise = np.random.default_rng(seed).random(vector.size, vector.dtype)
    return np.subtract(noise, 0.5, out=noise)


def bounds(
    starts: list[np.ndarray], apply: Apply, summed: Sums, suffice: Callable[[float, float], bool]
) -> list[tuple[float, float]]:
    """The least and the most that each function's norm can be, from a random vector for each.

    A function is applied until its two bounds `suffice`.
    """
    sums = summed([[_product(each, each), each.size] for each in starts])
    runs = [
        _Lanczos(each, math.sqrt(row[0]), row[1]) for each, row in zip(starts, sums, strict=True)
    ]
    for _ in range(_MOST_PROBES):
        if not (going := [i for i, run in enumerate(runs) if not suffice(run.least, run.most)]):
            break
        results = apply(going, [runs[i].vector for i in going])
        along = summed([[runs[i].take(each)] for i, each in zip(going, results, strict=True)])
        across = summed([[runs[i].project(*row)] for i, row in zip(going, along, strict=True)])
        for i, (square,) in zip(going, across, strict=True):
            runs[i].advance(math.sqrt(square))
    return [(run.least, run.most) for run in runs]


class _Lanczos:
    """The recurrence for one function. Each step is `take`, `project` and `advance`."""

    def __init__(self, start: np.ndarray, norm: float, count: float) -> None:
        self.least, self.most = 0.0, math.inf if count else 0.0
        self.vector = self._last = self._next = np.divide(start, norm or 1.0, out=start)
        self._diagonal: list[float] = []
        self._beside: list[float] = []
        self._least_part = _CHANCE / math.sqrt(count or 1)

    def take(self, result: np.ndarray) -> float:
        """Returns this node's share of the result's part along the vector."""
        if self._beside:
            result -= self._beside[-1] * self._last
        self._next = result
        return _product(result, self.vector)

    def project(self, along: float) -> float:
        """Returns this node's share of the square of what is left."""
        self._diagonal.append(along)
        self._next -= along * self.vector
        return _product(self._next, self._next)

    def advance(self, across: float) -> None:
        if not math.isfinite(across + self._diagonal[-1]):
            self.least = self.most = math.inf
            return
        matrix = np.diag(self._diagonal) + np.diag(self._beside, -1)
        roots = np.abs(np.linalg.eigvalsh(matrix)).tolist()
        self._beside.append(across)
        self.least = max(roots)
        self.most = max(min(self.most, self._largest_eigenvalue(roots)), self.least)
        self._last, self.vector = self.vector, np.divide(self._next, across or 1.0, out=self._next)

    def _largest_eigenvalue(self, roots: list[float]) -> float:
        """Where the polynomial with these roots is as large as the least likely part allows."""
        if not all(self._beside):
            return max(roots)
        limit = sum(map(math.log, self._beside)) - math.log(self._least_part)
        gaps, low, high = [max(roots) - root for root in roots], 0.0, math.exp(limit / len(roots))
        for _ in range(_BISECTIONS):
            middle = (low + high) / 2
            is_beyond = sum(math.log(middle + gap) for gap in gaps) >= limit
            low, high = (low, middle) if is_beyond else (middle, high)
        return max(roots) + high


def _product(one: np.ndarray, other: np.ndarray) -> float:
    """Without BLAS, whose threads would take the solver's cores."""
    return float(np.einsum("i,i", one, other))
