"""Darks that nothing named stop the run, and without any the run says so."""

import re

import h5py
import numpy as np
import pytest
import tifffile

from nearhit.errors import NearhitError
from tests.scans.making import assert_reads_as, screened, write_exchange, write_tiffs


@pytest.fixture
def scan(tmp_path, made):
    return write_exchange(tmp_path / "rock.h5", made, without=["data_dark"])


def assert_takes_zero(path, **options):
    assert "found no darks, so took them as zero" in screened(path, **options).notes


def assert_named_options_mend(made, path, **options):
    with pytest.raises(NearhitError, match=r"found no darks.*--dark-path none") as refusal:
        screened(path, **options)
    named = re.findall(r"--(dark-[a-z-]+) (/[^ ,]+)", str(refusal.value))
    assert_reads_as(made, path, **options, **{k.replace("-", "_"): v for k, v in named})
    assert_takes_zero(path, **options, dark_path="none")


@pytest.mark.parametrize("name", ["img_dark", "entry/darkField/data", "exchange/darks", "raw/dc"])
def test_a_dataset_that_is_named_like_darks(scan, made, name):
    with h5py.File(scan, "a") as file:
        file[name] = made.darks
    assert_named_options_mend(made, scan)


@pytest.mark.parametrize("keyed", [False, True])
def test_darks_in_the_file_of_the_flats(tmp_path, scan, made, keyed):
    references = write_exchange(tmp_path / "references.h5", made)
    if keyed:
        with h5py.File(references, "w") as file:
            file["entry/instrument/detector/data"] = np.r_[made.flats, made.darks]
            file["entry/instrument/detector/image_key"] = np.repeat([1, 2], 4)
    assert_named_options_mend(made, scan, flat_file_name=references)


@pytest.mark.parametrize(
    "name", ["darks.tif", "rock_dark_field.tif", "AVG_dark_100ms.tif", "references/dark_0.tif"]
)
def test_darks_beside_the_scan_or_among_its_flats(tmp_path, scan, made, name):
    flats = write_tiffs(tmp_path / "references", made.flats, "flat_{}.tif")
    tifffile.imwrite(tmp_path / name, made.darks, photometric="minisblack")
    with pytest.raises(NearhitError, match=f"{name} is named or marked like them"):
        screened(scan, flat_file_name=flats)
    assert_reads_as(made, scan, flat_file_name=flats, dark_file_name=tmp_path / name)
    assert_takes_zero(scan, flat_file_name=flats, dark_path="none")


def test_other_things_with_that_word_are_no_darks(tmp_path, scan, made):
    write_exchange(tmp_path / "dark_chocolate.h5", made)
    (tmp_path / "darks.txt").touch()
    with h5py.File(scan, "a") as file:
        file["settings/dark_count"], file["thumbnails/dark"] = 0, np.zeros((3, 3))
        file.move("exchange", "dark_rock")
    assert_takes_zero(scan, data_path="dark_rock/data")


def test_a_frame_of_zeros_does_not_stand_for_the_darks_beside_it(tmp_path, scan, made):
    with h5py.File(scan, "a") as file:
        file["exchange/data_dark"] = 0 * made.darks[:1]
    screened(scan)
    darks = write_exchange(tmp_path / "dark_fields_rock.h5", made)
    with pytest.raises(NearhitError, match=f"{darks.name} is named or marked like them"):
        screened(scan)
    assert_reads_as(made, scan, dark_file_name=darks)
    assert_takes_zero(scan, dark_path="none")


@pytest.mark.parametrize("folder", ["refs", "flats", "flats_and_darks"])
def test_flats_and_darks_in_one_folder(tmp_path, made, folder):
    write_tiffs(tmp_path / "scan/proj", made.frames, "proj_{:04}.tif")
    write_tiffs(tmp_path / "scan" / folder, made.flats, "flat_{:04}.tif")
    write_tiffs(tmp_path / "scan" / folder, made.darks, "dark_{:04}.tif")
    assert_reads_as(made, tmp_path / "scan", angle_step=30.0)


def test_darks_of_an_unknown_name_among_the_flats(tmp_path, made):
    write_tiffs(tmp_path / "scan/proj", made.frames, "proj_{:04}.tif")
    write_tiffs(tmp_path / "scan/refs", made.flats, "flatimg_{:04}.tif")
    write_tiffs(tmp_path / "scan/refs", made.darks, "darkimg_{:04}.tif")
    with pytest.raises(NearhitError, match=r"darkimg_0000\.tif is named or marked like them"):
        screened(tmp_path / "scan", angle_step=30.0)


ODD = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a sample's name too")


@pytest.mark.parametrize(
    "name", ["darks", "mean_darks", pytest.param("overnight_darks", marks=ODD)]
)
def test_a_folder_of_darks_beside_the_folders_that_were_named(tmp_path, made, name):
    scan = write_tiffs(tmp_path / "proj", made.frames, "proj_{:04}.tif")
    flats = write_tiffs(tmp_path / "flats", made.flats, "flat_{:04}.tif")
    write_tiffs(tmp_path / name, made.darks, "dark_{:04}.tif")
    with pytest.raises(NearhitError, match="darks is named or marked like them"):
        screened(scan, flat_file_name=flats, angle_step=30.0)
    assert_takes_zero(scan, flat_file_name=flats, angle_step=30.0, dark_path="none")
