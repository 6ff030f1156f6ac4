"""Darks that nothing named stop the run, and without any the run says so."""

import os
import re
import subprocess
import sys
from dataclasses import replace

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


@pytest.mark.parametrize("name", ["darks", "mean_darks", "overnight_darks"])
def test_a_folder_of_darks_beside_the_folders_that_were_named(tmp_path, made, name):
    scan = write_tiffs(tmp_path / "proj", made.frames, "proj_{:04}.tif")
    flats = write_tiffs(tmp_path / "flats", made.flats, "flat_{:04}.tif")
    write_tiffs(tmp_path / name, made.darks, "dark_{:04}.tif")
    with pytest.raises(NearhitError, match="darks is named or marked like them"):
        screened(scan, flat_file_name=flats, angle_step=30.0)
    assert_takes_zero(scan, flat_file_name=flats, angle_step=30.0, dark_path="none")


@pytest.mark.parametrize(
    "name",
    [
        "monday_darks.tif", "0.5s_dark_run/Pos0/a.tif", "calibration/dark_0.tif", "offset.tif",
        "bias/a.tif", "drk/drk_0.tif", "beam_off.tif", "references/bg_0.tif",
    ],
)  # fmt: skip
@pytest.mark.parametrize("sample", ["rock", "dark_chocolate"])
def test_frames_show_that_an_odd_name_is_that_of_darks(tmp_path, scan, made, sample, name):
    scan = scan.rename(tmp_path / f"{sample}.h5")
    (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
    tifffile.imwrite(tmp_path / name, made.darks, photometric="minisblack")
    with pytest.raises(NearhitError, match=f"{name.split('/')[0]} is named or marked like them"):
        screened(scan)


ROWS, COLUMNS = np.ogrid[:10, :18]
GLOWS = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it is like a shadow")


@pytest.mark.parametrize(
    "rise",
    [
        20 * (COLUMNS >= 9),
        2 * COLUMNS + ROWS,
        pytest.param(60 * np.exp(-(ROWS**2 + COLUMNS**2) / 30), marks=GLOWS),
    ],
)
def test_a_bias_may_differ_across_the_camera(tmp_path, scan, made, rise):
    bias = (np.random.default_rng(0).normal(100, 2, made.darks.shape) + rise).astype("u2")
    tifffile.imwrite(tmp_path / "bias.tif", bias, photometric="minisblack")
    with pytest.raises(NearhitError, match=r"bias\.tif is named or marked like them"):
        screened(scan)


@pytest.mark.parametrize("as_a_scan", [False, True])
def test_so_do_those_of_an_hdf5_file(tmp_path, scan, made, as_a_scan):
    without = ["data_white", "data_dark"] if as_a_scan else ["data"]
    darks = write_exchange(tmp_path / "cold_dark.h5", replace(made, frames=made.darks), "", without)
    with pytest.raises(NearhitError, match=f"{darks.name} is named or marked like them"):
        screened(scan)


@pytest.mark.parametrize("exposure", [1, 0.1])
def test_another_samples_projections_and_a_volume_are_no_darks(tmp_path, scan, made, exposure):
    turn, rows, columns = np.ogrid[:12, :10, :18]
    ball = np.exp(-((rows - 5) ** 2 + (columns - 9 - 5 * np.cos(turn / 2)) ** 2) / 9)
    frames = (exposure * made.flats[0] * np.exp(-ball)).astype(np.uint16)
    write_tiffs(tmp_path / "dark_chocolate", frames, "dark_chocolate_{}.tif")
    write_exchange(tmp_path / "dark_shale.h5", replace(made, frames=frames))
    write_tiffs(tmp_path / "recon_no_darks", ball[:1].astype("f4"), "recon_{}.tif")
    for name, stack in {"dark": made.darks, "flat": made.flats, "proj/p": frames}.items():
        write_tiffs((tmp_path / "clay" / name).parent, stack, f"{name.split('/')[-1]}_{{}}.tif")
    tifffile.imwrite(tmp_path / "background_mask.tif", 255 * (ball[0] < 0.5).astype("u1"))
    tifffile.imwrite(tmp_path / "axis_offset_test.tif", frames[0])
    tifffile.imwrite(tmp_path / "beam_offset.tif", frames[0])
    (tmp_path / "dark_ale.h5").write_text("cut off")
    assert_takes_zero(scan)


def test_the_search_opens_no_pipe(tmp_path, scan):
    (tmp_path / "dark_beer").mkdir()
    os.mkfifo(tmp_path / "dark_beer" / "live.tif")
    done = subprocess.run([sys.executable, "-m", "nearhit", "info", scan], timeout=60, check=False)
    assert not done.returncode


@pytest.mark.parametrize("locking", [True, False])
def test_nor_does_it_trip_on_a_scan_that_is_being_written(tmp_path, scan, made, locking):
    writer = f"""import h5py
file = h5py.File("dark_beer.h5", "w", locking={locking})
file.create_dataset("exchange/data", {made.frames.shape}, "u2", chunks=True)[0] = 9
print(flush=True)
input()"""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "cwd": tmp_path}
    with subprocess.Popen([sys.executable, "-c", writer], **pipes) as other:
        other.stdout.readline()
        assert_takes_zero(scan)
        other.communicate(b"\n")
