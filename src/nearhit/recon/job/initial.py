"""The volume of `--initial`: what it holds, where it lies, and reading it while it is unchanged."""

import math
import os
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Annotated

import msgspec
import numpy as np
import xxhash

from nearhit import waits
from nearhit.errors import NearhitError
from nearhit.lamino.solver.placing import Box, Place
from nearhit.recon.job.options import Options
from nearhit.recon.job.scan_stamp import file_status
from nearhit.recon.job.slab_rows import written_slab
from nearhit.recon.job.spec import Initial, digest
from nearhit.scans.frames import in_threads
from nearhit.scans.scan import Scan
from nearhit.scans.source import ScanSource
from nearhit.scans.volumes.reading import Volume, open_volume


class _Labels(msgspec.Struct):
    """Those of a volume's parameters that say where it lies."""

    z_offset: int
    binning: Annotated[int, msgspec.Meta(ge=0, le=16)] = 0
    start_row: int = 0
    end_row: int = -1
    first_y: int = 0
    first_x: int = 0
    full_width: int | None = None


@waits.on(waits.VOLUME)
class InitialFile:
    """An open volume, with the state that its files had then. Threads may share one."""

    def __init__(self, path: str, volume: Volume) -> None:
        self.path, self.volume = path, volume
        self._found = [(file, file_status(file)) for file in volume.paths]
        self.stamp = digest([status for _, status in self._found])
        """Equal on machines that see the same files."""

    def read(self, box: Box) -> np.ndarray:
        """A file that has gone is no change: it is either still open, or fails when it is read."""
        try:
            return self.volume[box]
        finally:
            has_one_each = len(self._found) == self.volume.shape[0]
            for file, was in self._found[box[0]] if has_one_each else self._found:
                if file_status(file) not in (was, None):
                    raise NearhitError(
                        f"--initial {self.path} has changed since the job was submitted; "
                        "run the command again"
                    )


@contextmanager
def open_initial(path: str) -> Iterator[InitialFile]:
    before = file_status(path)
    try:
        volume = open_volume(path)
    except NearhitError as error:
        raise NearhitError(f"--initial must name a volume: {error}") from None
    with volume:
        file = InitialFile(path, volume)
        if file_status(path) != before:
            raise NearhitError(f"--initial {path} is being written; run the command again")
        yield file


@contextmanager
def given_initial(scan: Scan, options: Options) -> Iterator[tuple[Initial, InitialFile] | None]:
    """The command's side. It reads the volume through, and refuses one that can't be used."""
    if options.initial is None:
        yield None
        return
    with open_initial(os.path.abspath(os.path.expanduser(options.initial))) as file:
        labels = _labels(file, scan, options)
        place = _place(file, labels, scan, options)
        content = digest(msgspec.structs.astuple(labels), place.shape, _slice_digests(file))
        yield Initial(file.path, content, file.stamp, place, file.volume.run or ""), file


def _slice_digests(file: InitialFile) -> list[bytes]:
    def of_slice(z: int) -> bytes:
        values = file.read((slice(z, z + 1), slice(None), slice(None)))
        if not np.isfinite(values).all():
            return b""
        return xxhash.xxh3_128_digest(np.ascontiguousarray(values).data)

    digests = in_threads(of_slice, list(range(file.volume.shape[0])))
    if not all(digests):
        raise NearhitError(
            f"slice {digests.index(b'')} of --initial {file.path} holds values that are not "
            "finite; replace them, or start from another volume"
        )
    return digests


def _labels(file: InitialFile, scan: Scan, options: Options) -> _Labels:
    """A volume that has none, such as another program's, must have the output's shape."""
    if "z_offset" in file.volume.parameters:
        try:
            return msgspec.convert(file.volume.parameters, _Labels)
        except msgspec.ValidationError as error:
            raise NearhitError(f"--initial {file.path} has damaged parameters: {error}") from None
    (nz, z_offset), n, source = written_slab(scan, options), scan.width // 2 * 2, scan.source
    if tuple(file.volume.shape) != (nz, n, n):
        raise NearhitError(
            f"--initial {file.path} does not say where it lies, so it must have this volume's "
            f"{nz}×{n}×{n} voxels (z, y, x), not {'×'.join(map(str, file.volume.shape))}"
        )
    return _Labels(z_offset, source.binning, source.start_row, source.end_row)


def _place(file: InitialFile, labels: _Labels, scan: Scan, options: Options) -> Place:
    (nz, ny, nx), factor = file.volume.shape, 2**labels.binning
    width, columns = labels.full_width or nx, scan.raw_width // factor
    if not (nz and ny and columns - 1 <= width < 2 * columns):
        raise NearhitError(
            f"--initial {file.path} is {width * factor} unbinned voxels wide, so it is no volume "
            f"of this scan, which has {scan.raw_width} columns"
        )
    z, y, x = Place.centred(nz, width, labels.z_offset).first
    voxel = factor / scan.source.bin_factor
    rows = _middle(scan, labels) - _middle(scan, scan.source)
    z = voxel * z + rows / scan.source.bin_factor / math.cos(math.radians(options.lamino_angle))
    first = z, voxel * (y + labels.first_y), voxel * (x + labels.first_x)
    place, (depth, z_offset) = Place((nz, ny, nx), first, voxel), written_slab(scan, options)
    (low, high), (bottom, top) = place.ends(0), Place.centred(depth, 0, z_offset).ends(0)
    if high <= bottom or top <= low:
        raise NearhitError(
            f"--initial {file.path} holds none of the slices that are to be solved; "
            "choose the same rows as for that volume, or leave it out"
        )
    return place


def _middle(scan: Scan, chosen: _Labels | ScanSource) -> float:
    """The row on which Z = 0 falls with this binning and these rows, in upright, unbinned rows."""
    end = scan.layout.projections.stack.shape[1] if chosen.end_row == -1 else chosen.end_row
    factor = 1 << chosen.binning
    height = (end - chosen.start_row) // factor
    top = -chosen.start_row - height * factor if scan.layout.flips[0] else chosen.start_row
    return top + factor * (height // 2 + 0.5)
