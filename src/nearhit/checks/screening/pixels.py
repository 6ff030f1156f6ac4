"""Screening the single pixels of a few frames."""

from typing import NamedTuple

import numpy as np

from nearhit.checks.screening import dead_blocks, declared_beam
from nearhit.errors import NearhitError
from nearhit.questions import Answer, ask
from nearhit.scans.corrections import Block
from nearhit.scans.exclusions import blocks_text, parse_blocks, says_no_others
from nearhit.scans.frames import Frames
from nearhit.scans.prepare import pixel_values
from nearhit.scans.prepare.pixel_values import few_of, spread_over
from nearhit.scans.scan import Scan
from nearhit.scans.told_pixels import as_blocks

_FEW, _MORE = 5, 15  # projections
_OPAQUE = 0.05
_MOST_LISTED = 200  # blocks in a question


class Pixels(NamedTuple):
    """The values and the blocks that mark gaps, the pixels that are in none, and notes.

    `saturation` is the error to raise, unless the frames that gave it prove to be bad ones.
    `frames` are those that were read, by their index in the stack.
    """

    gap_values: tuple[float, ...]
    dead: tuple[Block, ...]
    usable: np.ndarray
    notes: list[str]
    saturation: NearhitError | None
    frames: dict[int, np.ndarray]


def look_at_pixels(scan: Scan, checks: bool, small: bool, died: np.ndarray | bool) -> Pixels:
    """`died` marks pixels that are known to be dead in a part of the scan."""
    source = scan.source
    cheap = _cheap(scan.projections, small)
    frames = few_of(cheap, _FEW)
    flats = few_of(scan.flats, 3) if scan.flats else None
    darks = few_of(scan.darks, 2) if scan.darks else np.zeros_like(frames[:1])
    gaps = {}
    if source.normalised != "attenuation":
        gaps = pixel_values.find_gaps(frames, flats)
    if gaps and scan.flats and flats is not None:
        exposed = declared_beam.by_exposure(scan.projections, scan.flats)[0].max()
        gaps = {
            value: pixels
            for value, pixels in gaps.items()
            if not pixel_values.is_ceiling(value, pixels, frames, flats, exposed)
        }
    dead = _dead(scan, frames, flats, darks, checks)
    usable = ~np.any([scan.masked_pixels(), *gaps.values()], axis=0)
    if flats is not None and 0 in gaps:
        counts = (flats.max(axis=0) > 0) & (darks.min(axis=0) == 0)
        if counts[gaps[0]].any():  # 0 is then no mark, but also what an opaque part gives
            usable |= gaps.pop(0) & counts & ~scan.masked_pixels()
    dead = (dead | died) & usable
    usable &= ~dead
    if checks and source.normalised:
        pixel_values.check_quantity(source.path, frames, source.normalised)
    saturation = None
    if checks and flats is not None:
        try:
            pixel_values.check_saturation(source.path, frames, flats, darks, usable)
        except NearhitError as error:
            saturation = error
    if gaps and flats is not None:
        responds = flats.max(axis=0) > darks[0]  # the others are repaired as dead pixels
        gaps = {value: pixels for value, pixels in gaps.items() if (pixels & responds).any()}
    notes = [
        f"filled detector gaps: {np.count_nonzero(pixels)} pixels a frame hold {value:.10g}"
        for value, pixels in gaps.items()
    ]
    if dead.any():
        views = "some views" if np.any(died) else "any view"
        notes.append(f"filled detector gaps: {dead.sum()} pixels measured nothing in {views}")
    blocks = as_blocks(dead, scan.projections.rows.start)
    read = dict(zip(cheap.indices[spread_over(len(cheap), _FEW)].tolist(), frames, strict=True))
    return Pixels(tuple(gaps), blocks, usable, notes, saturation, read)


def died_in_mid_scan(scan: Scan, small: bool, known: dict[int, np.ndarray]) -> np.ndarray:
    """Marks blocks that are dead in a run of the projections. `known` is `Pixels.frames`."""
    projections, count = scan.projections, len(scan.projections)
    by_number = {at: known[i] for at, i in enumerate(projections.indices.tolist()) if i in known}
    more = {count - 1} if len(_cheap(projections, small)) < count else {0, count - 1}
    for at in more.union(spread_over(count, _MORE) if small else ()) - by_number.keys():
        by_number[at] = projections.read(at, at + 1)[0]
    by_number = dict(sorted(by_number.items()))
    blank = np.zeros((1, *projections.frame_shape), "f4")
    if scan.source.normalised == "attenuation":
        return dead_blocks.masked_for_a_while(by_number, projections, scan.angles)
    flat = few_of(scan.flats, 2).max(axis=0) if scan.flats else blank[0] + 1
    darks = few_of(scan.darks, 2) if scan.darks else blank
    return dead_blocks.for_a_while(
        by_number, projections, scan.angles, flat.astype("f4"), darks.astype("f4")
    )


def opaque_pixels(scan: Scan, at: int) -> np.ndarray:
    """Marks those of a projection that pass far less than its clear parts, and their rim."""
    from scipy import ndimage  # slow to import, and seldom needed

    passed = scan.projections.read(at, at + 1)[0].astype("f4")
    if scan.source.normalised == "attenuation":
        passed = np.exp(-passed)
    elif scan.flats:
        dark = few_of(scan.darks, 1)[0].astype("f4") if scan.darks else 0
        passed = (passed - dark) / (few_of(scan.flats, 3).max(axis=0) - dark)
    opaque = passed < _OPAQUE * np.quantile(np.where(np.isfinite(passed), passed, 0), 0.85)
    # Lone pixels are dead, or saw no photon by chance.
    return ndimage.binary_dilation(ndimage.binary_opening(opaque, np.ones((1, 2))), iterations=2)


def check_saturation(corrected: Scan, usable: np.ndarray, small: bool) -> None:
    """Stop if counts are clipped in the frames that screening kept."""
    assert corrected.flats
    frames = few_of(_cheap(corrected.projections, small), _MORE)
    darks = few_of(corrected.darks, 2) if corrected.darks else np.zeros_like(frames[:1])
    flats = few_of(corrected.flats, _FEW)
    pixel_values.check_saturation(corrected.source.path, frames, flats, darks, usable)


def _cheap(projections: Frames, small: bool) -> Frames:
    """All of them or, if many are decoded together, a few from the middle."""
    together = projections.stack.decoded_together
    if together and together[0] > 1 and not small:
        return projections.only(np.arange(len(projections) // 2, len(projections))[:3])
    return projections


def _dead(
    scan: Scan, frames: np.ndarray, flats: np.ndarray | None, darks: np.ndarray, checks: bool
) -> np.ndarray:
    """The blocks that no mask names, but that are dead or, until the user says, taken for dead."""
    if len(frames) < 3:
        return np.zeros(frames.shape[1:], bool)
    if scan.source.normalised == "attenuation":
        return dead_blocks.in_attenuation(frames)
    flat = np.ones_like(frames[0]) if flats is None else flats.max(axis=0)
    flat = np.where(scan.masked_pixels(), darks[0], flat)
    dead, unsettled = dead_blocks.in_counts(frames, flat.astype("f4"), darks.astype("f4"))
    if says_no_others(scan.source.dead_blocks) or not unsettled.any():
        return dead
    if checks:
        told = parse_blocks(scan.source.dead_blocks)  # an answer replaces the option
        doubted = as_blocks(unsettled, scan.projections.rows.start)[:_MOST_LISTED]
        blocks, no_others = blocks_text([*told, *doubted]), blocks_text(told, no_others=True)
        ask(
            f"{unsettled.sum()} pixels of {scan.source.path} are dark in every projection, up to "
            "sharp edges. Dead pixels give that, but so does an opaque level foil, or a pin on the "
            "axis",
            Answer({"dead_blocks": blocks}, "if these columns and rows of the detector were dead"),
            Answer({"dead_blocks": no_others}, "if the sample is opaque there"),
        )
    return dead | unsettled
