"""What the stop for a missing thickness adds: the slices that hold structure, and a chart."""

import math
import os
from concurrent.futures import Executor, ThreadPoolExecutor

import numpy as np

from nearhit.checks.geometry.depth_profile import DepthProfile, depth_profiles
from nearhit.checks.geometry.examine import Given, Verdict, examine
from nearhit.checks.geometry.examiner import Examiner
from nearhit.checks.geometry.sampling import Sampling, binned_by, is_arc
from nearhit.checks.geometry.solved_faces import widened
from nearhit.lamino.geometry import default_slices
from nearhit.parallel import parallel_map, threads_of
from nearhit.recon.command.rough_volume import rough_volume
from nearhit.recon.job.slab_rows import rows_as_binned
from nearhit.recon.job.spec import JobSpec
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.scan import Scan
from nearhit.scans.slab import choose_slab

_MOST_VIEWS, _MOST_THREADS = 512, 8
_THIN = 32  # rows of the copy: a thinner sample's faces are looked at more closely
_SOLVED = 128  # the most rows and columns that are solved
_CENTRED = 0.03  # of the thickness
_CHART = 6, 64  # lines and columns
_BY_EYE = "--reconstruction-type fbp shows in which slices the structure lies"


def slab_hint(scan: Scan, spec: JobSpec) -> str:
    """Advice for a tilted scan. It is found in this process, from a small copy."""
    sampling, asked = Sampling(scan.angles, scan.height, scan.width), spec.request
    if not (sampling.is_enough and sampling.is_tall):
        return _BY_EYE
    with ThreadPoolExecutor(min(len(os.sched_getaffinity(0)), _MOST_THREADS)) as pool:
        depths = _Depths(scan, sampling, asked.tilt, pool)
        given = Given(
            asked.tilt, asked.axis, asked.roll, None, False, spec.cropped, spec.off_middle
        )
        verdict = depths.examine(given)
        if verdict.finding and not asked.aligns:
            return f"{_BY_EYE}. But first: {verdict.finding.message(asked.column)}"
        shows_rim = not (spec.survey.is_wide or is_arc(scan.angles))
        profiles = depths.profiles(verdict, sampling.factor, 0, shows_rim)
        if not (faces := _outermost(profiles)):
            return _BY_EYE
        faces = depths.widen(verdict, depths.refine(verdict, faces))
    depth, cos = default_slices(scan.height, asked.tilt), math.cos(math.radians(asked.tilt))
    low, high = (face / cos + depth // 2 + 0.5 for face in faces)
    start, end, options = _as_options(scan, asked.tilt, low, high)
    unbinned = (profiles[0].rows - np.mean(faces)) / cos * scan.source.bin_factor + (
        start + end
    ) / 2
    return (
        f"The structure probably lies in unbinned slices {start} to {end - 1}: for those, pass "
        f"{options}. Add any plain or very faint layer that you know of, which this can't show\n\n"
        + _chart(profiles, unbinned, start, end)
    )


class _Depths:
    """Profiles of a scan at any binning. Their depths are in the scan's rows, from its middle."""

    def __init__(self, scan: Scan, sampling: Sampling, tilt: float, pool: Executor) -> None:
        self._scan, self._sampling, self._tilt, self._pool = scan, sampling, tilt, pool
        self._preparer = Preparer(scan.source, scan.references())
        stride = math.ceil(len(scan.angles) / _MOST_VIEWS)  # uneven gaps would add ghosts
        self._views = np.sort(np.argsort(scan.angles % (2 * np.pi), kind="stable")[::stride])

    def examine(self, given: Given) -> Verdict:
        sampling = self._sampling
        copy = self._read(sampling.views, sampling.factor, sampling.shape)
        return examine(sampling, given, Examiner(sampling, copy, self._pool).do)

    def profiles(
        self, found: Verdict, factor: int, middle: float, shows_rim: bool = False
    ) -> list[DepthProfile]:
        """Of as much of the frames as the copy holds, around the axis at the depth `middle`."""
        if found.axis is None:
            return []
        views, pivot = self._around(found, factor, middle, self._sampling.shape)
        angles = self._scan.angles[self._views]
        where = math.radians(self._tilt), math.radians(found.roll), pivot
        return [
            each._replace(rows=middle + factor * each.rows, blur=factor * each.blur)
            for each in depth_profiles(views, angles, where, shows_rim, self._pool)
        ]

    def refine(self, found: Verdict, faces: tuple[float, float]) -> tuple[float, float]:
        """The middle of the frames may lack a layer, so a face moves in only within its blur."""
        coarse = self._sampling.factor
        factor = max(int((faces[1] - faces[0]) / _THIN), 1)
        closer = self.profiles(found, factor, sum(faces) / 2) if factor < coarse else []
        low, high = _outermost(closer) or faces
        return (
            low if low < faces[0] + 2 * coarse else faces[0],
            high if high > faces[1] - 2 * coarse else faces[1],
        )

    def widen(self, found: Verdict, faces: tuple[float, float]) -> tuple[float, float]:
        """By what a solve shows around the axis. TV removes the blur that hides a faint layer."""
        assert found.axis is not None
        scan, middle, thickness = self._scan, sum(faces) / 2, faces[1] - faces[0]
        factor = max(int(thickness / _THIN), 1)
        seen = int(2 * min(found.axis, scan.width - found.axis))
        shape = min(scan.height // factor, _SOLVED), min(seen // factor, _SOLVED)
        if min(shape) < _THIN:
            return faces
        views, pivot = self._around(found, factor, middle, shape)
        below = pivot.imag - shape[0] // 2
        axis = pivot.real + below * math.tan(math.radians(found.roll))
        if not 0 < axis < shape[1]:  # it leans out of the frame at this depth
            return faces
        angles, cores = scan.angles[self._views], threads_of(self._pool)
        volume = rough_volume(views, angles, self._tilt, axis, found.roll, cores)
        rows = (np.arange(len(volume)) - len(volume) // 2) * math.cos(math.radians(self._tilt))
        return widened(faces, volume, middle + factor * (rows - below))

    def _around(
        self, found: Verdict, factor: int, middle: float, shape: tuple[int, int]
    ) -> tuple[np.ndarray, complex]:
        """Binned views of this `shape`, and the column + i row in them of the axis at `middle`."""
        assert found.axis is not None
        scan, roll = self._scan, math.radians(found.roll)
        pivot = complex(found.axis, scan.height // 2) + 1j * middle * np.exp(1j * roll)
        rows, columns = (factor * count for count in shape)
        top = int(np.clip(pivot.imag - rows / 2, 0, scan.height - rows))
        left = int(np.clip(pivot.real - columns / 2, 0, scan.width - columns))
        pivot = (pivot - complex(left, top) + 0.5 + 0.5j) / factor - 0.5 - 0.5j
        return self._read(self._views, factor, shape, top, left), pivot

    def _read(
        self, views: np.ndarray, factor: int, shape: tuple[int, int], top: int = 0, left: int = 0
    ) -> np.ndarray:
        rows, columns = (factor * count for count in shape)
        copy = np.empty((len(views), *shape), np.float32)

        def shrink(at: int) -> None:
            frame = self._preparer.view(self._scan, int(views[at]))
            copy[at] = binned_by(frame[top : top + rows, left : left + columns], factor)

        parallel_map(shrink, range(len(views)), self._pool)
        return copy


def _outermost(profiles: list[DepthProfile]) -> tuple[float, float] | None:
    faces = [face for profile in profiles for face in profile.faces() or ()]
    return (min(faces), max(faces)) if faces else None


def _as_options(scan: Scan, tilt: float, low: float, high: float) -> tuple[int, int, str]:
    """The unbinned range between these faces in the binned volume, and the options to solve it."""
    factor, depth = scan.source.bin_factor, default_slices(scan.height, tilt)
    middle = depth // 2 * factor
    shift = rows_as_binned(scan, tilt, middle, middle + factor)[0] - middle
    count = max(round(high - low), 1)
    centred = depth // 2 - count // 2
    first = centred if abs(low - centred) < 0.5 + _CENTRED * count else round(low)
    start = max(first * factor - shift, 0)
    end = min(start + count * factor, depth * factor)
    if first == centred:
        return start, end, f"--slices {count}"
    count, _ = choose_slab(depth, factor, None, *rows_as_binned(scan, tilt, start, end))
    return start, end, f"--slices {count} --lamino-start-row {start} --lamino-end-row {end}"


def _chart(profiles: list[DepthProfile], slices: np.ndarray, start: int, end: int) -> str:
    """How clearly each of the `slices` holds structure, on a logarithmic scale."""
    lines, columns = _CHART
    places = np.linspace(slices[0], slices[-1], 4 * columns).reshape(columns, 4)
    clearest = np.max([profile.energy / profile.least for profile in profiles], axis=0)
    energy = np.interp(places, slices, clearest).max(axis=1)
    levels = np.geomspace(1, clearest.max(), lines, endpoint=False)[::-1]
    bars = ["|" + "".join(np.where(energy > level, "#", " ")).rstrip() for level in levels]
    held = (places[:, -1] >= start) & (places[:, 0] <= end)
    first, last = (str(max(round(place), 0)) for place in slices[[0, -1]])
    return "\n  ".join([
        "  Fine structure in each slice, on a logarithmic scale:",
        *bars,
        "+" + "".join(np.where(held, "=", "-")),
        f" {first}{f'= is {start} to {end - 1}':^{columns - len(first + last)}}{last}",
    ])  # fmt: skip
