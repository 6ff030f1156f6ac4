"""Settling, from a few views of phase, which pixels level every view and what sign matter has.

Air gives true densities and the sign. Without air each view is levelled on all its pixels.
"""

import math

import numpy as np

from nearhit.checks.raw_phase import check_unwrapped
from nearhit.errors import NearhitError
from nearhit.questions import Answer, ask
from nearhit.scans.corrections import Corrections, Levelling
from nearhit.scans.exclusions import NO_MASK
from nearhit.scans.frames import in_threads
from nearhit.scans.prepare.phase_frames import unwrapped, without_plane
from nearhit.scans.prepare.pixel_values import spread_over
from nearhit.scans.prepare.repair import noise_of
from nearhit.scans.scan import Scan
from nearhit.scans.source import parse_air
from nearhit.scans.told_pixels import as_blocks

_VIEWS = 47  # a prime, so that no symmetry of the sample hides between them
_CELLS = 48  # along each side of a frame
_LEAST_CELL_SIDE = 2  # pixels
_SIDE_CELLS = 2  # deep, so that a wide sample's own slope shows in them
_LEAST_AIR_SHARE = 0.6  # of the cells at each side
_AIR_OVER_PEAK = 0.02
_AIR_DEVIATIONS = 4.5
_LEAST_PEAK_OVER_AIR = 4
_FITS = 4
_LEAST_AIR_REACH = 0.2  # of the frame, each way
_LEAST_PADDING = 0.001  # of the pixels
_LEAST_CORRELATION = 0.5
_LEAST_ONE_SIDEDNESS = 0.5
_LEVEL_OVER_CONTRAST = 2


def with_levelling(scan: Scan, checks: bool) -> Scan:
    """The scan with what turns its phase into line integrals, in place of any screening."""
    first_row, path = scan.projections.rows.start, scan.source.path
    order = np.argsort(np.mod(scan.angles, 2 * math.pi), kind="stable")
    views = order[spread_over(len(order), _VIEWS)].tolist()
    padding = _padding(scan, views[:: len(views) // 3 or 1], checks)
    cells = _Cells(scan, views, padding | scan.masked_pixels(), checks)
    if checks:
        check_unwrapped(scan, [cells.phase(view) for view in views[:: len(views) // 3 or 1]])
    if (air := _air(scan, cells, checks)) is not None:
        blocks = as_blocks(cells.in_pixels(air), first_row)
        levelling = Levelling(_sign_in_air(scan, cells.levelled(air), checks), checks, air=blocks)
        note = f"levelled each view's phase on the air in {air.mean():.0%} of the frame"
    else:
        levelled = cells.levelled()
        if np.isnan(levelled).all():
            raise NearhitError(f"the frames of {path} hold no phase that is not masked")
        # Under this much more matter the checks see a plate, and no negative density.
        level = _LEVEL_OVER_CONTRAST * np.nanquantile(np.abs(levelled), 0.999)
        sign = _sign_without_air(scan, cells, levelled, checks)
        levelling = Levelling(sign, checks, level=float(f"{level:.2g}"))
        note = "levelled each view's phase on the sample, since no air shows at both sides"
    notes = [f"{note}. Matter's phase is {'positive' if levelling.sign > 0 else 'negative'}"]
    if padding.any():
        notes.append(f"filled the {padding.sum()} pixels a frame that hold 0 or no number")
    dead = as_blocks(padding, first_row)
    return scan.with_corrections(Corrections(notes=tuple(notes), dead=dead, levelling=levelling))


def _padding(scan: Scan, views: list[int], checks: bool) -> np.ndarray:
    """The pixels that hold 0 or no number in all these views."""
    frames = np.concatenate([scan.projections.read(view, view + 1) for view in views])
    is_complex = frames.dtype.kind == "c"
    zeros = (frames == 0) & ~scan.masked_pixels() & (is_complex or scan.source.mask != NO_MASK)
    always = (zeros | ~np.isfinite(frames)).all(axis=0)
    in_regions = zeros[:, 1:, 1:] & zeros[:, :-1, 1:] & zeros[:, 1:, :-1] & ~always[1:, 1:]
    if checks and not is_complex and in_regions.sum() > _LEAST_PADDING * zeros.size:
        ask(
            f"the phase in {scan.source.path} is exactly 0 in parts that change with the view",
            Answer({"mask": NO_MASK}, "if those are air"),
            advice="If they were not measured, set them to NaN",
        )
    return np.asarray(always)


class _Cells:
    """Some views' unwrapped phase and absorption, as means over cells: `[view, row, column]`."""

    def __init__(self, scan: Scan, views: list[int], dead: np.ndarray, checks: bool) -> None:
        self._scan, self._frames, self._dead, self._checks = scan, scan.projections, dead, checks
        self._edges = [
            np.linspace(0, size, min(_CELLS, max(size // _LEAST_CELL_SIDE, 1)) + 1).astype(int)
            for size in dead.shape
        ]
        phases, absorptions, noises = zip(*in_threads(self._measure, views), strict=True)
        self.phases, self.absorptions = np.array(phases), np.array(absorptions)
        self.noise = np.median(noises) / np.sqrt(np.maximum(self._sums(~dead), 1))

    def phase(self, view: int) -> np.ndarray:
        return unwrapped(self._frames.read(view, view + 1)[0], self._dead)

    def _measure(self, view: int) -> tuple[np.ndarray, np.ndarray, float]:
        name = f"projection {self._scan.numbers[view]} of {self._scan.source.path}" * self._checks
        phase = unwrapped(raw := self._frames.read(view, view + 1)[0], self._dead, name)
        with np.errstate(all="ignore"):
            absorption = -np.log(self.means(np.where(np.isnan(phase), np.nan, np.abs(raw))))
        return self.means(phase), absorption, noise_of(phase)

    def _sums(self, frame: np.ndarray) -> np.ndarray:
        rows, columns = (edges[:-1] for edges in self._edges)
        return np.add.reduceat(np.add.reduceat(frame, columns, 1, np.float64), rows)

    def means(self, frame: np.ndarray) -> np.ndarray:
        """NaN for a cell that is partly masked, whose mean is not that of its middle."""
        return np.asarray(self._sums(frame) / np.outer(*map(np.diff, self._edges)))

    def levelled(
        self, air: np.ndarray | None = None, views: np.ndarray | None = None
    ) -> np.ndarray:
        views = self.phases if views is None else views
        weights = np.ones(views.shape[1:]) if air is None else air
        return np.array([without_plane(view, weights) for view in views])

    def in_pixels(self, marks: np.ndarray) -> np.ndarray:
        rows, columns = map(np.diff, self._edges)
        return marks.repeat(rows, 0).repeat(columns, 1)

    def touching(self, marks: np.ndarray) -> np.ndarray:
        return self._sums(marks) > 0


def _air(scan: Scan, cells: _Cells, checks: bool) -> np.ndarray | None:
    """The cells that lie in one plane in every view, with those at both sides or those named."""
    known = np.isfinite(cells.phases).mean(axis=0) > 0.5
    if is_named := scan.source.air is not None:
        seeds = [cells.touching(_named_air(scan)) & known]
    else:
        seeds = [known & (known.cumsum(axis=1) <= _SIDE_CELLS)]
        seeds += [known & (known[:, ::-1].cumsum(axis=1)[:, ::-1] <= _SIDE_CELLS)]
    air = np.any(seeds, axis=0)
    for remaining in reversed(range(_FITS)):
        worst = np.fmax.reduce(np.abs(levelled := cells.levelled(air)), axis=0)
        peak = np.fmax.reduce(worst, axis=None)
        limit = _AIR_OVER_PEAK * peak + _AIR_DEVIATIONS * cells.noise
        if remaining == _FITS - 1 and not is_named and air.any():  # a holder may cross the sides
            limit = np.maximum(limit, np.median(worst[air]))
        air = known & (worst <= limit)
    # The mean view has far less noise, and so shows a smooth sample's slope at the sides.
    lasting = np.abs(np.nansum(levelled, axis=0)) / len(levelled)
    air &= lasting <= _AIR_OVER_PEAK * peak + _AIR_DEVIATIONS * cells.noise / len(levelled) ** 0.5
    is_air = all(seed.any() and air[seed].mean() >= _LEAST_AIR_SHARE for seed in seeds)
    is_air = is_air and peak > _LEAST_PEAK_OVER_AIR * np.median(limit[air])
    is_air = is_air and all(
        np.ptp(places) + 1 >= _LEAST_AIR_REACH * size
        for places, size in zip(np.nonzero(air), air.shape, strict=True)
    )
    if is_named and not is_air:
        if seeds[0].any() and not checks:
            return np.asarray(seeds[0])
        raise NearhitError(
            f"--air {scan.source.air} can't level the phase of {scan.source.path}. It must be air "
            f"in every view, and air must reach over {_LEAST_AIR_REACH:.0%} of the frame each way. "
            "Leave it out for relative densities, or pass --no-checks to level on it as it is"
        )
    return _without_rim(air, known) if is_air else None


def _named_air(scan: Scan) -> np.ndarray:
    columns, rows = parse_air(scan.source.air or "")
    marks = np.zeros(scan.projections.frame_shape, bool)
    marks[np.isin(scan.projections.rows, rows or scan.projections.rows), columns] = True
    return marks


def _without_rim(air: np.ndarray, known: np.ndarray) -> np.ndarray:
    """Less the cells beside the sample, which it may touch in other views, if that leaves most."""
    sample = np.pad(known & ~air, 1)
    inner = air & ~(sample[:-2, 1:-1] | sample[2:, 1:-1] | sample[1:-1, :-2] | sample[1:-1, 2:])
    return inner if 2 * inner.sum() >= air.sum() else air


def _told_sign(scan: Scan) -> int:
    return {"positive": 1, "negative": -1, None: 0}[scan.source.phase_sign]


def _sign_in_air(scan: Scan, levelled: np.ndarray, checks: bool) -> int:
    """Matter is denser than air."""
    balance = np.nansum(levelled**3) / np.nansum(np.abs(levelled) ** 3)
    seen, told = (1 if balance > 0 else -1), _told_sign(scan)
    if checks and abs(balance) < _LEAST_ONE_SIDEDNESS and not told:
        _ask_for_the_sign(scan, "lies on both sides of the air's")
    elif checks and abs(balance) >= _LEAST_ONE_SIDEDNESS and told == -seen:
        ask(
            f"under --phase-sign {scan.source.phase_sign}, the sample of {scan.source.path} is "
            "lighter than the air around it",
            Answer({"phase_sign": "positive" if seen > 0 else "negative"}, "if that is air"),
            Answer({"no_checks": True, "allow_negative": True}, "if it is a denser medium"),
        )
    return told or seen


def _sign_without_air(scan: Scan, cells: _Cells, levelled: np.ndarray, checks: bool) -> int:
    """Matter also absorbs, which a complex wave shows. Phase alone can't tell grains from pores."""
    if told := _told_sign(scan):
        return told
    if scan.source.normalised == "complex":
        absorbed = cells.levelled(views=cells.absorptions)
        with np.errstate(all="ignore"):
            norms = np.sqrt(np.nansum(levelled**2) * np.nansum(absorbed**2))
            correlation = np.nansum(levelled * absorbed) / norms
        if abs(correlation) > _LEAST_CORRELATION:
            return 1 if correlation > 0 else -1
    if checks:
        why = "has no air beside it, and so doesn't tell grains from pores"
        _ask_for_the_sign(scan, why, "--air names air at one side, and --mask none takes 0 as air")
    return -1


def _ask_for_the_sign(scan: Scan, why: str, advice: str = "") -> None:
    ask(
        f"the sample's phase in {scan.source.path} {why}",
        Answer({"phase_sign": "negative"}, "if matter lowers it, as in most ptychography programs"),
        Answer({"phase_sign": "positive"}, "if matter raises it"),
        advice=advice,
    )
