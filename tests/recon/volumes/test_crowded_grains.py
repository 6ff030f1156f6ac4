"""A light, untilted body of three detector widths, with dense parts that leave the view."""

import numpy as np
import pytest
from scipy.ndimage import binary_dilation

import nearhit
from benchmarks import sample_widths
from nearhit.lamino.simulation.projector import Kind, project, sample_rows, shapes
from tests.recon.known_geometries import solve, write

GRAINS = [
    [-73.784, 7.433, 0.443],
    [-63.413, -3.595, -1.918],
    [55.462, -40.412, -1.73],
    [15.097, -56.351, -0.875],
    [-65.542, -4.592, -1.655],
    [12.6, -7.535, -0.093],
    [-8.141, -16.492, 0.249],
    [-73.879, 4.197, -0.378],
    [-37.192, 1.653, -1.233],
    [53.146, -50.259, -0.832],
    [-22.149, 18.047, -0.845],
    [-22.96, -7.29, -1.96],
    [27.334, -18.966, -0.811],
    [-1.785, -82.025, -1.116],
]


def density_of(half_widths, parts, arc, width, seed=0):
    """The body's, over the truth."""
    sample = np.r_[shapes(Kind.CYLINDER, [0, 0, -0.5], [*half_widths, 4], 0.001), parts]
    degrees = np.linspace(0, arc, 91, endpoint=False)
    frames = project(sample, np.radians(degrees), 0.0, 12, 64, 32.0)
    frames += np.random.default_rng(seed).normal(0, 0.003, frames.shape)
    geometry = nearhit.Geometry(degrees, 0, (12, 64), 8, 32.0)
    volume = nearhit.solve(frames, geometry, no_cache=True, sample_width=width)
    is_near_a_part = binary_dilation(sample_rows(parts, 64, 8).swapaxes(0, 1), iterations=3)
    return volume[~is_near_a_part & (np.hypot(*np.mgrid[-32:32, -32:32]) < 28)].mean() / 0.001


def test_far_pins_take_nothing_from_the_body():
    centres = [[19.7, 23.6, -0.5], [-83.1, -14.2, -0.5], [1, 0.2, -0.5], [-91.9, 9, -0.5]]
    pins = shapes(Kind.CYLINDER, centres, [3.6, 3.6, 4], 0.287)
    assert density_of([132, 71], pins, 360, 264) == pytest.approx(1, abs=0.15)


def test_nor_do_the_shadows_of_a_block_that_are_too_faint_to_be_bridged():
    block = shapes(Kind.BOX, [50, 0, -0.5], [8, 6, 4], 0.04)
    assert density_of([80, 80], block, 360, 160) == pytest.approx(1, abs=0.15)


def test_crowded_grains_leave_a_wide_body_its_density():
    grains = shapes(Kind.ELLIPSOID, GRAINS, 2.5, 0.10439)
    for seed in range(3):
        assert density_of([99.21, 99.21], grains, 180, 198, seed) == pytest.approx(1, abs=0.15)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="coarse cells misplace their shadows")
def test_pins_far_outside_the_view_leave_a_very_wide_square_its_density():
    case = sample_widths.make_case(5038)
    assert sample_widths.density_of(case, told=1) == pytest.approx(1, abs=0.2)


def test_a_sound_volume_beside_a_far_pin_is_not_doubted(tmp_path):
    centres, sizes = [[0, 0, -0.5], [66.4, 39, -0.5]], [[73.2, 73.2, 8], [4.06, 4.06, 8]]
    sample = shapes(Kind.CYLINDER, centres, sizes, [0.003, 0.25])
    scan = write(tmp_path / "s.h5", sample, 4, 28, degrees=np.arange(180.0))
    solve(scan, 4, rotation_axis=48, slices=16, sample_width=146, nodes=1)
