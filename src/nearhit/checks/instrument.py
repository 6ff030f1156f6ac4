"""What the options and the files say about the instrument: its shifts, and phase retrieval."""

import math

import numpy as np
from msgspec.structs import replace

from nearhit.checks.declared_source import check_parallel_beam
from nearhit.checks.declared_turns import check_declared_turns
from nearhit.checks.levelling import with_levelling
from nearhit.checks.raw_phase import check_raw_phase
from nearhit.checks.screening import dropped_frames
from nearhit.checks.screening.beside_band import with_dead_beside_the_band
from nearhit.checks.screening.screen import screen
from nearhit.checks.screening.sweep import Readers, read_here
from nearhit.checks.stray_spots import with_spots
from nearhit.errors import NearhitError
from nearhit.questions import Answer, ask, together
from nearhit.scans.corrections import Corrections, LeftOut
from nearhit.scans.listed_shifts import flip_signs, given_shifts
from nearhit.scans.phase_filter import phase_filter
from nearhit.scans.scan import Scan
from nearhit.scans.source import ScanSource
from nearhit.scans.translations import Unsettled, declared_shifts
from nearhit.stages.chain import MOST_SHIFT
from nearhit.stages.shifts import DECIMALS

_SKIPPED = "named by --skip-proj"


@together()
def corrected(
    scan: Scan,
    checks: bool = True,
    fingerprint: bool = True,
    aligns: bool = False,
    tilt: float | None = None,
    readers: Readers = read_here,
) -> Scan:
    """The scan after `screen`, with its shifts and its phase filter among its corrections.

    Declared translations that can't be used are left alone without `checks`, or if a job `aligns`.
    Phase is levelled instead.
    """
    length, declared = phase_filter(scan.source, scan.layout)
    given_shifts(scan)  # a mistake in the file need not wait for the screening
    if checks:
        check_declared_turns(scan)
        check_parallel_beam(scan)
        check_raw_phase(scan, fingerprint, tilt)
    if scan.source.holds_phase:
        dropped_frames.check(scan)
        scan = with_levelling(scan, checks)
    else:
        scan = screen(scan, checks, fingerprint, tilt, readers)
    corrections = _with_exclusions(scan)
    notes = [f"took {value} from {origin}" for value, origin in declared]
    if (shifts := given_shifts(scan)) is None:
        try:
            shifts, found = declared_shifts(scan, tilt)
        except Unsettled as doubt:
            if checks and not aligns:
                ask(
                    str(doubt),
                    Answer({"shifts_file": "FILE"}, "with each view's shift in pixels"),
                    Answer({"align": True}, "to find them"),
                    Answer({"no_checks": True}, "to ignore the translations"),
                )
            notes.append(f"ignored a translation: {doubt}")
        else:
            notes += found
    if shifts is not None and shifts.any():
        followed = _rows_to_follow(scan, shifts)
        _check_size(
            scan, shifts, scan.projections.stack.shape[1] if followed else scan.unbinned_height
        )
        table = tuple(map(tuple, shifts.round(DECIMALS).tolist()))
        corrections = replace(corrections, shifts=table, followed=followed)
    room, notes = _room_to_align(scan) if aligns else 0, [*corrections.notes, *notes]
    changed = replace(corrections, phase_length=length, notes=tuple(notes), room_to_align=room)
    changed = with_dead_beside_the_band(scan, changed, checks)
    if changed != (scan.source.corrections or Corrections()):
        scan = scan.with_corrections(changed)
    return with_spots(scan, fingerprint)


def _with_exclusions(scan: Scan) -> Corrections:
    """Its corrections, with the projections and the pixels that the options or the file exclude."""
    corrections = scan.source.corrections or Corrections()
    skipped = (LeftOut("projection", n, _SKIPPED) for n in scan.source.skipped(scan.chosen))
    corrections = replace(corrections, left_out=(*skipped, *corrections.left_out))
    if not scan.mask:
        return corrections
    note = f"filled the {scan.mask.marks.sum()} pixels a frame that {scan.mask.origin} marks"
    return replace(corrections, masked=True, notes=(*corrections.notes, note))


def as_listed(source: ScanSource, flips: tuple[bool, bool], shifts: np.ndarray) -> np.ndarray:
    """The reverse of `given_shifts`. A projection that was left out gets no shift."""
    left_out = (
        np.unique((source.corrections or Corrections()).dropped("projection")) - source.start_proj
    )
    table = np.zeros((len(shifts) + len(left_out), 2))
    table[~np.isin(np.arange(len(table)), left_out)] = shifts * flip_signs(flips)
    return table


def _rows_to_follow(scan: Scan, shifts: np.ndarray) -> tuple[int, ...]:
    rows = np.rint(shifts[:, 1] / scan.source.bin_factor).clip(-1e6, 1e6).astype(int)
    is_band = scan.unbinned_height < scan.projections.stack.shape[1]
    return tuple(rows.tolist()) if is_band and rows.any() else ()


def _room_to_align(scan: Scan) -> int:
    """As far as a found shift may reach, or else as the frame does."""
    rows, height = scan.projections.rows, scan.projections.stack.shape[1]
    beside = max(rows.start, height - rows.stop) // scan.source.bin_factor
    return min(math.ceil(MOST_SHIFT * scan.height), beside)


def _check_size(scan: Scan, shifts: np.ndarray, rows: int) -> None:
    for moves, size, what in zip(
        np.abs(shifts.T), (scan.raw_width, rows), ("columns", "rows"), strict=True
    ):
        if moves.max() > max(MOST_SHIFT * size, 0.5):
            raise NearhitError(
                f"projection {scan.numbers[moves.argmax()]} has moved by {moves.max():.4g} of the "
                f"{size} {what}, according to {scan.source.shifts_file or scan.source.path}. Only "
                "shifts of up to a quarter of the frame can be undone: check their units, or "
                "choose more rows or fewer projections"
            )
