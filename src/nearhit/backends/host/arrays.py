"""Every large array of a solve on the host. The backend allocates these, and the plan sums them."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np

from nearhit.backends.host import state
from nearhit.cache.local.codes import DUES, OWED, TREND, WHOLE, kept_bytes
from nearhit.cache.split.owed import notes_shape
from nearhit.engine.form import Form
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.operators.planes import Planes, piece_width
from nearhit.state.arrays import Array, Dealt, Rows, Saves

DATA_TERM = "data"
START = "data.start"
_BY_ANGLES = Rows(1, is_even=True)
_WAYS = "inputs", "answers"


class Kept(NamedTuple):
    """The arrays of one solve in some `Form`."""

    totals: Sequence[Array] = ()
    """They are passed over with the state."""
    held: Sequence[Array] = ()
    """For the node's rows of each plane."""
    owed: Sequence[Array] = ()
    trends: Sequence[Array] = ()


@dataclass(frozen=True)
class SolveArrays:
    """Volumes are `[y, z, x]` and shared by rows. Frames are shared by their angles."""

    geometry: Geometry

    @cached_property
    def _volume(self) -> tuple[int, int, int]:
        return self.geometry.n, self.geometry.nz, self.geometry.n

    def _table(self, bits: int) -> tuple[int, int, int]:
        g = self.geometry
        return g.convolved_planes, g.n, kept_bytes(piece_width(g.n), bits)

    @property
    def data_term(self) -> Array:
        return Array(DATA_TERM, self._volume, np.float32, saves=Saves.ONCE)

    def state(self, solve: int) -> list[Array]:
        return state.declared(self._volume, str(solve))

    def kept(self, form: Form) -> Kept:
        trends = [*self.held_trends, *self.owned_trends]
        return {
            Form.EXACT: Kept(),
            Form.INCREMENTS: Kept(self.increments),
            Form.LEDGERS: Kept([self.gradient], [self.held, self.dues], [self.owed], trends),
            Form.STEPS: Kept([self.offloaded_gradient]),
            Form.CARRIED_STEPS: Kept([self.offloaded_gradient], [self.remainders], [self.owed]),
        }[form]

    @property
    def start(self) -> Array:
        """A warm start's volume, since the solve may begin again."""
        return Array(START, self._volume, np.float32, saves=Saves.ONCE, is_cold=True)

    def kernels(self, operator: Planes) -> Array:
        shape = self.geometry.convolved_planes, *operator.kernel_shape
        return Array("kernels", shape, np.float32, Dealt())

    @property
    def gradient(self) -> Array:
        """A cached solve's total of the results."""
        n, nz, _ = self._volume
        return Array("gradient", (n, nz, kept_bytes(n, WHOLE)), np.uint8)

    @property
    def offloaded_gradient(self) -> Array:
        """The same on a disk, which verifies it. Postponed steps can't do without it."""
        return Array("gradient", self._volume, np.float32, is_mirrored=True)

    @property
    def remainders(self) -> Array:
        """What the rounding of an offloaded solve's inputs has lost, where links are slow."""
        planes, n, row = self._table(TREND)
        return Array("remainders", (n, planes, row), np.uint8)

    @property
    def increments(self) -> tuple[Array, Array]:
        """An incremental solve's gradient, and its last step.

        Their lines are longer than the grid's, and an odd number of cache lines apart.
        """
        n, nz, _ = self._volume
        return (
            Array("gradient", (n, nz, (-(-n // 16) | 1) * 16), np.float32),
            Array("step", (n, nz, (-(-n // 32) | 1) * 32), np.float16),
        )

    @property
    def held(self) -> Array:
        """Its entry of each plane."""
        return Array("held", self._table(WHOLE), np.uint8, Rows(1))

    @property
    def dues(self) -> Array:
        """The rest of that plane's ledger."""
        return Array("dues", self._table(DUES), np.uint8, Rows(1))

    @property
    def owed(self) -> Array:
        """What the rounding of each plane's answers has lost."""
        return Array("owed", self._table(OWED), np.uint8, Dealt())

    @property
    def held_trends(self) -> list[Array]:
        """Those of the inputs and of the answers of planes that cross links."""
        return [Array(f"held {way}", self._table(TREND), np.uint8, Rows(1)) for way in _WAYS]

    @property
    def owned_trends(self) -> list[Array]:
        """Their owners' copies."""
        return [Array(f"owned {way}", self._table(TREND), np.uint8, Dealt()) for way in _WAYS]

    @property
    def notes(self) -> Array:
        """What an owner notes with that. They are small, and never offloaded."""
        g = self.geometry
        return Array("notes", (g.convolved_planes, *notes_shape(g.n)), np.float64, Dealt())

    @property
    def planes(self) -> Array:
        """A volume's on the detector, whole. Its memory also serves each iteration's stack."""
        g = self.geometry
        return Array("planes", (g.planes, g.n, 2, g.n), np.float32, Rows(1))

    @property
    def spectra(self) -> Array:
        g = self.geometry
        return Array("spectra", (g.planes, len(g.angles), g.padded_width), np.complex64, _BY_ANGLES)

    def projections(self, rows: int, columns: int) -> Array:
        """As sinograms, which are held only to remove stripes."""
        return Array(
            "projections", (rows, len(self.geometry.angles), columns), np.float32, _BY_ANGLES
        )

    @property
    def margin_fill(self) -> Array:
        """The part of the data term that comes from the columns beside the detector."""
        return Array("fill", self._volume, np.float32, is_cold=True)

    def pixel_fills(self, pixels: int) -> tuple[Array, Array]:
        """For so many distrusted pixels of each view: their last fill, and its share as a byte."""
        shape = len(self.geometry.angles), pixels
        return (
            Array("gaps", shape, np.float32, Rows(is_even=True), is_cold=True),
            Array("distrust", shape, np.uint8, Rows(is_even=True), is_cold=True),
        )
