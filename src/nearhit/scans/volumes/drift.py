"""How far one volume is from another, measured a few slices at a time."""

import math
from typing import Protocol

import msgspec
import numpy as np

from nearhit.errors import NearhitError
from nearhit.scans.frames import BATCH_BYTES, in_threads

DRIFT_LIMIT = 0.01
SAMPLE_DRIFT_LIMIT = 0.02
CONTRAST_LIMIT = 0.10

_SAMPLE_LEVEL = 0.25
_PROBES = 1 << 20


class Slices(Protocol):
    """An array, an HDF5 dataset or a `Volume`."""

    @property
    def shape(self) -> tuple[int, ...]: ...

    def __getitem__(self, box: slice, /) -> np.ndarray: ...


class Drift(msgspec.Struct, frozen=True):
    """How far a volume is from a reference, by the measures that the promises limit."""

    whole: float
    """The L2 distance over the reference's norm."""
    sample: float
    """The same over the sample alone, against the reference's norm less its mean there."""
    sample_fraction: float
    largest_difference: float
    """The largest difference in one voxel, over the reference's largest value."""


def measure_drift(volume: Slices, reference: Slices) -> Drift:
    """The sample is where the reference's magnitude exceeds a quarter of its mean in the sample."""
    if tuple(volume.shape) != tuple(reference.shape):
        raise NearhitError(f"the volumes' shapes differ: {volume.shape} and {reference.shape}")
    step = max(1, BATCH_BYTES // (4 * math.prod(reference.shape[1:])))
    blocks = [slice(start, start + step) for start in range(0, reference.shape[0], step)]
    floor, centre = _sample_levels(reference, blocks)

    def sums(block: slice) -> list[float]:
        exact = _finite(reference, block, "reference")
        error = _finite(volume, block, "volume") - exact
        size = np.abs(exact)
        inside = size > floor
        centred = (exact - centre) * inside
        return [
            *(_sum(values * values) for values in (error, exact, error * inside, centred)),
            _sum(centred),
            float(np.count_nonzero(inside)),
            np.abs(error).max(),
            size.max(),
        ]

    parts = np.array(list(in_threads(sums, blocks)), np.float64)
    error, norm, sample_error, spread, offset, count = parts[:, :6].sum(axis=0)
    spread = max(0, spread - offset**2 / max(count, 1))
    return Drift(
        whole=math.sqrt(_ratio(error, norm)),
        sample=math.sqrt(_ratio(sample_error, spread)),
        sample_fraction=float(count / math.prod(reference.shape)),
        largest_difference=_ratio(*parts[:, 6:].max(axis=0)),
    )


def contrast_change(contrasts: np.ndarray, reference: np.ndarray) -> float:
    """The largest relative change among the contrasts of small features."""
    return max(map(_ratio, np.abs(contrasts - reference), np.abs(reference)), default=0.0)


def _sample_levels(reference: Slices, blocks: list[slice]) -> tuple[float, float]:
    """The magnitude above which a voxel is sample, and roughly the sample's mean."""
    stride = math.prod(reference.shape) // _PROBES | 1
    while math.gcd(stride, reference.shape[-1]) > 1:
        stride += 2

    def probe(block: slice) -> np.ndarray:
        return np.ravel(reference[block])[::stride].astype(np.float64)

    values = np.concatenate(list(in_threads(probe, blocks)))
    values, floor = values[np.isfinite(values)], 0.0
    while True:
        values = values[np.abs(values) > floor]
        if not len(values):
            return 0.0, 0.0
        floor = _SAMPLE_LEVEL * float(np.abs(values).mean())
        if np.count_nonzero(np.abs(values) <= floor) <= len(values) // 1000:
            return floor, float(values.mean())


def _finite(volume: Slices, block: slice, name: str) -> np.ndarray:
    values = np.ravel(volume[block]).astype(np.float64)
    if not np.isfinite(values).all():
        raise NearhitError(f"the {name} has NaN or infinite values from slice {block.start} on")
    return values


def _sum(values: np.ndarray) -> float:
    return float(values.sum())


def _ratio(part: float, whole: float) -> float:
    return float(part / whole) if whole else math.inf if part else 0.0
