"""The volume of `--initial`: what it holds, where it lies, and reading it while it is unchanged."""

import math
import os
from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np
import xxhash

from nearhit import waits
from nearhit.errors import NearhitError
from nearhit.lamino.geometry import default_slices, field_width
from nearhit.lamino.solver.grid import blur_rim
from nearhit.lamino.solver.placing import Box, Place
from nearhit.recon.job.options import Options, given_column
from nearhit.recon.job.scan_stamp import file_status
from nearhit.recon.job.slab_rows import written_slab
from nearhit.recon.job.spec import Initial, digest
from nearhit.scans.frames import in_threads
from nearhit.scans.scan import Scan
from nearhit.scans.source import ScanSource, absolute
from nearhit.scans.volumes.labels import Labels, labels_of
from nearhit.scans.volumes.reading import Volume, open_volume

_SAME_TILT = 0.5  # degrees
_FILLED, _FEW_SLICES = 0.7, 0.1  # of the densest slice's mean, and of the slab
_FILLED_CROP = 0.1  # a solve gathers what lies beyond its slab at the ends, but a crop drops it


@waits.on(waits.VOLUME)
class InitialFile:
    """An open volume, with the state that its files had then. Threads may share one."""

    def __init__(self, path: str, volume: Volume) -> None:
        self.path, self.volume = path, volume
        self._found = [(file, file_status(file)) for file in volume.paths]
        self.stamp = digest([status for _, status in self._found])
        """Equal on machines that see the same files."""

    def read_unchecked(self, box: Box) -> tuple[np.ndarray, str]:
        """The values, and a digest of their whole rows, for which `GivenInitial` must vouch."""
        rows = self.rows(box[0], box[1])
        return rows[..., box[2]], digest(_row_digests(rows).tobytes())

    def rows(self, z: slice, y: slice) -> np.ndarray:
        """A file that has gone is no change: it is either still open, or fails when it is read."""
        try:
            return self.volume[z, y]
        finally:
            has_one_each = len(self._found) == self.volume.shape[0]
            for file, was in self._found[z] if has_one_each else self._found:
                if file_status(file) not in (was, None):
                    raise _changed(self.path)


@waits.on(waits.VOLUME)
class GivenInitial:
    """The volume as it was first read through. The job's identity is made from the command's.

    A file's size and date can be put back, so every later read is compared with that one.
    """

    def __init__(self, file: InitialFile) -> None:
        self._file, self._rows = file, np.empty(file.volume.shape[:2], "<u8")
        self.means = np.zeros(len(self._rows))
        self.slice_digests = in_threads(self._read_slice, list(range(len(self._rows))))
        if not all(self.slice_digests):
            raise NearhitError(
                f"slice {self.slice_digests.index(b'')} of --initial {file.path} holds values that "
                "are not finite; replace them, or start from another volume"
            )

    @property
    def voxels(self) -> str:
        return digest(self.slice_digests)

    def vouches_for(self, box: Box, found: str) -> bool:
        return found == digest(self._rows[box[:2]].tobytes())

    def read(self, box: Box) -> np.ndarray:
        values, found = self._file.read_unchecked(box)
        if not self.vouches_for(box, found):
            raise _changed(self._file.path)
        return values

    def _read_slice(self, z: int) -> bytes:
        values = self._file.rows(slice(z, z + 1), slice(None))
        if not np.isfinite(values).all():
            return b""
        self._rows[z], self.means[z] = _row_digests(values), values.mean(dtype=float)
        return xxhash.xxh3_128_digest(np.ascontiguousarray(values).data)


def _row_digests(values: np.ndarray) -> np.ndarray:
    rows = np.ascontiguousarray(values).reshape(-1, values.shape[-1])
    return np.fromiter((xxhash.xxh3_64_intdigest(row.data) for row in rows), "<u8", len(rows))


def _changed(path: str) -> NearhitError:
    return NearhitError(
        f"--initial {path} has changed since the job was submitted; run the command again"
    )


@contextmanager
def open_initial(path: str) -> Iterator[InitialFile]:
    before = file_status(path)
    try:
        volume = open_volume(path)
    except NearhitError as error:
        raise NearhitError(f"--initial must name a volume: {error}") from None
    with volume:
        volume.check_slices()
        file = InitialFile(path, volume)
        if file_status(path) != before:
            raise NearhitError(f"--initial {path} is being written; run the command again")
        yield file


@contextmanager
def given_initial(scan: Scan, options: Options) -> Iterator[tuple[Initial, GivenInitial] | None]:
    """The command's side. It reads the volume through, and refuses one that can't be used."""
    if options.initial is None:
        yield None
        return
    with open_initial(absolute(os.path.expanduser(options.initial))) as file:
        labels = _labels(file, scan, options)
        place = _place(file, labels, scan, options)
        given = GivenInitial(file)
        content = digest(labels.position, place.shape, given.slice_digests)
        why = _misplaced(file, given, labels, place, scan, options) if options.lamino_angle else ""
        run = file.volume.run or ""
        yield Initial(file.path, content, file.stamp, place, run, why, given.voxels), given


def _misplaced(
    file: InitialFile,
    given: GivenInitial,
    labels: Labels,
    place: Place,
    scan: Scan,
    options: Options,
) -> str:
    tilt = file.volume.parameters.get("lamino_angle")
    if isinstance(tilt, int | float) and abs(tilt - options.lamino_angle) > _SAME_TILT:
        return "was solved under another tilt"
    whole = default_slices(scan.height, options.lamino_angle), 0  # solved, whatever is written
    depth, z_offset = whole if options.slices == "all" else written_slab(scan, options)
    (low, high), (bottom, top) = place.ends(0), Place.centred(depth, 0, z_offset).ends(0)
    least = np.where(_is_cropped(labels, place, options), _FILLED_CROP, _FILLED)
    is_filled = given.means[[0, -1]] > least * np.abs(given.means).max()
    lacking = np.maximum([low - bottom, top - high], 0) @ is_filled
    is_cut = lacking > _FEW_SLICES * depth + place.voxel
    return "has fewer slices, and no air at their end" if is_cut else ""


def _is_cropped(labels: Labels, place: Place, options: Options) -> np.ndarray:
    """At which ends its job solved more slices than it wrote, apart from a blur's rim."""
    first, stop = labels.solved_slices or (0, 0)
    rim = blur_rim(labels.detector_blur / 2**labels.binning, options.lamino_angle, place.shape[2])
    return np.array([-first, stop - place.shape[0]]) > rim


def _labels(file: InitialFile, scan: Scan, options: Options) -> Labels:
    """A volume that has none, such as another program's, must have the output's shape."""
    if labels := labels_of(file.volume, f"--initial {file.path}"):
        return labels
    (nz, z_offset), n, source = written_slab(scan, options), scan.width // 2 * 2, scan.source
    wide = field_width(scan.width, scan.axis(given_column(options.rotation_axis)), True)
    if tuple(file.volume.shape) not in ((nz, n, n), (nz, wide, wide)):
        offset = f"is {wide} wide" if wide > n else "needs its --rotation-axis"
        raise NearhitError(
            f"--initial {file.path} does not say where it lies, so it must have this volume's "
            f"{nz}×{n}×{n} voxels (z, y, x), not {'×'.join(map(str, file.volume.shape))}. "
            f"An offset scan's wider volume {offset}"
        )
    return Labels(z_offset, source.binning, source.start_row, source.end_row)


def _place(file: InitialFile, labels: Labels, scan: Scan, options: Options) -> Place:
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


def _middle(scan: Scan, chosen: Labels | ScanSource) -> float:
    """The row on which Z = 0 falls with this binning and these rows, in upright, unbinned rows."""
    end = scan.layout.projections.stack.shape[1] if chosen.end_row == -1 else chosen.end_row
    factor = 1 << chosen.binning
    height = (end - chosen.start_row) // factor
    top = -chosen.start_row - height * factor if scan.layout.flips[0] else chosen.start_row
    return top + factor * (height // 2 + 0.5)
