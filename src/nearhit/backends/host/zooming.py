"""The data terms of a region's two solves, and the shadows that the first leaves for the second."""

from collections.abc import Callable

import numpy as np

from nearhit.backends.host.arrays import SolveArrays
from nearhit.backends.host.backend import HostBackend
from nearhit.backends.host.data_term import DataTerm, Views
from nearhit.backends.host.refill import Distrust, each_view, planes_of_volume
from nearhit.engine.store import BandStore
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.operators import spectra
from nearhit.lamino.operators.planes import Planes
from nearhit.lamino.solver.beam_fit import ViewMeans
from nearhit.lamino.solver.exterior import Exterior
from nearhit.spans import length, shifted
from nearhit.stages.chain import Chain


class Shadows:
    """The coarse volume's, for one node's range of the `angles`."""

    def __init__(self, exterior: Exterior, angles: slice, store: BandStore, on_disk: bool) -> None:
        self.exterior, self.angles, self.using = exterior, angles, store.pager.using

        def frames(name: str, g: Geometry) -> np.ndarray:
            shape = length(angles), g.height, g.width
            return store.pager.array(name, shape, np.float32, 0 if on_disk else 1 << 62)

        self.whole = frames("shadows", exterior.zoom.coarse)
        """Until the coarse volume is solved, the frames that it is to explain."""
        self.inside = frames("inside", exterior.box)
        self.fitted_beam: ViewMeans | None = None


class _Changed:
    """The same views, with each upright frame changed, given its view's number."""

    def __init__(self, views: Views, first: int, change: Callable[[np.ndarray, int], np.ndarray]):
        self._views, self._first, self._change = views, first, change
        self.raw_pixels, self.detector, self.read = views.raw_pixels, views.detector, views.read

    def upright(self, frames: np.ndarray, span: slice) -> np.ndarray:
        numbered = enumerate(self._views.upright(frames, span), span.start)
        return np.stack([self._change(frame, view) for view, frame in numbered])

    def __getitem__(self, index: int) -> np.ndarray:
        return self._change(self._views[index], self._first + index)

    def distrust(self, g: Geometry, whole: Distrust | None) -> Distrust | None:
        """A ray's weight follows from the measured frame, which the solver no longer holds."""
        if not whole:
            return None

        def shares(view: int, _: np.ndarray) -> np.ndarray:
            found = whole.shares(view, self._views[view - self._first])
            return self._change(found, view).clip(0, 1)

        return Distrust(np.ones((g.height, g.width), bool), shares)


class CoarseTerm(DataTerm):
    """Its `views` are made from those of the whole geometry. `cast` follows the solve."""

    def __init__(
        self, backend: HostBackend, whole: Views, distrusted: Distrust | None, shadows: Shadows
    ) -> None:
        self._shadows, exterior = shadows, shadows.exterior
        self.views = _Changed(whole, shadows.angles.start, lambda frame, _: exterior.shrink(frame))
        super().__init__(backend, distrusted=self.views.distrust(backend.geometry, distrusted))

    def cast(self) -> None:
        """Collective."""
        backend, shadows, exterior = self._backend, self._shadows, self._shadows.exterior
        g, first, pad = backend.geometry, shadows.angles.start, super()._pad
        centring = Chain().shifted(exterior.box_shifts)

        def keep_whole(angle: int, view: np.ndarray) -> None:
            """The frame less its residual. So it includes what lies outside the grid."""
            frame = shadows.whole[angle : angle + 1]
            seen = spectra.to_spectra(g, pad(frame, slice(first + angle, first + angle + 1)))
            frame -= spectra.unpad(g, spectra.from_spectra(g, seen - view))

        def keep_inside(angle: int, view: np.ndarray) -> None:
            frame = spectra.from_spectra(exterior.box, view)
            shadows.inside[angle] = centring.place(frame, first + angle)[0]

        whole, box = backend.gridder(backend.planes.operator), Planes(exterior.box)
        self._project(g, whole.project, keep_whole)
        self._project(
            exterior.box, lambda p, plane: box.project(p, exterior.inside(plane)), keep_inside
        )
        shadows.fitted_beam = self.fitted_beam

    def _project(
        self,
        g: Geometry,
        project: Callable[[int, np.ndarray], np.ndarray],
        keep: Callable[[int, np.ndarray], None],
    ) -> None:
        backend, shadows, local = self._backend, self._shadows, self._backend.local

        def work(plane: int, content: np.ndarray, out: np.ndarray) -> None:
            out[...] = project(plane, content)

        planes, stacks = planes_of_volume(backend), backend.planes.stacks
        kept = shadows.whole[:1].nbytes + shadows.inside[:1].nbytes
        cuts = backend.store.windows(length(local.angles), 8 * g.planes * g.padded_width + kept)
        detector = stacks.new(SolveArrays(g).spectra, cuts)
        stacks.each_plane(planes, work, detector)
        each_view(backend, detector, keep, [shadows.whole, shadows.inside])

    def _pad(self, frames: np.ndarray, span: slice) -> np.ndarray:
        kept = self._shadows.whole[shifted(span, -self._shadows.angles.start)]
        with self._shadows.using([kept]):
            kept[...] = frames
        return super()._pad(frames, span)


class FineTerm(DataTerm):
    """Its `views` are made from those of the whole geometry."""

    def __init__(
        self, backend: HostBackend, whole: Views, distrusted: Distrust | None, shadows: Shadows
    ) -> None:
        self._shadows, exterior = shadows, shadows.exterior
        self.views = _Changed(whole, shadows.angles.start, exterior.cut)
        if beam := shadows.fitted_beam:

            def read(batch: slice) -> np.ndarray:
                frames, span = whole.read(batch), shifted(batch, shadows.angles.start)
                coarse = np.stack([*map(exterior.shrink, whole.upright(frames.copy(), span))])
                beam.restore(frames, exterior.whole.angles[span], coarse)
                return frames

            self.views.read = read
        super().__init__(backend, distrusted=self.views.distrust(backend.geometry, distrusted))

    def _pad(self, frames: np.ndarray, span: slice) -> np.ndarray:
        shadows, exterior, out = self._shadows, self._shadows.exterior, np.empty_like(frames)
        for view, (frame, padded) in enumerate(zip(frames, out, strict=True), span.start):
            whole, inside = (
                a[view - shadows.angles.start] for a in (shadows.whole, shadows.inside)
            )
            with shadows.using([whole, inside]):
                rest = exterior.unexplained(frame, view, whole)
                np.add(rest, exterior.grow(inside), out=padded)
        return out

    def _centre(self, views: np.ndarray, span: slice) -> None:
        g, (across, down) = self._backend.geometry, self._shadows.exterior.fractions[span].T
        views *= np.exp(1j * np.outer(across, spectra.column_frequencies(g))).astype("c8")
        views *= np.exp(1j * np.outer(spectra.row_frequencies(g), down)).astype("c8")[..., None]
