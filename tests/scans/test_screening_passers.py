"""A sample far from the axis passes through the view. It is no beam, and blocks none."""

import numpy as np
import pytest

from nearhit.scans.corrections import Corrections
from tests.scans.arcs import assert_asks
from tests.scans.passers import COLUMNS, corrections_for, rod
from tests.scans.screened import corrections_of

TIME = np.linspace(0, 1, 120)


@pytest.mark.parametrize("radius, reach, arc", [(80, 45, 180), (130, 160, 360), (110, 75, 180)])
def test_a_thick_rod_that_swings_by_is_no_beam(tmp_path, radius, reach, arc):
    degrees = np.arange(120) * arc / 120
    assert (
        corrections_for(tmp_path / "s.h5", rod(degrees, radius, reach, 1.2), degrees)
        == Corrections()
    )


@pytest.mark.parametrize("reach, turn", [(80, 10), (100, 0), (120, 25)])
def test_a_dense_pin_that_crosses_the_view_blocks_no_frame(tmp_path, reach, turn):
    degrees = np.arange(90) * 4.0
    lines = rod(degrees, 30, 0, 0.5) + rod(degrees, 5, reach, 12, turn)
    assert corrections_for(tmp_path / "s.h5", lines, degrees) == Corrections()


@pytest.mark.parametrize("covered", [np.s_[:12], np.s_[40:52], np.s_[:]])
def test_a_rig_that_stays_in_its_place_still_blocks(tmp_path, covered):
    degrees = np.arange(90) * 4.0
    lines = rod(degrees, 30, 0, 0.5)
    lines[30:37, :, covered] += 2
    corrections = corrections_for(tmp_path / "s.h5", lines, degrees)
    assert corrections.dropped("projection") == list(range(30, 37))


@pytest.mark.parametrize(
    "step, reach, turn",
    [(2, 300, 98.5), (4, 218, -82.4), (4, 154, -76.6), (2, 195, -101.6), (4, 256, 83)],
)
def test_a_pin_at_the_frames_side_as_the_scan_begins_or_ends_costs_no_frame(
    tmp_path, step, reach, turn
):
    degrees = np.arange(90.0) * step
    lines = rod(degrees, 30, 0, 0.5) + rod(degrees, 4, reach, 12, turn)
    assert corrections_for(tmp_path / "s.h5", lines, degrees) == Corrections()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is seen as briefly as a rig")
def test_a_pin_that_crosses_in_two_views_costs_none(tmp_path):
    degrees = np.arange(90) * 4.0
    lines = rod(degrees, 30, 0, 0.5) + rod(degrees, 3.3, 292, 12, 83.5)
    assert corrections_for(tmp_path / "s.h5", lines, degrees) == Corrections()


@pytest.mark.parametrize("pin", [(4.5, 199.5, 10, -80.5), (4.89, 259.2, 6, 90.2)])
def test_a_pins_edge_in_the_only_column_of_air_is_no_beam(tmp_path, pin):
    degrees = np.arange(90) * 4.0
    lines = rod(degrees, 30, 0, 0.5) + rod(degrees, *pin)
    assert corrections_for(tmp_path / "s.h5", lines, degrees) == Corrections()


@pytest.mark.parametrize("step", [2, 4])
@pytest.mark.parametrize("views, depth", [([0], 8), ([0, 1], 2), ([87, 88, 89], 8)])
def test_a_shadow_there_that_no_opposite_view_shows_is_left_out(tmp_path, step, views, depth):
    degrees = np.arange(90.0) * step
    lines = rod(degrees, 30, 0, 0.5)
    lines[views, :, :10] += depth
    assert corrections_for(tmp_path / "s.h5", lines, degrees).dropped("projection") == views


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the sample changes as quickly")
def test_a_faint_obstruction_beside_a_quickly_changing_sample_is_left_out(tmp_path):
    degrees = np.arange(90) * 4.0
    lines = rod(degrees, 30, 0, 0.5) + rod(degrees, 6, 25, 1.5)
    lines[30:37] += 0.5 * np.exp(-((COLUMNS - 5) ** 2 + np.ogrid[-8:8][:, None] ** 2) / 30)
    assert corrections_for(tmp_path / "s.h5", lines, degrees).dropped("projection") == list(
        range(30, 37)
    )


def test_a_rod_whose_edge_alone_comes_into_view_is_no_beam(tmp_path):
    degrees = np.linspace(-75, 75, 130)
    assert corrections_for(tmp_path / "s.h5", rod(degrees, 200, 200, 0.7), degrees) == Corrections()


@pytest.mark.parametrize("radius, reach", [(400, 400), (250, 285), (800, 880)])
def test_a_faint_rod_of_many_detector_widths_that_swings_in_is_asked_about(tmp_path, radius, reach):
    degrees, path = np.linspace(-75, 75, 130), tmp_path / "s.h5"
    assert corrections_for(path, rod(degrees, radius, reach, 0.1), degrees, 3000) == Corrections()
    assert_asks(path)
    assert corrections_of(path, beam="steady") == Corrections()


@pytest.mark.parametrize("reach", [0, 22], ids=["air on both sides", "air on one side"])
@pytest.mark.parametrize("course", [0.018 * TIME, 0.04 * np.sin(np.pi * TIME)], ids=["fall", "sag"])
def test_a_fringe_that_comes_and_goes_leaves_the_air_followed(tmp_path, reach, course):
    degrees = 180 * TIME
    lines = rod(0 * degrees, 24, reach, 0.3) + course[:, None, None]
    lines[:, :, 16:24] += 0.06 - 0.1 * np.sin(np.radians(2 * degrees))[:, None, None] ** 4
    beam = corrections_for(tmp_path / "s.h5", lines, degrees).beam
    if reach and not beam:  # air on one side is not plain beside a brighter fringe
        assert_asks(tmp_path / "s.h5")
        beam = corrections_of(tmp_path / "s.h5", air="0:12").beam
    np.testing.assert_allclose(-np.log(beam), course, atol=0.005)
