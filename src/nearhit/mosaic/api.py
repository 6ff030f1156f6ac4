"""`nearhit.reconstruct_mosaic`: what the `mosaic` command does."""

import os
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import xxhash
from msgspec.structs import asdict, replace

from nearhit import outputs, ownership
from nearhit.cluster import limits
from nearhit.cluster.resources import machine_cores
from nearhit.errors import NearhitError
from nearhit.jobs.records import Progress
from nearhit.mosaic import blending, placing
from nearhit.mosaic.motors import Positions, motor_positions
from nearhit.mosaic.report import MosaicReport, Overlap, PlacedTile
from nearhit.mosaic.tiles import Tile
from nearhit.recon.api import parse_request, with_config
from nearhit.recon.batch.api import Batch
from nearhit.recon.batch.messages import Outcome
from nearhit.recon.job import config as parameter_files
from nearhit.recon.job.options import AT_ONCE
from nearhit.scans.opening import open_files
from nearhit.scans.source import as_path
from nearhit.scans.volumes import staging
from nearhit.scans.volumes.reading import open_volume, read_description
from nearhit.scans.volumes.spec import STORAGE, VolumeSpec, format_for, storage_of
from nearhit.scans.volumes.target import Origin, is_whole, present_at

_MOST_TILES, _MOST_THREADS = 4096, 16
_SAME_SIZE = 1e-3
_OF_THE_WHOLE = ("out", "report", "save_format", *STORAGE)
_SHARED_PARAMETERS = ("release", "lamino_angle", "iterations", "tv_weight", "binning")
_CHOSEN = ("iterations", "tv_weight")  # by each tile, if they are `auto`


def reconstruct_mosaic(
    scans: Iterable[str | os.PathLike[str]] | None = None,
    *,
    lamino_angle: float | None = None,
    out: str | os.PathLike[str] | None = None,
    config: str | os.PathLike[str] | None = None,
    progress: Callable[[str, Progress], None] | None = None,
    **options: Any,
) -> MosaicReport | None:
    """Solve overlapping `scans` of one flat sample, and join them in the volume `out`.

    The options are those of `reconstruct_batch` and of `Mosaic`. Call it again to do what is left.
    Under `srun` or `mpirun`, only the task that leads gets a report.
    """
    given = with_config(
        config, options, ("path", "out_dir"), scans=scans, lamino_angle=lamino_angle, out=out
    )
    mosaic = Mosaic(**given)
    mosaic.solve(progress or (lambda scan, _: None), lambda _: None)
    return mosaic.join()


class Mosaic:
    """A mosaic whose options, scans and motor positions have been checked."""

    def __init__(
        self,
        scans: Iterable[str | os.PathLike[str]],
        positions: Positions | None = None,
        position_paths: str | None = None,
        position_unit: str | None = None,
        motor_axes: str | None = None,
        trust_motors: bool = False,
        tile_dir: str | os.PathLike[str] | None = None,
        at_once: int = AT_ONCE,
        write_config: str | os.PathLike[str] | None = None,
        **options: Any,
    ) -> None:
        self._source, self._options = parse_request(options | {"path": options["out"]})
        self._axes, self._trusts_motors = motor_axes and motor_axes.replace(" ", ""), trust_motors
        self._check_options()
        out = self._options.outputs[0]
        self._spec = VolumeSpec(
            str(out), format_for(str(out), self._options.save_format), (1, 1, 1)
        ).in_place_of(present_at(str(out)) if self._options.overwrite else None)
        self._check_outputs()
        of_tiles = {name: value for name, value in options.items() if name not in _OF_THE_WHOLE}
        folder = as_path("tile_dir", tile_dir or f"{out}.tiles")
        if not tile_dir:
            ownership.check_folder(
                Path(folder), "choose another with --tile-dir", is_for_outputs=True
            )
        self.batch = Batch(scans, folder, at_once, **of_tiles)
        self._raise_problems("can't be read", "failed")
        paths = [*map(Path, self.batch.names)]
        if not 2 <= len(paths) <= _MOST_TILES:
            raise NearhitError(f"a mosaic takes 2 to {_MOST_TILES} scans, not {len(paths)}")
        widths, pixel_size = self._measure_scans()
        factor = self._source.bin_factor
        raw_size = pixel_size and pixel_size / factor
        self._motors = motor_positions(paths, positions, position_paths, position_unit, raw_size)
        self._motors /= factor
        # An axis near the edge can double a view's width.
        placing.overlapping([*self.batch.names.values()], self._motors, 2 * widths)
        own: dict[str, Any] = {"path": None}
        own |= {"scans": [*self.batch.names], "tile_dir": tile_dir and folder}
        own |= {"position_paths": position_paths, "position_unit": position_unit}
        own |= {"motor_axes": motor_axes, "trust_motors": trust_motors or None}
        if isinstance(positions, str | os.PathLike):
            own["positions"] = os.fspath(positions)
        used = asdict(self._source) | asdict(self._options) | own
        self._config = parameter_files.Pending(write_config, used)
        self._seconds: dict[str, float] = {}

    def solve(
        self, progress: Callable[[str, Progress], None], ended: Callable[[Outcome], None]
    ) -> None:
        """The tiles that have no volume yet."""
        began = time.perf_counter()
        self.batch.run(progress, ended)
        self._seconds["solve"] = time.perf_counter() - began

    def join(self) -> MosaicReport | None:
        """Place the solved tiles and blend them. None for a launcher's task that only helped."""
        outcomes = self.batch.outcomes
        if any(each.state == "helped" for each in outcomes):
            return None
        self._raise_problems("have no sound volume", "failed", "doubtful", "stopped", "not begun")
        self._config.write()
        limits.allow_all_files()  # each tile keeps its volume open
        with ExitStack() as stack:
            tiles = [
                Tile(self.batch.names[each.scan], stack.enter_context(open_volume(each.volumes[0])))
                for each in outcomes
            ]
            pool = stack.enter_context(ThreadPoolExecutor(min(machine_cores(), _MOST_THREADS)))
            began = time.perf_counter()
            try:
                placement = placing.place(
                    tiles, self._motors, self._axes, self._trusts_motors, pool
                )
            except NearhitError as error:
                raise NearhitError(f"{error}. {self._kept}") from None
            tiles, placed = placement.tiles, time.perf_counter()
            shift, shape = blending.on_grid(tiles, placement.corners)
            corners = (placement.corners + shift).round(2) + 0.0
            spec = self._spec_for(tiles, corners, shape)
            if run := _run_to_write(spec):
                staging.check(spec, self.batch.names)
                blending.blend(tiles, corners, spec, run, pool)
        self._seconds |= {"place": placed - began, "blend": time.perf_counter() - placed}
        report = self._report(spec, tiles, placement, corners)
        if path := self._options.report:
            outputs.write(Path(path), msgspec.json.encode(report), "mosaic's report", "--report")
        return report

    @property
    def _kept(self) -> str:
        return f"Finished tiles are kept in {self.batch.folder}, and won't be solved again"

    def _check_options(self) -> None:
        options = self._options
        if self._axes not in (None, *placing.MOTOR_AXES):
            raise NearhitError(
                f"--motor-axes takes one of {' '.join(placing.MOTOR_AXES)}, not {self._axes!r}"
            )
        if len(options.tv_weight) > 1 or options.region or options.initial or options.out_on_nodes:
            raise NearhitError(
                "a mosaic joins whole tiles at one TV weight; leave out several weights, "
                "--region, --initial and --out-on-nodes"
            )

    def _check_outputs(self) -> None:
        """An earlier mosaic may be this one, which only its solved tiles can tell."""
        spec = self._spec
        if "mosaic" in read_description(Path(spec.path)).get("parameters", {}):
            spec = spec.in_place_of(present_at(spec.path))
        staging.check(spec)
        if self._options.report:
            outputs.check(Path(self._options.report), "mosaic's report", "--report")

    def _raise_problems(self, fault: str, *states: str) -> None:
        if bad := [each for each in self.batch.outcomes if each.state in states]:
            lines = (f"\n{Path(each.scan).name}: {each.problem or each.state}" for each in bad)
            kept = f". {self._kept}" * any(each.ok for each in self.batch.outcomes)
            raise NearhitError(f"{len(bad)} of the tiles {fault}{kept}:{''.join(lines)}")

    def _measure_scans(self) -> tuple[np.ndarray, float | None]:
        """Each one's width, and the size of all of their pixels."""
        widths, sizes = [], {}
        for path, name in self.batch.names.items():
            with open_files(replace(self._source, path=path)) as scan:
                widths.append(scan.width)
                sizes[name] = scan.pixel_size
        declared = sorted((size, name) for name, size in sizes.items() if size)
        if declared and declared[-1][0] > declared[0][0] * (1 + _SAME_SIZE):
            ends = (f"{name} has {size:g} µm" for size, name in (declared[0], declared[-1]))
            raise NearhitError(f"a mosaic's tiles need one pixel size, but {' and '.join(ends)}")
        self._spec = replace(self._spec, pixel_size=declared[0][0] if declared else None)
        return np.array(widths), self._spec.pixel_size

    def _spec_for(self, tiles: list[Tile], corners: np.ndarray, shape: np.ndarray) -> VolumeSpec:
        first, options = tiles[0].volume.parameters, self._options
        places = dict(sorted(zip((tile.name for tile in tiles), corners.tolist(), strict=True)))
        runs = (f"{tile.volume.run or ''}{' levelled' * any(tile.plane)}" for tile in tiles)
        made_of = sorted(runs), places
        parameters = {name: first[name] for name in _SHARED_PARAMETERS if name in first}
        parameters |= {name: "auto" for name in _CHOSEN if "auto" in str(getattr(options, name))}
        parameters |= placing.are_relative(tiles)
        parameters |= (storage := storage_of(asdict(self._options)))
        parameters["job"] = xxhash.xxh3_64_hexdigest(msgspec.json.encode((made_of, storage)))
        parameters |= {"slices": int(shape[0]), "mosaic": places}
        return replace(self._spec, shape=tuple(shape.tolist()), parameters=parameters)

    def _report(
        self, spec: VolumeSpec, tiles: list[Tile], placement: placing.Placement, corners: np.ndarray
    ) -> MosaicReport:
        corrections = (placement.corners - placement.by_motors).round(2) + 0.0
        placed = [
            PlacedTile(
                tile.name, each.scan, each.volumes[0], tile.volume.shape, *map(tuple, points)
            )
            for tile, each, *points in zip(
                tiles, self.batch.outcomes, corners.tolist(), corrections.tolist(), strict=True
            )
        ]
        overlaps = []
        for (a, b), (offset, correlation, agrees, *_) in placement.matches.items():
            misfit = float(np.linalg.norm(corners[b] - corners[a] - offset)) if agrees else None
            overlaps.append(Overlap((tiles[a].name, tiles[b].name), correlation, misfit))
        return MosaicReport(
            spec.parameters["job"], spec.path, spec.shape, placement.axes, placed, overlaps,
            placement.notices(), self._seconds,
        )  # fmt: skip


def _run_to_write(spec: VolumeSpec) -> str | None:
    """None if this very mosaic is there, whole, and is not to be overwritten.

    The same command gets the same run again, and with it an interrupted attempt's draft.
    """
    first, second = (f"{spec.parameters['job']}.{number}" for number in range(2))
    there = Origin.at(spec.path)
    if not spec.overwrite and there in (Origin.of(spec, first), Origin.of(spec, second)):
        if is_whole(spec.path):
            return None
        raise NearhitError(
            f"{spec.path} already exists, but some of its files are missing or have another "
            "length; pass --overwrite to write it again"
        )
    return second if there.run == first else first
