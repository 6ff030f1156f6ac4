"""The mean flat and dark, in a form that can be sent to nodes that don't see the files."""

from dataclasses import replace
from typing import Literal

import msgspec
import numpy as np

from nearhit.errors import NearhitError
from nearhit.scans.corrections import Block, Levelling
from nearhit.scans.frames import Frames, in_threads, thread_count
from nearhit.scans.prepare.pixel_values import few_of, find_gaps
from nearhit.scans.prepare.spotted_references import (
    mean_without_spots,
    median_frame,
    mend_lone_dark,
    mend_lone_flat,
)

_ZINGER, _LEAST_ZINGER = 8, 20  # times the usual gap between the two largest values, and counts
_MOST_ZINGERS = 0.02  # of the pixels
_NO_MAJORITY = 2  # frames, which may all have a spot in one place
LIT = 0.1  # of the chosen rows' light: a dimmer row is outside the beam

Strays = Literal["none", "largest", "all"]
"""Which stray bright values the means leave out. `largest` is each pixel's, if it stands out."""


class References(msgspec.Struct, frozen=True):
    """Unbinned float32 frames: the mean dark, and the mean flat less that dark.

    Both are empty for normalised data, unless it has dead blocks, where the response is always 0.
    `noise` is that of one flat, relative to its signal.
    """

    dark: bytes = b""
    response: bytes = b""
    shape: tuple[int, int] = (0, 0)
    noise: float = 0.0
    chosen: tuple[int, int | None] = (0, None)
    """The start and the stop of the rows that are solved. Filters and shifts may need others."""
    lit: tuple[int, int | None] = (0, None)
    """Those of the rows that they may draw on."""
    variance: float = 0.0
    """That of the noise in the mean flat, relative to its signal. 0 for a single flat."""
    level_weights: bytes = b""
    """For phase: how much each pixel counts in the plane that a view loses."""

    def frame(self, stored: bytes) -> np.ndarray:
        return np.frombuffer(stored, "<f4").reshape(self.shape)[slice(*self.lit)]

    def in_whole_bins(self, factor: int) -> "References":
        """The lit rows are binned from their start, and the chosen ones must begin a bin."""
        start, stop = self.lit
        return msgspec.structs.replace(self, lit=(start + (self.chosen[0] - start) % factor, stop))


def usual_exposure(times: np.ndarray) -> float:
    """The middle one of those recorded. Unlike the median of two halves, some frame has it."""
    recorded = np.sort(times[np.isfinite(times)])
    return float(recorded[len(recorded) // 2]) if len(recorded) else np.nan


def darks_for(frames: Frames, darks: Frames) -> np.ndarray:
    """Which darks were exposed as long as most of these frames. All, if none or if unknown."""
    if frames.exposures is not None and darks.exposures is not None:
        usual = usual_exposure(frames.exposures[frames.indices])
        if (alike := np.isclose(darks.exposures[darks.indices], usual, rtol=0.02, atol=0)).any():
            return alike
    return np.ones(len(darks), bool)


def measure_references(
    projections: Frames,
    flats: Frames | None,
    darks: Frames | None,
    view: tuple[slice, slice],
    dead: tuple[Block, ...] = (),
    strays: Strays = "largest",
) -> References:
    """`view` turns a stored frame the right way round."""
    if flats is None:
        if not dead:
            return References()
        response = _without(dead, np.ones(projections.frame_shape, "<f4"), projections.rows)
        return References(b"", response[view].tobytes(), projections.frame_shape)
    dark, response, first_flats = _dark_and_response(projections, flats, darks, strays)
    in_use = _without(dead, np.ones(response.shape, bool), projections.rows)
    if np.count_nonzero((response > 0) & in_use) * 4 < np.count_nonzero(in_use) * 3:
        raise NearhitError(
            f"the flats in {flats.stack.name} are no brighter than the darks over much of the "
            "frame; check that they are not swapped, or choose the lit rows with --start-row "
            "and --end-row"
        )
    noise = _noise(first_flats, response)
    variance = _variance(first_flats, response) / len(flats)
    response = _without(dead, response, projections.rows)
    return References(
        dark[view].tobytes(), response[view].tobytes(), dark.shape, noise, variance=variance
    )


def level_weights(levelling: Levelling, frames: Frames) -> np.ndarray:
    """In the rows of these frames, as they are stored. Without air there, all pixels count."""
    weights = 1 - _without(levelling.air, np.ones(frames.frame_shape), frames.rows)
    return np.asarray(weights if weights.any() else weights + 1, "<f4")


def with_more_rows(
    own: References,
    rows: range,
    projections: Frames,
    flats: Frames | None,
    darks: Frames | None,
    view: tuple[slice, slice],
    dead: tuple[Block, ...],
    strays: Strays,
) -> References:
    """From the chosen rows' `own` references to those of more `rows`, which may lack a beam."""

    def measure(rows: range) -> tuple[bytes, np.ndarray | None, np.ndarray]:
        """The dark, the response unless it is 1 everywhere, and which rows have light."""
        chosen, wider = np.isin(rows, projections.rows), replace(projections, rows=rows)
        frames, own_flats = few_of(wider, 3), flats and replace(flats, rows=rows)
        gaps = np.zeros(wider.frame_shape, bool)  # screening has seen only the chosen rows
        frames = np.abs(frames) if frames.dtype.kind == "c" else frames
        for marked in find_gaps(frames, few_of(own_flats, 3) if own_flats else None).values():
            gaps[~chosen] |= marked[~chosen]
        if own_flats is None:
            lit = (np.isfinite(frames[0]) & ~gaps).mean(axis=1) > 0.5
            return b"", (~gaps).astype("<f4") if dead or gaps.any() else None, lit | chosen
        own_darks = darks and replace(darks, rows=rows)
        dark, response, _ = _dark_and_response(wider, own_flats, own_darks, strays)
        response[gaps] = 0
        light = np.median(np.nan_to_num(response), axis=1)
        return dark[view].tobytes(), response, (light > LIT * np.median(light[chosen])) | chosen

    dark, response, lit = measure(rows)
    height, width = projections.stack.shape[1:]
    if (rows.start > 0 and not lit[0]) or (rows.stop < height and not lit[-1]):
        # Unlit rows with light beyond them are a gap, and not where the beam or the detector ends.
        first, last = np.flatnonzero(measure(range(height))[2])[[0, -1]]
        lit = (first <= np.array(rows)) & (np.array(rows) <= last)
    stored = b"" if response is None else _without(dead, response, rows)[view].tobytes()
    marks = np.isin(rows, projections.rows), lit
    spans = (np.flatnonzero(each[view[0]]).tolist() for each in marks)
    inner, outer = ((span[0], span[-1] + 1) for span in spans)
    return References(dark, stored, (len(rows), width), own.noise, inner, outer, own.variance)


def _dark_and_response(
    projections: Frames, flats: Frames, darks: Frames | None, strays: Strays
) -> tuple[np.ndarray, np.ndarray, list[np.ndarray]]:
    """Also the first two flats."""
    dark = under_flats = np.zeros(flats.frame_shape, "<f4")
    if darks is not None:
        own, others = darks_for(projections, darks), darks_for(flats, darks)
        dark = _mean(darks.only(own), strays)[0]
        under_flats = dark if (own == others).all() else _mean(darks.only(others), strays)[0]
    flat, first_flats = _mean(flats, strays)
    with np.errstate(all="ignore"):
        if strays == "all" and darks is not None and len(darks) <= _NO_MAJORITY:
            mend_lone_dark(dark, flat)
        response = flat - under_flats
        if strays == "all" and len(flats) <= _NO_MAJORITY:
            mend_lone_flat(response, median_frame(projections) - dark)
    return dark, response, first_flats


def _without(dead: tuple[Block, ...], response: np.ndarray, rows: range) -> np.ndarray:
    for top, bottom, left, right in dead:
        response[max(top - rows.start, 0) : max(bottom - rows.start, 0), left:right] = 0
    return response


def _mean(frames: Frames, strays: Strays) -> tuple[np.ndarray, list[np.ndarray]]:
    """The mean, and the first two frames.

    Summed in one order on any number of cores, so that the bits are always the same.
    """
    if strays == "all" and len(frames) > 1:
        return mean_without_spots(frames), list(frames.read(0, 2))
    are_counts = frames.stack.dtype == "u2" and len(frames) < 1 << 16  # whose sums are exact
    total, first = np.zeros(frames.frame_shape, "u4" if are_counts else "f8"), list[np.ndarray]()
    top, second = np.full((2, *total.shape), *((0, "u2") if are_counts else (-np.inf, "f4")))
    batches, step = frames.batches(), thread_count()
    with np.errstate(invalid="ignore"):
        for start in range(0, len(batches), step):
            for batch in in_threads(lambda edges: frames.read(*edges), batches[start:][:step]):
                for frame in batch:
                    total += frame
                    np.maximum(second, np.minimum(top, frame), out=second, casting="unsafe")
                    np.maximum(top, frame, out=top, casting="unsafe")
                first = [*first, *batch[:2]][:2]
    mean, top, second = total / len(frames), np.asarray(top, "f4"), np.asarray(second, "f4")
    if len(frames) > 1 and strays != "none":
        hit = (_zingers if len(frames) > 2 else zingers_of_two)(top, second)
        mean[hit] = (total[hit] - top[hit]) / (len(frames) - 1)
    return mean.astype("<f4"), first


def _zingers(top: np.ndarray, second: np.ndarray) -> np.ndarray:
    """The few pixels whose largest value is far above their next, as after a stray X-ray's hit."""
    with np.errstate(invalid="ignore"):
        gap = np.nan_to_num(top - second, posinf=0)
        usual = np.quantile(gap[:: max(1, len(gap) // 64)], 0.9)
        hit = gap > np.maximum(max(_ZINGER * usual, _LEAST_ZINGER), 0.05 * np.abs(second))
    return hit & (hit.mean() < _MOST_ZINGERS)


def zingers_of_two(top: np.ndarray, second: np.ndarray) -> np.ndarray:
    """Of two values, the lower may have dropped out instead. The neighbours tell."""
    hit, mean = _zingers(top, second), top / 2 + second / 2
    hit[hit] = mean[hit] > _around(top, hit)
    return hit


def _around(frame: np.ndarray, pixels: np.ndarray) -> np.ndarray:
    """The median of the square of five by five about each marked pixel."""
    rows, columns = np.nonzero(pixels)
    down, across = np.mgrid[-2:3, -2:3].reshape(2, -1, 1)
    height, width = frame.shape
    near = frame[(rows + down).clip(0, height - 1), (columns + across).clip(0, width - 1)]
    return np.median(near, axis=0)


def _noise(flats: list[np.ndarray], response: np.ndarray) -> float:
    """From the difference of two flats or, if there is only one, of neighbouring columns."""
    sample = np.s_[:: max(1, len(response) // 64)]
    frames = np.array([flat[sample] for flat in flats], np.float32)
    other = frames[1] if len(frames) > 1 else np.roll(frames[0], 1, axis=1)
    with np.errstate(all="ignore"):
        ratio = np.abs(frames[0] - other) / response[sample]
    ratio = ratio[np.isfinite(ratio) & (response[sample] > 0)]
    # Nine tenths of the differences between two normal values lie within 2.33 deviations.
    return float(np.quantile(ratio, 0.9)) / 2.33 if len(ratio) else 0.0


def _variance(flats: list[np.ndarray], response: np.ndarray) -> float:
    """That of one flat, from pixel to pixel, so that a change of beam between two adds nothing."""
    sample = np.s_[:: max(1, len(response) // 64)]
    with np.errstate(all="ignore"):
        steps = np.abs(
            np.diff((flats[0][sample].astype("f4") - flats[-1][sample]) / response[sample])
        )
    lit = response[sample] > LIT * np.nanmedian(response[sample])
    steps = steps[np.isfinite(steps) & lit[:, 1:] & lit[:, :-1]]
    # Each holds the noise of four values, and nine tenths lie within 3.29 deviations of one.
    return (float(np.quantile(steps, 0.9)) / 3.29) ** 2 if len(steps) else 0.0
