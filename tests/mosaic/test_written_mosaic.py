"""When a mosaic counts as written, and what it may replace."""

import resource
import shutil

import numpy as np
import pytest

import nearhit
from benchmarks.mosaic import write_tiles
from nearhit import NearhitError
from nearhit.mosaic.api import Mosaic
from nearhit.scans.volumes.formats import create_empty, slice_file
from nearhit.scans.volumes.reading import open_volume
from nearhit.scans.volumes.spec import VolumeSpec
from tests.recon.jobs import read


@pytest.fixture(scope="module")
def solved(tmp_path_factory):
    """The scans of a mosaic whose tiles are finished, and its options."""
    scans = write_tiles(folder := tmp_path_factory.mktemp("tiles"), 96, (1, 2), slices=12)[0]
    options = {"lamino_angle": 20, "slices": 12, "iterations": 20, "nodes": 1}
    options["tile_dir"] = folder / "tiles"
    nearhit.reconstruct_mosaic(scans, out=folder / "whole.h5", **options)
    return scans, options


def mosaic(solved, out, **more):
    (made := Mosaic(solved[0], out=out, **solved[1] | more)).solve(lambda *_: None, lambda _: None)
    return made


@pytest.mark.parametrize("kind", ["zarr", "tiff"])
def test_a_mosaic_that_has_lost_a_slice_is_written_again_if_asked(solved, tmp_path, kind):
    mosaic(solved, out := tmp_path / f"m.{kind}").join()
    whole = slice_file(out, kind, 5).read_bytes()
    slice_file(out, kind, 5).unlink()
    with pytest.raises(NearhitError, match=r"files are missing.*--overwrite"):
        mosaic(solved, out).join()
    mosaic(solved, out, overwrite=True).join()
    assert slice_file(out, kind, 5).read_bytes() == whole


def test_a_mosaic_spares_a_volume_that_came_while_its_tiles_were_solved(solved, tmp_path):
    waiting = mosaic(solved, out := tmp_path / "m.h5", overwrite=True)
    later = read(shutil.copy(waiting.batch.outcomes[0].volumes[0], out))
    with pytest.raises(NearhitError, match="another job has written"):
        waiting.join()
    np.testing.assert_array_equal(read(out), later)


def test_the_soft_limit_on_open_files_does_not_stop_the_join(solved, tmp_path):
    waiting, limits = mosaic(solved, tmp_path / "m.h5"), resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (3, limits[1]))
    try:
        assert waiting.join().volume == str(tmp_path / "m.h5")
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)


@pytest.mark.parametrize("kind", ["h5", "tiff"])
def test_a_mosaic_that_is_wider_than_any_detector_can_be_read(tmp_path, monkeypatch, kind):
    monkeypatch.setattr("nearhit.libc.allocate", lambda *_: None)
    spec = VolumeSpec(str(tmp_path / "m"), kind, (2, 17_000, 17_000), parameters={"mosaic": {}})
    create_empty(spec, tmp_path / "m")
    with open_volume(spec.path) as volume:
        assert volume[1:, -2:].shape == (1, 2, 17_000)
