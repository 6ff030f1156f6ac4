"""What a few projections tell about a scan: whether the sample fits, and the scale of its noise."""

import math
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import ArrayLike

from nearhit.errors import NearhitError
from nearhit.lamino.geometry import (
    Geometry,
    fast_length,
    field_width,
    is_full_turn,
    is_off_centre_arc,
    suits_offset_scan,
)
from nearhit.lamino.operators.spectra import column_shares, misfit_weights
from nearhit.lamino.solver.shades import Shades, measure_shades

DEFAULT_WEIGHTING = 0.5
DEFAULT_TV_WEIGHT = 1.0
SURVEY_FRAMES = 16

_AIR = 0.04  # of the peak: the detector's rim sees only air if it stays below this
_MOST_ATTENUATION = 1e15
_UNEVEN = 1.5
_PLATE, _PLATE_CONTRAST = 0.02, 10  # an attenuation that is no air, unless `_AIR` is this far above
_SWAY = 0.05  # the attenuation that an unsteady beam may feign in a few views
_BOTH_SIDES_SHARE = 0.25  # of the views
_RIM_PARTS, _SIGMAS = 8, 4.5
_LOW = 0.03  # a quantile, with room for air that is a little over zero
_APART = 4  # pixels, whose noise is independent even behind a scintillator
_RIM_LINES = slice(0, 3 * _APART, _APART)
_LEAST_SPREAD, _MOST_SPREAD = 1.6, 20.0
"""Times the noise between neighbours. Less is chance, and more is the sample's texture."""
_LINES = 64  # detector rows of each frame from which the noise and the peak are estimated
_WIDER = 1.25  # the grid of a wide sample, in detector widths
_WIDER_UNTILTED = 2.0  # level rays cross far more of the outside, whose detail needs room
_LEAST_TILT = 8.0  # degrees
_LEAST_NOISE = 0.005  # of the peak: what voxels cannot model counts as noise
_TV_PER_NOISE = 0.4


class Survey(msgspec.Struct, frozen=True):
    """What the `recon` command measures on a few projections, before the nodes read any."""

    grid: int | None
    """The width to solve on if the detector cuts the sample's shadow."""
    noise: float
    """The standard deviation of one pixel's attenuation."""
    peak: float
    """The attenuation through the thickest parts of the sample."""
    cut_at: tuple[str, ...] = ()
    """The detector's edges that cut the shadow: left, right, top or bottom."""
    is_barely_cut: bool = False
    """Whether only one edge of one view cuts it, as noise alone may seem to."""
    small_peak: float = 0.0
    """The brightest pixel, if a small sample in air of exactly zero leaves `peak` at zero."""
    spread: float = 1.0
    """The flats' `noise_spread`. TV follows `noise`, and so is weaker by this much."""
    shades: Shades = Shades()
    """What reuse and rounding must keep their errors under."""
    side_shade: float = 0.0
    """The attenuation at the views' sides over that of the usual column. 0 for air."""

    @property
    def whole_noise(self) -> float:
        """With the part that neighbours share."""
        return self.noise * self.spread

    @property
    def is_wide(self) -> bool:
        """Whether the shadow surely leaves the detector."""
        return bool(self.cut_at) and not self.is_barely_cut

    @property
    def tv_noise(self) -> float:
        """The noise that TV's weight is a multiple of."""
        return math.hypot(self.noise, _LEAST_NOISE * (self.peak or self.small_peak))

    def is_cut_near(self, width: int, axis: float) -> bool:
        """Whether the edge that is nearer to the axis cuts the shadow."""
        return ("left" if 2 * axis < width else "right") in self.cut_at

    def may_fill_far_side(self, angles: ArrayLike, width: int, axis: float) -> bool:
        """In part of a turn, a sample may reach the far edge and never swing past the near one."""
        return is_off_centre_arc(angles, width, axis) and not self.is_cut_near(width, axis)


def views_to_survey(angles: np.ndarray) -> list[int]:
    """Views that are evenly spread over the scan, in time if that spreads their angles too.

    In interlaced or repeated turns it may not: every sixteenth view can face the same way.
    """
    in_time = evenly_in_time(len(angles))
    turned = np.mod(angles, 2 * np.pi)
    ordered = np.sort(turned)
    gaps = np.diff(ordered, append=ordered[0] + 2 * np.pi)
    start, arc = np.roll(ordered, -1)[gaps.argmax()], 2 * np.pi - gaps.max()
    turned = np.mod(turned - start, 2 * np.pi)
    wanted = np.linspace(0, arc, SURVEY_FRAMES + 1)[:-1]
    in_angle = np.unique(np.abs(turned - wanted[:, None]).argmin(axis=1)).tolist()

    def widest_gap(views: list[int]) -> float:
        return float(np.diff(np.sort(turned[views]), prepend=0, append=arc).max())

    return in_time if widest_gap(in_time) <= _UNEVEN * widest_gap(in_angle) else in_angle


def evenly_in_time(views: int) -> list[int]:
    return sorted({views * index // SURVEY_FRAMES for index in range(SURVEY_FRAMES)})


def survey(projections: np.ndarray, tilt: float, spread: float = 1.0, tail: float = 0.0) -> Survey:
    """Look at about SURVEY_FRAMES projections spread over the scan. `tilt` is in degrees.

    `spread` is the flats' `noise_spread`, and `tail` is as in `measure_shades`.
    """
    _check_size(projections)
    peak, noise = _peak_and_noise(projections)
    cuts = _views_cut(projections, bool(tilt), peak, noise)
    grid = wide_grid(projections.shape[2], tilt) if cuts else None
    small_peak = 0.0 if peak else float(np.abs(projections).max())
    is_barely_cut, shades = sum(cuts.values()) == 1, measure_shades(projections, tail)
    side = _side_shade(projections, peak) if {"left", "right"} <= cuts.keys() else 0.0
    return Survey(grid, noise, peak, tuple(cuts), is_barely_cut, small_peak, spread, shades, side)


def _check_size(projections: np.ndarray) -> None:
    """Every later fit squares them, and must not be handed an overflow."""
    if (largest := max(float(projections.max()), -float(projections.min()))) > _MOST_ATTENUATION:
        raise NearhitError(
            f"this scan's attenuations reach {largest:.1g}, which is too large for the solver's "
            "single precision. Scale the frames down, or replace the value that marks bad pixels"
        )


def _side_shade(projections: np.ndarray, peak: float) -> float:
    columns = projections.mean(axis=1, dtype=np.float64)
    columns *= np.sign(columns.sum())
    lighter, darker = np.sort(columns[:, [0, -1]], axis=1).T
    # A sample beside the axis shades one side in most views, and both in some.
    side = float(min(np.median(darker), np.quantile(lighter, 1 - _BOTH_SIDES_SHARE)))
    is_air = side <= min(_AIR * peak, _PLATE) / 2
    return 0.0 if is_air else side / max(float(np.median(columns.mean(axis=0))), side)


def edges_cut(projections: np.ndarray) -> set[str]:
    """Only the `cut_at` of a tilted scan's survey, which takes less memory."""
    return set(_views_cut(projections, True, *_peak_and_noise(projections)))


def _peak_and_noise(projections: np.ndarray) -> tuple[float, float]:
    lines = projections[:, :: max(projections.shape[1] // _LINES, 1)]
    return float(np.quantile(np.abs(lines), 0.99)), _noise_of(np.diff(lines, 2))


def _least_matter(peak: float) -> float:
    """An attenuation that is no air, however dense the rest of the sample is."""
    return max(_PLATE, _AIR * peak / _PLATE_CONTRAST)


def _views_cut(projections: np.ndarray, tilted: bool, peak: float, noise: float) -> dict[str, int]:
    """For each edge that cuts the shadow, in how many views it does."""
    columns = projections.swapaxes(1, 2)
    inwards = {"left": columns, "right": columns[:, ::-1]}
    if tilted:  # untilted, what is above or below the rows casts no shadow on them
        inwards |= {"top": projections, "bottom": projections[:, ::-1]}
    rims = {edge: _Rim.of(lines) for edge, lines in inwards.items()}
    # A scintillator spreads each photon, so that neighbours show only a part of the noise.
    spread = min(max(rim.noise for rim in rims.values()), _MOST_SPREAD * noise)
    spread = spread if spread > _LEAST_SPREAD * noise else noise
    cuts = {edge: rim.views_shaded(peak, spread) for edge, rim in rims.items()}
    if cuts["left"] and cuts["right"]:  # which settles the grid; stored jobs' ids hold these edges
        cuts = {edge: rim.views_shaded(peak, noise) for edge, rim in rims.items()}
    else:
        light = {edge: cuts[edge] or rim.views_crossed(peak, spread) for edge, rim in rims.items()}
        # On both sides it is a shaking beam, or tips whose loss harms less than a fitted margin.
        cuts = cuts if light["left"] and light["right"] else light
        cuts |= {edge: len(projections) for edge, rim in rims.items() if rim.is_plate(peak, spread)}
    return {edge: views for edge, views in cuts.items() if views}


class _Rim(NamedTuple):
    """The detector's outermost line and up to two inside it, each in a few parts."""

    levels: np.ndarray  # their means, as [view, line, part]
    pixels: np.ndarray  # in each part

    @classmethod
    def of(cls, inwards: np.ndarray, which: slice = _RIM_LINES) -> "_Rim":
        lines = inwards[:, which]
        parts = np.array_split(lines, min(_RIM_PARTS, lines.shape[2]), axis=2)
        levels = np.stack([part.mean(axis=2) for part in parts], axis=2)
        return cls(levels, np.array([part.shape[2] for part in parts]))

    def views_shaded(self, peak: float, noise: float) -> int:
        limit = _AIR * peak + _SIGMAS * noise / np.sqrt(self.pixels)
        return int((np.abs(self.levels[:, 0]) > limit).any(axis=1).sum())

    def views_crossed(self, peak: float, noise: float) -> int:
        """By a light part, though a dense pin has set the peak. One line or view doesn't count."""
        limit = max(_SWAY, _least_matter(peak)) + _SIGMAS * noise / np.sqrt(self.pixels)
        views = int((self.levels.min(axis=1) > limit).any(axis=1).sum())
        return views if views > 1 else 0

    def is_plate(self, peak: float, noise: float) -> bool:
        """A light plate is no air, however dense its grains. One bad line or view is no plate."""
        lasting = np.median(self.levels.min(axis=1), axis=0)
        limit = _least_matter(peak) + _SIGMAS * noise / np.sqrt(self.pixels)
        return bool((lasting > limit).any())

    @property
    def noise(self) -> float:
        """That of independent pixels whose means would vary as much, if this is air.

        A sample's shape makes the lines differ too, but only noise also takes them below zero.
        """
        scaled = self.levels * np.sqrt(self.pixels)
        below = -float(np.quantile(scaled[:, 0], _LOW))
        return min(below, _noise_of(np.diff(scaled, 2, axis=1)))


def _noise_of(bends: np.ndarray) -> float:
    """From second differences."""
    return 1.4826 * float(np.median(np.abs(bends))) / math.sqrt(6) if bends.size else 0.0


def choose_grid(
    found: Survey, angles: ArrayLike, tilt: float, width: int, axis: float, direct: bool = False
) -> tuple[int | None, bool]:
    """`make_geometry`'s `grid` and `offset_scan`, for a scan with this axis.

    Well off the middle, a part that is too faint to show may lie beyond the nearer edge's reach, so
    the far side is always solved. A `direct` backprojection needs a filled margin for the views
    whose opposite is missing.
    """
    if found.may_fill_far_side(angles, width, axis):
        return wide_grid(field_width(width, axis, True), tilt) if found.grid else None, False
    if not suits_offset_scan(angles, tilt, width, axis):
        return found.grid, False
    is_cut_elsewhere = len(found.cut_at) > found.is_cut_near(width, axis)
    fits = not is_cut_elsewhere and (not direct or is_full_turn(angles))
    return None if fits else wide_grid(field_width(width, axis, True), tilt), True


def wide_grid(width: int, tilt: float) -> int:
    """The width to solve on for a sample that reaches past a detector of this width."""
    wider = _WIDER if abs(tilt) >= _LEAST_TILT else _WIDER_UNTILTED
    return 16 * fast_length(math.ceil(wider * width / 16))


def tv_threshold(geometry: Geometry, survey: Survey, lipschitz: float, tv_weight: float) -> float:
    """The weight of the TV proximal step, in proportion to the noise in the data term."""
    return tv_weight * _TV_PER_NOISE * survey.tv_noise * noise_gain(geometry) / lipschitz


def noise_gain(geometry: Geometry) -> float:
    """The noise in a voxel of the data term, over that in a pixel."""
    gain = math.sqrt(len(geometry.angles) * np.mean(misfit_weights(geometry) ** 2))
    if geometry.offset_scan:  # a column that counts twice brings twice its noise
        gain *= math.sqrt(np.mean(column_shares(geometry) ** 2))
    return gain
