"""`--thickness` finds where a slab of known thickness lies."""

import numpy as np
import pytest

from nearhit import NearhitError
from nearhit.lamino.simulation.projector import Kind, shapes
from nearhit.recon.job.giving_way import displaced
from nearhit.recon.job.options import Options
from tests.lamino.samples import balls
from tests.recon.jobs import read
from tests.recon.known_geometries import solve, write

TILT, DENSITY = 25, 0.004


def plate(folder, lift, count=3000):
    """It is wide, and fills 16 slices."""
    body = shapes(Kind.BOX, [0, 0, lift - 0.5], [300, 300, 8], DENSITY)
    grains = balls(130, lift - 8.5, lift + 7.5, count, DENSITY)
    return write(folder / "s.h5", np.concatenate([body, grains]), TILT, 64, 96, 48.0)


@pytest.mark.parametrize(
    "lift, options",
    [(6, {"thickness": 16}), (-8, {"thickness": "32um", "pixel_size": 2, "binning": 1})],
)
def test_a_slab_off_centre_is_found_and_gets_its_density(tmp_path, lift, options):
    report = solve(plate(tmp_path, lift), TILT, beam="steady", **options)
    factor, volume = 2 ** options.get("binning", 0), read(report.volumes[0])
    assert report.parameters["z_offset"] * factor == lift and len(volume) * factor == 16
    assert any("--lamino-start-row" in notice for notice in report.notices)
    middle = slice(volume.shape[1] // 4, -volume.shape[1] // 4)
    grains = 3000 * 4 / 3 * np.pi * 2**3 / (260**2 * 16)
    mean = volume[:, middle, middle].mean() / factor
    assert mean == pytest.approx(DENSITY * (1 + grains), rel=0.03)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a faint layer hardly shows")
def test_a_faint_layer_beside_a_strong_one_stays_in_the_slab(tmp_path):
    body = shapes(Kind.BOX, [0, 0, -6.5], [400, 400, 16], DENSITY)
    layers = balls(170, -22.5, -16.5, 1900, DENSITY), balls(170, -16.5, 9.5, 8300, 0.08 * DENSITY)
    scan = write(tmp_path / "s.h5", np.concatenate([body, *layers]), TILT, 96, 128, 64.0)
    report = solve(scan, TILT, thickness=32, iterations=1, nodes=1)
    assert abs(report.parameters["z_offset"] + 6) <= 1


@pytest.mark.parametrize(
    "thickness, count, cause",
    [
        (6, 3000, "reaches outside the slices"),
        (16, 0, "no fine structure shows"),
        (200, 0, "is 200 slices, but the frames' rows show only 72"),
        ("16um", 0, "--thickness 16um needs --pixel-size"),
    ],
)
def test_a_thickness_that_cannot_be_placed_names_the_cause(tmp_path, thickness, count, cause):
    with pytest.raises(NearhitError, match=cause):
        solve(plate(tmp_path, 6, count), TILT, thickness=thickness, beam="steady")


@pytest.mark.parametrize(
    "options, cause",
    [
        *(({"thickness": bad}, "takes unbinned pixels") for bad in (0, -4, "8x4", "all", "")),
        ({"slices": 16}, "leave out --slices"),
        ({"lamino_end_row": 40}, "leave out --slices"),
        ({"lamino_angle": 0}, "needs a tilted scan"),
        ({"align": True}, "without --align"),
    ],
)
def test_bad_options_are_refused(options, cause):
    with pytest.raises(NearhitError, match=cause):
        Options(**{"lamino_angle": TILT, "out": "v.h5", "thickness": 16} | options)


def test_a_typed_slab_replaces_a_parameter_files_of_the_other_kind():
    assert "thickness" in displaced({"slices": 16}, {"thickness": 16})
    assert {"slices", "lamino_end_row"} <= displaced({"thickness": 16}, {"slices": 16})
