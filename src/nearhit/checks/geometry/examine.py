"""What a small copy of a scan says about its geometry, before anything is solved.

Real data never fits the model well, so no misfit is too large in itself. A job stops only when
another explanation fits decisively better than the user's, or when the scan doesn't show its axis.
"""

import math
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from nearhit.checks.geometry.agreement import Fit
from nearhit.checks.geometry.attempt import Attempt, is_central
from nearhit.checks.geometry.depth import Energy
from nearhit.checks.geometry.examiner import (
    Ask,
    Compare,
    Depths,
    Guards,
    LeanNear,
    Look,
    Outline,
    Sideways,
    Sign,
)
from nearhit.checks.geometry.faint_tilt import rounder_tilt, sharper_tilt
from nearhit.checks.geometry.finding import Finding
from nearhit.checks.geometry.guards import CUT_SHARE
from nearhit.checks.geometry.order import spans_radians
from nearhit.checks.geometry.outline import Estimate
from nearhit.checks.geometry.overlap import Lean, is_lopsided
from nearhit.checks.geometry.sampling import Sampling, around_the_arc, is_arc, usual_step
from nearhit.checks.geometry.search import LEAST_TILT, Search
from nearhit.checks.geometry.second_look import SecondLook, Where
from nearhit.checks.geometry.shadow import Plate

_SAME = 0.1  # pixels by which a found axis or roll may move things and still be the default one
_NEAR = 2.0  # columns of the copy between two estimates of one axis
_VAGUE = 0.4  # columns of the copy: a centre of mass with more noise is not taken for the axis
_SLIGHT = 8.0  # degrees; rods that the detector cuts agree best under a slight tilt, or none
_SHORT = math.radians(150)  # an arc, whose views are alike under any geometry
_ENOUGH = 0.5  # agreement of the views, which then need no help from their mean
_SEAM = (
    0.04  # of the way that the detector's width turns in a step: the error of a half turn's ends
)
_CAUTION, _SIDEWAYS = 3.0, 1.5
_SETTLED = 25.0  # strength, above which the views show a tilt to a fraction of a degree
_DEPTH_PARTS = 8
_LEAN_AXIS = 0.1  # columns of the copy: the error of an axis that is fitted with its roll
_VAGUE_LEAN = 1.0  # degrees
_OPEN_ROLL = 0.7  # degrees; one degree triples the error of an offset scan's volume
_SAME_TILT = 0.5  # degrees
_DISORDERS: tuple[Sign, ...] = "order", "turns", "repeats"


class Given(NamedTuple):
    """The user's geometry, in degrees and prepared pixels. None asks for the data's own value."""

    tilt: float
    axis: float | None = None
    roll: float | None = None
    slab: tuple[int, int] | None = None
    """The `nz` and `z_offset` of slices that must hold all the structure."""
    nonnegative: bool = True
    is_cropped: bool = False
    """Whether the user chose only some of the scan's rows."""
    is_off_middle: bool = False
    """Whether those leave out its middle row."""


class Verdict(msgspec.Struct, frozen=True):
    """The axis and roll to solve with, and any reason not to solve."""

    axis: float | None
    """None if it was not given, and the scan doesn't show it."""
    roll: float
    finding: Finding | None = None
    is_axis_unchecked: bool = False
    """Whether the axis was given, and the scan can neither confirm nor refute it."""


def examine(sampling: Sampling, given: Given, ask: Ask) -> Verdict:
    """`ask` has an `Examiner` of the copy do the tasks. It is not used for too small a scan."""
    if not sampling.is_enough:
        if given.axis is None:
            return Verdict(None, given.roll or 0.0, _no_axis(sampling))
        return Verdict(given.axis, given.roll or 0.0, is_axis_unchecked=True)
    return _Examination(sampling, given, ask).run()


class _Examination:
    def __init__(self, sampling: Sampling, given: Given, ask: Ask) -> None:
        self._sampling, self._given, self._ask = sampling, given, ask
        rows = self._slab_rows(given.tilt) if given.slab and given.tilt else None
        self._second = SecondLook(sampling, ask, given.tilt, rows)
        self._search = Search(sampling, ask, self._second)
        self._seen: dict[Sign, list[float]] = {}
        self._is_short = around_the_arc(sampling.angles)[1][-1] < _SHORT
        self._is_cut = self._is_clipped = False
        """Whether the detector cuts the shadow, and whether all that moves is then long or broad.
        The views also agree about the cuts in such things, so only overwhelming evidence counts."""

    def run(self) -> Verdict:
        sampling, given = self._sampling, self._given
        assumed = sampling.binned(sampling.width / 2 if given.axis is None else given.axis)
        stated = Compare(given.tilt, given.roll or 0.0, assumed)
        views, rival = self._best(stated)
        lean = self._lean()
        span = self._search.wrong_span(stated, views if rival else None)
        is_doubted = (rival or not views.is_plausible) and not (lean or span)
        if is_doubted and self._lies_on_its_side(stated):
            return Verdict(given.axis, given.roll or 0.0, Finding("sideways"))
        # Shuffled views of a square agree a little, since some land near a likeness of their own.
        if not (views.is_plausible and views.is_fair) or self._compares_ends(views):
            self._look("degrees", "order")
        if not given.tilt:
            self._look(*(("repeats",) if self._is_cut else ("repeats", "turns")))
        witness = views
        if not rival and (self._is_clipped or not views.is_unbeatable):
            self._look(*(("balance",) if given.tilt else ("balance", "overlap")))
            witness = self._or_the_mean_view(views, stated)
        in_spectra = self._roll(witness)
        roll, wrong_roll = self._with_lean(lean, *in_spectra)
        axis, wrong_axis = self._axis(self._under(roll, witness))
        named = wrong_axis.value if wrong_axis and wrong_axis.cause == "axis" else axis
        if closer := self._closer_lean(lean, named):
            roll, wrong_roll = self._with_lean(lean := closer, *in_spectra)
            axis, wrong_axis = self._axis(self._under(roll, witness))
        if not (rival or lean) and (whole := self._in_whole_views(witness, roll, axis)):
            roll = round(whole.task.roll, 3) if self._moved(whole.task.roll) > 2 * _SAME else 0.0
            if whole.fit.shows_axis:
                axis = self._axis(whole)[0] or axis
        is_unchecked = given.axis is not None and wrong_axis == _no_axis(sampling)
        findings = [
            span,
            Finding("radians") if spans_radians(sampling) else None,
            Finding("degrees") if self._seen.get("degrees") else None,
            Finding("order") if any(map(self._seen.get, _DISORDERS)) else None,
            rival,
            Finding("negative") if given.nonnegative and self._seen["negative"] else None,
            Finding("band") if not rival and self._is_blind_band(views, roll, axis) else None,
            self._wrong_step(views),
            wrong_roll,
            None if is_unchecked else wrong_axis,
        ]
        finding = next(filter(None, findings), None)
        if not finding and given.axis is None and axis is not None and not views.is_textured:
            axis = self._by_residual(axis, roll)
        if not finding and axis is not None and sampling.is_tall:
            where = Where(given.tilt, roll, sampling.binned(axis))
            if not views.is_plausible:
                self._look("end", "broad")
                finding = self._faint_tilt(where)
            finding = finding or self._thicker(where, views) or self._beyond_the_frame(where)
            finding = finding or self._doubted(where, stated)
            finding = finding or self._cut_at_a_face(where, views)
        if finding and finding.cause == "tilt":
            finding = replace(finding, sure_tilt=_by_another_convention(given.tilt, finding.value))
        return Verdict(axis, roll, finding or self._unsettled_roll(lean, roll), is_unchecked)

    def _best(self, stated: Compare) -> tuple[Attempt, Finding | None]:
        cut: Sign = "cut" if stated.tilt else "cut sides"  # untilted, no ray leaves its row
        self._look(cut, "edges", "rods", "negative")
        [own], (best, rival) = self._search.tried([stated]), self._search.best(stated)
        self._is_cut = bool(self._seen[cut])
        is_plain = best.is_broad or (self._seen["edges"] and not best.is_textured)
        if self._is_cut and rival and abs(best.task.tilt) < min(_SLIGHT, abs(stated.tilt) / 2):
            self._look("end", "broad")  # the flanks of a round outline pass for rods
            is_plain = is_plain or (self._seen["end"] and self._seen["broad"] and best.is_smooth)
        self._is_clipped = self._is_cut and bool(is_plain or self._seen["rods"])
        if best.task.rival is not None and not self._is_clipped:
            return best, rival
        if rival and self._is_unmeasured(stated):
            is_clear = best.is_distinct and best.fit.agreement > _ENOUGH
            is_clear |= abs(best.task.tilt) > _SLIGHT
            if not (is_clear and self._search.shows_its_sign(best)):
                return own, None
        if not (self._is_short or self._is_clipped):
            return best, rival
        overwhelms = own.is_measured and best.outdoes(own, _CAUTION)
        return (best, rival) if overwhelms and abs(best.task.tilt) > _SLIGHT else (own, None)

    def _is_unmeasured(self, stated: Compare) -> bool:
        """Whether no untilted views face each other, so that any rival wins unopposed."""
        return not stated.tilt and not self._search.tried([stated])[0].is_measured

    def _is_blind_band(self, views: Attempt, roll: float, axis: float | None) -> bool:
        """Whether the chosen rows are too few to show that they hold the sample, at this tilt.

        Tilted rays cross many slices, so a band also shows a sample that lies far from its own.
        """
        sampling, given = self._sampling, self._given
        is_narrow = sampling.height < sampling.width * abs(math.sin(math.radians(given.tilt)))
        if not (given.is_cropped and is_narrow and self._is_cut and abs(given.tilt) >= LEAST_TILT):
            return False
        if not sampling.is_tall:
            return True
        if not given.is_off_middle or views.is_plausible or axis is None:
            return False
        return not self._second.confirms(Where(given.tilt, roll, sampling.binned(axis)))

    def _wrong_step(self, views: Attempt) -> Finding | None:
        if self._given.tilt or views.is_unbeatable:
            return None
        self._look("stretch")
        return Finding("step", seen[0]) if (seen := self._seen["stretch"]) else None

    def _doubted(self, where: Where, stated: Compare) -> Finding | None:
        """What the views hint at without showing it, if a small solve confirms that."""
        [own] = self._search.tried([replace(stated, roll=where.roll)])
        (near, far), second, sampling = self._search.peaks(stated), self._second, self._sampling
        found = own.fit.axis
        moved = abs(found - where.axis) * sampling.factor
        is_hinted = self._given.axis is not None and moved > 2 * sampling.close
        if is_hinted and own.is_above_noise and second.prefers(where._replace(axis=found), where):
            return Finding("axis", sampling.unbinned(found))
        if self._is_cut and self._seen["edges"]:  # a cut ball is fitted sooner under a steeper tilt
            return None
        is_hinted = far.task.rival is None and far.is_above_noise and far.strength > near.strength
        if (
            is_hinted
            and not far.is_broad
            and (finding := second.distant_tilt(where, far.task.tilt))
        ):
            return finding
        if not where.tilt or self._is_clipped:
            return None
        finding = second.nearby_tilt(where, near.task.tilt if own.strength > _SETTLED else None)
        # Over an arc, a steeper tilt fits a wide plate better whatever its true one.
        is_biased = self._is_cut and is_arc(sampling.angles)
        return None if finding and is_biased and abs(finding.value) > abs(where.tilt) else finding

    def _lies_on_its_side(self, stated: Compare) -> bool:
        """Whether the views agree far better about a horizontal axis."""
        if self._is_unmeasured(stated):
            self._look("across")
        if self._is_clipped or self._seen.get("across"):
            return False
        best, _ = self._search.best(stated)
        tilts = dict.fromkeys([stated.tilt, -stated.tilt])
        results = filter(None, self._ask([Sideways(tilt) for tilt in tilts]))
        turned = (Attempt(stated, Fit(*fit), about_assumed) for *fit, about_assumed in results)

        def wins(each: Attempt) -> bool:
            if each.is_distinct and each.outdoes(best, _SIDEWAYS):
                return True
            # So few views seldom single out one axis, but against mere noise they needn't.
            is_alone = each.is_plausible and not best.is_plausible
            return is_alone and each.fit.agreement > _CAUTION * best.fit.agreement

        return any(map(wins, turned))

    def _look(self, *signs: Sign) -> None:
        self._seen |= zip(signs, self._ask([Look(sign) for sign in signs]), strict=True)

    def _compares_ends(self, attempt: Attempt) -> bool:
        """Untilted, only the ends of an arc face each other. They say nothing of the rest."""
        return not attempt.task.tilt and is_arc(self._sampling.angles)

    def _or_the_mean_view(self, views: Attempt, stated: Compare) -> Attempt:
        """Where nothing that moves is clear, the outline of a sample with air around it may be."""
        balance = self._seen["balance"]
        if (
            not balance
            or self._is_short
            or views.fit.agreement > _ENOUGH
            or (stated.tilt and is_arc(self._sampling.angles))
        ):
            return views
        mean_view, _ = self._search.best(replace(stated, mean_view=True))
        fit = mean_view.fit
        is_clearer = fit.axis_error < views.fit.axis_error or not views.fit.shows_axis
        # A single wall is its own mirror image too, but not about the centre of mass.
        axis, error, _ = balance
        allowed = min(self._sampling.close / self._sampling.factor + 2 * error, _NEAR)
        is_near = abs(fit.axis - axis) < allowed
        return mean_view if fit.shows_axis and is_near and is_clearer else views

    def _roll(self, best: Attempt) -> tuple[float, Finding | None]:
        given, sampling, width = self._given.roll, self._sampling, self._sampling.shape[1]
        best = self._search.despite_drift(best, given or 0.0)
        [assumed] = self._search.tried([replace(best.task, roll=given or 0.0)])
        found = best.task.roll
        moved = self._moved(found - assumed.task.roll)
        is_better = best.improves_on(assumed, width) and (best.is_real or best.task.mean_view)
        is_better = is_better and self._search.shows_lean(best, assumed)
        is_better = is_better and not self._search.owes_to_the_air(best, assumed)
        if given is None:
            return round(found, 3) if is_better and moved > 2 * _SAME else 0.0, None
        if is_better and moved > sampling.close and best.overrules(assumed, width):
            return given, Finding("roll", found, best.misfits_against(assumed))
        return given, None

    def _moved(self, roll: float) -> float:
        """The pixels by which a roll lifts the detector's edge."""
        return abs(math.radians(roll)) * self._sampling.width / 2

    def _in_whole_views(self, best: Attempt, roll: float, axis: float | None) -> Attempt | None:
        given, sampling = self._given, self._sampling
        if given.roll is not None or axis is None or not sampling.is_tall:
            return None
        if given.tilt and self._seen["rods"]:  # a roll turns their spectra onto the shared lines
            return None
        if self._search.despite_drift(best, 0.0).task.lift:
            return None
        return self._search.in_whole_views(Where(given.tilt, roll, sampling.binned(axis)))

    def _lean(self) -> Lean | None:
        """Only that of an untilted axis near the edge, of which the spectra show little."""
        if self._given.tilt or not self._is_cut or not self._sampling.is_tall:
            return None
        self._look("lean")
        width = self._sampling.shape[1]
        lean = Lean(*seen) if (seen := self._seen["lean"]) else None
        is_sure = lean and lean.error < _VAGUE_LEAN and not is_central(lean.axis, width)
        return lean if is_sure else None

    def _closer_lean(self, lean: Lean | None, axis: float | None) -> Lean | None:
        """From every pair of views, where a few of them, or the search for the axis, fell short."""
        sampling, width = self._sampling, self._sampling.shape[1]
        if self._given.tilt or not (self._is_cut and sampling.is_tall) or axis is None:
            return None
        column = sampling.binned(axis)
        if (lean and lean.is_precise) or is_central(column, width) or not 0 < column < width - 1:
            return None
        [seen] = self._ask([LeanNear(column)])
        closer = Lean(*seen) if seen else None
        return closer if closer and not (lean and lean.error < closer.error) else None

    def _with_lean(
        self, lean: Lean | None, roll: float, finding: Finding | None
    ) -> tuple[float, Finding | None]:
        """Also takes the lean's axis, unless an upright one is known and applies."""
        if lean and lean.error < _VAGUE_LEAN:
            roll, finding = self._roll_at_the_edge(lean, roll, finding)
            if roll or not self._seen.get("overlap"):
                self._seen["overlap"] = [lean.axis, _LEAN_AXIS]
        return roll, finding

    def _unsettled_roll(self, lean: Lean | None, roll: float) -> Finding | None:
        """Whether the views allow a roll that is far from the one that would be taken."""
        if lean is None or self._given.roll is not None:
            return None
        is_open = abs(lean.roll - roll) + lean.scatter > _OPEN_ROLL
        return Finding("no roll", lean.roll) if is_open else None

    def _roll_at_the_edge(
        self, lean: Lean, roll: float, finding: Finding | None
    ) -> tuple[float, Finding | None]:
        """Corrects what `_roll` gave."""
        given, sampling = self._given.roll, self._sampling
        if not lean.rules_out(given or 0.0):
            is_refuted = lean.rules_out(finding.value if finding else roll)
            return (given or 0.0, None) if is_refuted else (roll, finding)
        axis = sampling.unbinned(lean.axis)
        moved = abs(math.radians(lean.roll - (given or 0.0))) * max(axis, sampling.width - axis)
        if given is None:
            return round(lean.roll, 3) if moved > 2 * _SAME else 0.0, None
        return given, Finding("roll", lean.roll) if moved > sampling.close else None

    def _under(self, roll: float, best: Attempt) -> Attempt:
        """For a sample off the middle row, a roll that is not taken has another axis."""
        [taken] = self._search.tried([replace(best.task, roll=roll)])
        moved = abs(taken.fit.axis - best.fit.axis) * self._sampling.factor
        return taken if moved > self._sampling.close else best

    def _axis(self, best: Attempt) -> tuple[float | None, Finding | None]:
        sampling, given, fit = self._sampling, self._given.axis, best.fit
        misfits = 1 - best.about_assumed, 1 - fit.agreement
        shown = self._shown_axis(best)
        column = shown.axis if shown else fit.axis
        is_plain = not (best.is_textured and abs(column - fit.axis) < _VAGUE)
        if is_plain and self._is_a_rim(column):
            return given, _no_axis(sampling)
        if not shown or shown.axis == fit.axis:
            stated = None if given is None else sampling.binned(given)
            if self._search.refutes_axis(best, stated):
                return given, _no_axis(sampling)
        if not shown:
            is_weak = self._is_clipped or not best.task.tilt  # then a lattice shows in few views
            if given is not None and not is_weak and best.rules_out_its_axis(sampling.shape[1]):
                return given, Finding("axis", sampling.unbinned(fit.axis), misfits)
            return given, _no_axis(sampling)
        found, error = sampling.unbinned(shown.axis), shown.error * sampling.factor
        if given is None:
            if shown.noise > _VAGUE:
                return None, _no_axis(sampling)
            middle = sampling.width / 2
            return round(found, 3) if abs(found - middle) > _SAME else middle, None
        if abs(found - given) <= sampling.close + 4 * error:
            return given, None
        return given, Finding("axis", found, misfits if shown.axis == fit.axis else None)

    def _by_residual(self, axis: float, roll: float) -> float:
        """A closer axis for an arc. Without air on both sides, a floor at zero tells nothing."""
        sampling = self._sampling
        if not is_arc(sampling.angles):
            return axis
        self._look("cut sides")
        if self._seen["cut sides"]:
            return axis
        found = Where(self._given.tilt, roll, sampling.binned(axis))
        return round(sampling.unbinned(self._second.closer_axis(found)), 3)

    def _is_a_rim(self, axis: float) -> bool:
        """An oval's far rim looks the same half a turn later, and in noise passes for the axis."""
        sampling = self._sampling
        if self._given.tilt or is_arc(sampling.angles) or is_central(axis, sampling.shape[1]):
            return False
        self._look("levels")
        return self._is_cut and is_lopsided(np.array(self._seen["levels"]), axis)

    def _shown_axis(self, best: Attempt) -> Estimate | None:
        agreed, width = Estimate(best.fit.axis, best.fit.axis_error), self._sampling.shape[1]
        is_shown = best.fit.shows_axis
        if self._compares_ends(best):
            seam = _SEAM * usual_step(self._sampling.scan_angles) * width
            agreed = Estimate(agreed.axis, math.hypot(agreed.error, seam))
            is_shown &= best.is_distinct  # in one pair of views, a lattice's false axis may lead
            is_shown &= best.task.mean_view or not self._search.whole_ends_differ(best)
        overlap, balance = (
            Estimate(*seen) if (seen := self._seen.get(sign)) else None
            for sign in ("overlap", "balance")
        )
        if self._is_clipped:
            is_shown &= best.is_textured and bool(best.task.tilt) and is_central(agreed.axis, width)
        # The spectra's window fades out most of what views share about an axis near the edge.
        if overlap and not (is_shown and is_central(overlap.axis, width)):
            return overlap
        if is_shown or not balance:
            return agreed if is_shown else None
        is_confirmed = abs(agreed.axis - balance.axis) < 2 * balance.error
        return agreed if is_confirmed and agreed.error < balance.error else balance

    def _faint_tilt(self, where: Where) -> Finding | None:
        if self._is_short or self._is_clipped:
            return None
        tilt, roll, axis = where

        def outline(tilt: float, plate: bool) -> Outline:
            return Outline(tilt, roll, axis, self._slab_rows(tilt), plate)

        better = None
        if not tilt:  # over an arc, an untilted sample may focus better under one sign
            better = None if is_arc(self._sampling.angles) else sharper_tilt(*where, self._ask)
        elif self._seen["end"] and self._given.slab and self._given.nonnegative:
            better = rounder_tilt(tilt, outline, self._ask)
        elif not (self._seen["end"] or self._seen["broad"]):  # outlines focus under wrong tilts
            better = sharper_tilt(*where, self._ask)
        return None if better is None else Finding("tilt", round(better, 1))

    def _thicker(self, where: Where, views: Attempt) -> Finding | None:
        """Whether the sample's structure or its outline passes the given slab.

        No other slab is suggested: one that holds what was seen may still cut a fainter layer.
        """
        given = self._given
        if not (given.slab and given.tilt):
            return None
        rows = self._slab_rows(given.tilt)
        outlines = [Outline(*where, rows, plate) for plate in (False, True)]
        depths = [Depths(*where, rows, part, _DEPTH_PARTS) for part in range(_DEPTH_PARTS)]
        # An outline that the detector cuts comes into focus at false depths.
        is_faint = self._is_cut and not views.is_plausible
        is_cut_outline = self._is_clipped or (is_faint and self._seen["broad"])
        rings, fitted, *parts = self._ask([*outlines, *([] if is_cut_outline else depths)])
        if parts:
            energy = Energy(*np.sum(parts, axis=0).reshape(len(Energy._fields), -1))
            if energy.shows_structure(self._is_cut and views.is_periodic, is_faint):
                return Finding("slab")
        if fitted and given.nonnegative:
            plate = Plate(*fitted)
            if plate.passes_the_slab and plate.beats(*rings):
                return Finding("slab")
        return None

    def _beyond_the_frame(self, where: Where) -> Finding | None:
        """Whether the sharpest structure lies past the given slab and the frame's own depth."""
        given, height = self._given, self._sampling.shape[0]
        if not (self._is_cut and given.tilt):
            return None
        rows = self._slab_rows(given.tilt) if given.slab else (-height / 2, height / 2)
        parts = self._ask(
            [Depths(*where, rows, at, _DEPTH_PARTS, True) for at in range(_DEPTH_PARTS)]
        )
        energy = Energy(*np.sum(parts, axis=0).reshape(len(Energy._fields), -1))
        return Finding("beyond") if energy.peaks_beyond(height) else None

    def _cut_at_a_face(self, where: Where, views: Attempt) -> Finding | None:
        """Whether structure lies just beyond a face, where the focus takes it for blur."""
        if not (self._given.slab and where.tilt) or self._is_clipped:
            return None
        must_fade = is_arc(self._sampling.angles) or not views.is_textured
        [[overhang]] = self._ask([Guards(*where, self._slab_rows(where.tilt), must_fade)])
        return Finding("slab") if overhang > CUT_SHARE else None

    def _slab_rows(self, tilt: float) -> tuple[float, float]:
        """Where the given slab's faces cross the axis, in rows of the copy from the pivot's."""
        assert self._given.slab
        nz, z_offset = self._given.slab
        rows_a_slice = math.cos(math.radians(tilt)) / self._sampling.factor
        low = z_offset - nz // 2 - 0.5
        return low * rows_a_slice, (low + nz) * rows_a_slice


def _by_another_convention(given: float, found: float) -> float | None:
    """The user's own tilt with the other sign or from the beam, or none, if that is what fits."""
    steep = round(90 - abs(given), 6)
    nearest = min([0.0, -given, steep, -steep], key=lambda each: abs(each - found))
    return nearest if nearest != given and abs(nearest - found) < _SAME_TILT else None


def _no_axis(sampling: Sampling) -> Finding:
    return Finding("no axis", sampling.width / 2)
