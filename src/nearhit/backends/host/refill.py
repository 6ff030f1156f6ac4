"""Filling what the detector didn't measure again, from a rough solve at full resolution.

The first fill of a gap, or of the columns beside the detector, is coarse, and tells the volume that
it has no detail. The data term is linear in the fill, so the fill can be exchanged for a sharp one.

Weights on rays would break the planes' convolution. But a ray of weight `w` pulls on the volume as
one of full weight does that holds `w` of the measurement and `1 - w` of the volume's shadow. So
starved rays are filled again too, in part.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from nearhit.backends.host.backend import HostBackend
from nearhit.backends.host.plane_stacks import AtOwners
from nearhit.engine.iteration import Refill
from nearhit.lamino.operators import spectra
from nearhit.parallel import parallel_map
from nearhit.team.stacks import Stack

_WHOLE = np.float32(255)  # a share of 1, as a byte


class Distrust(NamedTuple):
    """Pixels of the placed frames that are in part or wholly replaced by the volume's shadow."""

    anywhere: np.ndarray
    """Marks those of any view."""
    shares: Callable[[int, np.ndarray], np.ndarray]
    """From a view's number and its frame, how much of each pixel is replaced. For any thread."""


def refills_for(
    backend: HostBackend, detector: Stack | AtOwners, distrusted: Distrust | None
) -> list[Refill]:
    """Collective. `detector` holds the filled projections' spectra, and may be overwritten."""
    margin = _Margin(backend, detector) if backend.geometry.refilled else None
    if not distrusted:
        return [margin.refill] if margin else []
    assert not isinstance(detector, dict)
    pixels = _OnDetector(backend, detector, distrusted)

    def refill_all() -> None:
        if margin:
            margin.refill()
        pixels.refill()

    return [pixels.refill, refill_all]


def planes_of_volume(backend: HostBackend) -> Stack:
    """Those of the first solve."""
    local, every = backend.local, np.arange(backend.geometry.planes)

    def transform(out: np.ndarray, rows: np.ndarray) -> None:
        local.detector_z.forward(rows, every, out)

    backend.use_threads(backend.store.budget.threads.misfit)
    planes = backend.planes.stacks.planes()
    local.each_tile(transform, planes, backend.volumes[:1], write=True)
    return planes


def each_view(
    backend: HostBackend,
    detector: Stack,
    task: Callable[[int, np.ndarray], object],
    arrays: list[np.ndarray],
    write: bool = False,
) -> None:
    """Give `task` the number and spectra of each of this node's views, with its rows of `arrays`
    in memory."""
    done = 0

    def run(item: tuple[int, np.ndarray]) -> None:
        backend.team.check()
        task(*item)

    for band in detector.bands(read=True, write=write):
        with backend.store.pager.using([array[done : done + band.shape[1]] for array in arrays]):
            parallel_map(run, list(enumerate(_views(band), done)), backend.planes.pool)
        done += band.shape[1]


class _Margin:
    """The part of the data term that comes from the columns beside the detector."""

    def __init__(self, backend: HostBackend, detector: Stack | AtOwners) -> None:
        self._backend, self._gridder = backend, backend.gridder(backend.planes.operator)
        self._coarse = backend.local.allocate(backend.declared.margin_fill)
        backend.planes.stacks.each_plane(
            detector, self._backproject, planes := backend.planes.stacks.planes()
        )
        backend.local.each_tile(
            backend.local.detector_z.adjoint, planes, [self._coarse], write=False
        )

    def refill(self) -> None:
        """Collective. Fill with the shadow of the first solve's volume."""
        backend, planes = self._backend, planes_of_volume(self._backend)

        def through_margin(plane: int, content: np.ndarray, _: np.ndarray) -> None:
            self._backproject(plane, self._gridder.project(plane, content), content)

        def swap(rows: np.ndarray, coarse: np.ndarray, data_term: np.ndarray) -> None:
            data_term -= coarse
            backend.local.detector_z.adjoint(rows, coarse)
            data_term += coarse

        backend.planes.stacks.each_plane(planes, through_margin, planes)
        backend.local.each_tile(swap, planes, [self._coarse, backend.data_term], write=False)

    def _backproject(self, plane: int, spectrum: np.ndarray, out: np.ndarray) -> None:
        backend = self._backend
        self._gridder.backproject(plane, spectra.beside_detector(backend.geometry, spectrum), out)


class _OnDetector:
    """What the distrusted pixels were filled with, in this node's projections."""

    def __init__(self, backend: HostBackend, detector: Stack, distrusted: Distrust) -> None:
        self._backend, self._detector, g = backend, detector, backend.geometry
        self._gridder = backend.gridder(backend.planes.operator)
        self._mask = spectra.pad(g, distrusted.anywhere[None])[0] > 0
        fills = backend.declared.pixel_fills(int(self._mask.sum()))
        self._filled, self._shares = map(backend.local.allocate, fills)

        def begin(angle: int, view: np.ndarray) -> None:
            padded = spectra.from_spectra(g, view)
            shares = distrusted.shares(
                backend.local.angles.start + angle, spectra.unpad(g, padded)[0]
            )
            self._filled[angle] = padded[0, self._mask]
            self._shares[angle] = np.rint(_WHOLE * spectra.pad(g, shares[None])[0, self._mask])

        self._each_view(begin, write=False)

    def refill(self) -> None:
        """Collective. Fill with the shadow of the first solve's volume."""
        backend, planes = self._backend, planes_of_volume(self._backend)

        def project(plane: int, content: np.ndarray, out: np.ndarray) -> None:
            out[...] = self._gridder.project(plane, content)

        def keep_the_change(angle: int, view: np.ndarray) -> None:
            change = np.zeros((1, *self._mask.shape), np.float32)
            change[0, self._mask] = self._exchanged(angle, view)
            spectra.to_spectra(backend.geometry, change, view)

        def add(rows: np.ndarray, data_term: np.ndarray) -> None:
            change = np.empty_like(data_term)
            backend.local.detector_z.adjoint(rows, change)
            data_term += change

        backend.planes.stacks.each_plane(planes, project, self._detector)
        self._each_view(keep_the_change, write=True)
        backend.planes.stacks.each_plane(self._detector, self._gridder.backproject, planes)
        backend.local.each_tile(add, planes, [backend.data_term], write=False)

    def _each_view(self, task: Callable[[int, np.ndarray], object], write: bool) -> None:
        each_view(self._backend, self._detector, task, [self._filled, self._shares], write)

    def _exchanged(self, angle: int, view: np.ndarray) -> np.ndarray:
        """Take what this view has in those pixels as their fill. Returns the change."""
        sharp = spectra.from_spectra(self._backend.geometry, view)[0, self._mask]
        change = (sharp - self._filled[angle]) * (self._shares[angle] / _WHOLE)
        self._filled[angle] = sharp
        return change


def _views(band: np.ndarray) -> list[np.ndarray]:
    """Each angle of `[plane, angle, column]` spectra, with all three axes."""
    return [band[:, angle : angle + 1] for angle in range(band.shape[1])]
