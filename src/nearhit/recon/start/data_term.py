"""From a job's raw frames to its data term."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager

import numpy as np

from nearhit.backends.host.backend import HostBackend
from nearhit.backends.host.data_term import DataTerm
from nearhit.backends.host.measuring import at_leader
from nearhit.backends.host.refill import Distrust
from nearhit.backends.host.zooming import FineTerm, Shadows
from nearhit.checks.geometry.roll import corners_to_fill
from nearhit.engine.error_limits import steps_of_set_up
from nearhit.engine.form import Form
from nearhit.engine.iteration import Refill
from nearhit.lamino.solver import margin
from nearhit.lamino.solver.misfit import Probe
from nearhit.lamino.solver.view_lines import ViewLines
from nearhit.recon.job.findings import Findings
from nearhit.recon.job.prepared import PreparedJob
from nearhit.recon.start.gaps import Gaps, sample_in_solve, sample_in_views, spread_views
from nearhit.recon.start.inputs import FrameSource, Inputs
from nearhit.scans.content import added, content_part
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.prepare.stripes import remove_stripes
from nearhit.spans import length, shifted
from nearhit.stages import rays


class _Projections:
    """This node's prepared projections, numbered from its first."""

    def __init__(
        self, backend: HostBackend, job: PreparedJob, frames: FrameSource, preparer: Preparer
    ) -> None:
        self._backend, self._frames, self._preparer = backend, frames, preparer
        self.angles = backend.local.angles
        self._job, self._geometry = job, (g := job.geometry)
        self.raw_pixels = preparer.raw_pixels or g.height * g.width * job.spec.source.bin_factor**2
        self.detector = g.height + 2 * preparer.spare_rows, g.width
        self._chain = job.chain
        self.repaired: dict[int, int] = {}
        self.content: list[np.ndarray] = []
        self._gaps: tuple[Gaps, margin.Coarse] | None = None

    def to_refill(self) -> Distrust | None:
        """Starved rays, and gaps for which the small solve is too coarse to have the last word."""
        job, g = self._job, self._geometry
        gaps = self._gaps[0] if self._gaps and self._gaps[0].needs_refill else None

        def shares(view: int, frame: np.ndarray) -> np.ndarray:
            starved = rays.distrust(frame) if job.spec.request.weighs_rays else np.zeros_like(frame)
            return np.maximum(starved, gaps.placed_mask(self._chain, view) > 0.5 if gaps else 0)

        if job.spec.request.weighs_rays:
            return Distrust(np.ones((g.height, g.width), bool), shares)
        shifts = np.divide(job.shifts, job.spec.source.bin_factor)
        return Distrust(gaps.ever_filled(g, shifts), shares) if gaps else None

    def solve_for_gaps(self) -> None:
        """Collective. From now on, wide gaps are filled from what other views saw."""
        backend, g = self._backend, self._geometry
        corners, factor = corners_to_fill(g), self._job.spec.source.bin_factor
        band = self._preparer.spare_rows, [down / factor for _, down in self._job.shifts]
        gaps = Gaps(self._missing([0]), corners, *band)
        if gaps.has_blocks:  # the shadow of something opaque may be one, until it moves
            gaps = Gaps(self._missing(spread_views(g)) | gaps.lines, corners, *band)
        if gaps.wide or corners is not None:
            with backend.timer.timed("margin"):
                pool, beam = backend.planes.pool, self._job.known_beam
                self._gaps = gaps, gaps.solve(g, self, self.angles, backend.team, pool, beam)
        if self._job.spec.request.checks and (own := gaps.in_band()).thick:
            own.check(g, self._sample(), self._job.spec.source.path)

    def _missing(self, views: Iterable[int]) -> np.ndarray:
        """Collective. The pixels that measured nothing in any of these views."""
        measured = np.zeros(self.detector, np.uint8)
        for view in views:
            if self.angles.start <= view < self.angles.stop:
                measured |= ~self._preparer.missing(self._frames.read_raw(view, view + 1)[0])
        team = self._backend.team
        if team.allreduce(np.array([measured.all()], np.float64))[0]:
            return np.zeros(measured.shape, bool)
        return team.allreduce(measured) == 0

    def _sample(self) -> np.ndarray:
        """Collective. The pixels that show the sample in some view."""
        backend, g = self._backend, self._geometry
        if self._gaps:
            return sample_in_solve(g, self._gaps[1])
        total = np.zeros(self.detector, np.float32)
        for view in np.subtract(spread_views(g), self.angles.start).tolist():
            if 0 <= view < length(self.angles):
                total += self._prepare(slice(view, view + 1))[0][0]
        return sample_in_views(self._preparer.in_band(backend.team.allreduce(total)))

    def __getitem__(self, index: int) -> np.ndarray:
        frames, _ = self._prepare(slice(index, index + 1))
        return self._chain.place(frames, self.angles.start + index)[0]

    def upright(self, frames: np.ndarray, span: slice) -> np.ndarray:
        """These frames, of this `span` of all the angles, without their shifts and roll."""
        g = self._geometry
        frames = self._chain.place(frames, span.start)
        if self._gaps:
            self._gaps[0].fill_corners(g, self._chain, self._gaps[1], frames, span)
        return frames

    def read(self, batch: slice) -> np.ndarray:
        prepared, self.repaired[batch.start] = self._prepare(
            batch, bool(self._job.spec.identity.files)
        )
        return prepared

    def _prepare(self, batch: slice, digest: bool = False) -> tuple[np.ndarray, int]:
        self._backend.team.check()
        span = shifted(batch, self.angles.start)
        raw = self._frames.read_raw(span.start, span.stop)
        if digest:
            self.content.append(content_part(raw, span.start))
        prepared, repaired = self._preparer.prepare(raw, span.start)
        if self._gaps:
            gaps, coarse = self._gaps
            gaps.fill(self._geometry, self._chain, coarse, prepared, span)
        return prepared, repaired


@contextmanager
def reading(
    backend: HostBackend, job: PreparedJob, inputs: Inputs, last_use: bool
) -> Iterator[_Projections]:
    """Collective. This node's projections, with their gaps filled."""
    with backend.timer.timed("read"):
        preparer = inputs.preparer(last_use)
        with inputs.frames() as frames:
            projections = _Projections(backend, job, frames, preparer)
            projections.solve_for_gaps()
            yield projections


def stripe_filter(job: PreparedJob) -> Callable[[np.ndarray], None] | None:
    """What cleans one row's sinogram, if the job removes stripes."""
    method, angles = job.spec.source.remove_stripe_method, np.array(job.geometry.angles)

    def clean(sinogram: np.ndarray) -> None:
        remove_stripes(method, sinogram[:, None], angles)

    return None if method == "none" else clean


def compute_data_term(
    backend: HostBackend,
    job: PreparedJob,
    inputs: Inputs,
    findings: Findings,
    shadows: Shadows | None = None,
) -> tuple[int, list[Refill]]:
    """Collective. Fills the backend's rows: those of a region, if there are coarse `shadows`.

    Returns how many of this node's pixels were repaired, and the refills that are still to be made.
    """
    g, team, beam = backend.geometry, backend.team, job.known_beam
    with backend.timer.timed("read"):
        with reading(backend, job, inputs, last_use=True) as projections:
            distrusted = projections.to_refill()
            fine = shadows and FineTerm(backend, projections, distrusted, shadows)
            data_term = fine or DataTerm(backend, job.problem.direct, distrusted)
            if backend.form is not Form.EXACT and not (fine or backend.planes.has_fast_links):
                data_term.steps = steps_of_set_up(job.problem, job.spec.survey, backend.lipschitz)
            views = fine.views if fine else projections
            samples, lines = data_term.transform(views, stripe_filter(job), beam)
            refills = fine.backproject() if fine else []  # its weights come from the frames
        samples = team.allreduce(samples)
        own = {view: lines[:, view] for view in range(len(g.angles))[backend.local.angles]}
        lines = at_leader(team, own, lines.shape[::2]).swapaxes(0, 1).copy()
        if job.spec.identity.files:
            content = team.allreduce(added(projections.content))
            if team.rank == 0:
                findings.content.keep(content.tobytes())
        if team.rank == 0:
            findings.samples.renew(Probe(g).to_bytes(samples))
            findings.lines.renew(ViewLines(g).to_bytes(lines))
            if beam:
                fitted = (shadows or data_term).fitted_beam
                findings.beam.renew(fitted.notice if fitted else "")
    return sum(projections.repaired.values()), refills if fine else data_term.backproject()
