"""Under 5° of tilt a wide sample's width is asked for, and then gives its density."""

import numpy as np
import pytest

import nearhit
from nearhit.lamino.simulation.projector import Kind, project, shapes
from nearhit.scans.sample_width import outline_of
from tests.recon.jobs import read
from tests.recon.known_geometries import TURN, solve, write

DENSITY = 0.002
STRIP = shapes(Kind.BOX, [40, 20, -0.5], [200, 45, 8], DENSITY, 0.7)
FAR_DISC = shapes(Kind.CYLINDER, [90, -60, -0.5], [200, 200, 8], DENSITY)


def disc(diameter):
    return shapes(Kind.CYLINDER, [0, 0, -0.5], [diameter / 2, diameter / 2, 8], DENSITY)


def on_arrays(sample, tilt=0, sign=1, **options):
    frames = sign * project(sample, np.radians(TURN), np.radians(tilt), 8, 64)
    frames += np.random.default_rng(0).normal(0, 0.003, frames.shape)
    return nearhit.solve(frames, nearhit.Geometry(TURN, tilt, (8, 64), 8), **options)


def density(volume):
    middle = slice(volume.shape[1] // 4, -volume.shape[1] // 4)
    return volume[:, middle, middle].mean() / DENSITY


def scan_of(path, sample):
    return write(path / "s.h5", sample, 0, 8, 64, 32.0)


def test_recon_and_solve_ask_for_a_wide_samples_width(tmp_path):
    with pytest.raises(nearhit.OpenQuestions) as by_recon:
        solve(scan_of(tmp_path, STRIP), 0, rotation_axis=32)
    with pytest.raises(nearhit.OpenQuestions) as by_solve:
        on_arrays(STRIP)
    [question] = by_solve.value.questions
    assert question in by_recon.value.questions
    assert [each.options["sample_width"] for each in question.answers] == ["WIDTH", "unknown"]


def test_the_width_of_a_sample_that_overhangs_on_one_side_is_asked_for():
    beside = shapes(Kind.CYLINDER, [0, 72, -0.5], [80, 80, 8], DENSITY)
    with pytest.raises(nearhit.OpenQuestions, match="--sample-width"):
        on_arrays(beside)


def test_a_width_far_beyond_a_shadow_that_fades_at_the_sides_is_asked_about(tmp_path):
    with pytest.raises(nearhit.OpenQuestions, match="fades toward the view's sides"):
        solve(scan_of(tmp_path, disc(66)), 0, rotation_axis=32, sample_width=270, beam="steady")


@pytest.mark.parametrize(
    ("sample", "tilt"),
    [(disc(56), 0), (shapes(Kind.BOX, [0, 0, 0], [36, 8, 8], DENSITY), 0), (disc(400), 6)],
    ids=["one that fits", "one whose tips leave the view", "a tilted one"],
)
def test_no_width_is_asked_where_it_hardly_matters(sample, tilt):
    assert on_arrays(sample, tilt, iterations=1).any()


@pytest.mark.parametrize("options", [{"no_checks": True}, {"reconstruction_type": "fbp"}])
def test_a_run_that_does_not_ask_calls_its_densities_relative(tmp_path, options):
    report = solve(scan_of(tmp_path, STRIP), 0, rotation_axis=32, beam="steady", nodes=1, **options)
    assert report.parameters["mean_density_estimated"]
    assert any("densities are relative" in notice for notice in report.notices)


@pytest.mark.parametrize(
    ("sample", "width"), [(STRIP, "400x90"), (STRIP, "90x400"), (FAR_DISC, 400), (disc(700), 700)]
)
@pytest.mark.parametrize("sign", [1, -1])
def test_an_outline_is_placed_and_turned_by_the_views(sample, width, sign):
    volume = on_arrays(sample, sign=sign, sample_width=width, allow_negative=sign < 0)
    assert density(volume) == pytest.approx(sign, abs=0.03)


@pytest.mark.parametrize(
    "options",
    [{"sample_width": "0.8x0.18mm", "pixel_size": 2}, {"sample_width": "400x90", "binning": 1}],
)
def test_a_width_counts_in_millimetres_or_unbinned_pixels(tmp_path, options):
    report = solve(scan_of(tmp_path, STRIP), 0, rotation_axis=32, beam="steady", **options)
    binned = 2 ** options.get("binning", 0)
    assert density(read(report.volumes[0])) == pytest.approx(binned, rel=0.03)
    assert report.parameters["sample_width"] == options["sample_width"]
    assert "mean_density_estimated" not in report.parameters


@pytest.mark.parametrize(
    ("tilt", "slab"),
    [
        (0, {"lamino_start_row": 4, "lamino_end_row": 12}),
        (0, {"lamino_start_row": 13, "lamino_end_row": 15}),
        (3, {"slices": "all"}),
    ],
    ids=["some rows", "two rows", "a slight tilt"],
)
def test_a_pillar_that_passes_the_solved_slices_gets_its_density(tmp_path, tilt, slab):
    pillar = shapes(Kind.CYLINDER, [70, -40, 0], [150, 150, 200], DENSITY)
    scan = write(tmp_path / "s.h5", pillar, tilt, 48)
    report = solve(scan, tilt, rotation_axis=48, sample_width=300, no_checks=True, **slab)
    volume = read(report.volumes[0])
    middle = volume[len(volume) // 4 : len(volume) - len(volume) // 4]
    assert density(middle) == pytest.approx(1, abs=0.03)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a coarse row blurs the face")
def test_the_slice_at_a_wide_untilted_samples_face_gets_its_density():
    frames = project(disc(300), np.radians(TURN), 0.0, 40, 96)
    volume = nearhit.solve(frames, nearhit.Geometry(TURN, 0, (40, 96), 16), sample_width=300)
    assert density(volume[:1]) == pytest.approx(1, abs=0.05)


def test_an_approximate_region_uses_the_width(tmp_path):
    scan = write(tmp_path / "s.h5", disc(900), 0, 4, 192, 96.0, degrees=np.arange(360) / 2)
    region = {"region": "88:104,88:104", "approximate_region": True}
    report = solve(scan, 0, rotation_axis=96, sample_width=900, nodes=1, **region)
    assert report.parameters["coarse_voxel"]
    assert read(report.volumes[0]).mean() == pytest.approx(DENSITY, rel=0.03)


@pytest.mark.parametrize(
    ("given", "sides"),
    [(800, (400,)), ("8e2 px", (400,)), ("2.5 mm", (500,)), ("400 × 50µm", (80, 10))],
)
def test_a_width_is_read_as_users_write_it(given, sides):
    assert outline_of(given, 5.0, 2) == sides


@pytest.mark.parametrize(
    ("width", "words"),
    [
        (2.5, "Check its unit"),
        (1e6, "Check its unit"),
        ("2.5mm", "needs pixel_size"),
        *((bad, "takes a diameter") for bad in (0, -3, "wide", "1x2x3", "2,5mm", np.nan, "")),
    ],
)
def test_an_impossible_width_is_refused(width, words):
    with pytest.raises(nearhit.NearhitError, match=words):
        on_arrays(STRIP, sample_width=width)
