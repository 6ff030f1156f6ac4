"""What a file declares about the sample's stage, and the run still gets wrong."""

import h5py
import numpy as np
import pytest

from nearhit import NearhitError
from nearhit.lamino.simulation.projector import project
from tests.recon.known_geometries import balls
from tests.scans.staged import VIEWS, corrections_of, nxtomo


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only translations are read")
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


NO_SCALE = pytest.mark.xfail(strict=True, raises=NearhitError, reason="any move may be a pixel")


@pytest.mark.parametrize("pixel_size", [2.0, pytest.param(None, marks=NO_SCALE)])
def test_a_nanometre_of_noise_from_a_still_stage_stops_nothing(tmp_path, pixel_size):
    readings = np.random.default_rng(0).normal(0, 0.001, VIEWS)
    assert not corrections_of(nxtomo(tmp_path, 0, pixel_size, x_translation=readings)).shifts
