"""Declared exposures, flats and darks that are one number, and counts with the wrong sign."""

import h5py
import numpy as np
import pytest
import tifffile

from nearhit.errors import NearhitError
from nearhit.scans.corrections import Corrections
from tests.scans.making import assert_reads_as, read, write_exchange
from tests.scans.screened import (
    COUNT,
    DARK,
    assert_corrected,
    corrections_of,
    scan_with,
    write_keyed,
)

DETECTOR, FLATS = "measurement/instrument/detector/", "process/acquisition/flat_fields/"
TIME, FLAT_TIME = DETECTOR + "exposure_time", FLATS + "flat_exposure_time"
OLD_FLAT_TIME, SWITCH = DETECTOR + "exposure_time_flat", "different_flat_exposure"
DARK_VALUE = "process/acquisition/dark_fields/dark_field_value"


def codes(word):
    return np.frombuffer(word.ljust(256, b"\0"), "i1")[None]


def declaring(path, made, declared, **options):
    with h5py.File(write_exchange(path, made, **options), "a") as file:
        file.update(declared)
    return path


@pytest.mark.parametrize(
    "beam, declared",
    [
        (0.5, {TIME: [0.1], FLAT_TIME: [0.2], FLATS + SWITCH: [b"Different"]}),
        (0.5, {TIME: [0.1] * COUNT, FLAT_TIME: 0.2, DETECTOR + SWITCH: codes(b"Different")}),
        (0.5, {TIME: [0.1] * (COUNT + 12), DETECTOR + "brightfield_exposure_time": [0.2]}),
        (0.5, {TIME: 0.1, OLD_FLAT_TIME: 0.0, FLAT_TIME: 0.2, FLATS + SWITCH: [1]}),
        (1, {TIME: [0.1], OLD_FLAT_TIME: [0.07], DETECTOR + SWITCH: [b"Same"]}),
        (1, {TIME: [0.1], OLD_FLAT_TIME: [0.07], DETECTOR + SWITCH: codes(b"Same")}),
        (1, {TIME: [0.1], FLAT_TIME: [0.07], FLATS + SWITCH: "same"}),
        (1, {TIME: [0.1], FLAT_TIME: [0.07], FLATS + SWITCH: [0]}),
    ],
)
def test_exposures_where_aps_declares_them(tmp_path, beam, declared):
    path = declaring(tmp_path / "s.h5", scan_with(beam), declared)
    for options in ({}, {"flat_path": "/exchange/data_white"}, {"flat_file_name": str(path)}):
        assert corrections_of(path, dark_current="none", **options).beam == (
            (beam,) * COUNT if beam != 1 else ()
        )


@pytest.mark.parametrize(
    "declared, value",
    [
        ({TIME: 0.1, FLATS + SWITCH: "Different"}, "'different'"),
        ({FLAT_TIME: 0.2}, "0.2 s"),
        ({TIME: 0.1, FLAT_TIME: 0.2, OLD_FLAT_TIME: 0.3}, "0.3 s"),
        (
            {TIME: 0.1, FLAT_TIME: 0.2, FLATS + SWITCH: "Different", DETECTOR + SWITCH: "Same"},
            "'same'",
        ),
        ({TIME: [0.2] * 12 + [0.1] * COUNT}, "from 0.1 to 0.2 s"),
    ],
)
def test_doubtful_exposures_are_asked_about(tmp_path, declared, value):
    path = declaring(tmp_path / "s.h5", scan_with(0.5), declared)
    with pytest.raises(NearhitError, match=f"{value}.*--bright-ratio"):
        corrections_of(path)
    assert corrections_of(path, bright_ratio=2.0, dark_current="none").beam == (0.5,) * COUNT


def test_the_users_ratio_replaces_a_monitors_step(tmp_path):
    path = write_keyed(tmp_path / "s.nx", scan_with(0.7), control__data=[1] * 12 + [0.7] * COUNT)
    found = corrections_of(path, bright_ratio=1.0, beam="steady")
    [note] = found.notes
    assert found == Corrections(notes=(note,)) and "ignored the beam monitor's step" in note
    assert corrections_of(path, bright_ratio=1.0).beam == (0.7,) * COUNT  # which the air confirms


@pytest.mark.parametrize(
    "place", [DARK_VALUE, DETECTOR + "dark_field_value", "process/acquisition/dark_fields/value"]
)
@pytest.mark.parametrize("darks", ["absent", "zeros", "unwritten"])
def test_a_dark_that_is_only_a_level(tmp_path, darks, place):
    made = scan_with()
    made.frames, made.flats = made.frames + 5000, made.flats + 5000
    path = declaring(tmp_path / "s.h5", made, {place: [DARK + 5000]}, without=("data_dark",))
    with h5py.File(path, "a") as file:
        if darks != "absent":
            made = file.create_dataset("exchange/data_dark", (1, *made.darks.shape[1:]), "u2")
        if darks == "zeros":
            made[:] = 0
    assert_corrected(path)


def test_levels_give_way_to_frames(tmp_path, made):
    levels = {DARK_VALUE: [7], FLATS + "flat_field_value": [9]}
    assert_reads_as(made, declaring(tmp_path / "s.h5", made, levels))


@pytest.mark.parametrize("name", ["flat_field_value", "value"])
def test_a_flat_that_is_only_a_level(tmp_path, made, name):
    made.frames = np.rint(100 + 3995 * np.exp(-made.attenuation)).astype("u2")
    made.attenuation = -np.log((made.frames - 100) / 3995)
    made.flats = made.darks = np.zeros_like(made.frames[:1])
    path = declaring(tmp_path / "s.h5", made, {DARK_VALUE: 100, FLATS + name: 4095})
    assert_reads_as(made, path)
    assert len(corrections_of(path).notes) == 2


def test_darks_of_zero_beside_a_level_are_asked_about(tmp_path):
    made = scan_with()
    made.darks *= 0
    path = declaring(tmp_path / "s.h5", made, {DARK_VALUE: [DARK]})
    with pytest.raises(NearhitError, match=r"6 darks .* are zero, but .* is 100; pass --dark-path"):
        read(path)
    assert abs((read(path, dark_path=DARK_VALUE)[0] - made.attenuation).mean()) < 1e-3


@pytest.mark.parametrize("name", ["dark_field_mode", "mode"])
def test_darks_of_zero_give_way_to_a_level_if_none_were_taken(tmp_path, name):
    made = scan_with()
    made.darks *= 0
    declared = {DARK_VALUE: [DARK], f"process/acquisition/dark_fields/{name}": [b"None"]}
    assert_corrected(declaring(tmp_path / "s.h5", made, declared))


def stored_as(made, change):
    for part in ("frames", "flats", "darks"):
        setattr(made, part, change(getattr(made, part)))
    return made


def test_wrapped_counts_are_read_as_unsigned(tmp_path, made):
    stored_as(made, lambda frames: frames.view("i2"))
    path = write_exchange(tmp_path / "s.h5", made)
    assert_reads_as(made, path)
    assert "int16 counts as unsigned" in corrections_of(path, checks=False).notes[0]
    assert_reads_as(made, write_keyed(tmp_path / "s.nx", made))
    tifffile.imwrite(tmp_path / "s.tif", made.frames)
    assert_reads_as(
        made, tmp_path / "s.tif", angle_step=30.0, flat_file_name=path, dark_file_name=path
    )


def test_counts_that_are_shifted_down_stay_signed(tmp_path, made):
    stored_as(made, lambda frames: (frames.astype(int) - 32768).astype("i2"))
    assert_reads_as(made, write_exchange(tmp_path / "s.h5", made))
    with pytest.raises(
        NearhitError, match=r"negative, down to -\d+, so its int16.*--dark-file-name"
    ):
        read(write_exchange(tmp_path / "s.h5", made, without=("data_dark",)))
