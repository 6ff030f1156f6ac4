"""Scans with the faults of real ones must prepare to the clean scan's attenuation, or stop."""

import re
import shutil

import h5py
import hdf5plugin
import msgspec
import numpy as np
import pytest

from benchmarks import varied_scans
from nearhit.checks.screening import lost_frames, seams
from nearhit.checks.screening import screen as screening
from nearhit.checks.screening.screen import screen
from nearhit.errors import NearhitError
from nearhit.scans import open_scan
from nearhit.scans.corrections import Corrections
from nearhit.scans.frames import Frames
from nearhit.scans.source import ScanSource
from tests.scans.making import Made, write_exchange
from tests.scans.screened import (
    _COLUMNS,
    COUNT,
    DARK,
    DEGREES,
    GAIN,
    HEIGHT,
    IGNORED,
    OPEN,
    TRUTH,
    WIDTH,
    assert_corrected,
    corrections_of,
    each,
    scan_with,
    write_keyed,
)


def test_a_clean_scan_is_left_as_it_is(tmp_path):
    path = write_exchange(tmp_path / "s.h5", scan_with())
    with open_scan(ScanSource(str(path))) as scan, open_scan(ScanSource(str(path))) as other:
        assert screen(scan) is scan
        assert scan.fingerprint() == other.fingerprint()


@pytest.mark.parametrize("seed", range(0, varied_scans.COUNT, 10))
def test_nothing_is_corrected_in_sound_scans(tmp_path, seed):
    varied_scans.make(seed).write(tmp_path / "s.h5")
    assert corrections_of(tmp_path / "s.h5") == Corrections()


@pytest.mark.parametrize("name", ["tooth.h5", "k11_diad/k11-18014.nxs"])
def test_nothing_is_left_out_of_measured_scans(outside_data, name):
    assert corrections_of(outside_data / name).left_out == ()


@pytest.mark.parametrize("flat", [OPEN, 1000])
def test_a_scan_made_without_noise_is_sound(tmp_path, flat):
    frames = np.rint(flat * np.exp(-TRUTH)).astype("u2")
    flats = np.full((3, HEIGHT, WIDTH), flat, "u2")
    made = Made(frames, flats, 0 * flats, DEGREES, None)
    assert corrections_of(write_exchange(tmp_path / "s.h5", made)) == Corrections()


@pytest.mark.parametrize("passed", [0, 0.01, 0.6])
@pytest.mark.parametrize("lost", [[0], [*range(20, 35)], [3, 5, 40, 41, 88], [*range(80, 90)]])
def test_lost_frames_are_left_out(tmp_path, lost, passed):
    beam = np.ones(COUNT)
    beam[lost] = passed
    assert_corrected(write_exchange(tmp_path / "s.h5", scan_with(beam)), each("projection", lost))


@pytest.mark.parametrize("overexposed", [False, True])
def test_frames_without_the_sample_are_left_out(tmp_path, overexposed):
    made = scan_with()
    made.frames[20:26] = 65535 if overexposed else made.flats
    assert_corrected(write_exchange(tmp_path / "s.h5", made), each("projection", range(20, 26)))


def test_frames_that_a_rig_partly_covers_are_left_out(tmp_path):
    beam = np.ones(TRUTH.shape)
    for index, columns in enumerate([5, 20, 40, 48, 48, 30, 10], 50):
        beam[index, :, :columns] = 0.01
    path = write_exchange(tmp_path / "s.h5", scan_with(beam))
    assert_corrected(path, each("projection", range(50, 57)))
    assert corrections_of(path, start_proj=40).describe() == [
        "left out projections 50 to 56: blocked, or the beam dropped"
    ]


@pytest.mark.parametrize("count", [30, 90, 721, 3000])
@pytest.mark.parametrize("start", [0, 37, 90])
@pytest.mark.parametrize("widths, thickness", [(1.5, 0.3), (4, 0.5), (8, 1.0)])
def test_a_plate_that_turns_edge_on_is_not_taken_for_a_rig(count, start, widths, thickness):
    angles = np.radians(start + np.arange(count) * 180 / count)
    cos = np.abs(np.cos(angles))
    attenuation = np.minimum(thickness / np.maximum(cos, 0.02), 5.8)
    attenuation *= np.minimum(1, widths * cos + 0.02)
    assert not lost_frames.blocked(attenuation, angles).any()


def test_a_scan_that_is_mostly_lost_stops(tmp_path):
    path = write_exchange(tmp_path / "s.h5", scan_with(np.arange(COUNT) < 40))
    with pytest.raises(NearhitError, match=r"projections 40 to 89 .* no beam .*--end-proj"):
        corrections_of(path)
    assert corrections_of(path, end_proj=40) == Corrections()
    assert len(corrections_of(path, checks=False).left_out) == 50


STORAGES = {
    "plain": {},
    "a chunk a frame": {"chunks": (1, HEIGHT, WIDTH), **hdf5plugin.Bitshuffle()},
    "tiles": {"chunks": (6, 2, WIDTH), "compression": "gzip"},
}


@pytest.mark.parametrize("storage", STORAGES)
def test_a_large_scan_is_screened_without_a_second_pass(tmp_path, monkeypatch, storage):
    monkeypatch.setattr(screening, "SMALL_SCAN", 0)
    made = scan_with(np.where(np.arange(COUNT) == 41, 0.01, 1))
    made.frames = np.concatenate([made.frames, *[scan_with().frames] * 9])
    made.degrees = np.arange(10 * COUNT) * 4.0
    path = write_exchange(tmp_path / "s.h5", made, **STORAGES[storage])
    pixels, read = [], Frames.read

    def counting(frames, start, stop):
        pixels.append((found := read(frames, start, stop)).size)
        return found

    monkeypatch.setattr(Frames, "read", counting)
    with open_scan(ScanSource(str(path))) as scan:
        corrected = screen(scan)
        corrected.fingerprint()
    assert corrected.source.corrections.dropped("projection") == [41]
    assert sum(pixels) < (1.15 if storage == "tiles" else 1.1) * made.frames.size
    if storage != "plain":  # trials only sample it
        pixels.clear()
        with open_scan(ScanSource(str(path))) as scan:
            assert screen(scan, fingerprint=False).source.corrections.dropped("projection") == [41]
        assert sum(pixels) < 0.15 * made.frames.size


@pytest.mark.parametrize("darks", [(1, 1, 0, 0, 0, 0), (0, 0.02, 0, 0, 0, 0), (1, 1, 1, 1, 0.3, 0)])
def test_darks_that_saw_light_are_left_out(tmp_path, darks):
    path = write_exchange(tmp_path / "s.h5", scan_with(darks=darks))
    assert_corrected(path, each("dark", np.flatnonzero(darks)))


@pytest.mark.parametrize("flats", [(0, 0, 1, 1, 1, 1), (0.5, 1, 1, 1, 1, 1), (1, 1, 0, 0, 0, 0)])
@pytest.mark.parametrize("write", [write_exchange, write_keyed])
def test_flats_without_the_full_beam_are_left_out(tmp_path, flats, write):
    path = write(tmp_path / "s.h5", scan_with(flats=flats))
    assert_corrected(path, each("flat", np.flatnonzero(np.array(flats) < 1)))


@pytest.mark.parametrize("end", [0.97, 0.8, 0.4])
@pytest.mark.parametrize("how", ["keyed", "in order", "after first"])
def test_a_decaying_beam_is_interpolated_between_flats(tmp_path, end, how):
    flats = np.repeat([end, 1] if how == "after first" else [1, end], 4)
    made = scan_with(np.linspace(1, end, COUNT), flats)
    path = tmp_path / "s.h5"
    path = write_keyed(path, made, 4) if how == "keyed" else write_exchange(path, made)
    assert_corrected(path, tolerance=0.01)


def test_a_monitor_is_followed_only_if_the_frames_agree(tmp_path):
    beam = 1 - 0.1 * (np.arange(COUNT) % 25) / 25
    monitor = 200 * np.r_[np.zeros(6), np.ones(6), beam]
    assert_corrected(write_keyed(tmp_path / "s.nx", scan_with(beam), control__data=monitor))
    steady = write_keyed(tmp_path / "s.nx", scan_with(), control__data=monitor)
    assert corrections_of(steady) == Corrections(notes=(IGNORED,))


TIME = np.linspace(0, 1, COUNT)
DIP = 1 - 0.1 * np.sin(np.pi * TIME)


def write_monitored(path, beam, reading, flats_before=6):
    readings = np.r_[np.ones(6 + flats_before), reading + 0 * TIME, np.ones(6 - flats_before)]
    return write_keyed(path, scan_with(beam + 0 * TIME), flats_before, control__data=readings)


@pytest.mark.parametrize("flats_before", [6, 3, 0])
@pytest.mark.parametrize(
    "beam, reading",
    [
        (1.0, 0.85),
        (1.0, 0.98),
        (1.0, DIP),
        (1.0, 1 + 0.05 * np.sin(4 * np.pi * TIME)),
        (DIP, 0.8 * DIP),
    ],
)
def test_air_overrules_a_monitor(tmp_path, beam, reading, flats_before):
    assert_corrected(
        write_monitored(tmp_path / "s.nx", beam, reading, flats_before), tolerance=0.005
    )


@pytest.mark.parametrize("share", [0.5, 1.5])
def test_air_corrects_a_monitor_that_shows_part_of_a_decay(tmp_path, share):
    assert_corrected(write_monitored(tmp_path / "s.nx", 1 - 0.2 * TIME, 1 - 0.2 * share * TIME))


@pytest.mark.parametrize("beam, gain", [(1.0, 1.02), (1.0, 1.15), (DIP, 1.2)])
def test_a_rise_of_the_monitor_that_air_lacks_is_asked_about(tmp_path, beam, gain):
    path = write_monitored(tmp_path / "s.nx", beam, gain * beam)
    with pytest.raises(NearhitError, match="monitor") as error:
        corrections_of(path)
    with pytest.raises(NearhitError, match="monitor"):
        corrections_of(path, bright_ratio=1.0)
    answers = re.findall(r"--beam ([a-z]+)", str(error.value))
    for answer, wanted in zip(answers, (beam, gain * beam), strict=True):
        found = corrections_of(path, beam=answer).beam or 1.0
        np.testing.assert_allclose(found + 0 * TIME, wanted + 0 * TIME, atol=0.005)


@pytest.mark.parametrize("beam, sheet", [(0.85, 1), (1.15, 1), (0.7, 0.6), (1.2, 0.7), (1.1, 0.95)])
def test_a_true_step_of_the_monitor_is_followed(tmp_path, beam, sheet):
    readings = np.r_[np.ones(12), np.full(COUNT, beam)]
    corrections = corrections_of(
        write_keyed(tmp_path / "s.nx", scan_with(beam * sheet), control__data=readings)
    )
    np.testing.assert_allclose(corrections.beam, np.full(COUNT, beam), atol=0.002)


@pytest.mark.parametrize("monitor", [None, "rate", "integral"])
def test_exposure_times_are_allowed_for(tmp_path, monitor):
    beam = np.where(np.arange(COUNT) < 60, 2.0, 1.5)
    times = 0.1 * np.r_[np.ones(12), beam]
    extra = {"instrument__detector__count_time": times}
    if monitor:
        extra["control__data"] = times * 7 if monitor == "integral" else np.full(len(times), 7)
    assert_corrected(write_keyed(tmp_path / "s.nx", scan_with(beam), **extra))


def test_each_exposure_has_its_own_darks(tmp_path):
    made = scan_with(2.0)
    made.frames += 3000
    made.darks[3:] += 3000
    times = np.r_[[0.1] * 3, [0.2] * 3, [0.1] * 6, [0.2] * COUNT]
    assert_corrected(write_keyed(tmp_path / "s.nx", made, instrument__detector__count_time=times))


def test_flats_with_another_exposure_in_data_exchange(tmp_path):
    path = write_exchange(tmp_path / "s.h5", scan_with(2.0))
    with pytest.raises(NearhitError, match=r"times as bright as the open beam.*--flat-file-name"):
        corrections_of(path)
    with h5py.File(path, "a") as file:
        file["measurement/instrument/detector/exposure_time"] = 0.2
        file["measurement/instrument/detector/exposure_time_flat"] = 0.1
    assert_corrected(path, dark_current="none")


@pytest.mark.parametrize(
    "dtype, value", [("u4", 2**32 - 1), ("u2", 65535), ("f4", 4e9), ("i4", 2**30)]
)
@pytest.mark.parametrize("gap", [np.s_[:, :, 30:33], np.s_[:, 18:22]], ids=["columns", "rows"])
@pytest.mark.parametrize("in_flats", [True, False])
def test_detector_gaps_are_filled(tmp_path, dtype, value, gap, in_flats):
    made = scan_with(dtype=dtype)
    for frames in (made.frames, made.flats)[: 1 + in_flats]:
        frames[gap] = value
    assert_corrected(write_exchange(tmp_path / "s.h5", made))


@pytest.mark.parametrize("beam, ceiling", [(3.4, 65535), (5, 65535), (0.21, 4095), (1, 19_000)])
def test_saturation_stops(tmp_path, beam, ceiling):
    made = scan_with(beam, (beam,) * 6, dtype="u4")
    made.frames, made.flats = (
        np.minimum(a, ceiling).astype("u2") for a in (made.frames, made.flats)
    )
    path = write_exchange(tmp_path / "s.h5", made)
    with pytest.raises(NearhitError, match=rf"saturated: \d+% .* clipped at {ceiling}"):
        corrections_of(path)
    assert corrections_of(path, checks=False).left_out == ()


@pytest.mark.parametrize(
    "holds, wrong",
    [
        ("counts", "transmission"),
        ("counts", "attenuation"),
        ("attenuation", "transmission"),
        ("transmission", "attenuation"),
    ],
)
def test_frames_that_are_not_what_was_stated_stop(tmp_path, holds, wrong):
    made = scan_with(dtype="f4")
    passed = (made.frames - DARK) / (OPEN * GAIN)
    made.frames = {"counts": made.frames, "transmission": passed, "attenuation": -np.log(passed)}[
        holds
    ]
    path = write_exchange(tmp_path / "s.h5", made, without=("data_white", "data_dark"))
    with pytest.raises(NearhitError, match=f"hold {holds}.* not {wrong}"):
        corrections_of(path, normalised=wrong)
    with pytest.raises(NearhitError, match="no flats") as error:
        corrections_of(path)
    assert f"--normalised {wrong}" not in str(error.value)
    if holds != "counts":
        assert f"--normalised {holds}" in str(error.value)
        assert corrections_of(path, normalised=holds) == Corrections()


def test_the_fingerprint_follows_the_corrections_wherever_the_scan_is(tmp_path):
    path = write_exchange(tmp_path / "s.h5", scan_with(darks=(1, 0, 0, 0)))
    with open_scan(ScanSource(str(path))) as scan:
        corrected = screen(scan)
        assert corrected.fingerprint() != scan.fingerprint()
    moved = msgspec.structs.replace(
        corrected.source, path=str(shutil.copy(path, tmp_path / "t.h5"))
    )
    with open_scan(moved) as scan:
        assert scan.fingerprint() == corrected.fingerprint()


@pytest.mark.parametrize("end", [0.97, 0.8, 0.4])
def test_a_decay_without_later_flats_is_corrected(tmp_path, end):
    made = scan_with(np.linspace(1, end, COUNT))
    assert_corrected(write_exchange(tmp_path / "s.h5", made), tolerance=0.005)


def test_a_decay_of_any_shape_is_read_from_the_air(tmp_path):
    beam = 1 - 0.3 * np.linspace(0, 1, COUNT) ** 3
    air_at_the_left = np.exp(TRUTH * (_COLUMNS < 8))
    made = scan_with(beam[:, None, None] * air_at_the_left)
    made.degrees = DEGREES / 2
    found = corrections_of(write_exchange(tmp_path / "s.h5", made))
    np.testing.assert_allclose(found.beam, beam, atol=0.003)


def test_a_plate_that_only_darkens_as_it_turns_is_left_alone(tmp_path):
    degrees = np.linspace(0, 60, COUNT)
    made = scan_with(np.exp(-0.05 / np.cos(np.radians(degrees))))
    made.degrees = degrees
    assert corrections_of(write_exchange(tmp_path / "s.h5", made)) == Corrections()


def test_a_lattice_that_lines_up_in_the_first_view_is_no_seam():
    rng, angles = np.random.default_rng(0), np.radians(np.arange(120) * 3.0)
    attenuation = rng.normal(0.5, 0.002, (120, 64))
    attenuation[::30] += 0.2 * np.cos(2.0 * np.arange(64))
    assert seams._find_seam(attenuation, angles) is None
