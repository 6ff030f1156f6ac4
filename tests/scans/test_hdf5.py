"""Data Exchange files in every kind of storage, and what happens when part of one is missing."""

import os
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import h5py
import hdf5plugin
import numpy as np
import pytest

from nearhit.errors import NearhitError
from nearhit.scans import open_scan
from nearhit.scans.source import ScanSource
from tests.scans.making import assert_reads_as, make, read, write_exchange

STORAGE = {
    "contiguous": {},
    "a chunk a frame": {"chunks": (1, 10, 18)},
    "three frames a chunk": {"chunks": (3, 10, 18)},
    "sinogram chunks": {"chunks": (4, 1, 18)},
    "big-endian": {"dtype": ">u2"},
    "float": {"dtype": "f8"},
    "gzip": {"compression": "gzip", "shuffle": True, "chunks": (1, 10, 18)},
    "gzip in tiles": {"compression": "gzip", "chunks": (3, 4, 7)},
    "checksummed": {"fletcher32": True, "compression": "gzip"},
    "lzf": {"compression": "lzf"},
    "bitshuffle": dict(hdf5plugin.Bitshuffle()),
    "blosc": dict(hdf5plugin.Blosc()),
    "lz4": dict(hdf5plugin.LZ4()),
    "zstd": dict(hdf5plugin.Zstd()),
}


def fingerprint(path, **options):
    with open_scan(ScanSource(str(path), **options)) as scan:
        return scan.fingerprint()


@pytest.mark.parametrize("storage", STORAGE)
def test_every_storage_gives_the_same_frames(tmp_path, made, storage):
    path = write_exchange(tmp_path / "scan.h5", made, **STORAGE[storage])
    assert_reads_as(made, path)
    part, degrees, _ = read(path, start_row=3, end_row=8, start_proj=2, end_proj=11)
    np.testing.assert_allclose(part, made.attenuation[2:11, 3:8], atol=1e-5)
    np.testing.assert_allclose(degrees, made.degrees[2:11])
    with open_scan(ScanSource(str(path))) as scan, ThreadPoolExecutor(4) as pool:
        frames = list(pool.map(lambda index: scan.read_raw(index, index + 1)[0], range(12)))
    np.testing.assert_array_equal(frames, made.frames)


@pytest.mark.parametrize("storage", ["contiguous", "a chunk a frame", "gzip", "zstd"])
@pytest.mark.parametrize("part", ["frames", "flats", "darks", "degrees"])
def test_fingerprint_follows_content_and_not_the_path(tmp_path, made, storage, part):
    path = write_exchange(tmp_path / "scan.h5", made, **STORAGE[storage])
    before = fingerprint(path)
    assert fingerprint(shutil.copy(path, tmp_path / "copy.h5")) == before
    getattr(made, part).flat[-1] += 1
    assert fingerprint(write_exchange(path, made, **STORAGE[storage])) != before


@pytest.mark.parametrize("storage", ["contiguous", "gzip"])
def test_fingerprint_follows_the_options(tmp_path, made, storage):
    path = write_exchange(tmp_path / "scan.h5", made, **STORAGE[storage])
    options = [{}, {"binning": 1}, {"start_row": 1}, {"end_row": 9}, {"start_proj": 1}]
    options += [{"normalised": "transmission"}, {"normalised": "attenuation"}]
    assert len({fingerprint(path, **each) for each in options}) == len(options)


def test_a_closed_scan_cannot_be_read(exchange):
    with open_scan(ScanSource(str(exchange))) as scan:
        scan.read_raw(0, 1)
    with pytest.raises(ValueError, match="closed"):
        scan.read_raw(0, 1)


def test_user_block_does_not_shift_the_frames(tmp_path, made, exchange):
    with h5py.File(tmp_path / "b.h5", "w", userblock_size=512) as file, h5py.File(exchange) as old:
        old.copy("exchange", file)
    assert_reads_as(made, tmp_path / "b.h5")


def test_frames_past_four_gigabytes(tmp_path):
    with h5py.File(tmp_path / "huge.h5", "w") as file:
        data = file.create_dataset("exchange/data", (2100, 1024, 1024), "u2", fill_time="never")
        data[-1] = 7
        file["exchange/theta"] = np.arange(2100.0) / 10
    with open_scan(ScanSource(str(tmp_path / "huge.h5"), normalised="transmission")) as scan:
        assert scan.read_raw(2098, 2100).mean(axis=(1, 2)).tolist() == [0, 7]


@pytest.mark.parametrize(
    "blocked, expected", [("pass", "Data Exchange"), ("block()", "hdf5plugin")]
)
def test_compression_plugins_load_when_needed(tmp_path, made, blocked, expected):
    path = write_exchange(tmp_path / "scan.h5", made, **STORAGE["bitshuffle"])
    code = "import sys; block = lambda: sys.modules.update(hdf5plugin=None); "
    code += f"{blocked}; from nearhit.cli.main import main; main()"
    done = subprocess.run(
        [sys.executable, "-c", code, "info", path], capture_output=True, text=True
    )
    assert expected in done.stdout + done.stderr
    assert "Traceback" not in done.stderr


def test_separate_flats_and_darks_win_over_the_scans_own(tmp_path, made):
    wrong = make(seed=1)
    wrong.frames = made.frames
    scan = write_exchange(tmp_path / "scan.h5", wrong)
    flats = write_exchange(tmp_path / "flats.h5", made, without=("data", "data_dark", "theta"))
    with h5py.File(tmp_path / "darks.h5", "w") as file:
        file["mean"] = made.darks.mean(axis=0)
    darks = {"dark_file_name": tmp_path / "darks.h5"}
    assert_reads_as(made, scan, flat_file_name=flats, dark_path="mean", **darks)
    with pytest.raises(NearhitError, match=r"no darks in .*darks\.h5.*--dark-path"):
        read(scan, **darks)


def test_dataset_paths_can_be_named(tmp_path, made):
    with h5py.File(path := tmp_path / "odd.h5", "w") as file:
        file.update({"a/p": made.frames, "w": made.flats, "b/c/d": made.darks, "r": made.degrees})
    with pytest.raises(NearhitError, match=r"--data-path.*/a/p"):
        read(path)
    assert_reads_as(made, path, data_path="a/p", flat_path="/w", dark_path="b/c/d", angles_path="r")
    with pytest.raises(NearhitError, match="no dataset nope; name another with --flat-path"):
        read(path, data_path="a/p", flat_path="nope")


@pytest.mark.parametrize("kind", ["transmission", "attenuation"])
def test_normalised_frames_are_never_guessed(tmp_path, made, kind):
    values = made.attenuation if kind == "attenuation" else np.exp(-made.attenuation)
    made.frames = values.astype("f4")
    path = write_exchange(tmp_path / "scan.h5", made, without=("data_white", "data_dark"))
    with pytest.raises(NearhitError, match=r"no flats.*--normalised"):
        read(path)
    assert_reads_as(made, path, normalised=kind)
    assert_reads_as(made, write_exchange(path, made), normalised=kind)


def test_missing_darks_are_zero(tmp_path, made):
    attenuation, _, _ = read(write_exchange(tmp_path / "s.h5", made, without=("data_dark",)))
    np.testing.assert_allclose(attenuation, np.log(made.flats.mean(0) / made.frames), atol=1e-5)


def link_in(scan, name, how):
    """Move a dataset to files of its own, and return the last of them."""
    with h5py.File(scan, "a") as file:
        path = f"exchange/{name}"
        values, half = file[path][()], len(file[path]) // 2
        del file[path]
        pieces = [values[:half], values[half:]] if "virtual" in how else [values]
        for index, piece in enumerate(pieces):
            with h5py.File(last := scan.with_name(f"part{index}.h5"), "w") as part:
                part["values"] = piece
        if "virtual" in how:
            layout = h5py.VirtualLayout(values.shape, values.dtype)
            for index, place in enumerate([np.s_[:half], np.s_[half:]]):
                source = h5py.VirtualSource(f"part{index}.h5", "values", pieces[index].shape)
                layout[place] = source[: len(pieces[index])]
            file.create_virtual_dataset("inner", layout)
        else:
            file["inner"] = h5py.ExternalLink("part0.h5", "values")
        if how == "nested virtual":
            layout = h5py.VirtualLayout(values.shape, values.dtype)
            layout[:] = h5py.VirtualSource(".", "inner", values.shape)
            file.create_virtual_dataset(path, layout)
        elif how == "soft to external":
            file[path] = h5py.SoftLink("/inner")
        else:
            file.move("inner", path)
    return last


@pytest.mark.parametrize("how", ["external", "soft to external", "virtual", "nested virtual"])
@pytest.mark.parametrize("name", ["data", "data_white", "data_dark", "theta"])
@pytest.mark.parametrize("loss", ["file", "dataset", "bytes"])
def test_a_missing_source_is_named_and_never_read_as_zeros(exchange, made, how, name, loss):
    last = link_in(exchange, name, how)
    assert_reads_as(made, exchange)
    if loss == "file":
        last.unlink()
    elif loss == "dataset":
        h5py.File(last, "w").close()
    else:
        os.truncate(last, last.stat().st_size - 10)
    with pytest.raises(NearhitError, match=last.name):
        read(exchange)


def test_a_virtual_source_that_is_too_short_is_named(exchange, made):
    last = link_in(exchange, "data", "virtual")
    with h5py.File(last, "w") as file:
        file["values"] = made.frames[6:9]
    with pytest.raises(NearhitError, match=r"part1\.h5, which is too short"):
        read(exchange)


@pytest.mark.parametrize("name", ["data", "data_white", "theta"])
def test_a_short_source_that_is_mapped_whole_is_named(exchange, made, name):
    part = exchange.with_name("part.h5")
    with h5py.File(exchange, "r+") as file:
        values = file["exchange"].pop(name)[()]
        layout = h5py.VirtualLayout(values.shape, values.dtype)
        layout[:] = h5py.VirtualSource(part, "values", shape=values.shape)
        file["exchange"].create_virtual_dataset(name, layout)
    with h5py.File(part, "w") as file:
        file["values"] = values
    assert_reads_as(made, exchange)
    with h5py.File(part, "w") as file:
        file["values"] = values[:-1]
    with pytest.raises(NearhitError, match=r"part\.h5, which is too short"):
        read(exchange)


@pytest.mark.parametrize("storage", ["a chunk a frame", "gzip", "gzip in tiles"])
@pytest.mark.parametrize("name", ["data", "data_white", "data_dark"])
def test_frames_that_were_never_written_are_refused(tmp_path, made, storage, name):
    path = write_exchange(tmp_path / "scan.h5", made, **STORAGE[storage])
    with h5py.File(path, "a") as file:
        values = file["exchange"].pop(name)[()]
        again = file["exchange"].create_dataset(name, values.shape, "u2", **STORAGE[storage])
        again[:3] = values[:3]
    with pytest.raises(NearhitError, match=f"frame 3 of .*{name} was never written"):
        read(path)
    if name == "data":
        np.testing.assert_allclose(read(path, end_proj=3)[0], made.attenuation[:3], atol=1e-5)


def test_a_damaged_chunk_is_an_error_with_its_dataset(tmp_path, made):
    path = write_exchange(tmp_path / "scan.h5", made, **STORAGE["gzip"])
    with h5py.File(path) as file:
        offset = file["exchange/data"].id.get_chunk_info(5).byte_offset
    with open(path, "r+b") as file:
        file.seek(offset + 20)
        file.write(b"damage")
    with pytest.raises(NearhitError, match=r"cannot read frame.* of .*/exchange/data"):
        read(path)


@pytest.mark.parametrize(
    "options, message",
    [
        ({"start_row": 10}, "--start-row 10 and --end-row -1 .* 10 rows"),
        ({"end_row": 11}, "--end-row 11"),
        ({"start_proj": 5, "end_proj": 5}, "--start-proj 5"),
        ({"start_proj": -2}, "--start-proj -2"),
        ({"binning": 4}, "too small for --binning 4"),
        ({"binning": -1}, "exponent"),
        ({"pixel_size": 0.0}, "--pixel-size"),
        ({"normalised": "yes"}, "normalised"),
        ({"data_path": "exchange"}, "is a group"),
        ({"data_path": "exchange/theta"}, "not a stack"),
        ({"flat_file_name": "/nowhere/flats.h5"}, "flats.h5 does not exist"),
        ({"flat_path": "exchange/data_dark", "dark_path": "exchange/data_white"}, "swapped"),
    ],
)
def test_bad_options_are_named(exchange, options, message):
    with pytest.raises(NearhitError, match=message):
        read(exchange, **options)


def test_flats_of_another_size_are_refused(tmp_path, exchange):
    flats = write_exchange(tmp_path / "flats.h5", make(height=11))
    with pytest.raises(NearhitError, match=r"11×18, but the projections are 10×18"):
        read(exchange, flat_file_name=flats)


def test_other_files_are_refused(tmp_path):
    (tmp_path / "notes.h5").write_text("not HDF5")
    with pytest.raises(NearhitError, match=r"cannot read .*notes\.h5 as HDF5"):
        read(tmp_path / "notes.h5")


def test_tooth(outside_data):
    attenuation, degrees, repaired = read(outside_data / "tooth.h5")
    assert (attenuation.shape, repaired) == ((181, 2, 640), 0)
    assert degrees[-1] == pytest.approx(179.0055, abs=1e-3)
    assert (attenuation.min(), attenuation.max()) == pytest.approx((-0.098, 1.954), abs=1e-3)
    assert attenuation[:, 0].sum(axis=1).mean() == pytest.approx(289.4, abs=0.1)
