"""What a few projections tell about a scan: whether the sample fits, and the scale of its noise."""

import math
from typing import Protocol

import msgspec
import numpy as np

DEFAULT_WEIGHTING = 0.5
DEFAULT_TV_WEIGHT = 1.0
SURVEY_FRAMES = 16

_AIR = 0.04  # the detector's rim sees only air if it is below this share of the peak


class Survey(msgspec.Struct, frozen=True):
    grid: int | None  # the width to solve on if the detector cuts the sample's shadow
    noise: float  # standard deviation of one pixel's attenuation
    density: float  # typical attenuation per pixel


class _Geometry(Protocol):
    @property
    def nz(self) -> int: ...


def survey(
    projections: np.ndarray,
    angles: np.ndarray,
    tilt: float,
    axis: float | None = None,
    slices: int | None = None,
) -> Survey:
    """Look at about SURVEY_FRAMES projections spread over the scan. `tilt` is in degrees."""
    _, height, width = projections.shape
    radians = math.radians(tilt)
    peak = float(np.quantile(np.abs(projections[:, ::2, ::2]), 0.99))
    noise = 1.4826 * float(np.median(np.abs(np.diff(projections[:, ::2], 2)))) / math.sqrt(6)
    rims = [projections[..., :2], projections[..., -2:]]
    if tilt:
        rims += [projections[:, :1], projections[:, -1:]]
    cut = any(
        np.abs(rim.mean(axis=(1, 2))).max() > _AIR * peak + 4 * noise / math.sqrt(rim[0].size)
        for rim in rims
    )
    path = 1 / max(math.cos(radians) / width, abs(math.sin(radians)) / (slices or height))
    return Survey(2 * (width - width % 2) if cut else None, noise, peak / path)


def tv_threshold(geometry: _Geometry, survey: Survey, lipschitz: float, tv_weight: float) -> float:
    """The weight of the TV proximal step."""
    return tv_weight * 0.002 * survey.density
