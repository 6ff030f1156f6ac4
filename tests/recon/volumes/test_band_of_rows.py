"""A tilted scan that is cut to a band of rows."""

import numpy as np
import pytest

from benchmarks.geometry_checks import verdict
from nearhit import NearhitError
from nearhit.checks.geometry.examine import Given
from nearhit.checks.geometry.sampling import Sampling
from nearhit.checks.geometry.second_look import SecondLook, Where
from tests.lamino.open_cases import still
from tests.lamino.samples import balls
from tests.lamino.views import TURN, seen
from tests.recon.known_geometries import solve, write

PLATE = balls(130, -6, 6, 2500)
RIGHT = {"rotation_axis": 48, "slices": 12, "iterations": 3, "nodes": 1, "overwrite": True}


@pytest.fixture(scope="module")
def scan(tmp_path_factory):
    return write(tmp_path_factory.mktemp("band") / "scan.h5", PLATE, height=96)


@pytest.mark.parametrize("rows", [(8, 32), (70, 82)])
def test_a_band_whose_slices_are_in_the_air_stops(scan, rows):
    with pytest.raises(NearhitError, match="Choose more rows"):
        solve(scan, start_row=rows[0], end_row=rows[1], **RIGHT)


@pytest.mark.parametrize(("tilt", "slices"), [(-25, 12), (25, 6)])
def test_too_few_rows_for_the_checks_stop(scan, tilt, slices):
    options = RIGHT | {"start_row": 45, "end_row": 51, "slices": slices}
    with pytest.raises(NearhitError, match="Choose more rows"):
        solve(scan, tilt, **options)
    assert solve(scan, tilt, no_checks=True, **options).volumes


def test_a_band_round_a_sample_off_the_middle_goes_on(tmp_path):
    scan = write(tmp_path / "scan.h5", balls(130, 22, 34, 2500), height=96)
    assert solve(scan, start_row=61, end_row=85, **RIGHT).volumes


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="a few rows are also how untilted slices are chosen"
)
def test_six_tilted_rows_that_are_called_untilted_stop():
    assert verdict(seen(PLATE, height=6), TURN, Given(0, 50.3, is_cropped=True)).finding


def off_the_middle(sample, noise, height=24):
    frames = seen(sample, height=height)
    frames += np.random.default_rng(1).normal(0.4, noise, frames.shape)
    given = Given(25, 50.3, slab=(12, 0), is_cropped=True, is_off_middle=True)
    return verdict(frames, TURN, given).finding


@pytest.mark.parametrize("noise", [0.2, 0.22, *still("it shows too little", 0.4)])
def test_a_noisy_band_round_its_sample_goes_on(noise):
    assert off_the_middle(balls(130, -6, 6, 2500, 0.01), noise) is None


@pytest.mark.parametrize("height", [24, 40])
def test_a_noisy_band_beside_its_sample_stops(height):
    assert off_the_middle(balls(170, 28, 40, 4000), 0.05, height)


@pytest.mark.parametrize("slab", [None, (-6.0, 6.0)])
def test_only_a_given_slab_is_confirmed_by_beating_the_other_sign(slab, monkeypatch):
    def misfits(_, places):
        return [np.linspace(0.7, 0.72, 16) * (1 if each.tilt > 0 else 1.4) for each in places]

    monkeypatch.setattr(SecondLook, "_misfits", misfits)
    look = SecondLook(Sampling(np.radians(TURN), 12, 96), None, 45, slab)
    assert look.confirms(Where(45, 0, 48)) == bool(slab)


def test_a_band_whose_whole_depth_is_air_stops():
    frames = seen(balls(130, 22, 28, 4000, 0.01), TURN, 45, 12)
    frames += np.random.default_rng(1).normal(0.4, 0.02, frames.shape)
    assert verdict(frames, TURN, Given(45, 50.3, is_cropped=True, is_off_middle=True)).finding


@pytest.mark.parametrize("middle, stops", [(26, True), (-26, True), (6, False)])
def test_the_whole_depth_stops_if_a_plate_lies_outside_the_frame(middle, stops):
    frames = seen(balls(150, middle - 3, middle + 3, 3500, 0.01), TURN, 35, 24)
    finding = verdict(frames, TURN, Given(35, 50.3)).finding
    assert (finding and finding.cause) == ("beyond" if stops else None)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a smaller tilt fits it better")
def test_a_plate_that_meets_the_axis_at_the_last_row_keeps_its_tilt():
    frames = seen(balls(150, 26, 34, 2500), TURN, 20, 56)
    finding = verdict(frames, TURN, Given(20, 50.3)).finding
    assert not finding or finding.cause != "tilt"
