"""The scan's geometry, and the grid and padded detector on which it is solved.

With tilt `a`, rotation angle `t` and rotation axis `c`, voxel `(iz, iy, ix)` lands on

    X = ix - n//2        Y = (n - 1 - iy) - n//2        Z = iz - nz//2 + z_offset
    col = c    + X cos t + Y sin t
    row = H//2 + (Y cos t - X sin t) sin a + Z cos a

The solver sees a *padded detector*, centred on the volume and just large enough for its shadow. It
may be smaller than the real one: pixels that the volume cannot reach are left out. The model is
periodic, and what lies beyond one period is folded back, in the data and in the projector alike.

In an *offset scan* the axis is off the detector's middle, so each view lacks one side of the sample
and a full turn holds it all. The grid then reaches as far from the axis as the far edge does.
"""

import math

import msgspec
import numpy as np
from numpy.typing import ArrayLike

from nearhit.errors import NearhitError
from nearhit.lamino.native.fft import Fft, fast_length

_UNFOLDED = 0.85  # of a sample's diameter; less begins to cost image quality
_MOST_TILT = 85
_MOST_SLICES = 1 << 16
_NEAR_EDGE = 0.3  # of the detector's width: with the axis this near an edge, the output widens
_OFF_CENTRE, _OFF_CENTRE_PIXELS = 0.03, 2  # nearer the middle, a coarse fill is as sharp and faster
_OFF_CENTRE_TILTED = 0.08  # up to here, filling again from a rough solve is sharp and faster
_REFILLED = 0.015  # nearer the middle, the coarse fill alone does
_WIDEST_GAP = math.radians(10)  # in a full turn, or three even steps if that is more
_WIDEST_OFFSET_GAP = math.radians(125)  # an offset scan may have lost a third of its frames
# With the axis near an edge, a wider gap gives about 1.3 times the error of the whole turn.
_HARMLESS_GAP, _HARMLESS_GAP_TILTED = math.radians(65), math.radians(80)
_HELPFUL_TILT = 8  # degrees


class Geometry(msgspec.Struct, frozen=True):
    """Everything that defines the operator. Build one with `make_geometry`."""

    angles: tuple[float, ...]
    """Rotation angles in radians, in any order."""
    tilt: float
    """Radians away from plain tomography."""
    height: int
    width: int
    axis: float
    """The detector column of the rotation axis."""
    n: int
    """The solved grid's size in y and in x; even."""
    nz: int
    padded_height: int
    padded_width: int
    period: float
    """The model's projections repeat after this many rows, which sets the number of planes."""
    weighting: float = 0.0
    """The misfit is weighted by the ramp filter to this power; 0 is plain least squares."""
    wide: bool = False
    """Whether the sample reaches past the detector, so that the margin must be filled."""
    z_offset: int = 0
    """How many slices the slab's centre lies from the one that the detector's middle row sees."""
    roll: float = 0.0
    """Radians by which the axis leans in the detector's plane. Frames are turned upright first."""
    offset_scan: bool = False
    """Whether the misfit leaves out the side of the axis that the detector does not cover."""
    blur: float = 0.0
    """The standard deviation, in pixels, of the Gaussian by which the detector blurs each view."""
    far_side: bool = False
    """Whether the output of part of a turn reaches as far from the axis as the far edge does."""
    is_part: bool = False
    """Whether the slab is cut out of the whole depth, which the coarse fills then model."""
    rim: int = 0
    """The slices at each end of the slab that only keep the blur from joining the two ends."""
    outline: tuple[float, ...] = ()
    """A wide sample's diameter, or its two sides, if the user has given them."""

    @property
    def planes(self) -> int:
        """How many detector-row frequencies a real volume needs."""
        return int(self.period / 2) + 1

    @property
    def is_repacked(self) -> bool:
        """Whether a solve convolves fewer planes than that: see `operators/repacking.py`."""
        is_fewer = self._repacked_period // 2 + 1 < self.planes
        return bool(self.tilt) and not self.offset_scan and is_fewer

    @property
    def convolved_planes(self) -> int:
        """How many planes an iteration has."""
        return self._repacked_period // 2 + 1 if self.is_repacked else self.planes

    @property
    def convolved_period(self) -> float:
        """The slices after which those planes repeat."""
        return self._repacked_period if self.is_repacked else self.period / math.cos(self.tilt)

    @property
    def _repacked_period(self) -> int:
        return Fft.next_length(2 * self.nz - 1)

    @property
    def crop(self) -> slice:
        """The range of y, and of x, that is output."""
        if not (self.wide or self.offset_scan):
            return slice(0, self.n)
        to_far_edge = self.far_side or (self.offset_scan and _is_near_edge(self.width, self.axis))
        size = min(self.n, field_width(self.width, self.axis, to_far_edge))
        return slice((self.n - size) // 2, (self.n + size) // 2)

    @property
    def refilled(self) -> bool:
        """Whether the columns beside the detector are filled again from a rough solve."""
        off_centre = _turns_off_centre(self.angles, self.width, self.axis, _REFILLED)
        return self.wide and not self.offset_scan and off_centre

    @property
    def centre_row(self) -> float:
        """The detector row on which the slab's centre falls."""
        return self.height // 2 + self.z_offset * math.cos(self.tilt)

    @property
    def row_offset(self) -> int:
        """The padded detector's row on which the real row 0 lies; negative if it is left out."""
        return self.padded_height // 2 - round(self.centre_row)

    @property
    def column_offset(self) -> int:
        """The padded detector's column on which the real column 0 lies; may be negative."""
        return self.padded_width // 2 - round(self.axis)


def default_slices(height: int, tilt_degrees: float) -> int:
    """The depth that the detector's rows see on the axis. Untilted, row r is slice r."""
    if not tilt_degrees:
        return height
    return 2 * math.ceil(height / math.cos(math.radians(tilt_degrees)) / 2)


def field_width(width: int, axis: float, offset_scan: bool) -> int:
    """The size in y and in x of what the detector measures."""
    return 2 * round(max(axis, width - 1 - axis)) if offset_scan else width - width % 2


def suits_offset_scan(angles: ArrayLike, tilt: float, width: int, axis: float) -> bool:
    """Whether the axis is well off the detector's middle, and the angles make most of a turn."""
    share = _OFF_CENTRE_TILTED if tilt else _OFF_CENTRE
    return _turns_off_centre(angles, width, axis, share, _WIDEST_OFFSET_GAP)


def is_off_centre_arc(angles: ArrayLike, width: int, axis: float) -> bool:
    return bool(abs(axis - (width - 1) / 2) > _OFF_CENTRE_PIXELS and not is_full_turn(angles))


def missing_arc(angles: ArrayLike, tilt_degrees: float, width: int, axis: float) -> float | None:
    """The degrees that a turn lacks, if that spoils what lies beyond the detector's nearer edge."""
    most = _HARMLESS_GAP_TILTED if abs(tilt_degrees) >= _HELPFUL_TILT else _HARMLESS_GAP
    if _is_near_edge(width, axis) and not is_full_turn(angles, most):
        return math.degrees(_widest_gap(angles))
    return None


def _is_near_edge(width: int, axis: float) -> bool:
    return min(axis, width - 1 - axis) < _NEAR_EDGE * (width - 1)


def _widest_gap(angles: ArrayLike) -> float:
    turn = np.sort(np.mod(angles, 2 * np.pi))
    return float(np.diff(turn, append=turn[0] + 2 * np.pi).max())


def is_full_turn(angles: ArrayLike, widest: float = _WIDEST_GAP) -> bool:
    return _widest_gap(angles) <= max(widest, min(3 * 2 * np.pi / np.size(angles), np.pi / 2))


def _turns_off_centre(
    angles: ArrayLike, width: int, axis: float, share: float, widest: float = _WIDEST_GAP
) -> bool:
    full = is_full_turn(angles, widest)
    return bool(full and abs(axis - (width - 1) / 2) > max(share * width, _OFF_CENTRE_PIXELS))


def make_geometry(
    angles: ArrayLike,
    tilt_degrees: float,
    height: int,
    width: int,
    axis: float | None = None,
    slices: int | None = None,
    weighting: float = 0.0,
    grid: int | None = None,
    z_offset: int = 0,
    roll_degrees: float = 0.0,
    offset_scan: bool = False,
    unfolded: bool = False,
    far_side: bool = False,
    blur: float = 0.0,
) -> Geometry:
    """Choose the grid and the padded detector for a scan whose `angles` are in radians.

    `grid` is the size in y and x to solve on when the sample reaches past the detector. Without it
    the sample is taken to lie in the cylinder that the detector's width sweeps, or with `far_side`
    in the one that its far edge does. With `unfolded`, one period holds the whole padded detector.
    """
    angles = np.asarray(angles, np.float64)
    axis = width / 2 if axis is None else float(axis)
    if angles.ndim != 1 or not angles.size or not np.isfinite(angles).all():
        raise NearhitError("The rotation angles must be a list of one or more finite numbers.")
    if not abs(tilt_degrees) <= _MOST_TILT:
        raise NearhitError(
            f"The lamino angle must lie between -{_MOST_TILT} and {_MOST_TILT} degrees, "
            f"not {tilt_degrees:g}. It is measured from plain tomography, which is 0."
        )
    if height < 1 or width < 2:
        raise NearhitError(f"A detector of {height} rows by {width} columns is too small.")
    if not 0 <= axis <= width:
        raise NearhitError(f"The rotation axis, {axis:g}, is outside the {width} detector columns.")
    if slices is not None and slices < 1:
        raise NearhitError(f"The volume needs at least one slice, not {slices}.")
    if not 0 <= weighting <= 1:
        raise NearhitError(f"The weighting must lie between 0 and 1, not {weighting:g}.")

    tilt = math.radians(tilt_degrees)
    nz = default_slices(height, tilt_degrees) if slices is None else slices
    if nz > _MOST_SLICES:
        raise NearhitError(
            f"The volume would have {nz} slices, and at most {_MOST_SLICES} are allowed. "
            "Pass a smaller --slices."
        )
    n = field_width(width, axis, offset_scan or far_side)
    if grid is not None:
        n = max(n, grid + grid % 2)
    diameter = n if grid is None else n * math.sqrt(2)
    shadow = diameter * abs(math.sin(tilt)) + nz * math.cos(tilt)
    if abs(z_offset) * math.cos(tilt) >= (height + shadow) / 2:
        raise NearhitError(f"The detector sees nothing of a slab {z_offset} slices off its centre.")
    # One period holds the inscribed cylinder's shadow, rounded up to an FFT's length in slices. If
    # the sample fits, the shadow's faint tips may overlap.
    across = n * abs(math.tan(tilt)) * (_UNFOLDED if grid is None else 1)
    if unfolded:
        across = diameter * abs(math.tan(tilt)) + 2
    period = Fft.next_length(math.ceil(nz + across)) * math.cos(tilt) if tilt else nz
    return Geometry(
        angles=tuple(angles.tolist()),
        tilt=tilt,
        height=int(height),
        width=int(width),
        axis=axis,
        n=int(n),
        nz=int(nz),
        padded_height=math.ceil(shadow),
        padded_width=fast_length(math.ceil(diameter) + 1, (2, 3, 5, 7, 11)),
        period=float(period),
        weighting=float(weighting),
        wide=grid is not None,
        z_offset=int(z_offset),
        roll=math.radians(roll_degrees),
        offset_scan=offset_scan,
        blur=float(blur),
        far_side=far_side,
    )
