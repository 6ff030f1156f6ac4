"""Neither the order of the views nor the length of their arc changes what a volume shows."""

import numpy as np
import pytest
import tifffile
from scipy.ndimage import gaussian_filter

import nearhit
from nearhit.lamino.simulation import projector
from nearhit.lamino.solver.survey import evenly_in_time, views_to_survey
from tests.recon.jobs import distance, read
from tests.recon.known_geometries import balls, solve, write

EVEN = np.arange(192) * 360 / 192


def disc(radius, half_thickness=99):
    size = [radius, radius, half_thickness]
    return np.concatenate([projector.shapes(projector.Kind.CYLINDER, [0] * 3, size, 0.01), balls()])


@pytest.mark.parametrize("wrapped", [True, False])
def test_a_ribbon_in_interlaced_turns_counts_as_wide(tmp_path, wrapped):
    ribbon = projector.shapes(projector.Kind.BOX, [0, 0, 0], [20, 75, 99], 0.01)
    taken = (EVEN.reshape(-1, 8).T + (0 if wrapped else 360 * np.arange(8)[:, None])).ravel()
    volumes = []
    for name, degrees in ("taken", taken), ("sorted", EVEN):
        scan = write(tmp_path / f"{name}.h5", ribbon, tilt=0, height=8, degrees=degrees)
        options = {"rotation_axis": 48, "angle_units": "degrees", "no_checks": True}
        volumes.append(read(solve(scan, 0, f"{name}-out.h5", **options).volumes[0]))
    assert distance(*volumes) < 0.05


@pytest.mark.parametrize("views", [3, 16, 17, 100, 181, 1801])
@pytest.mark.parametrize("ends", [(0, 180), (0, 360), (90, -90), (-60, 60), (350, 0)])
def test_one_even_sweep_is_surveyed_as_stored_jobs_were(views, ends):
    assert views_to_survey(np.radians(np.linspace(*ends, views))) == evenly_in_time(views)


@pytest.mark.parametrize(("tilt", "axis", "arc"), [(0, 43, 240), (0, 25, 300), (20, 34, 270)])
def test_a_backprojection_off_centre_needs_no_whole_turn(tmp_path, tilt, axis, arc):
    sample, degrees = disc(axis + 8, 6 if tilt else 99), np.arange(0, arc, 1.25)
    volumes = []
    for width, at in (96, axis), (192, 96):
        scan = write(
            tmp_path / f"{width}.h5", sample, tilt, 64 if tilt else 8, width, at, 0, degrees
        )
        options = {"rotation_axis": at, "reconstruction_type": "fbp", "no_cache": False}
        report = solve(scan, tilt, f"v{width}.h5", slices=8, no_checks=True, **options)
        volume = gaussian_filter(read(report.volumes[0]), 1)
        y, x = np.indices(volume.shape[1:]) - volume.shape[1] // 2
        volumes.append(volume[:, np.hypot(y, x) < 0.9 * axis])
    assert distance(*volumes) < 0.07


def test_an_untilted_trial_weighs_directions_that_were_seen_twice_as_the_others(tmp_path):
    slices = []
    for arc in 180, 270:
        scan = write(tmp_path / f"{arc}.h5", disc(40), 0, 8, degrees=np.arange(0, arc, 1.25))
        options = {"normalised": "attenuation", "rotation_axis": 48, "center_search_width": 1}
        nearhit.find_geometry(scan, "try", lamino_angle=0, out=tmp_path / str(arc), **options)
        file = tmp_path / f"{arc}_try_center" / "axis_0048.00.tiff"
        slices.append(gaussian_filter(tifffile.imread(file), 1))
    assert distance(*slices) < 0.05
