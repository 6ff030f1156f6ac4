"""Simulated scans held in memory, and how far a volume is from their truth."""

from concurrent.futures import Executor
from typing import NamedTuple

import numpy as np

from nearhit.lamino.geometry import Geometry, make_geometry
from nearhit.lamino.operators import spectra
from nearhit.lamino.simulation.scan import Simulator
from nearhit.lamino.solver import margin
from nearhit.lamino.solver.survey import SURVEY_FRAMES, survey


class Errors(NamedTuple):
    whole: float
    """Relative L2 error of the output. A tilted scan's missing cone is most of it."""
    detail: float
    """The same inside the sample, less each slice's slow shading (a Gaussian of 1/24 width)."""
    faint: float
    """The median share of their contrast that the faint features keep."""

    def matches(self, goal: "Errors") -> bool:
        """Whether both errors are within 1% of the goal's, and faint contrast within 10%."""
        close = self.whole <= 1.01 * goal.whole and self.detail <= 1.01 * goal.detail
        return close and not self.faint < 0.9 * min(goal.faint, 1)


class Truth:
    """Judges `[y, z, x]` volumes. `within` limits `detail` to that many pixels from the axis."""

    def __init__(
        self, simulator: Simulator, pool: Executor | None = None, within: float = np.inf
    ) -> None:
        self.phantom = simulator.phantom
        self.volume = np.ascontiguousarray(simulator.truth(pool).swapaxes(0, 1))
        n, nz, _ = self.volume.shape
        y, x = np.ogrid[:n, :n]
        radius = min(within, 0.85 * self.phantom.radius, n / 2)
        self._disc = (np.hypot(y - n / 2, x - n / 2) < radius).astype(np.float32)
        half = max(int(0.45 * self.phantom.thickness), 1)
        self._slices = slice(max(nz // 2 - half, 0), nz // 2 + half)
        bell = np.exp(-0.5 * ((y - x) * 24 / n) ** 2)
        self._smooth = (bell / bell.sum(axis=1, keepdims=True)).astype(np.float32)
        self._norm = _norm(self.volume)
        self._detail_norm = self._detail(self.volume)
        self._contrasts = self.phantom.contrasts(self.volume.swapaxes(0, 1))

    def errors(self, volume: np.ndarray) -> Errors:
        """`volume` may be on a wider grid than the output."""
        rim = (len(volume) - len(self.volume)) // 2
        volume = volume[rim : len(volume) - rim, :, rim : len(volume) - rim]
        difference = volume - self.volume
        kept = self.phantom.contrasts(volume.swapaxes(0, 1)) / self._contrasts
        return Errors(
            _norm(difference) / self._norm,
            self._detail(difference) / self._detail_norm,
            float(np.median(kept)) if len(kept) else np.nan,
        )

    def _detail(self, volume: np.ndarray) -> float:
        inner = volume[:, self._slices]
        shading = self._smooth @ (inner @ self._smooth.T).reshape(len(inner), -1)
        return _norm((inner - shading.reshape(inner.shape)) * self._disc[:, None])


class Case:
    """A scan, prepared as `nearhit recon` would prepare it."""

    def __init__(self, simulator: Simulator, pool: Executor | None = None) -> None:
        self.simulator, self.pool = simulator, pool
        self.scan = simulator.attenuation(pool)
        few = slice(None, None, max(len(self.scan) // SURVEY_FRAMES, 1))
        self.survey = survey(self.scan[few], simulator.simulation.tilt)
        self.truth = Truth(simulator, pool)

    def geometry(self, weighting: float, grid: int | None = None) -> Geometry:
        s = self.simulator
        shape = s.height, s.width, s.axis, s.slices
        return make_geometry(
            s.angles, s.simulation.tilt, *shape, weighting, grid or self.survey.grid
        )

    def padded(self, geometry: Geometry) -> np.ndarray:
        if not geometry.wide:
            return spectra.pad(geometry, self.scan)
        coarse = margin.solve_coarse(geometry, self.scan, pool=self.pool)
        return margin.fill(geometry, coarse, self.scan)


def _norm(volume: np.ndarray) -> float:
    return float(np.sqrt(np.einsum("yzx,yzx->y", volume, volume).sum(dtype=np.float64)))
