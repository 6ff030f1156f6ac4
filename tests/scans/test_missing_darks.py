"""A scan of counts without darks is solved only once the user says that they are zero."""

import h5py
import numpy as np
import pytest

import nearhit
from nearhit import OpenQuestions
from nearhit.checks.screening.screen import screen
from nearhit.scans import open_scan
from nearhit.scans.source import ScanSource
from tests.scans.making import assert_reads_as, screened, write_exchange, write_tiffs
from tests.scans.screened import corrections_of, scan_with, write_keyed

ZERO = "found no darks, so took them as zero"


@pytest.mark.parametrize(
    "fields",
    [
        {},
        {"exchange/data_dark": np.zeros((1, 24, 48), "u2")},
        {
            "process/acquisition/dark_fields/value": [0.0],
            "exchange/data_dark": np.zeros((1, 24, 48)),
        },
        {"calibration/bias": np.full((4, 24, 48), 100, "u2")},
    ],
    ids=["absent", "one frame of zeros", "a level that was never set", "under another name"],
)
def test_missing_darks_are_asked_for(tmp_path, fields):
    path = write_exchange(tmp_path / "rock.h5", scan_with(), without=["data_dark"])
    with h5py.File(path, "a") as file:
        file.update(fields)
    with pytest.raises(OpenQuestions, match=r"found no darks.*--dark-path none") as stop:
        corrections_of(path)
    (question,) = stop.value.questions
    assert ZERO in corrections_of(path, **question.answers[-1].options).notes
    darks = write_exchange(tmp_path / "darks.h5", scan_with())
    assert not corrections_of(path, dark_file_name=str(darks)).describe()


def test_without_checks_a_note_tells_of_missing_darks(tmp_path):
    assert ZERO in screened(write_exchange(tmp_path / "s.h5", scan_with(), "", ["data_dark"])).notes


def write_folder(path, made):
    for name, frames in {"proj": made.frames, "flat": made.flats, "dark": made.darks}.items():
        write_tiffs(path, frames, name + "_{:04}.tif")
    return path


@pytest.mark.parametrize("write", [write_exchange, write_keyed, write_folder])
@pytest.mark.parametrize("level, count", [(1, 1), (1, 6), (100, 2)])
def test_constant_darks_are_asked_about_and_count_once_named(tmp_path, write, level, count):
    made = scan_with()
    made.darks = np.full_like(made.darks[:count], level)
    path, options = write(tmp_path / "s", made), {"angle_step": 4.0}
    with pytest.raises(OpenQuestions, match=f"only the constant {level} in") as stop:
        corrections_of(path, **options)
    (question,) = stop.value.questions
    with open_scan(ScanSource(str(path), **options | question.answers[-2].options)) as scan:
        references = screen(scan).references()
        assert len(scan.angles) == len(made.frames)
    assert (references.frame(references.dark) == level).all()


def test_a_dummy_dark_is_asked_about_in_spite_of_masked_pixels_and_copied_flats(tmp_path):
    made = scan_with(dtype="f4")
    made.flats[:], made.darks[:], made.darks[:, 3, 4] = made.flats.mean(axis=0), 1, np.nan
    with pytest.raises(OpenQuestions, match="only the constant 1 in"):
        corrections_of(write_exchange(tmp_path / "s.h5", made))


@pytest.mark.parametrize("odd", [[1, 2], [65535, 65535]], ids=["a counter", "a bad pixel"])
def test_a_dummy_dark_with_an_odd_pixel_is_asked_about(tmp_path, odd):
    made = scan_with()
    made.darks = np.zeros_like(made.darks[:2])
    made.darks[:, 0, 0] = odd
    with pytest.raises(OpenQuestions, match="only the zeros in"):
        corrections_of(write_exchange(tmp_path / "s.h5", made))


def test_constant_darks_behind_a_link_count_once_named(tmp_path):
    path = write_exchange(tmp_path / "s.h5", made := scan_with(), without=["data_dark"])
    with h5py.File(tmp_path / "d.h5", "w") as darks, h5py.File(path, "a") as file:
        darks["frames"] = np.full_like(made.darks, 100)
        file["exchange/data_dark"] = h5py.ExternalLink("d.h5", "frames")
    with pytest.raises(OpenQuestions, match="only the constant 100 in") as stop:
        corrections_of(path)
    assert not corrections_of(path, **stop.value.questions[0].answers[-2].options).describe()


def test_constant_darks_suit_a_scan_without_noise(tmp_path):
    made = scan_with()
    made.frames[:], made.flats[:], made.darks[:] = 100 + 9e3 * np.exp(-made.attenuation), 9100, 100
    assert not corrections_of(write_exchange(tmp_path / "s.h5", made)).describe()


@pytest.mark.parametrize("level", [0, 100])
def test_a_constant_array_is_an_answer(tmp_path, level):
    made = scan_with()
    given = {"flats": made.flats, "angles": made.degrees, "lamino_angle": 20, "nodes": 1}

    def asked(**more):
        with pytest.raises(OpenQuestions) as stop:  # for the thickness, in any case
            nearhit.reconstruct(made.frames, out=tmp_path / "v.h5", **given, **more)
        return [each.seen for each in stop.value.questions if "darks" in each.seen]

    (seen,) = asked()
    assert "arrays.h5" not in seen
    assert not asked(darks=np.full(made.flats.shape[1:], level))


@pytest.mark.parametrize("folder", ["refs", "flats", "flats_and_darks"])
def test_flats_and_darks_may_share_a_folder(tmp_path, made, folder):
    write_tiffs(tmp_path / "scan/proj", made.frames, "proj_{:04}.tif")
    write_tiffs(tmp_path / "scan" / folder, made.flats, "flat_{:04}.tif")
    write_tiffs(tmp_path / "scan" / folder, made.darks, "dark_{:04}.tif")
    assert_reads_as(made, tmp_path / "scan", angle_step=30.0)


def test_a_folder_named_di_holds_darks_unless_it_names_a_sample(tmp_path, made):
    for folder, frames in {"di_water": made.frames, "ob": made.flats, "di": made.darks}.items():
        write_tiffs(tmp_path / "scan" / folder, frames, "image_{:04}.tif")
    assert_reads_as(made, tmp_path / "scan", angle_step=30.0)


@pytest.mark.parametrize(
    "gain, offset, flats", [(1, 4000, 6), (1, 400, 6), (1, 0, 6), (0.5, 100, 6), (1, 100, 1)]
)
def test_a_cameras_stack_of_zeros_is_no_darks(tmp_path, gain, offset, flats):
    made = scan_with(flats=[1] * flats)
    made.frames, made.flats = (
        (gain * each + offset).astype("u2") for each in (made.frames, made.flats)
    )
    made.darks *= 0
    path = write_exchange(tmp_path / "s.h5", made)
    with pytest.raises(OpenQuestions, match=r"only the zeros.*--dark-path none"):
        corrections_of(path)
    assert ZERO in corrections_of(path, dark_path="none").notes
