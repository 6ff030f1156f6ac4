"""The beam in a part of the frames that the user has named as air."""

from dataclasses import replace

import numpy as np

from nearhit.checks.screening.air import AIR, Air, beyond_noise, mean_of
from nearhit.checks.screening.levels import Patches
from nearhit.errors import NearhitError
from nearhit.questions import Answer, ask
from nearhit.scans.frames import Frames
from nearhit.scans.prepare.references import darks_for
from nearhit.scans.scan import Scan
from nearhit.scans.source import ScanSource, parse_air


def ask_for_air_in_place_of_a_fit(source: ScanSource) -> None:
    """For a sample that fits the view. The nodes fit the beam only behind a wide one."""
    if source.corrections and source.corrections.level_views:
        ask(
            f"the brightness of {source.path} varies and its sample fits the view, but its air is "
            "not plain enough to be found for --beam changing",
            Answer({"air": "X0:X1"}, "with columns that the sample never enters"),
            Answer({"beam": "steady"}, "to leave the projections as they are"),
        )


def measure(scan: Scan, usable: np.ndarray, views: np.ndarray) -> Air:
    """Its attenuation in these projections, against the scan's mean flat and dark."""
    rows, columns, marks = _region(scan, usable)
    patches = Patches(marks)

    def levels(frames: Frames) -> np.ndarray:
        return patches.measure(replace(frames, rows=rows), columns)

    found = levels(scan.projections.only(views))
    if scan.flats:
        under_views, under_flats = (
            levels(scan.darks.only(darks_for(frames, scan.darks))).mean(axis=0) if scan.darks else 0
            for frames in (scan.projections, scan.flats)
        )
        found = (found - under_views) / (levels(scan.flats).mean(axis=0) - under_flats)
    found = found if scan.source.normalised == "attenuation" else -np.log(found)
    if not (found := found[:, np.isfinite(found).all(axis=0)]).size:
        raise NearhitError(f"--air {scan.source.air} is not lit in every projection")
    air = mean_of(found)
    return air._replace(
        is_crossed=_is_crossed(found - air.attenuation[:, None], scan.angles[views])
    )


def _region(scan: Scan, usable: np.ndarray) -> tuple[range, slice, np.ndarray]:
    """The chosen rows that it has, its columns, and which of their pixels count."""
    assert scan.source.air
    (columns, rows), chosen = parse_air(scan.source.air), scan.projections.rows
    _, height, width = scan.projections.stack.shape
    if columns.stop > width or (rows and rows.stop > height):
        raise NearhitError(
            f"--air {scan.source.air} reaches outside the {width} columns and {height} rows"
        )
    rows = range(max(rows.start, chosen.start), min(rows.stop, chosen.stop)) if rows else chosen
    marks = usable[rows.start - chosen.start :][: len(rows)][:, columns]
    if not marks.any():
        raise NearhitError(f"--air {scan.source.air} has no working pixel in the chosen rows")
    return rows, columns, marks


def _is_crossed(apart: np.ndarray, angles: np.ndarray) -> bool:
    """Whether a patch strays from the others by more than noise and a wandering beam would."""
    noise = np.diff(apart[np.argsort(angles, kind="stable")], axis=0).std(axis=0) / np.sqrt(2)
    return any(beyond_noise(own, size) > AIR for own, size in zip(apart.T, noise, strict=True))
