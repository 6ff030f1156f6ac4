"""From the translations that an NXtomo file declares for its sample to each view's shift.

NeXus names the stage's axes, but not which way the detector's rows and columns run, and writers
differ on whether y or z is up. So each translation is held against the frames: where the stage's
pace changes, the image's does too. It is used only if it moves the image by as much as it says,
and left alone only if the frames refute all of it, its slow course too. Anything else is for the
user to settle.
"""

from collections.abc import Callable
from contextlib import suppress
from functools import partial
from itertools import product

import numpy as np
from msgspec.structs import replace

from nearhit.errors import NearhitError
from nearhit.scans.frames import in_threads
from nearhit.scans.listed_shifts import given_shifts
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.scan import Scan

_HARMLESS = 0.2  # pixels from its usual place, within which a stage counts as still
_CLOSE, _CLOSE_SHARE = 0.3, 0.03  # pixels, or of the move: how well the frames must bear it out
_CLEAR = 0.1  # the largest standard error of an effect that still shows it
_ASTRAY = 1.5  # prepared pixels, beyond which another detail has been matched
_SURE = 3.5  # standard errors
_JUMP = 5  # times the usual step
_ENOUGH_ROWS = 64  # in which moves are measured
_MOST_MAGNIFIED = 100  # by the optics before a camera
_MOST_TRIPLES = 24  # of neighbouring views
_ONE_SIDE = 0.7  # mean cosine, above which moves were all made at about one angle
_IN_STEP = ", in step with "  # joins the names of two axes that make a diagonal move


class Unsettled(Exception):
    """A translation varies, and it can't be told what that does to the image."""


def moving(scan: Scan) -> dict[str, np.ndarray]:
    """Each translation that varies among the projections in use, in pixels, by its origin."""
    pixel_size = scan.source.pixel_size or scan.layout.pixel_size
    found: dict[str, np.ndarray] = {}
    for field in scan.layout.instrument.translations:
        if field.fault:
            raise Unsettled(field.fault)
        fits = len(field.values) == len(scan.layout.projections)
        values = field.values[scan.numbers] if fits else field.values
        if not len(known := values[np.isfinite(values)]) or not np.ptp(known):
            continue
        varies = f"{field.origin} moves the sample by {np.ptp(known):.3g} from {known.min():g}"
        if field.unit is None:
            raise Unsettled(f"{varies}, in no known units")
        if not pixel_size:
            if fits and len(known) == len(values) and _is_noise(scan, values):
                continue
            raise Unsettled(f"{varies}, which can't be put in pixels without --pixel-size")
        if np.ptp(known) * field.unit / pixel_size <= 2 * _HARMLESS:
            continue
        if not fits or len(known) < len(values):
            raise Unsettled(f"{varies}, but lacks a value for each frame")
        # Moves about zero are measured from it, and a stage's own readings from their middle.
        home = 0 if values.min() <= 0 <= values.max() else np.median(values)
        places = (values - home) * field.unit / pixel_size
        twin = next((name for name, other in found.items() if _is_copy(places, other)), None)
        if twin is None:
            found[field.origin] = places
        elif _name_other_axes(twin, field.origin):
            found[twin + _IN_STEP + field.origin] = found.pop(twin)
    return found


def _name_other_axes(*origins: str) -> bool:
    one, other = (set(origin.rpartition("/")[2].lower()) & set("xyz") for origin in origins)
    return bool(one and other and one.isdisjoint(other))


def _is_noise(scan: Scan, values: np.ndarray) -> bool:
    """Whether readings of an unknown scale only jitter, while the image doesn't."""
    values = (values - values.mean()) / values.std()
    [effects], [errors] = _effects(scan, values[:, None])
    return not _has_a_course(values) and bool(np.all(np.abs(effects) + errors < _HARMLESS / 2))


def _is_copy(one: np.ndarray, other: np.ndarray) -> bool:
    """Whether two fields tell of one move."""
    return bool(min(np.std(one - other), np.std(one + other)) <= min(_HARMLESS, one.std() / 4))


def known_moves(scan: Scan) -> list[np.ndarray]:
    """Those that the user or the file gives, in pixels for each view in use."""
    try:
        listed = given_shifts(scan)
        return list(moving(scan).values() if listed is None else listed.T)
    except Unsettled:
        return []


def moves_between(scan: Scan, one: int, other: int) -> bool:
    """Whether the user or the file has the stage jump between two of the views in use."""
    return any(abs(each[one] - each[other]) > _least_jump(each) for each in known_moves(scan))


def after_jumps(scan: Scan) -> np.ndarray:
    """The numbers of the projections before which the user or the file has the stage jump."""
    jumps = [np.abs(np.diff(each)) > _least_jump(each) for each in known_moves(scan)]
    return scan.numbers[1:][np.any(jumps, axis=0)] if jumps else scan.numbers[:0]


def _least_jump(values: np.ndarray) -> float:
    return max(2 * _HARMLESS, _JUMP * float(np.median(np.abs(np.diff(values)))))


def declared_shifts(scan: Scan, tilt: float | None) -> tuple[np.ndarray | None, list[str]]:
    """`[view, 2]` in unbinned pixels, and a note on each field. May raise `Unsettled`."""
    if scan.height < min(_ENOUGH_ROWS, scan.projections.stack.shape[1]) and moving(scan):
        with suppress(NearhitError, Unsettled):  # the rows beside a band may be unusable
            return _confirmed(_taller(scan), tilt)
    return _confirmed(scan, tilt)


def _taller(scan: Scan) -> Scan:
    """Unbinned, and with rows beside the chosen ones if those are few."""
    rows, height = scan.projections.rows, scan.projections.stack.shape[1]
    more = max(_ENOUGH_ROWS - len(rows), 0) // 2
    start, stop = max(rows.start - more, 0), min(rows.stop + more, height)
    return Scan(replace(scan.source, binning=0, start_row=start, end_row=stop), scan.layout)


def _confirmed(scan: Scan, tilt: float | None) -> tuple[np.ndarray | None, list[str]]:
    if not (fields := moving(scan)):
        _check_slight(scan)
        return None, []
    places = np.stack(list(fields.values()), axis=1)
    shape = len(fields), 2, 2
    effects, errors, directions = np.zeros(shape), np.full(shape, np.inf), np.zeros(shape[:2])
    jerks = np.diff(places[np.argsort(scan.angles, kind="stable")], 2, axis=0)
    if (is_rough := np.linalg.norm(jerks, axis=0) > 2 * _HARMLESS).any():
        effects[is_rough], errors[is_rough] = _effects(scan, places[:, is_rough])
    doubts = []
    for at, (name, values) in enumerate(fields.items()):
        try:
            directions[at] = _direction(name, values, effects[at], errors[at])
        except Unsettled as doubt:
            doubts.append((values, doubt))
    for values, why in doubts:
        if not (_has_a_course(values) and _is_refuted(scan, tilt, places @ directions, values)):
            raise why
    for (name, values), (across, _) in zip(fields.items(), directions, strict=True):
        if across and _may_turn(scan, tilt, places @ directions, name, values):
            raise Unsettled(
                f"{name} moves the sample by {np.ptp(values):.3g} pixels, but may turn with the "
                "stage: the frames don't show that it stays across the beam"
            )
    notes = [
        f"undid the sample's moves in {name}"
        if direction.any()
        else f"left {name} alone, since the frames don't move with it"
        for name, direction in zip(fields, directions, strict=True)
    ]
    return places @ directions, notes


def _is_refuted(scan: Scan, tilt: float | None, shifts: np.ndarray, drift: np.ndarray) -> bool:
    """Whether the image stays in place once these `shifts` are undone."""
    from nearhit.scans.stillness import stays_in_place  # SciPy is slow to import

    return stays_in_place(_views_without(scan, shifts), scan.angles, tilt, drift)


def _may_turn(
    scan: Scan, tilt: float | None, shifts: np.ndarray, name: str, values: np.ndarray
) -> bool:
    """At one angle, a slide on top of the rotation stage moves the image like one beneath it."""
    from nearhit.scans.stillness import stays_sideways  # SciPy is slow to import

    fields, origins = scan.layout.instrument.translations, name.split(_IN_STEP)
    if not any(field.may_turn for field in fields if field.origin in origins):
        return False
    order = np.argsort(scan.angles, kind="stable")
    weights = np.diff(values[order], 2) ** 2
    seen = np.argsort(-weights)[:_MOST_TRIPLES]
    side = np.average(np.exp(1j * scan.angles[order[seen + 1]]), weights=weights[seen])
    return bool(abs(side) > _ONE_SIDE) and not stays_sideways(
        _views_without(scan, shifts), scan.angles, tilt, values, float(np.angle(side))
    )


def _views_without(scan: Scan, shifts: np.ndarray) -> Callable[[int], np.ndarray]:
    unbinned = Scan(replace(scan.source, binning=0), scan.layout)
    preparer = Preparer(unbinned.source, unbinned.references())
    return partial(preparer.view, unbinned, chain=preparer.chain.shifted(shifts))


def _check_slight(scan: Scan) -> None:
    """A move may seem harmless only because the file has the camera's pixel size."""
    pixel_size = scan.source.pixel_size or scan.layout.pixel_size
    for field in scan.layout.instrument.translations:
        if not (field.unit and pixel_size and len(field.values) == len(scan.layout.projections)):
            continue
        values = field.values[scan.numbers] * field.unit / pixel_size
        if not (span := np.ptp(values)) * _MOST_MAGNIFIED > 2 * _HARMLESS:
            continue
        [effects], [errors] = _effects(scan, values[:, None] / span)
        if (moved := np.abs(effects)[np.abs(effects) - 2 * _SURE * errors > 2 * _HARMLESS]).any():
            raise Unsettled(
                f"{field.origin} moves the sample by {span:.2g} pixels, but the frames move "
                f"{moved[0] / span:#.3g} times as far (is --pixel-size right?)"
            )


def _direction(
    name: str, values: np.ndarray, effects: np.ndarray, errors: np.ndarray
) -> np.ndarray:
    """The columns and rows that a field moves the image by: each of them ±1 or 0."""
    reach = np.abs(values).max()
    close = max(_CLOSE / reach, _CLOSE_SHARE)
    is_clear = errors < max(_CLEAR, min(close, 1) / 2)
    for effect, error, clear in zip(effects, errors, is_clear, strict=True):
        # A pillar may show no move along itself, but then the whole move is seen across it.
        direction = np.rint(effect).clip(-1, 1) * clear
        is_whole = clear.all() if _IN_STEP in name else np.abs(direction).sum() == 1
        if (
            is_whole
            and direction.any()
            and np.all(np.abs(effect - direction) <= close + np.where(direction, 1, _SURE) * error)
        ):
            return np.asarray(direction)
    beyond_noise = (np.abs(effects) - _SURE * errors) * reach
    is_still = ((np.abs(effects) + errors <= max(close, _CLEAR)) & (beyond_noise <= _CLOSE)).all(1)
    if is_still[0] and (is_still[1] or values.std() <= _CLOSE) and not _has_a_course(values):
        return np.zeros(2)
    shown = "don't show which way"
    for effect, clear, moved in zip(effects, is_clear, beyond_noise, strict=True):
        if clear.all() and moved.max() > _CLOSE:
            shown = f"move {np.hypot(*effect):#.3g} times as far (is --pixel-size right?)"
            break
    raise Unsettled(f"{name} moves the sample by {reach:.3g} pixels, but the frames {shown}")


def _has_a_course(values: np.ndarray) -> bool:
    """Whether neighbours are alike. Changes of pace may then be only the readings' own errors."""
    slow = values.var() - np.mean(np.diff(values) ** 2) / 2
    return bool(slow > max(_SURE * values.var() / np.sqrt(len(values)), _HARMLESS**2 / 3))


def _effects(scan: Scan, places: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """The columns and rows that the image moves for a pixel of each field, and standard errors.

    Both are `[field, look, 2]`. The second look is at the views less their mean, since a pattern
    that is fixed to the detector may outweigh a faint sample. Changes of pace are compared,
    because the turning sample also moves its image steadily.
    """
    from nearhit.scans.image_moves import detail, move_between  # SciPy is slow to import

    order, fields = np.argsort(scan.angles, kind="stable"), places.shape[1]
    jerks = np.diff(places[order], 2, axis=0)
    chosen = np.unique(np.argsort(-np.abs(jerks), axis=0, kind="stable")[: _MOST_TRIPLES // fields])
    declared = jerks[chosen]
    if len(chosen) <= 2 * fields or np.linalg.matrix_rank(declared, tol=_HARMLESS) < fields:
        return np.zeros((fields, 2, 2)), np.full((fields, 2, 2), np.inf)
    preparer, factor = Preparer(scan.source, scan.references()), scan.source.bin_factor

    def view(index: int) -> np.ndarray:
        return detail(preparer.view(scan, index))

    spread = order[:: max(len(order) // _MOST_TRIPLES, 1)].tolist()
    fixed = sum(map(view, spread)) / len(spread)

    def measure(first: int, guess: np.ndarray | None = None) -> np.ndarray:
        three = order[first : first + 3]
        views = np.array([view(index) for index in three.tolist()])
        ab, bc = (None, None) if guess is None else np.diff(places[three], axis=0) @ guess / factor
        looks = [
            move_between(b, c, bc) - move_between(a, b, ab) for a, b, c in (views, views - fixed)
        ]
        return np.ravel(looks) * factor

    measured = np.array(in_threads(measure, chosen.tolist()))
    if (guess := _by_majority(declared / factor, measured[:, :2] / factor)) is not None:
        again = np.array(in_threads(lambda first: measure(first, guess), chosen.tolist()))
        if np.abs(again[:, :2] - declared @ guess).max() < 2 * _ASTRAY * factor:
            measured = again  # a mesh's periods explain every stray
    effects = np.linalg.lstsq(declared, measured)[0]
    scatter = np.sum((measured - declared @ effects) ** 2, axis=0) / (len(chosen) - fields)
    errors = np.sqrt(np.outer(np.diag(np.linalg.inv(declared.T @ declared)), scatter))
    return effects.reshape(fields, 2, 2), errors.reshape(fields, 2, 2)


def _by_majority(declared: np.ndarray, measured: np.ndarray) -> np.ndarray | None:
    """The directions `[field, 2]` that most of the large changes of pace bear out, but not all."""
    each = np.eye(declared.shape[1])
    large = np.abs(declared).max(axis=1) > 2 * _ASTRAY
    guesses = np.array(list(product([*each, *-each, 0 * each[0]], repeat=2))[:-1]).swapaxes(1, 2)
    votes = (np.linalg.norm(declared @ guesses - measured, axis=2) < _ASTRAY)[:, large].sum(axis=1)
    return guesses[votes.argmax()] if large.sum() / 2 < votes.max() < large.sum() else None
