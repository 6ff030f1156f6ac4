"""Turning stored angles into one angle in radians for each projection, without guessing."""

import re

import numpy as np

from nearhit.errors import NearhitError
from nearhit.scans.read.layout import AngleList, Layout
from nearhit.scans.source import AngleUnits, ScanSource

TWO_TURNS_IN_RADIANS = 4 * np.pi + 0.1
_FEW, _SMALL_SHARE = 3, 0.05  # of angles that the start or the end of a scan may add or lose
_LONGEST_QUOTE = 100
REMEDY = "pass --angles-file FILE, --angles-path DATASET or --angle-step DEGREES"
_COUNT_WORDS = {"index", "idx", "id", "no", "nr", "num", "number", "count", "counter", "step"}
_TURN_SLACK = 0.05  # of a half turn
MANY_TURNS = 3 * 360 + 20
_SCALED = re.compile(r"(?:milli|micro|centi|[0-9]/10+|0\.0*1|1e-[0-9])[- ]?(?:deg|rad|°)|m°", re.I)


def words_in(label: str) -> list[str]:
    """The words of a label such as `rotationAngle_deg`, in lower case."""
    return re.findall(r"[a-z]+|[°θφω#]", re.sub(r"(?<=[a-z])(?=[A-Z])", " ", label).lower())


def names_a_count(label: str) -> bool:
    """Whether a label such as `angle index` names something that counts, whatever it counts."""
    return any(word.removesuffix("s") in _COUNT_WORDS for word in words_in(label))


def counts_frames(values: np.ndarray) -> bool:
    """Whether these are whole numbers that mostly rise by one, as those of frames do."""
    steps = np.diff(values)
    whole = bool(np.isfinite(values).all() and (values == np.rint(values)).all())
    return whole and 4 * int(np.count_nonzero(steps == 1)) > 3 * len(steps)


def makes_a_turn(values: np.ndarray, slack: float = _TURN_SLACK) -> bool:
    """Whether these span about a half or a full turn, in degrees or radians."""
    values = values[np.isfinite(values)]
    if len(values) < 2:
        return False
    span, step = np.ptp(values), np.ptp(values) / (len(values) - 1)
    return any(
        half * (count - slack) - 2 * step <= span <= half * (count + slack)
        for half in (180, np.pi)
        for count in (1, 2)
    )


def units_named(text: str) -> AngleUnits | None:
    """The angle unit that a label names, if it names exactly one."""
    if _SCALED.search(text):
        return None
    words = set(re.findall(r"[a-zµμ]+|°", text.lower()))
    degrees = bool(words & {"°", "deg", "degs", "degree", "degrees"})
    radians = bool(words & {"rad", "rads", "radian", "radians"})
    if degrees == radians:
        return None
    return "degrees" if degrees else "radians"


def projection_angles(layout: Layout, chosen: range, source: ScanSource) -> AngleList:
    """The angles of the chosen projections, in radians."""
    stored = layout.angles
    if source.angle_step is not None:
        if layout.missing_file:
            raise NearhitError(
                f"{layout.missing_file}, so --angle-step would give the later ones wrong angles; "
                "restore it, or pass --angles-file FILE with one angle for each file"
            )
        _check_none_invalid(layout, chosen)
        steps = source.angle_step * np.arange(len(layout.projections))
        stored = AngleList(steps, "degrees", "--angle-step")
    if stored is None:
        raise NearhitError(f"found no angles for {source.path}; {REMEDY}")
    places = _one_for_each(stored, layout, chosen, source)
    values = stored.values[places]
    finite = values[np.isfinite(values)]
    values = values[chosen.start : chosen.stop]
    is_used = ~np.isin(chosen, source.skipped(chosen))
    if len(bad := np.flatnonzero(~np.isfinite(values) & is_used)):
        remedy = f"leave it out with --skip-proj {chosen.start + bad[0]}, or {REMEDY}"
        if stored.lines:
            number, line = stored.lines[places[chosen.start + bad[0]]]
            remedy = f"line {number} reads {quote(line)}"
        raise NearhitError(
            f"the angle of projection {chosen.start + bad[0]} in {stored.origin} is "
            f"{values[bad[0]]}; {remedy}"
        )
    first = values[is_used][0]
    values = np.where(np.isfinite(values), values, first)
    if np.ptp(values) == 0:
        raise NearhitError(f"every chosen angle in {stored.origin} is {first:g}; {REMEDY}")
    if source.angle_units is None and source.angle_step is None:
        _check_not_counted(stored, finite)
    units = source.angle_units or stored.units
    if units is None and np.ptp(finite) <= TWO_TURNS_IN_RADIANS:
        raise NearhitError(
            f"the angles in {stored.origin} run from {finite.min():g} to {finite.max():g} "
            "and state no units; pass --angle-units radians or --angle-units degrees"
        )
    if units is None and (
        np.ptp(finite) > MANY_TURNS or (stored.doubt and not makes_a_turn(finite))
    ):
        stated = f"are labelled {quote(stored.doubt)}" if stored.doubt else "state no units"
        raise NearhitError(
            f"the angles in {stored.origin} run from {finite.min():g} to {finite.max():g} and "
            f"{stated}; pass --angle-units degrees or radians if they are in those, "
            "or else --angles-file FILE with them in degrees"
        )
    radians = values if units == "radians" else np.deg2rad(values)
    return AngleList(radians, "radians", f"{stored.origin}, in {units or 'degrees'}")


def _check_none_invalid(layout: Layout, chosen: range) -> None:
    """The stage may or may not have moved on while an invalid frame was taken."""
    first, last = layout.projections.indices[[chosen.start, chosen.stop - 1]]
    if amid := [index for index in layout.invalid if first < index < last]:
        raise NearhitError(
            f"frame {amid[0]} of {layout.projections.stack.name} is marked invalid, so "
            "--angle-step may give the later ones wrong angles; pass --angles-file FILE with one "
            "angle for each frame or each projection"
        )


def _check_not_counted(stored: AngleList, values: np.ndarray) -> None:
    """Steps of exactly 1 are degrees only if the file says so, or if they make a turn."""
    turn = stored.units is None and np.ptp(values) > 90 and makes_a_turn(values)
    vouched = stored.units == "degrees" or turn
    if counts_frames(values) and not vouched:
        raise NearhitError(
            f"the angles in {stored.origin} count from {values[0]:.10g} to {values[-1]:.10g}, like "
            f"the numbers of frames; pass --angle-units degrees if they are angles, "
            f"or else {REMEDY}"
        )


def quote(line: str) -> str:
    return repr(line.strip()[:_LONGEST_QUOTE])


def _one_for_each(
    stored: AngleList, layout: Layout, chosen: range, source: ScanSource
) -> np.ndarray:
    """Which of the stored angles belongs to each projection."""
    projections = layout.projections
    places, count = np.arange(len(stored.values)), len(projections)
    if source.skip_angles is not None:
        if not 0 <= source.skip_angles <= len(places) - chosen.stop:
            raise NearhitError(
                f"--skip-angles {source.skip_angles} doesn't leave {chosen.stop} of the "
                f"{len(places)} angles in {stored.origin}"
            )
        offsets = projections.indices - projections.indices[0]
        amid = offsets[chosen.stop - 1] >= chosen.stop and source.angle_step is None
        if amid and _counts_all_frames(stored, layout, source.skip_angles):
            wanted = source.skip_angles + offsets
            if wanted[chosen.stop - 1] >= len(places):
                raise NearhitError(
                    f"{stored.origin} has angles for only {np.count_nonzero(wanted < len(places))} "
                    "projections; pass that with --end-proj"
                )
            return wanted[wanted < len(places)]
        return places[source.skip_angles :][:count]
    if len(places) == count:
        return places
    if len(places) == projections.stack.shape[0]:
        return projections.indices
    raise NearhitError(
        f"{stored.origin} has {len(places)} angles for {count} projections; "
        + _why_miscounted(stored, layout)
    )


def _counts_all_frames(stored: AngleList, layout: Layout, skipped: int) -> bool:
    """Whether a list has entries for the flats and other frames amid the projections too."""
    projections, angles = layout.projections, len(stored.values)
    frames, count = projections.stack.shape[0], len(projections)
    for all_frames, only_projections in (
        (abs(angles - frames) <= _FEW, abs(angles - count) <= _FEW or angles - skipped == count),
        (abs(skipped - projections.indices[0]) <= _FEW, skipped <= _FEW),
    ):
        if all_frames != only_projections:
            return bool(all_frames)
    raise NearhitError(
        f"cannot tell whether the {angles} angles in {stored.origin} are for all {frames} frames "
        f"or only the {count} projections; pass --angles-file FILE with one angle for each"
    )


def _why_miscounted(stored: AngleList, layout: Layout) -> str:
    """The likely cause and its remedy. Skipping angles is offered only where it can be right."""
    angles, count = len(stored.values), len(layout.projections)
    _, rows, columns = layout.projections.stack.shape
    few = abs(angles - count) <= max(_FEW, _SMALL_SHARE * count)
    if layout.missing_file and angles > count:
        return f"{layout.missing_file}; restore it, or take its angle out of the list"
    if angles in (rows, columns) and not (few and layout.flats):
        return (
            f"the frames have {angles} {'rows' if angles == rows else 'columns'}, so they may be "
            "sinograms: store them as [angle, row, column], or give their dataset an `axes` "
            "attribute such as y:theta:x"
        )
    if angles == count - 1 and stored.heading and re.search("[0-9]", stored.heading[1]):
        number, line = stored.heading
        return f"line {number}, {quote(line)}, was taken for a heading"
    if not few:
        return f"check that they belong to one scan, or {REMEDY} with one angle for each"
    dropped = "If any was lost in mid-scan, pass --angles-file FILE with one angle for each"
    if angles > count:
        return (
            "pass --skip-angles 0 if the surplus is at the end, "
            f"or --skip-angles {angles - count} if it is at the start. {dropped}"
        )
    return f"pass --skip-angles 0 --end-proj {angles} if the last projections have none. {dropped}"
