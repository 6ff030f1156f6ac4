"""Unsigned counts in a file that calls them signed, so that the brighter half are negative.

netCDF 3 has no unsigned types, and files converted from it keep the wrong one.
"""

from dataclasses import replace

import numpy as np

from nearhit.errors import NearhitError
from nearhit.scans.frames import Frames, Stack
from nearhit.scans.prepare.pixel_values import few_of
from nearhit.scans.read.layout import Layout
from nearhit.scans.source import ScanSource, selected_range

_FAR = 32  # no noise takes a count below this part of its type's least value
_MOST_MARKS = 4  # negative values that a detector may use to mark gaps and bad pixels
_LEAST_SHARE = 1e-4  # of the pixels; fewer are repaired as bad ones


class _Unsigned(Stack):
    """The same bits, read as unsigned."""

    def __init__(self, signed: Stack) -> None:
        self._signed = signed
        self.name, self.shape, self.paths = signed.name, signed.shape, signed.paths
        self.dtype = np.dtype(f"u{signed.dtype.itemsize}")
        self.decoded_together = signed.decoded_together
        self.decoding_bytes = signed.decoding_bytes

    def read_into(self, out: np.ndarray, first: int, first_row: int) -> None:
        self._signed.read_into(out.view(self._signed.dtype), first, first_row)

    def read_rows(self, out: np.ndarray, index: int, rows: range) -> None:
        self._signed.read_rows(out.view(self._signed.dtype), index, rows)

    @property
    def has_stored_digest(self) -> bool:
        return self._signed.has_stored_digest

    def stored_digest(self) -> bytes | None:
        return self._signed.stored_digest()

    def stored_sizes(self) -> np.ndarray | None:
        return self._signed.stored_sizes()


def unwrapped(layout: Layout, source: ScanSource) -> Layout:
    """The layout with its signed frames read as unsigned, if their values have wrapped round."""
    parts = {"projections": layout.projections, "flats": layout.flats, "darks": layout.darks}
    signed = {name: frames for name, frames in parts.items() if frames and _is_short(frames)}
    if not source.holds_light or not signed.keys() - {"darks"}:
        return layout
    chosen = selected_range(
        source.start_proj, source.end_proj, len(layout.projections), "--{}-proj", "projections"
    )
    parts["projections"] = layout.projections.only(np.array(chosen))
    lit = [few_of(parts[name] or signed[name], 3) for name in signed if name != "darks"]
    negative = np.concatenate([each[each < np.iinfo(each.dtype).min // _FAR] for each in lit])
    share = len(negative) / sum(each.size for each in lit)
    if share < _LEAST_SHARE or len(np.unique(negative)) <= _MOST_MARKS:
        return layout
    dtype = lit[0].dtype
    if layout.darks:
        if np.median(few_of(layout.darks, 1)) < np.iinfo(dtype).min // _FAR:
            return layout  # every frame is shifted down, and the dark takes that out
    elif share > 0.99 or not any((each > np.iinfo(each.dtype).max // 2).any() for each in lit):
        raise NearhitError(
            f"{share:.0%} of the counts in {source.path} are negative, down to {negative.min()}, "
            f"so its {dtype} frames hold unsigned or shifted counts. Pass darks with "
            "--dark-file-name, which show which, or save the frames as unsigned"
        )
    stacks = {frames.stack: _Unsigned(frames.stack) for frames in signed.values()}
    changed = {name: replace(frames, stack=stacks[frames.stack]) for name, frames in signed.items()}
    note = f"read the {dtype} counts as unsigned: {share:.1%} had wrapped round to negative values"
    return replace(layout, notes=(*layout.notes, note), **changed)  # type: ignore[arg-type]


def _is_short(frames: Frames) -> bool:
    """Whether they are signed and of at most 16 bits. No counts fill half of 32."""
    return frames.stack.dtype.kind == "i" and frames.stack.dtype.itemsize <= 2
