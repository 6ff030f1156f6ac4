"""Behind a scintillator, neighbouring pixels show only a part of the noise."""

import h5py
import numpy as np
import pytest
from scipy.ndimage import gaussian_filter

from nearhit.recon.command.make_job import make_job
from nearhit.recon.job.options import Options
from nearhit.scans import open_scan
from nearhit.scans.source import ScanSource


def job_of(path, photons, spread, flats=4, **reading):
    rng, (y, x) = np.random.default_rng(0), np.mgrid[-64:64, -128:128]
    gain = 1 + 0.05 * gaussian_filter(rng.normal(size=y.shape), 1)

    def counts(frames, passed):
        caught = rng.poisson(photons * passed, (frames, *y.shape)).astype(np.float32)
        return gain * gaussian_filter(caught, (0, spread, spread))

    with h5py.File(path, "w") as file:
        shadow = np.sqrt(np.maximum(1 - (x * x + y * y) / 50**2, 0))
        file["exchange/data"] = counts(32, np.exp(-shadow))
        file["exchange/data_white"] = counts(flats, 1.0)
        file["exchange/theta"] = np.arange(32) * 11.25
    options = Options(out=str(path.with_name("v.h5")), lamino_angle=20, slices=8)
    with open_scan(source := ScanSource(str(path), **reading)) as scan:
        return make_job(source, scan, options)[1]


@pytest.mark.parametrize("spread", [0.7, 1.5])
def test_the_flats_show_the_whole_noise(tmp_path, spread):
    sharp, blurred = (job_of(tmp_path / f"{each}.h5", 100, each).survey for each in (0, spread))
    assert blurred.noise < 0.4 * sharp.noise
    assert blurred.whole_noise > 0.4 * sharp.whole_noise


@pytest.mark.parametrize("options", [{}, {"binning": 1}, {"flats": 1}])
def test_independent_pixels_have_no_spread(tmp_path, options):
    assert job_of(tmp_path / "scan.h5", 20_000, 0, **options).survey.spread == 1
