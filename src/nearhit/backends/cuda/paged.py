"""Arrays of which the card holds as much as it has room for, and the host the rest."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Executor
from functools import partial
from itertools import accumulate, chain, pairwise, zip_longest
from operator import call

import numpy as np

from nearhit.backends.cuda.card import Array, Card
from nearhit.engine.store import BandStore
from nearhit.parallel import parallel_map
from nearhit.spans import length

_Copy = Callable[[], None]


class Paged:
    """Items, such as rows or planes, that are cut into bands. The first `resident` bands stay on
    the card. Any other is brought there by `take`, and goes back through `give` if it has changed.

    On the card a band is bytes `[item, item_bytes]`, with `margins` of spare items at its two ends.
    The host has the items from `first` on, in the store's arrays `homes`. An item on the card is
    its parts from all of those, one after another. The resident bands start as zeros.

    With a `pool`, a band goes back while the next one comes, and a pass must end with `flush`.
    Without one, several threads may each work on a band.
    """

    def __init__(
        self,
        card: Card,
        store: BandStore,
        pool: Executor | None,
        cuts: Sequence[slice],
        item_bytes: int,
        resident: int,
        homes: Sequence[np.ndarray],
        first: int = 0,
        margins: tuple[int, int] = (0, 0),
    ) -> None:
        self._card, self._store, self._pool, self.cuts = card, store, pool, cuts
        self._item_bytes, self._homes, self._first = item_bytes, homes, first
        self._margins, self.resident = margins, resident
        self._bands = [card.zeros(self._shape(band)) for band in range(resident)]
        ends = accumulate((home[0].nbytes for home in homes), initial=0)
        self._parts = [slice(*pair) for pair in pairwise(ends)]
        self._unsent: list[_Copy] = []
        self._fetched: set[int] = set()

    @classmethod
    def new(
        cls,
        name: str,
        card: Card,
        store: BandStore,
        pool: Executor | None,
        cuts: Sequence[slice],
        item_bytes: int,
        share: float,
    ) -> "Paged":
        """Zeros, of which the card may hold this `share`. The host holds only the rest."""
        resident = bands_within(cuts, share)
        away = cuts[resident:]
        first, shape = away[0].start if away else 0, (sum(map(length, away)), item_bytes)
        rows = store.budget.rows_kept
        homes = [store.pager.array(name, shape, np.uint8, rows=rows)] if away else []
        return cls(card, store, pool, cuts, item_bytes, resident, homes, first)

    def blank(self, band: int) -> Array:
        """Room for a band's next contents."""
        return self._card.empty(self._shape(band))

    def inner(self, array: Array) -> Array:
        """A band without its margins."""
        return array[self._margins[0] : len(array) - self._margins[1]]

    def take(
        self, band: int, only: Iterable[int] | None = None, parts: Iterable[int] | None = None
    ) -> Array:
        """A band on the card, of which perhaps `only` some items or some `parts` are needed."""
        if band < self.resident:
            return self._bands[band]
        array = self.blank(band)
        self.flush(self._copies(self._card.upload, band, array, only, parts))
        return array

    def give(self, band: int, array: Array, only: Iterable[int] | None = None) -> None:
        if band < self.resident:
            self._bands[band], self._fetched = array, set()
        elif self._pool:
            self.flush()
            self._unsent = self._copies(self._card.download, band, array, only)
        else:
            parallel_map(call, self._copies(self._card.download, band, array, only), None)

    def flush(self, beside: Sequence[_Copy] = ()) -> None:
        unsent, self._unsent = self._unsent, []
        parallel_map(call, filter(None, chain(*zip_longest(unsent, beside))), self._pool)

    def load(self) -> None:
        """Fill the resident bands from their homes."""
        for band, array in enumerate(self._bands):
            self.flush(self._copies(self._card.upload, band, array))

    def fetch(self, parts: Iterable[int]) -> None:
        """Bring the homes with these numbers up to date."""
        parts = set(parts) - self._fetched
        for band, array in enumerate(self._bands):
            self.flush(self._copies(self._card.download, band, array, parts=parts))
        self._fetched |= parts

    def read(self, items: list[int], part: int) -> Iterator[np.ndarray]:
        """Copies of one part of these rising items, which no kernel may change in place.

        It is for any thread, and waits for the card's queue only once for each band.
        """
        for band, cut in enumerate(self.cuts):
            array = self._bands[band] if band < self.resident else None
            for number, item in enumerate(i for i in items if cut.start <= i < cut.stop):
                out = np.empty_like(home := self._homes[part][item - self._first])
                if array is None:
                    with self._store.pager.using([home]):
                        out[...] = home
                else:
                    self._card.download(self._place(band, array, item, part), out, number > 0)
                yield out

    def _shape(self, band: int) -> tuple[int, int]:
        return length(self.cuts[band]) + sum(self._margins), self._item_bytes

    def _place(self, band: int, array: Array, item: int, part: int) -> Array:
        return array[item - self.cuts[band].start + self._margins[0], self._parts[part]]

    def _copies(
        self,
        move: Callable[[Array, np.ndarray], None],
        band: int,
        array: Array,
        only: Iterable[int] | None = None,
        parts: Iterable[int] | None = None,
    ) -> list[_Copy]:
        def copy(item: int, part: int) -> None:
            with self._store.pager.using([home := self._homes[part][item - self._first]]):
                move(self._place(band, array, item, part), home)

        items = range(self.cuts[band].start, self.cuts[band].stop) if only is None else only
        parts = range(len(self._homes)) if parts is None else parts
        return [partial(copy, int(item), part) for item in items for part in parts]


def bands_within(cuts: Sequence[slice], share: float) -> int:
    """How many of the first bands hold no more than this share of the items."""
    return sum(cut.stop <= share * cuts[-1].stop for cut in cuts)
