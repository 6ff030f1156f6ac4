import os

import numpy as np
import pytest
import tifffile

from nearhit.errors import NearhitError
from nearhit.scans.read.tiff_stack import TiffStack
from tests.scans.making import assert_reads_as, make, read, write_exchange, write_tiffs


def write_folder(folder, made, names=("tomo_{}.tif", "flat_{}.tif", "dark_{}.tif"), **options):
    for frames, name in zip((made.frames, made.flats, made.darks), names, strict=True):
        place, _, name = name.rpartition("/")
        write_tiffs(folder / place, frames, name, **options)
    np.savetxt(folder / "angles.txt", made.degrees)
    return folder


@pytest.mark.parametrize(
    "names",
    [
        ("tomo_{}.tif", "flat_{}.tif", "dark_{}.tif"),
        ("{:04d}.TIFF", "White{:02d}.tiff", "DF{}.tif"),
        ("white_rock_{}.tif", "white_rock_flat_{}.tif", "white_rock_dark_{}.tif"),
        ("dark_matter_{}.tif", "flat_{}.tif", "dark_{}.tif"),
        ("flat_chip_{}.tif", "flats/{}.tif", "darks/{}.tif"),
        ("projections/p{}.tif", "flats/p{}.tif", "darks/p{}.tif"),
        ("tiffs/raw_{}.tif", "flat_{}.tif", "dark_{}.tif"),
        ("scan 7/{}.tif", "flats/{}.tif", "dc/{}.tif"),
        ("images/tomo_{}.tif", "images/flat_{}.tif", "images/dark_{}.tif"),
        ("proj_{}.tif", "ob_{}.tif", "dc_{}.tif"),
    ],
)
def test_folders_as_they_are_named(tmp_path, made, names):
    folder = write_folder(tmp_path, made, names)
    (folder / "._tomo_0.tif").write_bytes(b"left by another system")
    (folder / "notes.txt").write_text("sample 4")
    assert_reads_as(made, folder)


@pytest.mark.parametrize(
    "options", [{}, {"compression": "zlib"}, {"compression": "lzw"}, {"byteorder": ">"}]
)
def test_rows_of_every_storage(tmp_path, made, options):
    part, _, _ = read(write_folder(tmp_path, made, **options), start_row=2, end_row=7, start_proj=9)
    np.testing.assert_allclose(part, made.attenuation[9:, 2:7], atol=1e-5)


def test_multi_page_files_and_separate_references(tmp_path, made):
    tifffile.imwrite(tmp_path / "scan.tif", made.frames)
    tifffile.imwrite(tmp_path / "shutter.tif", made.darks, photometric="minisblack")
    flats = write_tiffs(tmp_path / "beam", made.flats, "{}.tif")
    references = {"flat_file_name": flats, "dark_file_name": tmp_path / "shutter.tif"}
    assert_reads_as(made, tmp_path / "scan.tif", angle_step=30.0, **references)
    scan = write_exchange(tmp_path / "scan.h5", made, without=("data_white", "data_dark"))
    assert_reads_as(made, scan, **references)


@pytest.mark.parametrize(
    "options",
    [
        {"truncate": True},
        {"truncate": True, "byteorder": ">"},
        {"truncate": True, "imagej": True},
        {"imagej": True},
        {"ome": True},
        {"bigtiff": True, "compression": "zlib"},
        {"metadata": None},
    ],
)
def test_every_frame_of_a_stack_is_read(tmp_path, made, options):
    for name, frames in {"tomo": made.frames, "flat": made.flats, "dark": made.darks}.items():
        tifffile.imwrite(tmp_path / f"{name}.tif", frames, photometric="minisblack", **options)
    assert_reads_as(made, tmp_path, angle_step=30.0)
    part = read(tmp_path, angle_step=30.0, start_row=2, end_row=7, start_proj=9)[0]
    np.testing.assert_allclose(part, made.attenuation[9:, 2:7], atol=1e-5)
    rows = np.empty((3, 18), "u2")
    TiffStack([tmp_path / "tomo.tif"], "tomo").read_rows(rows, 5, range(1, 10, 3))
    np.testing.assert_array_equal(rows, made.frames[5, 1::3])


@pytest.mark.parametrize(
    "options", [{}, {"truncate": True}, {"truncate": True, "imagej": True}, {"metadata": None}]
)
def test_a_stack_that_is_cut_short_is_refused(tmp_path, made, exchange, options):
    tifffile.imwrite(tmp_path / "flats.tif", made.flats, photometric="minisblack", **options)
    os.truncate(tmp_path / "flats.tif", 3 * made.flats[0].nbytes)
    with pytest.raises(NearhitError, match=r"flats\.tif.*cut short"):
        read(exchange, flat_file_name=tmp_path / "flats.tif")


def test_frames_under_a_page_are_refused_and_previews_ignored(tmp_path, made, exchange):
    for step, options in ((1, {}), (2, {"subfiletype": 1})):
        with tifffile.TiffWriter(tmp_path / f"{step}.tif") as file:
            file.write(made.flats.mean(axis=0), subifds=1, metadata=None)
            file.write(made.flats[1, ::step, ::step].astype(float), metadata=None, **options)
    with pytest.raises(NearhitError, match="declares 2 frames"):
        read(exchange, flat_file_name=tmp_path / "1.tif")
    assert_reads_as(made, exchange, flat_file_name=tmp_path / "2.tif")


def test_files_split_from_a_stack_are_one_frame_each(tmp_path):
    made = make(height=32)
    description = "ImageJ=1.53t\nimages=12\nslices=12\n"
    assert_reads_as(made, write_folder(tmp_path, made, description=description, metadata=None))


@pytest.mark.parametrize(
    "spoil, message",
    [
        (lambda file: file.unlink(), "12 angles for 11 projections; a file is missing after .*o_4"),
        (lambda file: os.truncate(file, 300), "tomo_5.tif"),
        (lambda file: file.write_bytes(b""), "tomo_5.tif"),
        (lambda file: tifffile.imwrite(file, np.ones((10, 17), "u2")), "tomo_5.tif"),
        (lambda file: tifffile.imwrite(file, np.ones((10, 18), "f4")), "tomo_5.tif"),
        (lambda file: tifffile.imwrite(file, np.ones((2, 10, 18), "u2")), "tomo_5.tif"),
        (lambda file: tifffile.imwrite(file, np.ones((2, 10, 18), "u2"), truncate=True), "several"),
        (lambda file: file.rename(file.with_name("preview.tif")), "preview.tif"),
        (lambda file: file.with_name("angles.txt").unlink(), "no angles.*--angles-file"),
        (lambda file: file.with_name("theta.csv").touch(), "--angles-file with one of"),
    ],
)
def test_a_spoilt_folder_is_refused(tmp_path, made, spoil, message):
    spoil(write_folder(tmp_path, made) / "tomo_5.tif")
    with pytest.raises(NearhitError, match=message):
        read(tmp_path)


def test_a_missing_file_does_not_shift_even_angles(tmp_path, made):
    (write_folder(tmp_path, made) / "tomo_5.tif").unlink()
    with pytest.raises(NearhitError, match=r"missing after .*tomo_4.tif, so --angle-step"):
        read(tmp_path, angle_step=30.0)


@pytest.mark.parametrize("listed_by", ["index", "angle"])
def test_files_named_by_angle_and_index(tmp_path, made, listed_by):
    made.degrees = np.arange(12) * 137.5 % 360
    write_folder(tmp_path, made)
    for index, angle in enumerate(made.degrees):
        (tmp_path / f"tomo_{index}.tif").rename(tmp_path / f"s_{angle:.2f}_{index:03d}.tif")
    if listed_by == "angle":
        order = np.argsort(made.degrees)
        made.degrees, made.attenuation = made.degrees[order], made.attenuation[order]
        np.savetxt(tmp_path / "angles.txt", made.degrees)
    assert_reads_as(made, tmp_path)


def test_two_possible_sub_folders_are_not_guessed_between(tmp_path, made):
    write_folder(tmp_path, made, ("a/{}.tif", "flat_{}.tif", "dark_{}.tif"))
    write_tiffs(tmp_path / "b", made.frames, "{}.tif")
    with pytest.raises(NearhitError, match=r"any of .*/a, .*/b"):
        read(tmp_path)


def test_the_folder_of_an_hdf5_scan_points_to_its_file(tmp_path):
    (tmp_path / "rock.nxs").touch()
    with pytest.raises(NearhitError, match=r"name its file, such as .*/rock\.nxs"):
        read(tmp_path)


def test_an_empty_folder(tmp_path):
    with pytest.raises(NearhitError, match="no TIFF projections"):
        read(tmp_path)
