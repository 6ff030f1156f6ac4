"""From projections to the data term: the adjoint of the operator, applied to them.

In a filtered backprojection they are filtered first, and the data term is the volume.
"""

import math
from collections.abc import Callable
from typing import Protocol

import numpy as np

from nearhit.backends.host.backend import HostBackend
from nearhit.backends.host.refill import Distrust, refills_for
from nearhit.backends.host.spectra_routes import StackedSpectra, StreamedSpectra
from nearhit.engine.budget import BATCH_BYTES
from nearhit.engine.iteration import Refill
from nearhit.lamino.operators import spectra
from nearhit.lamino.solver import margin
from nearhit.lamino.solver.beam_fit import KnownBeam, ViewMeans
from nearhit.lamino.solver.misfit import Probe
from nearhit.lamino.solver.view_lines import ViewLines
from nearhit.parallel import parallel_map, threads_of
from nearhit.spans import batches, length, shifted
from nearhit.team.stacks import Stack


class Views(Protocol):
    """One node's projections, as attenuations, numbered from its first. For any thread."""

    @property
    def raw_pixels(self) -> int:
        """How many pixels it reads to make one frame."""

    @property
    def detector(self) -> tuple[int, int]:
        """The rows and columns of a frame as it is read."""

    def read(self, batch: slice) -> np.ndarray:
        """These frames `[angle, row, col]`, as the detector lies. Each is read so only once."""

    def upright(self, frames: np.ndarray, span: slice) -> np.ndarray:
        """Such frames, of this `span` of all the angles, as the operator expects them."""

    def __getitem__(self, index: int, /) -> np.ndarray:
        """One upright frame, for a coarse solve."""


class DataTerm:
    """Makes a backend's data term, in two collective steps: `transform`, then `backproject`.

    It is `direct` for a filtered backprojection. What is `distrusted` is filled again from a rough
    solve.
    """

    def __init__(
        self, backend: HostBackend, direct: bool = False, distrusted: Distrust | None = None
    ) -> None:
        self._backend, self._distrusted, self._fbp = backend, distrusted, None
        self.fitted_beam: ViewMeans | None = None
        self.steps = 0.0, 0.0
        """To which the spectra and their backprojections may be rounded on slow links."""
        self._margin: margin.Coarse | None = None
        if direct:
            from nearhit.lamino.operators.fbp import Fbp  # SciPy is slow to import

            self._fbp = Fbp(backend.geometry)

    def transform(
        self,
        views: Views,
        clean: Callable[[np.ndarray], None] | None = None,
        beam: KnownBeam | None = None,
    ) -> tuple[np.ndarray, np.ndarray]:
        """Make the views' spectra. Returns this node's share of a `Probe` and of `ViewLines`.

        `clean` first changes the `[angle, column]` sinogram of each detector row, in place. With
        the known `beam` of some views, a wide sample's is fitted, and `fitted_beam` then set.
        """
        backend, fbp = self._backend, self._fbp
        g, mine = backend.geometry, backend.local.angles
        if g.wide:
            with backend.timer.timed("margin"):
                self._margin = margin.solve_coarse(
                    g, views, mine, backend.team, backend.planes.pool, beam=beam
                )
            self.fitted_beam = self._margin.steady

        each = 8 * g.planes * g.padded_width + bool(clean) * 4 * math.prod(views.detector)
        cuts = backend.store.windows(length(mine), each)
        cleaned = self._cleaned(views, clean, cuts).bands(read=True, write=False) if clean else None
        self._route = route = self._choose_route(cuts, holds_frames=bool(clean))
        probe, to_spectra = Probe(g), backend.spectra_maker()
        samples = np.zeros((len(probe.views), 2, *probe.shape[1:]), np.float32)
        lines = ViewLines(g)
        values = np.zeros(lines.shape, np.complex64)

        def transform(batch: slice, *parts: np.ndarray) -> None:
            span = shifted(batch, mine.start)
            frames = parts[0].swapaxes(0, 1) if cleaned else views.read(batch)
            frames = views.upright(frames, span)
            if self.fitted_beam and not cleaned:
                self.fitted_beam.restore(frames, g.angles[span])
            padded = self._pad(frames, span)
            with route.filling(batch, parts[-1]) as out:
                to_spectra(fbp.filter(padded, span) if fbp else padded, out)
                self._centre(out, span)
            for number, view in enumerate(probe.views):
                if 0 <= (index := view - span.start) < len(frames):
                    samples[number] = probe.sample(frames[index], out[:, index])
            for plane in lines.planes:
                lines.add(values[:, span], plane, lines.sample(out[plane]))

        passes = [*([cleaned] if cleaned else []), route.bands()]
        for cut, *bands in zip(cuts, *passes, strict=True):
            self._each_batch(views, transform, cut, bands)
        return samples, values

    def backproject(self) -> list[Refill]:
        """Fill this node's rows. Returns the refills that `Engine.sharpen` is to make."""
        backend, local, route = self._backend, self._backend.local, self._route
        del self._route  # it holds the spectra
        with backend.timer.timed("backproject"):
            planes = route.backproject()
            local.each_tile(local.detector_z.adjoint, planes, [backend.data_term], write=False)
            if not self._fbp:
                return refills_for(backend, route.spectra, self._distrusted)
            for y, row in enumerate(backend.data_term, local.rows.start):
                with backend.store.pager.using([row]):
                    self._fbp.clear_corners(row, y)
        return []

    def _pad(self, frames: np.ndarray, span: slice) -> np.ndarray:
        """Upright frames as the shadow of what lies in the grid, on the padded detector."""
        g, coarse = self._backend.geometry, self._margin
        padded = margin.fill(g, coarse, frames, span) if coarse else spectra.pad(g, frames)
        return spectra.fill_rim(g, padded)

    def _centre(self, views: np.ndarray, span: slice) -> None:
        """Move these spectra, if `_pad` has left them a part of a pixel off the padded detector."""

    def _choose_route(
        self, cuts: list[slice], holds_frames: bool
    ) -> StackedSpectra | StreamedSpectra:
        backend, fbp = self._backend, self._fbp
        work = backend.gridder(fbp.operator if fbp else backend.planes.operator).backproject
        if (
            backend.planes.is_streaming
            and not backend.store.is_on_disk
            and self._distrusted is None
        ):
            return StreamedSpectra(backend, work, self.steps)
        are_needed_again = backend.geometry.refilled or self._distrusted is not None
        return StackedSpectra(backend, work, cuts, not (are_needed_again or holds_frames))

    def _cleaned(
        self, views: Views, clean: Callable[[np.ndarray], None], cuts: list[slice]
    ) -> Stack:
        """This node's projections as `[row, angle, column]`, after `clean`."""
        g, stacks = self._backend.geometry, self._backend.planes.stacks
        held = stacks.new(self._backend.declared.projections(*views.detector), cuts)

        def store(batch: slice, out: np.ndarray) -> None:
            frames, span = views.read(batch), shifted(batch, self._backend.local.angles.start)
            if self.fitted_beam:  # first, since filters that sort the views are misled by it
                self.fitted_beam.restore(frames, g.angles[span], views.upright(frames.copy(), span))
            out[...] = frames.swapaxes(0, 1)

        for cut, band in zip(cuts, held.bands(read=False, write=True), strict=True):
            self._each_batch(views, store, cut, [band])
        with self._backend.timer.timed("stripes"):
            stacks.each_plane(held, lambda row, sinogram, _: clean(sinogram), held)
        return held

    def _each_batch(self, views: Views, task: Callable[..., None], cut: slice, bands: list) -> None:
        """Call `task` with each small range of the angles in `cut`, and its part of the bands."""

        def run(batch: slice) -> None:
            task(shifted(batch, cut.start), *(band[:, batch] for band in bands))

        backend, g, pool = self._backend, self._backend.geometry, self._backend.planes.pool
        frame = 4 * max(g.padded_height * g.padded_width, views.raw_pixels)
        threads = min(backend.store.budget.threads.frames, backend.cores)
        parts = batches(length(cut), BATCH_BYTES // frame)
        parallel_map(run, parts, pool if threads == threads_of(pool) else threads)
