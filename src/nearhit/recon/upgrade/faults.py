"""The faults of earlier releases that a job's stored fields show.

To add one, write a row in `FAULTS`. Its test may read only the stored job, never the scan, and must
not call code that later releases will change. It may hold for some sound jobs too. A fault of
screening needs no row, since `rescreening.py` finds it.
"""

import math
from collections.abc import Callable
from enum import Enum, auto
from typing import NamedTuple

import numpy as np

from nearhit.recon.job.spec import JobSpec
from nearhit.recon.upgrade.stored import StoredJob, release_of


class Remedy(Enum):
    ITERATE_AGAIN = auto()
    """The data term is sound, but the saved iterations are not. They are done again, exactly."""
    START_AGAIN = auto()
    """The same, but that takes the `--initial` volume, which only a `recon` command has."""
    DOUBT = auto()
    """The data term or the geometry is at fault, so the volume is written as doubtful."""
    TELL = auto()
    """The volume is a known approximation."""


class Fault(NamedTuple):
    last_release: tuple[int, int]
    """The last major and minor version whose jobs can have it."""
    remedy: Remedy
    what: str
    """For the user. It follows "nearhit 0.4.0 began this job, and"."""
    shows: Callable[[StoredJob], object]


_NEARLY_LEVEL = math.radians(5)
_BLUR_REACH = 4  # sigmas
_STARVED_NOISE = 0.3
"""Of an unbinned pixel's attenuation. At the ten photons that give it, some pixels get none."""
_MATERIAL_BIAS = 0.01
"""Of the attenuation through the thickest parts, which is several times the mean."""
_FULL_TURN_GAP = math.radians(10)
_HALF_TURN_GAP = math.radians(170)


def _widest_gap(job: StoredJob) -> float:
    turn = np.sort(np.mod(job.geometry.angles, 2 * np.pi))
    return float(np.diff(turn, append=turn[0] + 2 * np.pi).max())


def _is_full_turn(job: StoredJob) -> bool:
    return _widest_gap(job) <= max(_FULL_TURN_GAP, 3 * 2 * np.pi / len(job.geometry.angles))


def _is_wide(job: StoredJob) -> bool:
    return bool(job.field("survey.cut_at")) and not job.field("survey.is_barely_cut")


def _has_no_tv(job: StoredJob) -> bool:
    measures = (job.field(f"survey.{name}") for name in ("noise", "peak", "small_peak"))
    return any(job.spec.problem.tv_weights) and not any(measures)


def _found_its_axis_on_an_arc(job: StoredJob) -> bool:
    return job.spec.request.axis is None and not _is_full_turn(job)


def _binned_starved_pixels(job: StoredJob) -> bool:
    factor = 2 ** (job.field("source.binning") or 0)
    has_counts = job.field("source.normalised") != "attenuation"
    return factor > 1 and has_counts and factor * job.field("survey.noise") > _STARVED_NOISE


def _has_a_biased_logarithm(job: StoredJob) -> bool:
    """The bias is half the attenuation's variance."""
    bias, peak = job.field("survey.noise") ** 2 / 2, job.field("survey.peak")
    return not job.field("source.normalised") and bias > _MATERIAL_BIAS * peak


def _shifted_chosen_rows(job: StoredJob) -> bool:
    return bool(job.field("cropped")) and any(down for _, down in job.prepared.shifts)


def _aligned_without_a_guide(job: StoredJob) -> bool:
    is_level = abs(job.geometry.tilt) < _NEARLY_LEVEL
    return job.spec.request.aligns and (is_level or job.spec.request.axis is None)


def _blurred_across_its_ends(job: StoredJob) -> bool:
    g = job.geometry
    return not g.rim and g.width * abs(math.tan(g.tilt)) / 2 < _BLUR_REACH * g.blur


def _backprojects_part_of_a_tilted_turn(job: StoredJob) -> bool:
    is_tilted_fbp = job.spec.problem.direct and bool(job.geometry.tilt)
    return is_tilted_fbp and not _is_full_turn(job) and _widest_gap(job) < _HALF_TURN_GAP


def _refilled_under_its_first_weight(job: StoredJob) -> bool:
    first, *later = job.spec.problem.tv_weights
    is_refilled = job.geometry.refilled or job.geometry.roll or job.field("gaps")
    return bool(later and first != 1 and (is_refilled or job.field("request.weighs_rays")))


def _guessed_its_beam(job: StoredJob) -> bool:
    """An empty finding says that the nodes found it steady. Without one, they had yet to look."""
    may_fit = job.geometry.wide and job.field("source.mends.level_views")
    return bool(may_fit and not job.field("source.beam") and job.finding("beam") != "")


def _had_an_unsafe_cache(job: StoredJob) -> bool:
    is_sound = job.release >= (0, 6) and job.suits_any_cache
    return job.spec.problem.tolerance is not None and not is_sound


def has_hasty_surroundings(spec: JobSpec) -> bool:
    """Whether those of its region were solved only as far as the region was to be."""
    is_old = release_of(spec) <= (0, 6)
    return bool(is_old and spec.approximated and not spec.initial and spec.problem.iterations < 80)


FAULTS = (
    Fault(
        (0, 2),
        Remedy.DOUBT,
        "it turned TV off for this scan's noise-free air",
        _has_no_tv,
    ),
    Fault(
        (0, 2),
        Remedy.DOUBT,
        "its fill of a wide sample's margin can give false layers and a wrong density",
        lambda job: job.geometry.wide,
    ),
    Fault(
        (0, 2),
        Remedy.DOUBT,
        "the axis that it found on less than a full turn may be false",
        _found_its_axis_on_an_arc,
    ),
    Fault(
        (0, 4),
        Remedy.DOUBT,
        "it may have misjudged the changing beam behind a wide sample",
        lambda job: job.finding("beam") or (_is_wide(job) and job.field("source.mends.beam")),
    ),
    Fault(
        (0, 5),
        Remedy.DOUBT,
        "under 5° of tilt it guessed a wide sample's width, on which the density depends",
        lambda job: _is_wide(job) and abs(job.geometry.tilt) < _NEARLY_LEVEL,
    ),
    Fault(
        (0, 4),
        Remedy.DOUBT,
        "it filled the pixels without photons before it binned them, which lowers the density",
        _binned_starved_pixels,
    ),
    Fault(
        (0, 4),
        Remedy.DOUBT,
        "its phase filter saw only the chosen rows",
        lambda job: job.field("cropped") and job.field("source.mends.phase_length"),
    ),
    Fault(
        (0, 4),
        Remedy.DOUBT,
        "it made up the rows that vertical shifts bring into the chosen ones",
        _shifted_chosen_rows,
    ),
    Fault(
        (0, 4),
        Remedy.DOUBT,
        "its --align could leave the views shifted, without a tilt or a given axis",
        _aligned_without_a_guide,
    ),
    Fault(
        (0, 4),
        Remedy.DOUBT,
        "its detector blur joins the top of the frames to their bottom",
        _blurred_across_its_ends,
    ),
    Fault(
        (0, 4),
        Remedy.DOUBT,
        "its backprojection counts some directions twice as much as others",
        _backprojects_part_of_a_tilted_turn,
    ),
    Fault(
        (0, 4),
        Remedy.DOUBT,
        "the sweep's later weights use data that was filled in under its first",
        _refilled_under_its_first_weight,
    ),
    Fault(
        (0, 4),
        Remedy.START_AGAIN,
        "it did not check that --initial suits the scan",
        lambda job: job.spec.initial and job.spec.request.checks,
    ),
    Fault(
        (0, 4),
        Remedy.TELL,
        "it approximated the region unasked, which may be 2 to 14% from the whole volume",
        lambda job: job.prepared.zoom and not job.field("identity.options.approximate_region"),
    ),
    Fault(
        (0, 5),
        Remedy.DOUBT,
        "it left in the bias of the logarithm of so few photons, which raises the density",
        _has_a_biased_logarithm,
    ),
    Fault(
        (0, 5),
        Remedy.DOUBT,
        "it was left to guess whether the beam changed or the sample leans",
        _guessed_its_beam,
    ),
    Fault(
        (0, 6),
        Remedy.ITERATE_AGAIN,
        "its cache could change faint features",
        _had_an_unsafe_cache,
    ),
    Fault(
        (0, 6),
        Remedy.DOUBT,
        "its region was lengthened, but not the solve of its surroundings",
        lambda job: has_hasty_surroundings(job.spec) and job.length > job.spec.problem.iterations,
    ),
    Fault(
        (0, 6),
        Remedy.TELL,
        "its region's surroundings were solved too briefly for it to be lengthened",
        lambda job: has_hasty_surroundings(job.spec) and job.length <= job.spec.problem.iterations,
    ),
)
