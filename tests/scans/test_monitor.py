"""A true monitor gives the true beam, with any exposures and wherever the flats come from."""

import h5py
import numpy as np
import pytest
import tifffile

from nearhit.errors import NearhitError
from tests.scans.arcs import TIME
from tests.scans.beams import IN_AIR
from tests.scans.screened import COUNT, corrections_of, scan_with, write_keyed

BEAM, PLATE = 1 - 0.2 * TIME, 0.7
SAMPLES = pytest.mark.parametrize("passed", [IN_AIR, PLATE], ids=["air", "plate"])
KINDS = pytest.mark.parametrize("integrates", [False, True])


def write(path, passed, exposure=1.0, integrates=False, timed=True, beam=BEAM):
    times = np.r_[np.ones(12), np.full(COUNT, exposure)]
    extra = {"control__data": np.r_[np.ones(12), beam] * (times if integrates else 1)}
    if timed:
        extra["instrument__detector__count_time"] = times
    return write_keyed(path, scan_with(exposure * beam[:, None, None] * passed), **extra)


def assert_beam(path, beam, /, **options):
    np.testing.assert_allclose(corrections_of(path, **options).beam, beam, rtol=0.004)


@SAMPLES
@KINDS
@pytest.mark.parametrize("exposure", [0.85, 0.97, 1.05, 1.2])
def test_a_decay_does_not_hide_whether_the_monitor_integrates(
    tmp_path, passed, integrates, exposure
):
    assert_beam(write(tmp_path / "s.nx", passed, exposure, integrates), exposure * BEAM)


@KINDS
def test_a_step_that_hides_it_is_asked_about_unless_air_tells(tmp_path, integrates):
    beam = BEAM * (0.9 if integrates else 1.1)
    assert_beam(write(tmp_path / "s.nx", IN_AIR, 1.2, integrates, beam=beam), 1.2 * beam)
    path = write(tmp_path / "s.nx", PLATE, 1.2, integrates, beam=beam)
    with pytest.raises(NearhitError, match=r"--bright-ratio 1 if it counts.* mA"):
        corrections_of(path)
    with h5py.File(path, "a") as file:
        file["entry/control/data"].attrs["units"] = "counts" if integrates else "mA"
    assert_beam(path, 1.2 * beam, bright_ratio=1.0 if integrates else None, beam="changing")


@SAMPLES
@KINDS
@pytest.mark.parametrize("exposure", [0.5, 1, 2])
@pytest.mark.parametrize("step", [1, 0.93])
def test_a_given_ratio_acts_as_a_declared_one(tmp_path, passed, integrates, exposure, step):
    path = write(tmp_path / "s.nx", passed, exposure, integrates, timed=False, beam=step * BEAM)
    given = {"bright_ratio": 1 / exposure, "dark_current": "none"}
    if step != 1 and passed is PLATE:
        with pytest.raises(NearhitError, match="beyond --bright-ratio"):
            corrections_of(path, **given)
        assert_beam(path, exposure * BEAM, **given, beam="steady")
        given["beam"] = "changing"
    assert_beam(path, exposure * step * BEAM, **given)


@pytest.mark.parametrize(
    "passed, flats",
    [(passed, flats) for passed in (IN_AIR, PLATE) for flats in ([1] * 4, [1, 1, 0.8, 0.8])]
    + [(IN_AIR, [0.8] * 4), (IN_AIR, [0.9]), (0.9, [0.8] * 4)],
)
def test_flats_without_readings(tmp_path, passed, flats):
    name = str(tmp_path / "flats.tif")
    tifffile.imwrite(name, scan_with(flats=flats).flats, photometric="minisblack")
    assert_beam(write(tmp_path / "s.nx", passed), BEAM / np.mean(flats), flat_file_name=name)
