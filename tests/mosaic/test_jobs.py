"""Mosaics from their scans, through the command and through Python."""

import shutil
import subprocess

import h5py
import numpy as np
import pytest
from msgspec.structs import replace

import nearhit
from benchmarks.mosaic import placing_error, volume_error, write_tiles
from nearhit import NearhitError
from nearhit.scans.volumes.reading import open_volume
from tests.recon.jobs import command

OPTIONS = {"lamino_angle": 20, "slices": 12, "iterations": 30, "nodes": 1}


@pytest.fixture(scope="module")
def tiles(tmp_path_factory):
    return write_tiles(tmp_path_factory.mktemp("tiles"), 96, (1, 3), slices=12)


def run(*words):
    return subprocess.run(command(*words), capture_output=True, text=True)


def test_a_mosaic_keeps_its_finished_tiles_and_ends_with_the_sample(tiles, tmp_path):
    paths, places, shapes = tiles
    paths = [shutil.copy(path, tmp_path) for path in paths]
    out, config = tmp_path / "slab.zarr", tmp_path / "run.toml"
    with h5py.File(paths[2], "r+") as file:
        file["exchange/theta"][:] = 3 * file["exchange/theta"][:] % 77
    with pytest.raises(
        NearhitError, match=r"(?s)tiles are kept.*tile_0_2|tile_0_2.*tiles are kept"
    ):
        nearhit.reconstruct_mosaic(paths, out=out, **OPTIONS)
    assert not out.exists()

    shutil.copy(tiles[0][2], paths[2])
    solved, options = set(), OPTIONS | {"dtype": "uint16", "write_config": config}
    report = nearhit.reconstruct_mosaic(
        paths, out=out, progress=lambda scan, _: solved.add(scan), overwrite=True, **options
    )
    assert solved == {paths[2]} and report.motor_axes[:2] == "x,"
    assert placing_error(report, places) < 0.3
    middle = replace(report.tiles[1], corner=(0, 0, 0))
    alone = replace(report, volume=middle.volume, shape=middle.shape, tiles=[middle])
    assert volume_error(report, places, shapes) < 1.1 * volume_error(alone, places[1:], shapes)

    written = (out / ".zattrs").stat().st_mtime_ns
    again = run("mosaic", "--config", config, "--report", tmp_path / "run.json")
    assert again.returncode == 0 and again.stderr.count("skipped") == 3, again.stderr
    assert (out / ".zattrs").stat().st_mtime_ns == written
    assert "already exists" in run("mosaic", "--config", config, "--dtype", "float16").stderr
    assert run("report", tmp_path / "run.json").returncode == 0
    page = (tmp_path / "run.html").read_text()
    assert "tile_0_1 with tile_0_2" in page and page.count("<img") >= 4


def test_each_tile_may_choose_its_own_settings(tiles, tmp_path):
    (paths, places, _), auto = tiles, {"iterations": "auto", "tv_weight": "auto"}
    report = nearhit.reconstruct_mosaic(paths, out=tmp_path / "slab.h5", **OPTIONS | auto)
    assert placing_error(report, places) < 0.3
    with open_volume(report.volume) as whole, open_volume(report.tiles[0].volume) as tile:
        assert auto.items() <= whole.parameters.items() and tile.parameters["iterations"] < 120


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        (
            {"positions": {"tile_0_0": (0, 0), "tile_0_1": (64, 0), "tile_0_2": (0, 900)}},
            "0_2 don't",
        ),
        ({"position_unit": "mm"}, "--pixel-size"),
        ({"motor_axes": "x,x"}, "--motor-axes takes"),
        ({"tv_weight": [1, 2]}, "one TV weight"),
        ({"out_dir": "elsewhere"}, "no option `out_dir`"),
        ({"tile_dir": "/dev/null/tiles"}, "cannot keep volumes in /dev/null/tiles"),
    ],
)
def test_a_mistake_is_refused_before_any_tile_is_solved(tiles, tmp_path, options, cause):
    with pytest.raises(NearhitError, match=cause):
        nearhit.reconstruct_mosaic(tiles[0], out=tmp_path / "slab.h5", **OPTIONS | options)
    assert not [*tmp_path.rglob("*.h5")]


def test_a_mosaic_never_replaces_a_scan_and_needs_one_pixel_size(tiles, tmp_path):
    paths = [shutil.copy(path, tmp_path) for path in tiles[0]]
    with pytest.raises(NearhitError, match="never replaced"):
        nearhit.reconstruct_mosaic(paths, out=paths[0], overwrite=True, **OPTIONS)
    for path, size in zip(paths, (1.0, 1.0, 2.0), strict=True):
        with h5py.File(path, "r+") as file:
            file[place := "measurement/instrument/detector/actual_pixel_size_x"] = size
            file[place].attrs["units"] = "um"
    with pytest.raises(NearhitError, match="tile_0_2 has 2 µm"):
        nearhit.reconstruct_mosaic(paths, out=tmp_path / "slab.h5", **OPTIONS)


def test_a_mosaic_of_relative_tiles_says_so(tiles, tmp_path):
    paths = [shutil.copy(path, tmp_path) for path in tiles[0]]
    for path in paths:
        with h5py.File(path, "r+") as file:
            group = file["exchange"]
            phase = np.log(group["data"][:] / group["data_white"][:].mean(0)).astype("f4")
            del group["data"], group["data_white"], group["data_dark"]
            group["data"] = phase
    options = OPTIONS | {"normalised": "phase", "phase_sign": "negative", "iterations": 10}
    report = nearhit.reconstruct_mosaic(paths, out=tmp_path / "slab.h5", **options)
    with open_volume(report.volume) as volume:
        assert volume.parameters["relative_densities"] and "relative" in report.notices[0]
