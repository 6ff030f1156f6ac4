"""From raw frames to the data term: the adjoint of the operator, applied to the projections."""

from collections.abc import Callable

import numpy as np

from nearhit.lamino import margin, spectra
from nearhit.recon.partition import batches, length, shifted
from nearhit.recon.relay import Frames
from nearhit.recon.share import Share
from nearhit.recon.threads import run_all
from nearhit.scans.prepare import Preparer
from nearhit.scans.stripes import remove_stripes

_BATCH_BYTES = 4 << 20

Projections = Callable[[slice], np.ndarray]
"""Gives a range of this node's prepared projections."""


def compute_data_term(share: Share, frames: Frames, data_term: np.ndarray) -> int:
    """Collective. Fills this node's rows, and returns how many of its pixels were repaired."""
    geometry, source = share.geometry, share.spec.source
    mine = share.partition.angles[share.mesh.rank]
    preparer = Preparer(source, frames.references())
    repaired: list[int] = []

    def read(batch: slice) -> np.ndarray:
        share.mesh.check()
        span = shifted(batch, mine.start)
        prepared, count = preparer.prepare(frames.read_raw(span.start, span.stop), span.start)
        repaired.append(count)
        return prepared

    projections: Projections = read
    coarse = None
    if geometry.wide or source.remove_stripe_method != "none":
        held = _hold(share, read)
        projections = _paged(share, held)
        if geometry.wide:
            with share.timed("margin"):
                coarse = margin.solve_coarse(geometry, held, mine, share.mesh, share.pool)

    detector = share.exchange.spread(
        "spectra", geometry.planes, share.partition.angles, (geometry.padded_width,), np.complex64
    )

    def transform(batch: slice) -> None:
        if coarse is None:
            padded = spectra.pad(geometry, projections(batch))
        else:
            padded = margin.fill(geometry, coarse, projections(batch), shifted(batch, mine.start))
        out = [detector.local[:, batch]]
        with share.pager.using(out, written=out):
            spectra.to_spectra(geometry, padded, out[0])

    with share.timed("read"):
        run_all(share.pool, transform, _batches(share))
    with share.timed("backproject"):
        share.exchange.run(
            range(geometry.planes), detector, share.operator.backproject, share.planes
        )
        share.each_tile(
            lambda planes, out: share.z.adjoint(planes.swapaxes(0, 1), out),
            [share.planes.local.swapaxes(0, 1)],
            [data_term],
        )
    return sum(repaired)


def _batches(share: Share) -> list[slice]:
    frame = 4 * share.geometry.padded_height * share.geometry.padded_width
    return batches(length(share.partition.angles[share.mesh.rank]), _BATCH_BYTES // frame)


def _hold(share: Share, read: Projections) -> np.ndarray:
    """All of this node's projections, with stripes removed."""
    geometry, angles = share.geometry, share.partition.angles
    sinograms = share.exchange.spread(
        "projections", geometry.height, angles, (geometry.width,), np.float32
    )
    held = sinograms.local.swapaxes(0, 1)

    def store(batch: slice) -> None:
        out = [held[batch]]
        with share.pager.using(out, written=out):
            out[0][...] = read(batch)

    def clean(row: int, sinogram: np.ndarray, _: np.ndarray) -> None:
        remove_stripes(
            share.spec.source.remove_stripe_method, sinogram[:, None], np.array(geometry.angles)
        )

    with share.timed("read"):
        run_all(share.pool, store, _batches(share))
    if share.spec.source.remove_stripe_method != "none":
        with share.timed("stripes"):
            share.exchange.run(range(geometry.height), sinograms, clean, sinograms)
    return held


def _paged(share: Share, held: np.ndarray) -> Projections:
    def copy(batch: slice) -> np.ndarray:
        with share.pager.using([held[batch]]):
            return held[batch].copy()

    return copy
