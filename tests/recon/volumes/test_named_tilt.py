"""A stop names only a tilt that half volumes confirm, or the user's own in another convention."""

import pytest

import nearhit
from benchmarks import plain_scans
from benchmarks.geometry_checks import make, right_geometry
from tests.recon.known_geometries import balls, write


def named_tilt(path, tilt, **options):
    with pytest.raises(nearhit.OpenQuestions) as stop:
        nearhit.reconstruct(path, lamino_angle=tilt, out=path.with_name("v.h5"), nodes=1, **options)
    answers = (question.answers[0].options for question in stop.value.questions)
    return next(each["lamino_angle"] for each in answers if "lamino_angle" in each)


def test_the_tilt_that_is_named_for_a_noisy_foil_is_close(tmp_path):
    scan = make(130033)
    scan.write(path := tmp_path / "scan.h5")
    given = {"slices": right_geometry(scan).slab[0], "rotation_axis": scan.axis, "beam": "steady"}
    assert named_tilt(path, scan.tilt + 3, **given) == pytest.approx(scan.tilt, abs=0.3)


def test_a_plain_shapes_half_turn_is_told_no_false_tilt(tmp_path):
    scan = plain_scans.make(320063)
    scan.write(path := tmp_path / "scan.h5")
    named = named_tilt(path, scan.tilt - 5, slices="all", beam="steady")
    assert named in ("DEGREES", pytest.approx(scan.tilt, abs=0.3))


@pytest.mark.parametrize("given", [-25, 65, -65])
def test_a_tilt_in_another_convention_is_named_exactly(tmp_path, given):
    scan = write(tmp_path / "scan.h5", balls())
    assert named_tilt(scan, given, slices=16, normalised="attenuation") == 25
