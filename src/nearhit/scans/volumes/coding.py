"""How voxels are stored: a value is `stored * scale_factor + add_offset`, as in netCDF."""

import math
from collections.abc import Mapping
from typing import Any, NamedTuple, Self

import numpy as np

from nearhit.errors import NearhitError

_STEPS = 65534  # one is kept in hand, so that zero has a code of its own
_PLAIN_HALVES = 2.0**-12, 2.0**15
"""A volume whose peak lies between these has all of float16's precision without a scale."""
_COARSE_STEP = 1e-3
"""Of a volume's high density. Float16 is never coarser."""
_LEAST_PEAK = 2.0**-100


class Coding(NamedTuple):
    dtype: np.dtype
    scale_factor: float = 1.0
    add_offset: float = 0.0

    @classmethod
    def labelled(cls, dtype: str | np.dtype, labels: Mapping[str, Any]) -> Self:
        """From a volume's parameters, or a dataset's attributes."""
        given = {
            name: np.asarray(labels[name], float) for name in cls._fields[1:] if name in labels
        }
        return cls(np.dtype(dtype), **{name: value.item() for name, value in given.items()})

    @classmethod
    def covering(cls, dtype: str, low: float, high: float) -> Self:
        """One that holds zero exactly, and clips nothing from `low` to `high`."""
        if not math.isfinite(high - low):
            raise NearhitError(f"--dtype {dtype} can't hold this volume's values; leave it out")
        low, high = min(low, 0.0), max(high, _LEAST_PEAK)
        if dtype == "uint16":
            scale = float(np.nextafter(np.float32((high - low) / _STEPS), np.float32(np.inf)))
            return cls(np.dtype(dtype), scale, scale * math.floor(low / scale))
        is_plain = _PLAIN_HALVES[0] <= (peak := max(high, -low)) <= _PLAIN_HALVES[1]
        return cls(np.dtype(dtype), 1.0 if is_plain else 2.0 ** math.ceil(math.log2(peak)))

    @property
    def labels(self) -> dict[str, float]:
        """Float32 voxels are the values themselves, and have none."""
        return {} if self.dtype == "f4" else dict(zip(self._fields[1:], self[1:], strict=True))

    def notice(self, high_density: float) -> str:
        if not (self.dtype == "u2" and 0 < _COARSE_STEP * high_density < self.scale_factor):
            return ""
        return (
            "a few voxels are so dense that uint16 has steps of "
            f"{self.scale_factor / high_density:.2%} of the sample's density. Nothing is clipped, "
            "but --dtype float16 would keep finer detail"
        )

    def encode(self, values: np.ndarray) -> np.ndarray:
        if not self.labels:
            return values
        scaled = np.subtract(values, self.add_offset, dtype=np.float64)
        scaled /= self.scale_factor
        return nearest(scaled, self.dtype)

    def decode(self, stored: np.ndarray) -> np.ndarray:
        values = stored.astype(np.float32, copy=False)
        if self[1:] == (1, 0):
            return values
        return values * np.float32(self.scale_factor) + np.float32(self.add_offset)


def nearest(values: np.ndarray, dtype: np.dtype) -> np.ndarray:
    """Floats, which it may overwrite, rounded to a stored type."""
    return (np.rint(values, out=values) if dtype.kind == "u" else values).astype(dtype, copy=False)
