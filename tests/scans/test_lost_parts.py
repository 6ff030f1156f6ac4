"""Parts of an HDF5 scan that the library would read as zeros, and sound files much like them."""

import os
import resource
import subprocess
import sys

import h5py
import hdf5plugin
import numpy as np
import pytest
from h5py import h5d, h5p, h5s, h5t

from nearhit.errors import NearhitError
from nearhit.scans import open_scan
from nearhit.scans.source import ScanSource
from tests.scans.making import assert_reads_as, make, read, write_exchange

FRAME = (10, 18)


def part(path, frames, **storage):
    with h5py.File(path, "w") as file:
        file.create_dataset("data", data=frames, **storage)
    return path


def with_layout(path, made, layout):
    with h5py.File(write_exchange(path, made, without=("data",)), "a") as file:
        file.create_virtual_dataset("exchange/data", layout)
    return path


def in_modules(folder, made, nested=False):
    """A file for each half of the rows of each half of the frames."""
    layout = h5py.VirtualLayout(made.frames.shape, "u2")
    for block, module in np.ndindex(2, 2):
        box = np.s_[6 * block : 6 * block + 6, 5 * module : 5 * module + 5]
        name = part(folder / f"part_{block}_{module}.h5", made.frames[box]).name
        layout[box] = h5py.VirtualSource(name, "data", (6, 5, 18))
    if nested:
        with h5py.File(folder / "inner.h5", "w") as file:
            file.create_virtual_dataset("data", layout)
        layout = h5py.VirtualLayout(made.frames.shape, "u2")
        layout[:] = h5py.VirtualSource("inner.h5", "data", made.frames.shape)
    return with_layout(folder / "scan.h5", made, layout)


def endless(start, stride, block):
    space = h5s.create_simple((12, *FRAME), (h5s.UNLIMITED, *FRAME))
    space.select_hyperslab((start, 0, 0), (h5s.UNLIMITED, 1, 1), (stride, 1, 1), (block, *FRAME))
    return space


def with_mappings(path, made, mappings):
    properties = h5p.create(h5p.DATASET_CREATE)
    for target, name, source in mappings:
        properties.set_virtual(target, name.encode(), b"data", source)
    with h5py.File(write_exchange(path, made, without=("data",)), "a") as file:
        h5d.create(file["exchange"].id, b"data", h5t.NATIVE_UINT16, target, dcpl=properties)
    return path


def numbered(folder, made, **storage):
    for number, frames in enumerate(np.split(made.frames, 4)):
        part(folder / f"part_{number}.h5", frames, **storage)
    mapping = endless(0, 3, 3), "part_%b.h5", h5s.create_simple((3, *FRAME))
    return with_mappings(folder / "scan.h5", made, [mapping])


def info(path, **options):
    words = [sys.executable, "-c", "from nearhit.cli.main import main; main()", "info", path]
    return subprocess.run(words, capture_output=True, text=True, **options)


@pytest.mark.parametrize("form", ["modules", "nested", "numbered"])
def test_a_source_that_goes_away_is_never_read_as_zeros(tmp_path, made, form):
    if form == "numbered":
        path, last = numbered(tmp_path, made), tmp_path / "part_3.h5"
    else:
        path, last = in_modules(tmp_path, made, form == "nested"), tmp_path / "part_1_1.h5"
    with open_scan(ScanSource(str(path))) as scan:
        assert str(last) in scan.paths()
        away = last.rename(tmp_path / "away")
        with pytest.raises(NearhitError, match=last.name):
            scan.read_raw(0, 12)
        away.rename(last)
        np.testing.assert_array_equal(scan.read_raw(0, 12), made.frames)
        last.unlink()
        np.testing.assert_array_equal(scan.read_raw(0, 12), made.frames)


def test_a_source_that_is_away_only_while_it_is_read(tmp_path, made, monkeypatch):
    path, last = in_modules(tmp_path, made), tmp_path / "part_1_1.h5"
    reading = h5py.Dataset.__getitem__

    def meanwhile(dataset, box):
        away = last.rename(tmp_path / "away")
        values = reading(dataset, box)
        away.rename(last)
        return values

    with open_scan(ScanSource(str(path))) as scan:
        monkeypatch.setattr(h5py.Dataset, "__getitem__", meanwhile)
        with pytest.raises(NearhitError, match=last.name):
            scan.read_raw(11, 12)


@pytest.mark.parametrize("nested", [False, True])
def test_sources_that_really_hold_zeros_are_read(tmp_path, made, nested):
    made.frames[6:, 5:] = made.frames[:, 0] = 0
    with open_scan(ScanSource(str(in_modules(tmp_path, made, nested)))) as scan:
        np.testing.assert_array_equal(scan.read_raw(0, 12), made.frames)


@pytest.mark.parametrize("kept", [np.s_[:, :7], np.s_[:, :, :17]])
def test_a_source_with_too_few_rows_or_columns(tmp_path, made, kept):
    layout = h5py.VirtualLayout(made.frames.shape, "u2")
    layout[:] = h5py.VirtualSource("part.h5", "data", made.frames.shape)[0:12]
    part(tmp_path / "part.h5", made.frames[kept])
    with pytest.raises(NearhitError, match=r"part\.h5, which is too short"):
        read(with_layout(tmp_path / "scan.h5", made, layout))


@pytest.mark.parametrize("lost", [1, 2])
def test_a_hole_in_a_numbered_series(tmp_path, made, lost):
    assert_reads_as(made, path := numbered(tmp_path, made))
    (tmp_path / f"part_{lost}.h5").unlink()
    with pytest.raises(NearhitError, match=rf"part_{lost}\.h5, which is missing"):
        read(path, angle_step=30.0)


def test_a_writer_that_stopped_early(tmp_path, made):
    for writer, count in enumerate((6, 4)):
        frames = made.frames[writer::2][:count]
        part(tmp_path / f"w{writer}.h5", frames, chunks=(1, *FRAME), maxshape=(None, *FRAME))
    mappings = [(endless(n, 2, 1), f"w{n}.h5", endless(0, 1, 1)) for n in range(2)]
    path = with_mappings(tmp_path / "scan.h5", made, mappings)
    with pytest.raises(NearhitError, match=r"frame 9 .* past the end of .*w1\.h5"):
        read(path, skip_angles=0)
    found = read(path, skip_angles=0, end_proj=9)[0]
    np.testing.assert_allclose(found, made.attenuation[:9], atol=1e-5)


@pytest.mark.parametrize("written", [12, 11])
def test_a_source_may_have_spare_room(tmp_path, made, written):
    with h5py.File(tmp_path / "part.h5", "w") as file:
        data = file.create_dataset("data", (20, *FRAME), "u2", chunks=(1, *FRAME))
        data[:written] = made.frames[:written]
    layout = h5py.VirtualLayout(made.frames.shape, "u2")
    source = h5py.VirtualSource("part.h5", "data", (20, *FRAME))
    layout[:], layout[0:0] = source[:12], source[0:0]
    path = with_layout(tmp_path / "scan.h5", made, layout)
    if written == 12:
        assert_reads_as(made, path)
    else:
        with pytest.raises(NearhitError, match=r"part\.h5:/data was never written"):
            read(path)


def test_raw_files_beside_the_scan(tmp_path, made):
    stored, half = made.frames.tobytes(), made.frames.nbytes // 2 + 6
    (tmp_path / "a.raw").write_bytes(b"head" + stored[:half])
    (tmp_path / "b.raw").write_bytes(stored[half:])
    with h5py.File(path := write_exchange(tmp_path / "s.h5", made, without=("data",)), "a") as file:
        parts = [("a.raw", 4, half), ("b.raw", 0, h5py.h5f.UNLIMITED)]
        file.create_dataset("exchange/data", made.frames.shape, "u2", external=parts)
    assert_reads_as(made, path)
    np.testing.assert_allclose(read(path, start_row=3)[0], made.attenuation[:, 3:], atol=1e-5)
    os.truncate(tmp_path / "b.raw", 100)
    with pytest.raises(NearhitError, match=r"b\.raw, which is cut short"):
        read(path)


def test_plugins_load_for_numbered_sources_and_settings(tmp_path, made, exchange):
    with h5py.File(exchange, "a") as file:
        word = np.frombuffer(b"Same".ljust(256, b"\0"), "i1")[None]
        name = "measurement/instrument/detector/different_flat_exposure"
        file.create_dataset(name, data=word, **hdf5plugin.Zstd())
    (folder := tmp_path / "series").mkdir()
    for path in (exchange, numbered(folder, made, **hdf5plugin.Bitshuffle())):
        assert "Data Exchange" in info(path).stdout


@pytest.mark.parametrize("hard, said", [(1024, "Data Exchange"), (64, "ulimit -Hn")])
def test_more_sources_than_the_limit_on_open_files(tmp_path, hard, said):
    made = make(80)
    layout = h5py.VirtualLayout(made.frames.shape, "u2")
    for index, frame in enumerate(made.frames):
        layout[index] = h5py.VirtualSource(part(tmp_path / f"{index}.h5", frame), "data", FRAME)
    path = with_layout(tmp_path / "scan.h5", made, layout)
    done = info(path, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (64, hard)))
    assert said in done.stdout + done.stderr


def test_damaged_metadata_is_named(tmp_path, made):
    path = write_exchange(tmp_path / "s.h5", made, without=("theta", "data_dark"))
    with h5py.File(path, "a") as file:
        theta = file.create_dataset("exchange/theta", data=made.degrees, compression="gzip")
        offset = theta.id.get_chunk_info(0).byte_offset
    with open(path, "r+b") as file:
        file.seek(offset + 4)
        file.write(bytes(20))
    with pytest.raises(NearhitError, match=r"cannot read .*theta"):
        read(path)
    with h5py.File(path, "a") as file:
        file["exchange/data_dark"] = h5py.SoftLink("data_dark")
    with pytest.raises(NearhitError, match="data_dark links to"):
        read(path, angle_step=30.0)


@pytest.mark.parametrize("chunks", [(1, *FRAME), (2, 5, 9)])
@pytest.mark.parametrize("most", [(12, None, 18), (12, 10, None)])
def test_frames_that_may_grow_along_rows_or_columns(tmp_path, made, chunks, most):
    path = write_exchange(tmp_path / "s.h5", made, without=("data",))
    with h5py.File(path, "a", libver="latest") as file:
        data = file.create_dataset(
            "exchange/data", (12, *FRAME), "u2", chunks=chunks, maxshape=most
        )
        data[:8] = made.frames[:8]
    with pytest.raises(NearhitError, match=r"frame 8 .* never written"):
        read(path)
    with h5py.File(path, "a") as file:
        file["exchange/data"][8:] = made.frames[8:]
    assert_reads_as(made, path)
