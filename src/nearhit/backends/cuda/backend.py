"""The engine's `Backend` on one card.

The host's arrays are where saves, loads and the output meet the state, and where the bands stay
that the card has no room for. The card's bands are copied there only when somebody asks.
"""

import math
from collections.abc import Iterable, Iterator
from functools import partial

import numpy as np

from nearhit.backends.cuda.card import Card
from nearhit.backends.cuda.codec import Codec
from nearhit.backends.cuda.depth import CardDft
from nearhit.backends.cuda.exchanged import Exchanged
from nearhit.backends.cuda.fista import CardFista, CardNode
from nearhit.backends.cuda.gridding import CardGridder
from nearhit.backends.cuda.in_place import InPlace
from nearhit.backends.cuda.lanczos import measure_norm
from nearhit.backends.cuda.normal import Normal
from nearhit.backends.cuda.paged import Paged, bands_within
from nearhit.backends.cuda.passes import CardCached, CardExact, Entries, Route
from nearhit.backends.cuda.placement import Placement, check_room, place
from nearhit.backends.cuda.programs import row_bytes
from nearhit.backends.cuda.spectra import CardSpectra
from nearhit.backends.cuda.spot_check import check_kernels, check_spectra
from nearhit.backends.cuda.state import MARGINS, PARTS, VOLUME, StateKernels
from nearhit.backends.host.backend import HostBackend
from nearhit.backends.host.hardware import Hardware
from nearhit.engine.backend import Start, Step
from nearhit.engine.form import Form
from nearhit.engine.store import BandStore
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.operators.planes import Planes
from nearhit.team.base import Team

_HOST_ENTRIES = 2.0
"""The room that the host's budget has for entries, in the size of the solves' planes."""


class CudaBackend(HostBackend):
    """It may use `room` bytes of the `card`."""

    steps_on_host = False

    def __init__(
        self,
        card: Card,
        room: int,
        geometry: Geometry,
        team: Team,
        store: BandStore,
        hardware: Hardware,
        seed: int = 0,
    ) -> None:
        check_room(Planes(geometry), room)
        self._card, self._room, self._depth = card, room, CardDft.along_z(card, geometry)
        super().__init__(geometry, team, store, hardware, seed)
        self.node: CardNode | None = None
        self._states: dict[int, Paged] = {}
        self._data_term: Paged | None = None
        self._exact_route: Route | None = None
        self._owned = np.flatnonzero(self.planes.owners == team.rank)
        self._host_is_zero, self._lacks_entries = True, False

    def close(self) -> None:
        super().close()
        self.node, self._states, self._data_term, self._exact_route = None, {}, None, None

    @property
    def volumes(self) -> list[np.ndarray]:
        self._fetch([VOLUME])
        return super().volumes

    @property
    def notice(self) -> str:
        lacks = ["the cache's entries, so it was solved exactly"] * self._lacks_entries
        if self.node and not self.node.placement.holds_all:
            lacks.append("some of its arrays, which crossed the bus in every iteration")
        text = f"this job had no GPU memory for {', nor for '.join(lacks)}"
        return f"{text}; `nearhit plan --device cuda` shows what it needs" if lacks else ""

    def allocate(self, solves: int) -> None:
        """Collective. Entries may stay on the host as far as its budget has room for ledgers."""
        super().allocate(solves)
        if self.form is not Form.EXACT:
            lacks = self._place(solves, cached=True).entries_away > _HOST_ENTRIES
            self._lacks_entries = bool(self.team.allreduce(np.array([int(lacks)]))[0])
            self.form = Form.EXACT if self._lacks_entries else Form.LEDGERS

    def arrays(self) -> dict[str, np.ndarray]:
        self._fetch(PARTS)
        return super().arrays()

    def note_load(self) -> None:
        self._states, self._data_term, self._host_is_zero = {}, None, False

    def peek(self, rows: list[int], heights: np.ndarray) -> Iterator[np.ndarray]:
        if state := self._states.get(0):
            return (row[heights] for row in state.read(rows, VOLUME))
        return super().peek(rows, heights)

    def gridder(self, operator: Planes) -> CardGridder:
        return CardGridder(self._card, operator)

    def spectra_maker(self) -> CardSpectra:
        check_spectra(self._card, self.geometry, maker := CardSpectra(self._card, self.geometry))
        return maker

    def projector(self, operator: Planes) -> partial[np.ndarray]:
        return partial(self.gridder(operator).project_codes, Codec(self._card, self.geometry))

    def make_kernels(self) -> None:
        """`prepare` makes the gains, once it knows how much room they have.

        The lags of repacked planes wait for that in the room of the host's kernels.
        """

        def keep(plane: int, quadrant: int, lags: np.ndarray) -> None:
            self._lags(plane)[quadrant] = lags

        if self.geometry.is_repacked:
            self.planes.make_kernels(self.gridder(self.planes.operator).lags, keep)

    def prepare(self, cached: bool) -> None:
        super().prepare(cached)
        if not self.node:
            with self.timer.timed("kernels"):
                self.node = self._new_node(cached)

    def exact(self, solve: int, step: Step) -> CardExact:
        return CardExact(self._fista(solve, step), self._shared_route(), self._turn(solve))

    def cached(self, solve: int, step: Step) -> CardCached:
        entries = Entries((fista := self._fista(solve, step)).node)
        return CardCached(fista, self._new_route(entries), self._turn(solve), entries)

    def release(self) -> None:
        """The data term goes too, since a refill may change the host's."""
        super().release()
        self._data_term = self._exact_route = None

    def reset(self, start: Start | None) -> None:
        self._states = {}
        if start is not None or not self._host_is_zero:  # untouched zeros take no memory
            super().reset(start)
        self._host_is_zero = start is None

    def measure_norm(self) -> float:
        assert self.node
        return measure_norm(self.node, self._state(0), self._data(), self._shared_route())

    def _place(self, solves: int, cached: bool) -> Placement:
        owned = len(self._owned)
        return place(self.planes.operator, self.local.cuts, owned, solves, cached, self._room)

    def _new_node(self, cached: bool) -> CardNode:
        card, local, operator = self._card, self.local, self.planes.operator
        placement = self._place(len(self.states), cached)
        card.tidy()
        lags = {p: self._lags(p) for p in self._owned.tolist() if self.geometry.is_repacked}
        normal = Normal(card, local, operator, self._owned, placement, lags)
        kernels = StateKernels(card, self.geometry, self._seed)
        node = CardNode(card, local, placement, self._depth, normal, kernels)
        check_kernels(node, operator)
        return node

    def _lags(self, plane: int) -> np.ndarray:
        shape = self.planes.operator.quadrants, *self.planes.operator.lags_shape
        return self.planes.kernels[plane].reshape(-1)[: math.prod(shape)].reshape(shape)

    def _turn(self, solve: int) -> partial[None]:
        return partial(self.planes.await_turn, solve > 0)

    def _new_route(self, entries: Entries | None) -> Route:
        assert self.node
        if self.node.placement.in_place:
            return InPlace(self.node)
        return Exchanged(self.node, self.planes, entries)

    def _shared_route(self) -> Route:
        """Exact solves keep nothing in theirs from one step to the next."""
        self._exact_route = self._exact_route or self._new_route(None)
        return self._exact_route

    def _fista(self, solve: int, step: Step) -> CardFista:
        assert self.node
        self._card.tidy()  # or small arrays that last would be cut out of large free ones
        return CardFista(self.node, self._state(solve), self._data(), step)

    def _state(self, solve: int) -> Paged:
        if solve not in self._states:
            homes = list(self.states[solve].arrays.values())
            state = self._paged("state", row_bytes(self.geometry), homes, MARGINS)
            if not self._host_is_zero:
                state.load()
            self._host_is_zero &= state.resident == len(state.cuts)
            self._states[solve] = state
        return self._states[solve]

    def _data(self) -> Paged:
        if not self._data_term:
            self._data_term = self._paged("data", self.data_term[0].nbytes, [self.data_term])
            self._data_term.load()
        return self._data_term

    def _paged(
        self, name: str, size: int, homes: list[np.ndarray], margins: tuple[int, int] = (0, 0)
    ) -> Paged:
        assert self.node
        cuts, pool = self.node.cuts, self.local.pool
        resident = bands_within(cuts, self.node.placement.shares[name])
        return Paged(self._card, self.store, pool, cuts, size, resident, homes, margins=margins)

    def _fetch(self, parts: Iterable[int]) -> None:
        for state in self._states.values():
            self._host_is_zero = False
            state.fetch(parts)
