"""From the lines of `--shifts-file` to the shifts of the projections in use."""

from pathlib import Path

import numpy as np

from nearhit import waits
from nearhit.errors import NearhitError
from nearhit.scans.read.shift_text import read_shifts
from nearhit.scans.scan import Scan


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
        table[scan.numbers - chosen.start * (len(table) < every)] * flip_signs(scan.layout.flips)
    )


def flip_signs(flips: tuple[bool, bool]) -> np.ndarray:
    return np.where(flips[::-1], -1, 1)
