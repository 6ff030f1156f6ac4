"""From raw frames to attenuation: flat and dark correction, repair, and then the chain of stages.

Each frame is prepared by itself, so the result doesn't depend on how frames are batched.
"""

import math
from typing import Protocol

import numpy as np

from nearhit.errors import NearhitError
from nearhit.scans.corrections import Corrections, Levelling, ShiftTable
from nearhit.scans.prepare.phase_frames import unwrapped, without_plane
from nearhit.scans.prepare.pixel_values import equal_to
from nearhit.scans.prepare.references import References
from nearhit.scans.prepare.repair import BlankFrame, Repairer
from nearhit.scans.prepare.spots import remove_spots
from nearhit.scans.source import ScanSource
from nearhit.stages.chain import Chain, Stage
from nearhit.stages.phase import Paganin
from nearhit.stages.pixels import AboveZero, Binning, HalfCount, HalfPhoton, MinusLog, binned

_PIXELS_AT_ONCE = 1 << 17
_INTERPOLATED = 8  # rows on each side that a shift by part of a pixel draws on
_HARMLESS = 1e-4  # in attenuation
_DEAD_RESPONSE = 0.01  # of the median pixel's


class RawFrames(Protocol):
    """An open scan, or frames that come from another machine."""

    def read_raw(self, start: int, stop: int, /) -> np.ndarray: ...


def chain_for(source: ScanSource, shifts: ShiftTable = ()) -> Chain:
    """A scan's stages, with any `shifts` in place of its own. Readers add the roll."""
    corrections = source.corrections or Corrections()
    filters: list[Stage] = []
    if source.binning:
        filters.append(Binning(source.bin_factor))
    if corrections.phase_length:
        filters.append(Paganin(corrections.phase_length / source.bin_factor))
    if source.holds_light:
        if corrections.photon:
            filters += [HalfPhoton(corrections.photon, corrections.flat_bias), AboveZero()]
        elif source.binning:
            filters = [HalfCount(averaged_area(source)), *filters, AboveZero()]
        filters.append(MinusLog())
    moves = np.divide(shifts or corrections.shifts, source.bin_factor)
    return Chain(tuple(filters)).shifted(moves, corrections.spare_rows)


def averaged_area(source: ScanSource) -> float:
    """About how many raw pixels the chain averages before it takes their logarithm."""
    length = (source.corrections or Corrections()).phase_length / source.bin_factor
    return Paganin(length).area * source.bin_factor**2


def is_averaged(source: ScanSource) -> bool:
    """Whether the chain mixes pixels before it takes their logarithm."""
    return bool(source.binning or (source.corrections and source.corrections.phase_length))


def rows_beside(source: ScanSource) -> int:
    """The most binned rows that are read beside the chosen ones."""
    if (source.start_row, source.end_row) == (0, -1) or not (corrections := source.corrections):
        return 0
    reach = Paganin(corrections.phase_length / source.bin_factor).reach
    return 2 * (reach + corrections.spare_rows)


def rows_mixed(source: ScanSource) -> int:
    """From how many prepared rows away a shift may bring something into a row."""
    corrections = source.corrections or Corrections()
    moves = [
        abs(down) + _INTERPOLATED * source.bin_factor for _, down in corrections.shifts if down
    ]
    return math.ceil(max(moves, default=0) / source.bin_factor)


class Preparer:
    """Turns a scan's raw frames into attenuation. It needs no file, and threads may share one."""

    def __init__(self, source: ScanSource, references: References) -> None:
        self._source = source
        self.chain = chain_for(source)
        self._factor = source.bin_factor
        self._take_log = source.holds_light
        self._corrections = source.corrections or Corrections()
        self.spare_rows = self._corrections.spare_rows
        self._beam = np.array(self._corrections.beam, np.float32)
        self._lit, (start, stop) = slice(*references.lit), references.chosen
        ends = (row and (row - self._lit.start) // self._factor for row in (start, stop))
        self._chosen = slice(*ends)  # among the lit rows, once they are binned
        self.raw_pixels = math.prod(references.shape)
        """Of a frame as it is read, or 0 if there are no references."""
        self._dark = self._gain = dead = None
        if source.normalised is None:
            response = references.frame(references.response)
            lit = response[:: max(1, len(response) // 64)]
            lit = lit[(lit > 0) & np.isfinite(lit)]
            floor = _DEAD_RESPONSE * np.median(lit) if len(lit) else 0
            dead = ~((response > floor) & np.isfinite(response))
            for value in self._corrections.gap_values:
                dead |= np.isclose(response + references.frame(references.dark), value, rtol=1e-6)
            dark = references.frame(references.dark)
            if light := self._corrections.dark_light:
                dark, response = dark - light * response, (1 + light) * response
            if is_averaged(source) and (bias := references.variance) > _HARMLESS:
                response = response * (1 + bias)  # the mean of a noisy flat's inverse is too large
            self._dark = np.where(dead, np.float32(0), dark)
            self._gain = 1 / np.where(dead, np.float32(1), response)
        elif references.response:
            dead = references.frame(references.response) == 0
        self._dead = dead
        if self._corrections.levelling:
            self._level_weights = references.frame(references.level_weights)
        gaps = self._corrections.has_gaps
        fringes = self._corrections.phase_length > 0
        averaged = is_averaged(source) or self._corrections.photon > 0
        self._repairer = Repairer(dead, references.noise, self._take_log, gaps, fringes, averaged)

    def prepare(self, raw: np.ndarray, first: int | None = None) -> tuple[np.ndarray, int]:
        """Attenuation as float32 `[angle, row, col]`, and how many raw pixels were repaired.

        The pixels are still the detector's own: `chain.place` moves them, and drops `spare_rows`.
        `first` is the number of `raw[0]` among the scan's projections. Only a scan whose beam
        changes needs it, and error messages.
        """
        if len(self._beam) and first is None:
            raise ValueError("this scan's beam changes, so `first` is needed")
        count, rows, columns = (raw := raw[:, self._lit]).shape
        kept = self._kept(rows // self._factor)
        out = np.empty((count, len(kept), columns // self._factor), np.float32)
        step = max(1, _PIXELS_AT_ONCE // (rows * columns))
        is_whole = len(kept) == rows and not self.spare_rows
        scratch = None if is_whole else np.empty((step, rows, columns), np.float32)
        repaired = 0
        for start in range(0, count, step):
            batch, target = raw[start : start + step], out[start : start + step]
            frames = target if scratch is None else scratch[: len(batch)]
            repaired += self._mend(batch, frames, None if first is None else first + start)
            if (frames := self.chain.attenuation(frames, (first or 0) + start)) is not target:
                frames.take(kept, 1, target, "clip")
        return out, repaired

    def mended(self, raw: np.ndarray, first: int) -> np.ndarray:
        """The frames as they enter the chain: corrected and repaired, but unbinned."""
        frames = np.empty((raw := raw[:, self._lit]).shape, np.float32)
        self._mend(raw, frames, first)
        return frames

    def _mend(self, raw: np.ndarray, out: np.ndarray, first: int | None) -> int:
        """Correct and repair into `out`, and count the pixels that were repaired."""
        if levelling := self._corrections.levelling:
            self._level(levelling, raw, out, first)
        else:
            self._correct(raw, out, first or 0)
        try:
            repaired = self._repairer.repair(out)
        except BlankFrame as blank:
            raise NearhitError(
                f"{self._named(first, blank.index)} is blank (no signal above the dark); "
                "leave it out with --skip-proj"
            ) from None
        if spots := self._corrections.spots:
            repaired += sum(remove_spots(frame, spots, not self._take_log) for frame in out)
        return repaired

    def _kept(self, rows: int) -> np.ndarray:
        """Among so many binned rows, the chosen and the spare ones. The outermost may repeat."""
        chosen, spare = range(rows)[self._chosen], self.spare_rows
        return np.arange(chosen.start - spare, chosen.stop + spare).clip(0, rows - 1)

    def in_band(self, prepared: np.ndarray) -> np.ndarray:
        """Frames or a frame without the `spare_rows`, and still unshifted."""
        return prepared[..., self.spare_rows : prepared.shape[-2] - self.spare_rows, :]

    def view(self, frames: RawFrames, index: int, chain: Chain | None = None) -> np.ndarray:
        """One projection, read and passed through the whole chain, or placed by another."""
        prepared, _ = self.prepare(frames.read_raw(index, index + 1), index)
        return (chain or self.chain).place(prepared, index)[0]

    def missing(self, raw: np.ndarray) -> np.ndarray:
        """The prepared pixels that are mostly dead, or marked as gaps in this raw frame."""
        marked = ~np.isfinite(raw := raw[self._lit])
        for value in self._corrections.gap_values:
            marked |= equal_to(raw, value)
        if self._dead is not None:
            marked |= self._dead
        shares = binned(marked[None].astype(np.float32), self._factor)[0]
        return np.asarray(shares[self._kept(len(shares))] > 0.5)

    def _correct(self, raw: np.ndarray, out: np.ndarray, first: int) -> None:
        with np.errstate(all="ignore"):
            np.copyto(out, raw, casting="unsafe")
            if self._dark is not None and self._gain is not None:
                out -= self._dark
                out *= self._gain
            if len(beam := self._beam[first : first + len(raw), None, None]):
                if self._take_log:
                    out /= beam
                else:
                    out += np.log(beam)
            for value in self._corrections.gap_values:
                out[equal_to(raw, value)] = np.nan

    def _level(self, how: Levelling, raw: np.ndarray, out: np.ndarray, first: int | None) -> None:
        for index, frame in enumerate(raw):
            name = self._named(first, index) if how.is_strict else ""
            phase = unwrapped(frame, self._dead, name)
            if name and np.fmax.reduce(phase, None) == np.fmin.reduce(phase, None):
                raise NearhitError(f"{name} is blank (one phase); leave it out with --skip-proj")
            out[index] = how.sign * without_plane(phase, self._level_weights) + how.level

    def _named(self, first: int | None, index: int) -> str:
        """A projection of a batch, by its number in the files."""
        which = "a projection"
        if first is not None:
            index += first + self._source.start_proj
            for dropped in sorted(self._corrections.dropped("projection")):
                index += dropped <= index
            which = f"projection {index}"
        return f"{which} of {self._source.path}"
