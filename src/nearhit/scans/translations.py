"""From the translations that an NXtomo file declares for its sample to each view's shift.

NeXus names the stage's axes, but not which way the detector's rows and columns run, and writers
differ on whether y or z is up. So each translation is held against the frames: where the stage's
pace changes, the image's does too. It is used only if it moves the image by as much as it says.
"""

import numpy as np

from nearhit.scans.frames import in_threads
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.scan import Scan
from nearhit.stages.shifts import measure_shift

_HARMLESS = 0.2  # pixels from its usual place, within which a stage counts as still
_CLOSE, _CLOSE_SHARE = 0.3, 0.03  # pixels, or of the move: how well the frames must bear it out
_MOST_TRIPLES, _MOST_PIXELS = 24, 1024  # of neighbouring views, and along each side of them


class Unsettled(Exception):
    """A translation varies, and it can't be told what that does to the image."""


def moving(scan: Scan) -> dict[str, np.ndarray]:
    """Each translation that varies among the projections in use, in pixels, by its origin."""
    pixel_size, found = scan.source.pixel_size or scan.layout.pixel_size, {}
    for field in scan.layout.instrument.translations:
        fits = len(field.values) == len(scan.layout.projections)
        values = field.values[scan.numbers] if fits else field.values
        if not len(known := values[np.isfinite(values)]) or not np.ptp(known):
            continue
        varies = f"{field.origin} moves the sample from {known.min():g} to {known.max():g}"
        if field.unit is None:
            raise Unsettled(f"{varies}, in no known units")
        if not pixel_size:
            raise Unsettled(f"{varies}, which can't be put in pixels without --pixel-size")
        if np.ptp(known) * field.unit / pixel_size <= 2 * _HARMLESS:
            continue
        if not fits or len(known) < len(values):
            raise Unsettled(f"{varies}, but lacks a value for each frame")
        # Moves about zero are measured from it, and a stage's own readings from their middle.
        home = 0 if values.min() <= 0 <= values.max() else np.median(values)
        found[field.origin] = (values - home) * field.unit / pixel_size
    return found


def declared_shifts(scan: Scan) -> tuple[np.ndarray | None, list[str]]:
    """`[view, 2]` in unbinned pixels, and the fields that they come from. May raise `Unsettled`."""
    if not (fields := moving(scan)):
        return None, []
    places = np.stack(list(fields.values()), axis=1)
    effects, errors = _effects(scan, places)
    directions = np.rint(effects).clip(-1, 1)
    for at, (name, values) in enumerate(fields.items()):
        reach = np.abs(values).max()
        off = (np.abs(effects[at] - directions[at]) + errors[at]).max()
        if not off <= max(_CLOSE / reach, _CLOSE_SHARE) or np.abs(directions[at]).sum() > 1:
            shown = "don't show which way"
            if errors[at].max() < 0.1:
                shown = f"move {np.hypot(*effects[at]):.2f} times as far (is --pixel-size right?)"
            raise Unsettled(
                f"{name} moves the sample by {reach:.3g} pixels, but the frames {shown}"
            )
    used = [name for name, direction in zip(fields, directions, strict=True) if direction.any()]
    return places @ directions, used


def _effects(scan: Scan, places: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """The columns and rows that the image moves for a pixel of each field, and standard errors.

    Changes of pace are compared, because the turning sample also moves its image steadily.
    """
    order = np.argsort(scan.angles, kind="stable")
    jerks = np.diff(places[order], 2, axis=0)
    largest = np.argsort(-np.abs(jerks), axis=0, kind="stable")[: _MOST_TRIPLES // places.shape[1]]
    chosen, preparer = np.unique(largest), Preparer(scan.source, scan.references())
    middle = [slice(max(size - _MOST_PIXELS, 0) // 2, None) for size in (scan.height, scan.width)]

    def measure(first: int) -> np.ndarray:
        views = (preparer.view(scan, view) for view in order[first : first + 3].tolist())
        a, b, c = (view[*middle][:_MOST_PIXELS, :_MOST_PIXELS] for view in views)
        return (measure_shift(c, b) - measure_shift(b, a)) * scan.source.bin_factor

    declared, fields = jerks[chosen], places.shape[1]
    if len(chosen) <= 2 * fields or np.linalg.matrix_rank(declared, tol=_HARMLESS) < fields:
        return np.zeros((fields, 2)), np.ones((fields, 2))
    measured = np.array(in_threads(measure, chosen.tolist()))
    effects = np.linalg.lstsq(declared, measured)[0]
    scatter = np.sum((measured - declared @ effects) ** 2, axis=0) / (len(chosen) - fields)
    return effects, np.sqrt(np.outer(np.diag(np.linalg.inv(declared.T @ declared)), scatter))
