"""One FISTA step's way through consecutive bands of rows."""

from collections.abc import Callable, Iterator
from concurrent.futures import Executor
from typing import Any, NamedTuple

import numpy as np

from nearhit.backends.cpu.tv import Descent, Front, Prox, Readers
from nearhit.backends.host.state import State
from nearhit.lamino.operators.ztransform import ZTransform
from nearhit.lamino.scratch import scratch


class Gradient(NamedTuple):
    """Where a step's gradient comes from. See `RealDft.descend`."""

    bands: Callable[[list[int]], Iterator[Any]]
    """For each of these bands in turn, its rows of the planes."""
    data_term: np.ndarray | None
    total: np.ndarray | None = None
    """The array that keeps the gradient, if the planes are only changes to it."""
    adder: Callable[[np.ndarray, int], object] | None = None
    """Gives the port that adds them to some rows of the `total`, which start at this one.
    Without one the total is plain floats, which a `data_term` sets anew, and TV takes the step."""
    kept_bytes: int | None = None
    """The planes' size, if `bands` can give the same again in a later pass."""
    retire: Callable[[range], None] | None = None
    """Is told, before the step, which bands later passes may still ask for."""


class Band(NamedTuple):
    """Some rows of a solve's arrays, in memory."""

    number: int
    rows: slice
    state: State
    total: np.ndarray | None
    data_term: np.ndarray | None
    parts: "tuple[Band, ...]" = ()
    """If it is several bands that stay in memory, joined for TV. It has the first one's number."""


class Recipe(NamedTuple):
    """All that one step does to a band, apart from the rows beside that. See `Prox`."""

    gradient: Gradient
    size: float
    weight: float
    momentum: float
    nonnegative: bool


class Sweep:
    """Takes the gradient step on the bands in this `order`, and TV on them from first to last."""

    def __init__(
        self,
        recipe: Recipe,
        order: list[int],
        z: ZTransform,
        pool_for: Callable[[Band], Executor | None],
    ) -> None:
        self.recipe, self._z, self._pool_for, self._spare = recipe, z, pool_for, 0
        self._planes, self._to_descend = recipe.gradient.bands(order), set(order)
        self.front: Front | None = None
        """Before the band whose TV step is next."""
        self.known: dict[int, np.ndarray] = {}
        """Rows of TV's trial volume that come from elsewhere."""

    def descent(self, band: Band) -> Callable[[slice], None]:
        """The next band's gradient step, to be called for each range of its rows."""
        planes, adder = next(self._planes), self.recipe.gradient.adder
        self._to_descend.remove(band.number)
        total = adder(band.total, band.rows.start) if adder and band.total is not None else None
        data = None if self.recipe.gradient.data_term is None else band.data_term
        lines: Any = band.state.lines(slice(None))
        size = self.recipe.size
        pool = self._pool_for(band)
        if band.total is not None and not adder:
            lines, size = band.total, -1.0 if data is None else 0.0
        return lambda only: self._z.descend(planes, data, lines, size, total, pool, only)

    def descend(self, band: Band) -> Band:
        """The next band's whole gradient step, unless it has taken that."""
        for part in band.parts or [band]:
            if part.number in self._to_descend:
                self.descent(part)(slice(None))
        return band

    def descended(self, bands: Iterator[Band]) -> Iterator[Band]:
        """The same bands, each after its gradient step."""
        yield from map(self.descend, bands)
        next(self._planes, None)  # lets it finish

    def prox(self, band: Band, steps: np.ndarray | None = None, scale: float = 1.0) -> Prox:
        gradient, size, weight, momentum, nonnegative = self.recipe
        total = None if gradient.adder else band.total
        descent = None if total is None else Descent(total, size, steps, scale)
        return Prox(band.state, weight, momentum, nonnegative, self._pool_for(band), descent)

    def step(
        self, band: Band, later: Band | None, readers: Readers | None = None, *steps: Any
    ) -> tuple[float, float]:
        """TV and momentum, as `Prox.step`. The `later` band must have taken its gradient step.

        The `steps` are those of `prox`.
        """
        rows, first, spare = band.rows, self.front, self._spare
        known = {row - rows.start: trial for row, trial in self.known.items()}
        self.front, self._spare = None, 1 - spare
        if later:
            trial, dual = (float_row(band.state, f"{name}{spare}") for name in ("trial", "dual"))
            known[rows.stop - rows.start] = self.prox(later).trial(0, band.state, trial)
            self.front = Front(trial, dual)
        rows = slice(0, band.state.shape[0])
        return self.prox(band, *steps).step(rows, first, known, self.front, readers)


def with_next(bands: Iterator[Band]) -> Iterator[tuple[Band, Band | None]]:
    band = next(bands)
    for later in bands:
        yield band, later
        band = later
    yield band, None


def float_row(state: State, name: str) -> np.ndarray:
    """This thread's scratch for one row `[1, z, x]`."""
    return scratch(f"tv {name}", (1, *state.shape[1:]))
