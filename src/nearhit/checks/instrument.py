"""What the options and the files say about the instrument: its shifts, and phase retrieval."""

from functools import partial

import numpy as np
from msgspec.structs import replace

from nearhit.checks.declared_turns import check_declared_turns
from nearhit.checks.screening.screen import screen
from nearhit.checks.screening.sweep import Readers, read_here
from nearhit.errors import NearhitError
from nearhit.scans.corrections import Corrections
from nearhit.scans.listed_shifts import flip_signs, given_shifts
from nearhit.scans.phase_filter import phase_filter
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.scan import Scan
from nearhit.scans.source import ScanSource
from nearhit.scans.translations import Unsettled, declared_shifts
from nearhit.stages.chain import MOST_SHIFT
from nearhit.stages.shifts import DECIMALS

_SOME_VIEWS = 9
_HARMLESS = 0.02  # of the views
_SURE = 4  # standard errors
_FEW = 0.01  # of the pixels: so few dead ones are only interpolated, wherever they fall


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
    """
    length, declared = phase_filter(scan.source, scan.layout)
    given_shifts(scan)  # a mistake in the file need not wait for the screening
    if checks:
        check_declared_turns(scan)
    scan = screen(scan, checks, fingerprint, tilt, readers)
    corrections = scan.source.corrections or Corrections()
    notes = [f"took {value} from {origin}" for value, origin in declared]
    if (shifts := given_shifts(scan)) is None:
        try:
            shifts, found = declared_shifts(scan, tilt)
        except Unsettled as doubt:
            if checks and not aligns:
                raise NearhitError(
                    f"{doubt}. Pass each view's shift in pixels with --shifts-file, --align to "
                    "find them, or --no-checks to ignore the translations"
                ) from None
            notes.append(f"ignored a translation: {doubt}")
        else:
            notes += found
    if shifts is not None and shifts.any():
        followed = _rows_to_follow(scan, shifts)
        _check_size(
            scan, shifts, scan.projections.stack.shape[1] if followed else scan.unbinned_height
        )
        reach = round(np.abs(shifts[:, 1]).max() / scan.source.bin_factor)
        if reach and not followed and scan.unbinned_height < scan.projections.stack.shape[1]:
            fault = (
                "with stripe removal or detector gaps the chosen rows can't follow the shifts, so "
                f"the {reach} at each end are partly made up"
            )
            if checks and _needs_rows_beside(scan, shifts):
                raise NearhitError(
                    f"{fault}. Solve all rows, or choose that many more, pass --no-checks and "
                    "discard their slices"
                )
            notes.append(f"{fault}; choose that many more")
        table = tuple(map(tuple, shifts.round(DECIMALS).tolist()))
        corrections = replace(corrections, shifts=table, followed=followed)
    changed = replace(corrections, phase_length=length, notes=(*corrections.notes, *notes))
    return (
        scan
        if changed == (scan.source.corrections or Corrections())
        else scan.with_corrections(changed)
    )


def as_listed(source: ScanSource, flips: tuple[bool, bool], shifts: np.ndarray) -> np.ndarray:
    """The reverse of `given_shifts`. A projection that was left out gets no shift."""
    left_out = (
        np.unique((source.corrections or Corrections()).dropped("projection")) - source.start_proj
    )
    table = np.zeros((len(shifts) + len(left_out), 2))
    table[~np.isin(np.arange(len(table)), left_out)] = shifts * flip_signs(flips)
    return table


def _rows_to_follow(scan: Scan, shifts: np.ndarray) -> tuple[int, ...]:
    """A band follows its image, unless stripes or gaps must stay in their own rows."""
    rows = _whole_rows(scan, shifts)
    is_band = scan.unbinned_height < scan.projections.stack.shape[1]
    if not (is_band and rows.any()) or scan.source.remove_stripe_method != "none":
        return ()
    missing = Preparer(scan.source, scan.references()).missing(scan.read_raw(0, 1)[0])
    return () if (missing & ~missing.all(axis=0)).mean() > _FEW else tuple(rows.tolist())


def _whole_rows(scan: Scan, shifts: np.ndarray) -> np.ndarray:
    return np.asarray(np.rint(shifts[:, 1] / scan.source.bin_factor).clip(-1e6, 1e6), int)


def _needs_rows_beside(scan: Scan, shifts: np.ndarray) -> bool:
    """Whether repeating a band's outer rows in their place changes its views beyond their noise."""
    rows, corrections = _whole_rows(scan, shifts), scan.source.corrections or Corrections()
    following = scan.with_corrections(replace(corrections, followed=tuple(rows.tolist())))
    table = tuple((0.0, float(row * scan.source.bin_factor)) for row in rows)
    readers = []
    for each in scan, following:
        moved = each.with_corrections(replace(each.source.corrections or corrections, shifts=table))
        readers.append(partial(Preparer(moved.source, moved.references()).view, moved))
    harm = chance = whole = 0.0
    for view in np.argsort(rows)[np.linspace(0, len(rows) - 1, _SOME_VIEWS).astype(int)].tolist():
        made_up, true = (read(view) for read in readers)
        error = made_up - true
        shared = (error[:, 2:] * error[:, :-2]).sum(axis=0)  # columns don't share their noise
        harm, chance, whole = harm + shared.sum(), chance + shared @ shared, whole + (true**2).sum()
    return bool(harm - _SURE * np.sqrt(chance) > _HARMLESS**2 * whole)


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
