import subprocess
import sys

import h5py
import numpy as np
import pytest

from nearhit.errors import NearhitError
from nearhit.lamino.simulation.phantoms import FAINT_CONTRAST, PHANTOMS
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.lamino.simulation.scan_file import read_simulation


def simulate(*arguments):
    command = [sys.executable, "-m", "nearhit", "simulate", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=60)


@pytest.mark.parametrize("phantom", PHANTOMS)
@pytest.mark.parametrize(("tilt", "axis"), [(0, None), (-20, 57.3), (45, None)])
def test_the_default_sample_fits_and_keeps_its_mass(phantom, tilt, axis):
    simulator = Simulator(Simulation(phantom=phantom, tilt=tilt, axis=axis, seed=3))
    truth = simulator.truth()
    assert truth.min() >= -1e-7
    for index in (0, 17, 90):
        frame = simulator.line_integrals(index)
        assert not frame[[0, -1]].any() and not frame[:, [0, -1]].any()
        assert frame.sum() == pytest.approx(truth.sum(), rel=0.01)


@pytest.mark.parametrize("phantom", PHANTOMS)
def test_faint_features_are_where_the_phantom_says(phantom):
    simulator = Simulator(Simulation(phantom=phantom, sample_width=2.5))
    contrasts = simulator.phantom.contrasts(simulator.truth()) / simulator.phantom.shapes[0, -1]
    assert len(contrasts) == 8
    assert np.median(contrasts) == pytest.approx(FAINT_CONTRAST, rel=0.1)


@pytest.mark.parametrize("dose", [300, 1e4, 1e6])
def test_noise_is_that_of_counting_photons(dose):
    simulator = Simulator(Simulation(size=64, angles=4, dose=dose))
    exact = simulator.line_integrals(2)
    normalised = (simulator.attenuation()[2] - exact) * np.sqrt(dose * np.exp(-exact))
    assert normalised.std() == pytest.approx(1, abs=0.1)


def test_the_command_writes_frames_that_can_be_recomputed_alone(tmp_path):
    scan, truth = tmp_path / "scan.h5", tmp_path / "truth.h5"
    options = ["--phantom", "tissue", "--size", 49, "--angles", 12, "--seed", 5, "--truth", truth]
    assert simulate(scan, *options).returncode == 0
    simulator = Simulator(read_simulation(scan))
    with h5py.File(scan) as file, h5py.File(truth) as volume:
        np.testing.assert_array_equal(file["/exchange/data"][7], simulator.frame(7))
        np.testing.assert_array_equal(file["/exchange/theta"], np.arange(12) * 30)
        np.testing.assert_allclose(volume["/exchange/data"], simulator.truth(), atol=1e-6)
    other = Simulator(Simulation(phantom="tissue", size=49, angles=12, seed=6))
    assert not np.allclose(other.truth(), simulator.truth())


def test_the_command_refuses_to_overwrite_or_to_write_nowhere(tmp_path):
    scan = tmp_path / "scan.h5"
    scan.write_text("measured")
    assert "never replaced" in simulate(scan, "--overwrite").stderr
    assert "cannot write" in simulate(tmp_path / "absent" / "scan.h5", "--size", 16).stderr
    assert [path.read_text() for path in tmp_path.iterdir()] == ["measured"]
    assert simulate(tmp_path / "earlier.h5", "--size", 16).returncode == 0
    assert "--overwrite" in simulate(tmp_path / "earlier.h5", "--size", 16).stderr


@pytest.mark.parametrize(
    "bad", [{"size": 3}, {"tilt": 90}, {"dose": np.nan}, {"axis": 1.0}, {"phantom": "cat"}]
)
def test_bad_parameters_are_refused(bad):
    with pytest.raises(NearhitError):
        Simulator(Simulation(**bad))


@pytest.mark.parametrize("phantom", PHANTOMS)
@pytest.mark.parametrize(("size", "slices"), [(16, 1), (17, 64), (200, 2)])
def test_extreme_proportions_give_a_finite_scan(phantom, size, slices):
    scan = Simulator(Simulation(phantom=phantom, size=size, slices=slices, angles=2)).attenuation()
    assert np.isfinite(scan).all() and scan.max() > 0.3
