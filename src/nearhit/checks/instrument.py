"""What the options and the files say about the instrument: its shifts, and phase retrieval."""

from pathlib import Path

import numpy as np
from msgspec.structs import replace

from nearhit import waits
from nearhit.checks.screening.screen import screen
from nearhit.checks.screening.sweep import Readers, read_here
from nearhit.errors import NearhitError
from nearhit.scans.corrections import Corrections
from nearhit.scans.read.layout import Quantity
from nearhit.scans.read.shift_text import read_shifts
from nearhit.scans.scan import Scan
from nearhit.scans.source import ScanSource
from nearhit.scans.translations import Unsettled, declared_shifts
from nearhit.stages.chain import MOST_SHIFT
from nearhit.stages.phase import paganin_length
from nearhit.stages.shifts import DECIMALS

_STEADY = 0.02  # the share by which a declared energy or distance may vary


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
    length, declared = phase_filter(scan)
    given_shifts(scan)  # a mistake in the file need not wait for the screening
    scan = screen(scan, checks, fingerprint, tilt, readers)
    corrections = scan.source.corrections or Corrections()
    notes = [f"took {value} from {origin}" for value, origin in declared]
    if (shifts := given_shifts(scan)) is None:
        try:
            shifts, found = declared_shifts(scan)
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
        _check_size(scan, shifts)
        corrections = replace(
            corrections, shifts=tuple(map(tuple, shifts.round(DECIMALS).tolist()))
        )
    changed = replace(corrections, phase_length=length, notes=(*corrections.notes, *notes))
    return (
        scan
        if changed == (scan.source.corrections or Corrections())
        else scan.with_corrections(changed)
    )


@waits.on(waits.SCAN)
def given_shifts(scan: Scan) -> np.ndarray | None:
    """Those of `--shifts-file` for the projections in use, once the frames' flips are undone."""
    if not (path := scan.source.shifts_file):
        return None
    table, every, chosen = read_shifts(Path(path)), len(scan.layout.projections), scan.chosen
    if len(table) not in (every, len(chosen)):
        also = f", of which {len(chosen)} are chosen" * (len(chosen) < every)
        raise NearhitError(
            f"{path} has {len(table)} shifts, but {scan.source.path} has {every} projections"
            f"{also}; --shifts-file needs a line for each, and none for flats or darks"
        )
    return np.asarray(
        table[scan.numbers - chosen.start * (len(table) < every)] * _signs(scan.layout.flips)
    )


def as_listed(source: ScanSource, flips: tuple[bool, bool], shifts: np.ndarray) -> np.ndarray:
    """The reverse of `given_shifts`. A projection that was left out gets no shift."""
    left_out = (
        np.unique((source.corrections or Corrections()).dropped("projection")) - source.start_proj
    )
    table = np.zeros((len(shifts) + len(left_out), 2))
    table[~np.isin(np.arange(len(table)), left_out)] = shifts * _signs(flips)
    return table


def _signs(flips: tuple[bool, bool]) -> np.ndarray:
    return np.where(flips[::-1], -1, 1)


def _check_size(scan: Scan, shifts: np.ndarray) -> None:
    for moves, size, what in zip(
        np.abs(shifts.T), (scan.raw_width, scan.unbinned_height), ("columns", "rows"), strict=True
    ):
        if moves.max() > max(MOST_SHIFT * size, 0.5):
            raise NearhitError(
                f"projection {scan.numbers[moves.argmax()]} has moved by {moves.max():.4g} of the "
                f"{size} {what}, according to {scan.source.shifts_file or scan.source.path}. Only "
                "shifts of up to a quarter of the frame can be undone: check their units, or "
                "choose more rows or fewer projections"
            )


def phase_filter(scan: Scan) -> tuple[float, list[tuple[str, str]]]:
    """Paganin's length in unbinned pixels or 0, and what the file declared, with its origin."""
    source, instrument, taken = scan.source, scan.layout.instrument, []
    if source.retrieve_phase_method == "none":
        return 0.0, []

    def declared(quantity: Quantity | None, option: str, unit: str, scale: float) -> float:
        why = f"{source.path} doesn't declare it"
        if quantity and quantity.fault:
            why = quantity.fault
        elif quantity:
            values = quantity.values[np.isfinite(quantity.values)]
            if quantity.unit is None:
                why = f"{quantity.origin} names no known units"
            elif not values.min() > (1 - _STEADY) * values.max() > 0:
                why = f"{quantity.origin} runs from {values.min():g} to {values.max():g}"
            else:
                value = float(np.median(values)) * quantity.unit / scale
                taken.append((f"{option} {value:g}", quantity.origin))
                return value
        raise NearhitError(f"Paganin's filter needs {option} in {unit}, since {why}")

    energy = source.energy or declared(instrument.energy, "--energy", "keV", 1)
    distance = source.propagation_distance or declared(
        instrument.distance, "--propagation-distance", "mm", 1000
    )
    if not (pixel_size := source.pixel_size or scan.layout.pixel_size):
        raise NearhitError(
            f"Paganin's filter needs --pixel-size in µm, since {source.path} doesn't declare it"
        )
    if not source.pixel_size:
        taken.append((f"--pixel-size {pixel_size:g}", source.path))
    assert source.retrieve_phase_delta_beta
    length = paganin_length(energy, distance, pixel_size, source.retrieve_phase_delta_beta)
    if length > scan.raw_width:
        raise NearhitError(
            f"Paganin's filter would blur over {length:.3g} pixels, more than the frame; check "
            "that --energy is in keV, --propagation-distance in mm and --pixel-size in µm"
        )
    return float(f"{length:.6g}"), taken
