"""Everything that the workers need to know about a job."""

import os
from pathlib import Path

import msgspec
import xxhash

from nearhit.errors import NearhitError
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.survey import Survey
from nearhit.recon.synthetic import is_recipe
from nearhit.scans.source import ScanSource
from nearhit.scans.volumes import VolumeSpec

FORMAT = 1


class Problem(msgspec.Struct, frozen=True):
    """The parameters that affect the result."""

    geometry: Geometry
    tv_weights: tuple[float, ...]
    iterations: int
    nonnegative: bool
    tolerance: float | None
    """None for the exact solve."""


class JobSpec(msgspec.Struct, frozen=True):
    problem: Problem
    source: ScanSource
    scan_stamp: str
    survey: Survey
    volumes: tuple[VolumeSpec, ...]
    """One for each TV weight."""
    tiles: int
    out_on_nodes: bool = False
    format: int = FORMAT

    @property
    def gathered(self) -> tuple[VolumeSpec, ...]:
        """The volumes that are written whole, at their own paths."""
        return () if self.out_on_nodes else self.volumes


def read_spec(stored: bytes) -> JobSpec:
    spec = msgspec.json.decode(stored, type=JobSpec)
    if spec.format != FORMAT:
        raise NearhitError(f"the job has format {spec.format}, which needs a newer nearhit")
    return spec


def stamp(source: ScanSource) -> str:
    """Equal on machines that see the same scan files, and empty where one is missing."""
    try:
        if is_recipe(source):
            return digest(Path(source.path).read_bytes())
        found = [os.stat(path) for path in source.files]
    except OSError:
        return ""
    return digest([(file.st_ino, file.st_size, file.st_mtime_ns) for file in found])


def digest(*parts: object) -> str:
    return xxhash.xxh3_64_hexdigest(msgspec.msgpack.encode(parts))
