"""A part that leaves the view is found, whichever views have it on the detector's edge."""

import numpy as np
import pytest

import nearhit
from nearhit.arrays.instrument import Frames
from nearhit.recon.command.few_views import look_at_views
from nearhit.scans import open_scan
from nearhit.scans.source import ScanSource
from tests.scans.making import Made, write_exchange

DEGREES = np.arange(480) * 0.75


def pillars(axis, far, azimuth, degrees=DEGREES, radius=3):
    """One on the axis, and a thin one `far` from it."""
    u, turned = np.arange(128) - axis, np.radians(degrees - azimuth)[:, None]
    lines = 0.02 * np.sqrt(np.maximum(16**2 - u**2, 0))
    lines = lines + 0.06 * np.sqrt(np.maximum(radius**2 - (u - far * np.cos(turned)) ** 2, 0))
    noise = np.random.default_rng(0).normal(0, 0.007, (len(degrees), 16, 128))
    return (lines[:, None] + noise).astype("f4")


def cut_at(frames, degrees=DEGREES):
    geometry = nearhit.Geometry(angles=degrees, lamino_angle=0, detector=(16, 128), slices=16)
    return set(Frames(frames, geometry).survey().cut_at)


@pytest.mark.parametrize("azimuth", range(0, 360, 23))
@pytest.mark.parametrize("degrees", [DEGREES, DEGREES[::-1] - 180, DEGREES * 7 % 360])
def test_an_outer_pillar_is_found_at_any_azimuth(azimuth, degrees):
    assert cut_at(pillars(24, 80, azimuth, degrees), degrees) == {"left"}
    assert cut_at(pillars(64, 100, azimuth, degrees), degrees) == {"left", "right"}


def test_a_flickering_beam_cuts_nothing():
    frames = pillars(64, 50, 12)
    assert not cut_at(frames + np.random.default_rng(1).normal(0, 0.003, (480, 1, 1)))


def test_the_command_finds_it_too(tmp_path):
    made = Made(pillars(24, 80, 12), None, None, DEGREES, None)
    path = write_exchange(tmp_path / "s.h5", made, without=("data_white", "data_dark"))
    with open_scan(ScanSource(str(path), normalised="attenuation")) as scan:
        assert look_at_views(scan, 0, False, False).survey.is_cut_near(128, 24)
