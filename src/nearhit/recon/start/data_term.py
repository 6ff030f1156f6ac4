"""From raw frames to the data term: the adjoint of the operator, applied to the projections.

In a filtered backprojection they are filtered first, and the data term is the volume.
"""

from collections.abc import Callable, Iterable
from typing import TYPE_CHECKING

import numpy as np

from nearhit.engine.budget import BATCH_BYTES
from nearhit.lamino.checks.roll import corners_to_fill, upright
from nearhit.lamino.operators import spectra
from nearhit.lamino.solver import margin
from nearhit.lamino.solver.misfit import Probe
from nearhit.parallel import parallel_map, threads_of
from nearhit.recon.job.findings import Findings
from nearhit.recon.job.relay import Files, FrameSource
from nearhit.recon.solve.workspace import Workspace
from nearhit.recon.start.gaps import Gaps, sample_in_solve, sample_in_views, spread_views
from nearhit.recon.start.refill import Refill
from nearhit.recon.start.spectra_routes import StackedSpectra, StreamedSpectra
from nearhit.scans.content import added, content_part
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.prepare.stripes import remove_stripes
from nearhit.spans import batches, length, shifted
from nearhit.team.stacks import Stack

if TYPE_CHECKING:
    from nearhit.lamino.operators.fbp import Fbp


class _Projections:
    """This node's prepared projections, numbered from its first."""

    def __init__(self, workspace: Workspace, frames: FrameSource, preparer: Preparer) -> None:
        self._workspace, self._frames, self._preparer = workspace, frames, preparer
        self.angles = workspace.partition.angles[workspace.mesh.rank]
        self.repaired: dict[int, int] = {}
        self.content: list[np.ndarray] = []
        self._gaps: tuple[Gaps, margin.Coarse] | None = None

    @property
    def gaps(self) -> Gaps | None:
        """The gaps that are being filled."""
        return self._gaps[0] if self._gaps else None

    def solve_for_gaps(self) -> None:
        """Collective. From now on, wide gaps are filled from what other views saw."""
        w, g = self._workspace, self._workspace.geometry
        if w.spec.request is None:
            return  # a job that 0.1.0 began
        corners = corners_to_fill(g)
        gaps = Gaps(self._missing([0]), corners)
        if gaps.has_blocks:  # the shadow of something opaque may be one, until it moves
            gaps = Gaps(self._missing(spread_views(g)) | gaps.lines, corners)
        if gaps.wide or corners is not None:
            with w.timer.timed("margin"):
                self._gaps = gaps, gaps.solve(g, self, self.angles, w.mesh, w.pool)
        if gaps.thick and w.spec.request.checks:
            gaps.check(g, self._sample(), w.spec.source.path)

    def _missing(self, views: Iterable[int]) -> np.ndarray:
        """Collective. The pixels that measured nothing in any of these views."""
        g = self._workspace.geometry
        measured = np.zeros((g.height, g.width), np.uint8)
        for view in views:
            if self.angles.start <= view < self.angles.stop:
                measured |= ~self._preparer.missing(self._frames.read_raw(view, view + 1)[0])
        mesh = self._workspace.mesh
        if mesh.allreduce(np.array([measured.all()], np.float64))[0]:
            return np.zeros(measured.shape, bool)
        return mesh.allreduce(measured) == 0

    def _sample(self) -> np.ndarray:
        """Collective. The pixels that show the sample in some view."""
        w, g = self._workspace, self._workspace.geometry
        if self._gaps:
            return sample_in_solve(g, self._gaps[1])
        total = np.zeros((g.height, g.width), np.float32)
        for view in np.subtract(spread_views(g), self.angles.start).tolist():
            if 0 <= view < length(self.angles):
                total += self._prepare(slice(view, view + 1))[0][0]
        return sample_in_views(w.mesh.allreduce(total))

    def __getitem__(self, index: int) -> np.ndarray:
        g = self._workspace.geometry
        return upright(self._prepare(slice(index, index + 1))[0], g.axis, g.roll)[0]

    def upright(self, frames: np.ndarray, span: slice) -> np.ndarray:
        """These frames, of this `span` of all the angles, without their roll."""
        g = self._workspace.geometry
        frames = upright(frames, g.axis, g.roll)
        if self._gaps:
            self._gaps[0].fill_corners(g, self._gaps[1], frames, span)
        return frames

    def read(self, batch: slice) -> np.ndarray:
        prepared, self.repaired[batch.start] = self._prepare(
            batch, bool(self._workspace.spec.outline)
        )
        return prepared

    def _prepare(self, batch: slice, digest: bool = False) -> tuple[np.ndarray, int]:
        self._workspace.mesh.check()
        span = shifted(batch, self.angles.start)
        raw = self._frames.read_raw(span.start, span.stop)
        if digest:
            self.content.append(content_part(raw, span.start))
        prepared, repaired = self._preparer.prepare(raw, span.start)
        if self._gaps:
            gaps, coarse = self._gaps
            gaps.fill(self._workspace.geometry, coarse, prepared, span)
        return prepared, repaired


def compute_data_term(
    workspace: Workspace, files: Files, findings: Findings, data_term: np.ndarray
) -> tuple[int, Refill | None]:
    """Collective. Fills this node's rows.

    Returns how many of its pixels were repaired, and the refill if one is still to be made.
    """
    fbp = None
    if workspace.spec.problem.direct:
        from nearhit.lamino.operators.fbp import Fbp  # SciPy is slow to import

        fbp = Fbp(workspace.geometry)
    with workspace.timer.timed("read"):
        preparer = files.preparer(last_use=True)
        with files.frames() as frames:
            projections = _Projections(workspace, frames, preparer)
            detector, samples = _spectra(workspace, projections, fbp)
        samples = workspace.mesh.allreduce(samples)
        if workspace.spec.outline:
            content = workspace.mesh.allreduce(added(projections.content))
            if workspace.mesh.rank == 0:
                findings.content.keep(content.tobytes())
        if workspace.mesh.rank == 0:  # an earlier release may have read the scan differently
            findings.samples.renew(Probe(workspace.geometry).to_bytes(samples))
    with workspace.timer.timed("backproject"):
        planes = detector.backproject()
        workspace.local.each_tile(workspace.z.adjoint, planes, [data_term], write=False)
        if fbp:
            for y, row in enumerate(data_term, workspace.rows.start):
                with workspace.pager.using([row]):
                    fbp.clear_corners(row, y)
        refill = None if fbp else Refill.if_needed(workspace, detector.spectra, projections.gaps)
    return sum(projections.repaired.values()), refill


def _spectra(
    workspace: Workspace, projections: _Projections, fbp: "Fbp | None"
) -> tuple[StackedSpectra | StreamedSpectra, np.ndarray]:
    """This node's spectra, and its share of the samples for the misfit."""
    g, mine = workspace.geometry, projections.angles
    projections.solve_for_gaps()
    coarse, stripes = None, workspace.spec.source.remove_stripe_method != "none"
    if g.wide:
        with workspace.timer.timed("margin"):
            coarse = margin.solve_coarse(g, projections, mine, workspace.mesh, workspace.pool)

    each = 8 * g.planes * g.padded_width + stripes * 4 * g.height * g.width
    cuts = workspace.local.windows(length(mine), each)
    cleaned = (
        _cleaned(workspace, projections, cuts).bands(read=True, write=False) if stripes else None
    )
    gaps, work = projections.gaps, (fbp or workspace.operator).backproject
    detector: StackedSpectra | StreamedSpectra
    if workspace.is_streaming and not workspace.budget.window and not (gaps and gaps.needs_refill):
        detector = StreamedSpectra(workspace, work, with_kernels=not fbp and workspace.budget.roomy)
    else:
        detector = StackedSpectra(workspace, work, cuts)
    probe = Probe(g)
    samples = np.zeros((len(probe.views), 2, *probe.shape[1:]), np.float32)

    def transform(batch: slice, *parts: np.ndarray) -> None:
        span = shifted(batch, mine.start)
        frames = parts[0].swapaxes(0, 1) if cleaned else projections.read(batch)
        frames = projections.upright(frames, span)
        padded = spectra.pad(g, frames) if coarse is None else margin.fill(g, coarse, frames, span)
        with detector.filling(batch, parts[-1]) as out:
            spectra.to_spectra(g, fbp.filter(padded, span) if fbp else padded, out)
        for number, view in enumerate(probe.views):
            if 0 <= (index := view - span.start) < len(frames):
                samples[number] = probe.sample(frames[index], out[:, index])

    passes = [*([cleaned] if cleaned else []), detector.bands()]
    for cut, *bands in zip(cuts, *passes, strict=True):
        _each_batch(workspace, transform, cut, bands)
    return detector, samples


def _cleaned(workspace: Workspace, projections: _Projections, cuts: list[slice]) -> Stack:
    """This node's projections as `[row, angle, column]`, with stripes removed."""
    g = workspace.geometry
    held = workspace.stacks.new(
        "projections", g.height, workspace.partition.angles, cuts, (g.width,), np.float32
    )

    def store(batch: slice, out: np.ndarray) -> None:
        out[...] = projections.read(batch).swapaxes(0, 1)

    def clean(row: int, sinogram: np.ndarray, _: np.ndarray) -> None:
        method = workspace.spec.source.remove_stripe_method
        remove_stripes(method, sinogram[:, None], np.array(g.angles))

    for cut, band in zip(cuts, held.bands(read=False, write=True), strict=True):
        _each_batch(workspace, store, cut, [band])
    with workspace.timer.timed("stripes"):
        workspace.stacks.each_plane(held, clean, held)
    return held


def _each_batch(workspace: Workspace, task: Callable[..., None], cut: slice, bands: list) -> None:
    """Call `task` with each small range of the angles in `cut`, and its part of the bands."""

    def run(batch: slice) -> None:
        task(shifted(batch, cut.start), *(band[:, batch] for band in bands))

    threads = min(workspace.budget.threads.frames, workspace.node.cores)
    pool = workspace.pool if threads == threads_of(workspace.pool) else threads
    parallel_map(run, _batches(workspace, cut), pool)


def _batches(workspace: Workspace, cut: slice) -> list[slice]:
    g, bin_factor = workspace.geometry, workspace.spec.source.bin_factor
    frame = 4 * max(g.padded_height * g.padded_width, g.height * g.width * bin_factor**2)
    return batches(length(cut), BATCH_BYTES // frame)
