"""Frames that the camera's own numbers show to be lost never shift the later angles."""

from dataclasses import replace

import h5py
import numpy as np
import pytest
import tifffile

from nearhit.errors import NearhitError
from tests.scans.making import assert_reads_as, make, screened, write_exchange, write_tiffs

KEPT = np.delete(np.arange(14), [5, 6])
STEP = 25.0
DROPPED = "2 dropped after projection 4.*--angles-file"


@pytest.fixture
def made():
    return replace(make(), degrees=STEP * KEPT)


def tomoscan(folder, made, numbers):
    path = write_exchange(folder / "s.h5", made)
    places = [b"/exchange/data_dark"] * 4 + [b"/exchange/data"] * 12 + [b"/exchange/data_white"] * 4
    with h5py.File(path, "a") as file:
        file["defaults/NDArrayUniqueId"] = np.r_[1:5, 7 + numbers, 90:94]
        file["defaults/HDF5FrameLocation"] = np.array(places)
    return path


def linked_detector_file(folder, made, numbers):
    path = write_exchange(folder / "s.h5", made, without=["data"])
    with h5py.File(folder / "camera.h5", "w") as file:
        file["entry/data/data"] = made.frames
        file["entry/instrument/NDAttributes/NDArrayUniqueId"] = numbers
    with h5py.File(path, "a") as file:
        file["exchange/data"] = h5py.ExternalLink("camera.h5", "/entry/data/data")
    return path


def nxtomo_with_flats_amid(folder, made, numbers):
    parts = made.darks, made.frames[:8], made.flats, made.frames[8:]
    with h5py.File(path := folder / "s.nx", "w") as file:
        detector = file.create_group("entry/instrument/detector")
        detector["data"] = np.concatenate(parts)
        detector["image_key"] = np.repeat([2, 0, 1, 0], [4, 8, 4, 4])
        amid = numbers[7] + np.arange(1, 5)
        detector["sequence_number"] = 4 + np.r_[-4:0, numbers[:8], amid, 4 + numbers[8:]]
        file["entry/sample/rotation_angle"] = made.degrees
    return path


def write_tagged(folder, word, frames, numbers):
    for at, (frame, number) in enumerate(zip(frames, numbers.tolist(), strict=True)):
        tag = 65001, "I", 1, number
        name = folder / f"{word}_{at}.tif"
        tifffile.imwrite(name, frame, software="EPICS areaDetector", extratags=[tag])


def tagged_tiffs(folder, made, numbers):
    folder = write_tiffs(folder / "scan", made.flats, "flat_{}.tif")
    write_tiffs(folder, made.darks, "dark_{}.tif")
    write_tagged(folder, "proj", made.frames, numbers)
    np.savetxt(folder / "angles.txt", made.degrees)
    return folder


def assert_goes_on(made, path, **options):
    screened(path, **options)
    assert_reads_as(made, path, **options)


LAYOUTS = [tomoscan, linked_detector_file, nxtomo_with_flats_amid, tagged_tiffs]


@pytest.mark.parametrize("write", LAYOUTS)
def test_even_angles_are_refused_across_dropped_frames(tmp_path, made, write):
    path = write(tmp_path, made, KEPT)
    np.savetxt(planned := tmp_path / "planned.txt", STEP * np.arange(14))
    for options in {"angle_step": STEP}, {"angles_file": planned, "skip_angles": 0}:
        with pytest.raises(NearhitError, match=DROPPED):
            screened(path, **options)
    assert_goes_on(made, path)
    screened(path, angle_step=STEP, start_proj=5)


@pytest.mark.parametrize("write", LAYOUTS)
def test_stored_angles_that_ignore_the_gap_must_be_confirmed(tmp_path, write):
    path = write(tmp_path, even := make(), KEPT)
    with pytest.raises(NearhitError, match=f"{DROPPED}.*--skip-angles 0"):
        screened(path)
    assert_goes_on(even, path, skip_angles=0)


@pytest.mark.parametrize("write", [tomoscan, tagged_tiffs])
@pytest.mark.parametrize(
    "numbers",
    [np.arange(12), 4 * np.arange(12), np.arange(12) % 7, np.zeros(12, int)],
    ids=["whole", "summed exposures", "counter restarts", "not counted"],
)
def test_numbers_without_a_gap_stop_nothing(tmp_path, write, numbers):
    assert_goes_on(even := make(), write(tmp_path, even, numbers), angle_step=30.0)


def test_nor_does_a_step_scan_with_a_camera_that_runs_freely(tmp_path):
    numbers = np.cumsum([0, 3, 1, 4, 2, 5, 3, 2, 6, 4, 3, 2])
    assert_goes_on(even := make(), tomoscan(tmp_path, even, numbers))


def tomoscan_with_flats_amid(folder, made, numbers):
    path = write_exchange(folder / "s.h5", made)
    places = np.repeat([b"/exchange/data", b"/exchange/data_white", b"/exchange/data"], [8, 4, 4])
    with h5py.File(path, "a") as file:
        amid = numbers[7] + np.arange(1, 5)
        file["defaults/NDArrayUniqueId"] = np.r_[numbers[:8], amid, 4 + numbers[8:]]
        file["defaults/HDF5FrameLocation"] = places
    return path


def tiffs_with_flats_amid(folder, made, numbers):
    folder = tagged_tiffs(folder, made, np.r_[numbers[:8], 4 + numbers[8:]])
    write_tagged(folder, "flat", made.flats, numbers[7] + np.arange(1, 5))
    return folder


@pytest.mark.parametrize("unsaved", [0, 3])
@pytest.mark.parametrize(
    "write", [tomoscan_with_flats_amid, nxtomo_with_flats_amid, tiffs_with_flats_amid]
)
def test_a_pause_for_flats_drops_nothing_and_hides_no_drop(tmp_path, made, write, unsaved):
    while_moving = np.repeat([0, unsaved], [8, 4])
    screened(write(tmp_path, make(), np.arange(12) + while_moving), angle_step=30.0)
    with pytest.raises(NearhitError, match="2 dropped after projection 4, but"):
        screened(write(tmp_path, made, KEPT + while_moving), angle_step=STEP)


def test_flats_that_were_counted_apart_hide_no_drop(tmp_path, made):
    folder = tagged_tiffs(tmp_path, made, KEPT)
    write_tagged(folder, "flat", made.flats, np.arange(3, 7))
    with pytest.raises(NearhitError, match=DROPPED):
        screened(folder, angle_step=STEP)
