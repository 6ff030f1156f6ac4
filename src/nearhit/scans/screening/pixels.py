"""Screening the single pixels of a few frames."""

import numpy as np

from nearhit.scans.prepare import pixel_values
from nearhit.scans.prepare.pixel_values import few_of
from nearhit.scans.scan import Scan


def look_at_pixels(
    scan: Scan, checks: bool, small: bool
) -> tuple[tuple[float, ...], np.ndarray, list[str]]:
    """The values that mark gaps, which pixels are in none, and notes for the user."""
    source = scan.source
    together = scan.projections.stack.decoded_together
    projections = scan.projections
    if together and together[0] > 1 and not small:
        projections = projections.only(np.arange(len(projections) // 2, len(projections))[:3])
    frames = few_of(projections, 5)
    flats = few_of(scan.flats, 3) if scan.flats else None
    gaps = {}
    if source.normalised != "attenuation":
        gaps = pixel_values.find_gaps(frames, flats)
    usable = ~np.any([np.zeros(frames.shape[1:], bool), *gaps.values()], axis=0)
    if checks and source.normalised:
        pixel_values.check_quantity(source.path, frames, source.normalised)
    darks = few_of(scan.darks, 2) if scan.darks else np.zeros_like(frames[:1])
    if checks and flats is not None:
        pixel_values.check_saturation(source.path, frames, flats, darks, usable)
    if gaps and flats is not None:
        responds = flats.max(axis=0) > darks[0]  # the others are repaired as dead pixels
        gaps = {value: pixels for value, pixels in gaps.items() if (pixels & responds).any()}
    notes = [
        f"filled detector gaps: {np.count_nonzero(pixels)} pixels a frame hold {value:.10g}"
        for value, pixels in gaps.items()
    ]
    return tuple(gaps), usable, notes
