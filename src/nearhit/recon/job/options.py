"""What a user asks of a reconstruction. Light to import, since the nodes start before NumPy."""

import math
import re
from pathlib import Path
from typing import Literal, cast, get_args

import msgspec

from nearhit.engine.settling import MOST_TO_SETTLE
from nearhit.errors import NearhitError
from nearhit.scans.sample_width import parse_sample_width, parse_thickness
from nearhit.scans.slab import Slices
from nearhit.scans.volumes.spec import Dtype, named_format, tagged

MOST_WEIGHTS = 16
MOST_ITERATIONS = 10_000
MOST_ROLL = 45.0
MOST_BLUR = 20.0
PATH_OPTIONS = ("out", "report", "work_dir", "cluster", "initial")
SIZE_OPTIONS = ("memory", "cache_memory")
PRIVATE_OPTIONS = (*SIZE_OPTIONS, "work_dir", "interface")
"""Those that describe a private cluster."""
ONE_SCAN_OPTIONS = ("out", "report", "out_on_nodes")
"""Those that a batch doesn't have."""
AT_ONCE = 4
"""How many small scans a batch solves at a time, by default."""

Auto = Literal["auto"]
CacheMode = Literal["auto", "on", "off"]
Priority = Literal["low", "normal", "high"]


def cache_mode(cache: str, no_cache: bool) -> CacheMode:
    """What `--cache` and `--no-cache`, which is short for `--cache off`, ask for together."""
    if cache not in get_args(CacheMode):
        raise NearhitError(f"--cache takes auto, on or off, not {cache!r}")
    if no_cache and cache == "on":
        raise NearhitError("pass only one of --cache on and --no-cache")
    return "off" if no_cache else cast(CacheMode, cache)


def check_roll(roll: float) -> None:
    if not abs(roll) <= MOST_ROLL:
        raise NearhitError(
            f"--rotation-axis-roll must lie between -{MOST_ROLL:g} and {MOST_ROLL:g} degrees, "
            f"not {roll:g}"
        )


def parse_axis(text: str | None) -> float | Literal["auto"] | None:
    try:
        return None if text is None else "auto" if text == "auto" else float(text)
    except ValueError:
        raise NearhitError(f"--rotation-axis takes a column or `auto`, not {text!r}") from None


def parse_iterations(text: str) -> int | Auto:
    try:
        return "auto" if text == "auto" else int(text)
    except ValueError:
        raise NearhitError(f"--iterations takes a whole number or `auto`, not {text!r}") from None


def parse_weights(text: str) -> list[float | Auto]:
    try:
        return ["auto"] if text == "auto" else [float(weight) for weight in text.split(",")]
    except ValueError:
        raise NearhitError(
            f"--tv-weight takes numbers such as 0.5,1,2, or `auto`, not {text!r}"
        ) from None


def parse_region(text: str) -> tuple[int, int, int, int]:
    """X0, X1, Y0 and Y1."""
    number = r"\s*([0-9]{1,9})\s*"
    if found := re.fullmatch(f"{number}:{number},{number}:{number}", text):
        x0, x1, y0, y1 = map(int, found.groups())
        if x0 < x1 and y0 < y1:
            return x0, x1, y0, y1
    raise NearhitError(
        f"--region takes two rising ranges X0:X1,Y0:Y1, such as 100:356,0:256, not {text!r}"
    )


def given_column(axis: float | Literal["auto"] | None) -> float | None:
    """None if the axis is to be found."""
    return None if axis == "auto" else axis


class Options(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The options of `recon` that are not about reading the scan, named as on the command line."""

    lamino_angle: float
    out: str
    reconstruction_type: Literal["full", "fbp"] = "full"
    rotation_axis: float | Literal["auto"] | None = None
    rotation_axis_roll: float | None = None
    slices: Slices | None = None
    thickness: float | str | None = None
    sample_width: float | str | None = None
    lamino_start_row: int = 0
    lamino_end_row: int = -1
    region: str | None = None
    approximate_region: bool = False
    initial: str | None = None
    iterations: int | Auto = 80
    tv_weight: tuple[float | Auto, ...] = (1.0,)
    weighting: float | None = None
    allow_negative: bool = False
    align: bool = False
    detector_blur: float = 0.0
    ray_weights: Literal["none", "counts"] = "none"
    no_checks: bool = False
    cache: CacheMode = "auto"
    no_cache: bool = False
    """True for every request of the exact solve, however it was spelt."""
    tolerance: float | None = None
    save_format: Literal["h5", "tiff", "zarr"] | None = None
    dtype: Dtype = "float32"
    compress: bool = False
    out_on_nodes: bool = False
    overwrite: bool = False
    device: Literal["cpu", "cuda"] = "cpu"
    nodes: int | None = None
    cluster: str | None = None
    priority: Priority | None = None
    memory: int | None = None
    cache_memory: int | None = None
    save_every: int | None = None
    copies: int | None = None
    work_dir: str | None = None
    interface: str | None = None
    report: str | None = None
    restart: bool = False

    def __post_init__(self) -> None:
        if cache_mode(self.cache, self.no_cache) == "off":
            msgspec.structs.force_setattr(self, "cache", "auto")
            msgspec.structs.force_setattr(self, "no_cache", True)
        if not 1 <= self.most_iterations <= MOST_ITERATIONS:
            raise NearhitError(f"--iterations must be 1 to {MOST_ITERATIONS}: {self.iterations}")
        if self.region is not None:
            parse_region(self.region)
        parse_sample_width(self.sample_width)
        if self.thickness is not None:
            self._check_thickness(self.thickness)
        if self.initial == "":
            raise NearhitError("--initial is empty; name a volume, or leave it out")
        check_roll(self.rotation_axis_roll or 0)
        if not 0 <= self.detector_blur <= MOST_BLUR:
            raise NearhitError(
                f"--detector-blur must be 0 to {MOST_BLUR:g} pixels, not {self.detector_blur:g}"
            )
        for name in ("nodes", "save_every"):
            if (value := getattr(self, name)) is not None and value < 1:
                raise NearhitError(f"--{name.replace('_', '-')} must be at least 1, not {value}")
        if self.copies is not None and self.copies < 2:
            raise NearhitError(f"--copies must be at least 2, not {self.copies}")
        if not 1 <= len(set(self.tv_weight)) == len(self.tv_weight) <= MOST_WEIGHTS:
            raise NearhitError(f"--tv-weight takes 1 to {MOST_WEIGHTS} different weights")
        if "auto" in self.tv_weight and len(self.tv_weight) > 1:
            raise NearhitError("--tv-weight takes `auto` alone, and not in a list")
        limits = [("tolerance", self.tolerance or 0), *(("tv-weight", w) for w in self.weights)]
        for name, value in limits:
            if not 0 <= value < math.inf:
                raise NearhitError(f"--{name} must be finite and not negative, not {value}")
        if self.reconstruction_type == "fbp" and len(self.tv_weight) > 1:
            raise NearhitError("--reconstruction-type fbp has no TV, so leave out --tv-weight")
        if self.compress and (self.save_format or named_format(self.out)) == "tiff":
            raise NearhitError(
                "--compress is for HDF5 and Zarr; leave it out, or choose one of those"
            )
        if self.out_on_nodes and not self.cluster:
            raise NearhitError(
                "--out-on-nodes needs --cluster: a private cluster's folders are removed"
            )
        for name in PRIVATE_OPTIONS:
            if self.cluster and getattr(self, name) is not None:
                raise NearhitError(
                    f"--{name.replace('_', '-')} is for a private cluster; "
                    "the nodes of --cluster keep what they were started with"
                )

    def _check_thickness(self, thickness: float | str) -> None:
        parse_thickness(thickness)
        if self.slices is not None or (self.lamino_start_row, self.lamino_end_row) != (0, -1):
            raise NearhitError(
                "--thickness chooses the slices, so leave out --slices, --lamino-start-row and "
                "--lamino-end-row"
            )
        if not self.lamino_angle or self.align or self.initial:
            raise NearhitError(
                "--thickness needs a tilted scan, without --align or --initial. Pass --slices, "
                "with --lamino-start-row and --lamino-end-row if the sample is not centred"
            )

    @property
    def most_iterations(self) -> int:
        return MOST_TO_SETTLE if self.iterations == "auto" else self.iterations

    @property
    def weights(self) -> tuple[float, ...]:
        """The default stands in for a TV weight that is still to be chosen."""
        return tuple(1.0 if weight == "auto" else weight for weight in self.tv_weight)

    @property
    def outputs(self) -> list[Path]:
        """One path for each TV weight. A sweep puts the weight into each name."""
        out = Path(self.out).expanduser().absolute()
        out = out.parent.resolve() / out.name
        if len(self.tv_weight) == 1:
            return [out]
        return [tagged(out, f"_tv{weight!r}") for weight in self.tv_weight]
