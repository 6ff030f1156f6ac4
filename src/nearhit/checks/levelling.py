"""Settling which pixels level every view of phase, and what sign matter has.

Air gives true densities. Without air each view is levelled on all its pixels.
"""

import numpy as np

from nearhit.checks.phase_air import find_air, has_hollows
from nearhit.checks.phase_views import Sample, levelled, sample_views
from nearhit.errors import NearhitError
from nearhit.questions import Answer, ask
from nearhit.scans.corrections import Corrections, Levelling
from nearhit.scans.scan import Scan
from nearhit.scans.told_pixels import as_blocks

_SIGNS = {"positive": 1, "negative": -1, None: 0}
_LEAST_CORRELATION = 0.5
_LEAST_ONE_SIDEDNESS = 0.5
_LEVEL_OVER_CONTRAST = 2


def with_levelling(scan: Scan, checks: bool) -> Scan:
    """The scan with what turns its phase into line integrals, in place of any screening."""
    first_row, sample = scan.projections.rows.start, sample_views(scan, checks)
    if np.isnan(views := levelled(sample.phases[:, 1])).all():
        raise NearhitError(f"the frames of {scan.source.path} hold no phase that is not masked")
    sign = _SIGNS[scan.source.phase_sign] or _sign_of_absorption(scan, sample, views)
    why = "no air shows at both sides (--air names any)"
    if (air := find_air(scan, sample, checks)) is not None:
        against_air = levelled(sample.phases[:, 1], air)
        sign = _sign_beside_air(scan, against_air, sign, checks)
        if scan.source.air is None and has_hollows(sample, sign * against_air, air):
            air, why = None, "parts of it are lighter than the medium at its sides"
    elif checks and not sign:
        advice = (
            "--air names any air that was missed, and --mask none takes parts without noise as air"
        )
        _ask_for_the_sign(
            scan, "has no air beside it, and so doesn't tell grains from pores", advice
        )
    if air is not None:
        levelling = Levelling(sign, checks, air=as_blocks(sample.grid.in_pixels(air), first_row))
        note = f"levelled each view's phase on the air in {air.mean():.0%} of the frame"
    else:
        # Under this much more matter the checks see a plate, and no negative density.
        level = _LEVEL_OVER_CONTRAST * np.nanquantile(np.abs(views), 0.999)
        levelling = Levelling(sign or -1, checks, level=float(f"{level:.2g}"))
        note = f"levelled each view's phase on the sample, since {why}"
    notes = [f"{note}. Matter's phase is {'positive' if levelling.sign > 0 else 'negative'}"]
    if count := sample.padding.sum():
        notes.append(f"filled the {count} pixels a frame that hold no number or no noise")
    dead = as_blocks(sample.padding, first_row)
    return scan.with_corrections(Corrections(notes=tuple(notes), dead=dead, levelling=levelling))


def _sign_of_absorption(scan: Scan, sample: Sample, views: np.ndarray) -> int:
    """Matter also absorbs, which a complex wave may show. Otherwise 0."""
    if scan.source.normalised != "complex":
        return 0
    with np.errstate(all="ignore"):
        absorbed = levelled(sample.absorptions)
        norms = np.sqrt(np.nansum(views**2) * np.nansum(absorbed**2))
        correlation = np.nansum(views * absorbed) / norms
    return int(np.sign(correlation)) if abs(correlation) > _LEAST_CORRELATION else 0


def _sign_beside_air(scan: Scan, views: np.ndarray, known: int, checks: bool) -> int:
    """The `known` sign, or else the one by which the sample is denser than what lies beside it.

    Pores in an even medium cast the same views as matter in air does under the other sign. So the
    rarer sign is believed only if the air was named.
    """
    balance = np.nansum(views**3) / np.nansum(np.abs(views) ** 3)
    seen, is_clear = (1 if balance > 0 else -1), abs(balance) >= _LEAST_ONE_SIDEDNESS
    told, is_named = scan.source.phase_sign, scan.source.air is not None
    if checks and not known and not is_clear:
        _ask_for_the_sign(scan, "lies on both sides of that beside it")
    elif checks and not known and seen > 0 and not is_named:
        advice = "If it is negative, the sample has pores in a medium, and relative densities"
        _ask_for_the_sign(scan, "is higher than that beside it", advice)
    elif checks and not told and is_clear and known > 0 > seen and not is_named:
        _ask_for_the_sign(scan, "is lower than that beside it, although it absorbs less")
    elif checks and told and is_clear and known == -seen:
        ask(
            f"under --phase-sign {told}, the sample of {scan.source.path} is lighter than the air "
            "around it",
            Answer({"phase_sign": "positive" if seen > 0 else "negative"}, "if that is air"),
            Answer({"no_checks": True}, "if it is a denser medium"),
        )
    return seen if is_named and is_clear and not told else known or seen


def _ask_for_the_sign(scan: Scan, why: str, advice: str = "") -> None:
    ask(
        f"the sample's phase in {scan.source.path} {why}",
        Answer({"phase_sign": "negative"}, "if matter lowers it, as in most ptychography programs"),
        Answer({"phase_sign": "positive"}, "if matter raises it"),
        advice=advice,
    )
