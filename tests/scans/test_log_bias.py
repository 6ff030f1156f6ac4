"""The logarithm of few photons adds nothing to a scan's mean attenuation."""

import numpy as np
import pytest

import nearhit
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.lamino.simulation.scan_file import write_scan
from nearhit.scans.corrections import Corrections
from nearhit.scans.log_bias import without_log_bias
from nearhit.scans.opening import open_files
from nearhit.scans.source import ScanSource
from tests.recon.jobs import read as read_volume
from tests.scans.making import Made, read, write_exchange

SHAPE = (16, 64, 256)


def counted(photons, passed, flats):
    rng = np.random.default_rng(0)

    def frames(light, count):
        shape = (count, *SHAPE[1:])
        return np.rint(8 * rng.poisson(light, shape) + rng.normal(100, 1, shape)).astype("u2")

    parts = frames(photons * passed, SHAPE[0]), frames(photons, flats), frames(0, 20)
    return Made(*parts, np.arange(SHAPE[0]) * 22.5, None)


def corrections_of(path, **options):
    with open_files(ScanSource(str(path), **options)) as scan:
        return without_log_bias(scan).source.corrections


@pytest.mark.parametrize("binning", [0, 1])
@pytest.mark.parametrize("flats", [1, 2, 20])
@pytest.mark.parametrize("normalised", [None, "transmission"])
@pytest.mark.parametrize("attenuation", [0.03, 1.5])
def test_the_mean_attenuation_of_25_photons_is_right(
    tmp_path, attenuation, normalised, flats, binning
):
    made = counted(25, np.exp(-attenuation), flats)
    if normalised:
        dark = made.darks.mean(axis=0)
        made.frames = ((made.frames - dark) / (made.flats.mean(axis=0) - dark)).astype("f4")
    path, options = write_exchange(tmp_path / "s.h5", made), {"normalised": normalised}
    options["binning"] = binning
    found = read(path, corrections=corrections_of(path, **options), **options)[0]
    assert found.mean() == pytest.approx(attenuation, abs=0.005, rel=0.015)


@pytest.mark.parametrize(
    "fields",
    [{}, {"attenuation": 8.0}, {"phantom": "particles", "sample_width": 3, "attenuation": 3.0}],
    ids=["a chip", "a dense chip", "coarse texture"],
)
def test_a_scan_of_many_photons_is_left_alone(tmp_path, fields):
    write_scan(Simulator(Simulation(size=64, angles=16, **fields)), tmp_path / "s.h5")
    assert corrections_of(tmp_path / "s.h5") is None


def test_noise_that_a_scintillator_has_spread_is_measured_in_the_flats(tmp_path):
    scan = Simulator(Simulation(size=128, angles=32, dose=25, attenuation=0.1, detector_blur=0.7))
    write_scan(scan, path := tmp_path / "s.h5")
    true = np.mean([scan.line_integrals(view) for view in range(32)])
    assert read(path)[0].mean() > 1.08 * true
    assert read(path, corrections=corrections_of(path))[0].mean() == pytest.approx(true, rel=0.04)


def test_a_stored_job_without_the_correction_keeps_its_frames(tmp_path):
    path = write_exchange(tmp_path / "s.h5", counted(25, 1.0, 20))
    assert read(path, corrections=Corrections())[0].mean() == pytest.approx(0.02, abs=0.002)


def test_recon_and_solve_remove_the_bias(tmp_path):
    scan = Simulator(Simulation(size=64, dose=25, sample_width=0.6))
    write_scan(scan, tmp_path / "s.h5")
    options = {"allow_negative": True, "no_cache": True}
    report = nearhit.reconstruct(
        tmp_path / "s.h5", lamino_angle=20, rotation_axis=32, slices=16, out=tmp_path / "v.h5",
        nodes=1, **options,
    )  # fmt: skip
    geometry = nearhit.Geometry(scan.degrees, 20, (scan.height, 64), 16, 32)
    solved = nearhit.solve(scan.attenuation(), geometry, photons=25, **options)
    for volume in (read_volume(report.volumes[0]), solved):
        assert volume.mean() == pytest.approx(scan.truth().mean(), rel=0.05)
