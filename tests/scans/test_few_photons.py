"""A pixel that counted nothing is a measurement, if pixels are averaged before their logarithm."""

import numpy as np
import pytest

from nearhit.scans.corrections import Corrections
from tests.scans.making import Made, read, write_exchange

SHAPE = (8, 64, 96)
WAYS = {
    "binned": {"binning": 3},
    "filtered": {"corrections": Corrections(phase_length=4.0)},
    "both": {"binning": 1, "corrections": Corrections(phase_length=4.0)},
}


def counted(photons, passed, read_noise=0.0):
    rng = np.random.default_rng(0)

    def frames(light, count):
        shape = (count, *SHAPE[1:])
        counts = rng.poisson(light, shape) + rng.normal(100 * bool(read_noise), read_noise, shape)
        return np.rint(counts).astype("u2")

    parts = frames(photons * passed, SHAPE[0]), frames(photons, 10), frames(0, 60)
    return Made(*parts, np.arange(SHAPE[0]) * 45.0, None)


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("normalised", [None, "transmission"])
@pytest.mark.parametrize(
    "photons, attenuation, read_noise", [(2, 0.5, 0), (4, 1, 0), (10, 1, 3), (2000, 6.5, 2)]
)
def test_the_attenuation_is_the_true_one(
    tmp_path, way, normalised, photons, attenuation, read_noise
):
    made = counted(photons, np.exp(-attenuation), read_noise)
    if normalised:
        made.frames = ((made.frames - made.darks.mean(axis=0)) / photons).astype("f4")
    found = read(write_exchange(tmp_path / "s.h5", made), normalised=normalised, **WAYS[way])[0]
    assert found.mean() == pytest.approx(attenuation, abs=0.02)


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("passed", [0.6, 0.02])
@pytest.mark.parametrize("read_noise", [0, 2])
def test_pixels_that_drop_out_or_flare_are_still_repaired(tmp_path, way, passed, read_noise):
    made = counted(10_000, passed, read_noise)
    sound = read(write_exchange(tmp_path / "s.h5", made), **WAYS[way])[0]
    made.frames[:, 10, 10], made.frames[:, :, 40], made.frames[:, 30, 70] = 0, 0, 60_000
    found, _, repaired = read(write_exchange(tmp_path / "s.h5", made), **WAYS[way])
    assert repaired == SHAPE[0] * (SHAPE[1] + 2)
    np.testing.assert_allclose(found, sound, atol=0.03)


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("read_noise", [0, 2])
def test_an_opaque_part_stays_dark_and_finite(tmp_path, way, read_noise):
    made = counted(2000, np.r_[[1] * 14, 0.5, 0.01, [0] * 80], read_noise)
    found = read(write_exchange(tmp_path / "s.h5", made), **WAYS[way])[0]
    shadow = found[..., found.shape[2] // 2 :]
    assert shadow.min() > 6 and shadow.max() < 16


def test_flats_of_unequal_beams_are_not_taken_for_noisy_ones(tmp_path):
    made = counted(10_000, 0.5)
    made.flats = made.flats[:2] * np.array([1.2, 0.8])[:, None, None]
    found = read(write_exchange(tmp_path / "s.h5", made), binning=1)[0]
    assert found.mean() == pytest.approx(np.log(2), abs=0.001)
