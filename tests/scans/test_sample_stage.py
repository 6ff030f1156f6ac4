"""What a file declares about the sample's stage."""

import h5py
import numpy as np
import pytest

from nearhit import NearhitError
from nearhit.lamino.simulation.projector import project
from tests.recon.known_geometries import balls
from tests.scans.staged import VIEWS, corrections_of, nxtomo


def test_a_declared_tilt_that_changes_during_the_scan_stops_the_run(tmp_path):
    tilts = np.linspace(15, 25, VIEWS)
    poses = np.radians(np.c_[np.arange(VIEWS) * 3.75, tilts])
    lines = np.concatenate([project(balls(), pose[:1], pose[1], 64, 96, 48.0) for pose in poses])
    with h5py.File(scan := nxtomo(tmp_path, 0, units="degree", tilt=tilts), "a") as file:
        file["entry/sample/tilt"].attrs.update(transformation_type="rotation", vector=[1, 0, 0])
        file["entry/sample/depends_on"] = "tilt"
        data = file["entry/instrument/detector/data"]
        data[0], data[1:3] = 0, 40_000
        data[3:] = np.random.default_rng(1).poisson(40_000 * np.exp(-lines))
    with pytest.raises(NearhitError, match="sample/tilt"):
        corrections_of(scan)


def turning(folder, values, vector, units="degree", home="sample"):
    with h5py.File(scan := nxtomo(folder, 0), "a") as file:
        file[path := f"entry/{home}/transformations/chi"] = values
        file[path].attrs.update(transformation_type="rotation", vector=vector, units=units)
    return scan


def per_frame(values):
    return np.r_[0, 45, 45, values]  # the stage may be anywhere for darks and flats


@pytest.mark.parametrize(
    ("values", "vector", "units", "home"),
    [
        (np.linspace(0, 2, VIEWS), [0, 0, 1], "deg", "sample"),
        (per_frame(np.linspace(300, 340, VIEWS)), [-1, 0, 0], "mrad", "sample"),
        (np.linspace(-1, 1, VIEWS) % 360, [1, 0, 0], "deg", "sample"),
        (np.linspace(0, 2, VIEWS), [1, 0, 0], "", "sample"),
        (np.linspace(0, 7200, VIEWS), [1, 0, 0], "arcsec", "sample"),
        ([0.0, 0.05], [0, 0, 1], "radians", "instrument/detector"),
    ],
)
def test_any_other_turn_that_moves_the_image_is_named(tmp_path, values, vector, units, home):
    scan = turning(tmp_path, values, vector, units, home)
    with pytest.raises(NearhitError, match=f"{home}/transformations/chi turns by 2"):
        corrections_of(scan)
    assert not corrections_of(scan, checks=False).shifts


@pytest.mark.parametrize(
    ("values", "vector", "options"),
    [
        (20.0, [1, 0, 0], {}),
        (per_frame(20 + 0.01 * np.sin(np.arange(VIEWS))), [1, 0, 0], {}),
        (0.001 * np.sin(np.arange(VIEWS)) % 360, [0, 0, 1], {}),
        (per_frame(np.arange(VIEWS) * 3.75), [0, 0, 1], {}),
        (per_frame(np.arange(VIEWS) * 3.75), [0, 0.94, 0.34], {"end_proj": 50}),
        (np.where(np.arange(VIEWS) < 60, 20.0, 25.0), [1, 0, 0], {"end_proj": 60}),
    ],
)
def test_a_still_stage_and_the_scans_own_turn_stop_nothing(tmp_path, values, vector, options):
    assert not corrections_of(turning(tmp_path, values, vector), **options).shifts


@pytest.mark.parametrize("pixel_size", [2.0, None])
def test_a_nanometre_of_noise_from_a_still_stage_stops_nothing(tmp_path, pixel_size):
    readings = np.random.default_rng(0).normal(0, 0.001, VIEWS)
    assert not corrections_of(nxtomo(tmp_path, 0, pixel_size, x_translation=readings)).shifts


@pytest.mark.parametrize("step", [3.75, np.pi / 48, -np.pi / 48])
def test_the_scans_own_turn_needs_no_units(tmp_path, step):
    assert not corrections_of(turning(tmp_path, 1 + step * np.arange(VIEWS), [0, 0, 1], "")).shifts
