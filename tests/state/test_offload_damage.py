"""What a disk has lost or damaged of the offloaded state is never computed on."""

import errno
import os
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil
import pytest

from nearhit.state.errors import DiskFailed
from nearhit.state.offload import mapping
from nearhit.state.offload.pager import Pager

ROWS, ROW = 6, 1 << 19  # a row of floats is one huge page


def flip_a_bit(folder, at):
    """On the disk, in the nameless file that the pager has there."""
    [number] = {
        name for name in os.listdir("/proc/self/fd")
        if os.path.realpath(f"/proc/self/fd/{name}").startswith(f"{folder}/")
    }  # fmt: skip
    with open(f"/proc/self/fd/{number}", "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 16]), at)
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def filled(pager):
    array = pager.array("x", (ROWS, ROW), "f4")
    for row in pager.stream(range(ROWS), lambda row: [array[row]]):
        array[row] = row + 1
    pager._writes.submit(int).result()
    for writes in pager._writing.values():
        [write.result() for write in writes]
    return array


@pytest.fixture
def pager(tmp_path):
    kinds = {disk.mountpoint: disk.fstype for disk in psutil.disk_partitions(all=True)}
    if kinds[max(filter(tmp_path.is_relative_to, kinds), key=len)] == "tmpfs":
        pytest.skip("pages never leave a tmpfs")
    with Pager(tmp_path, 0) as pager:
        yield pager


@pytest.mark.parametrize("at", [0, 5 * ROW + 3, 4 * ROWS * ROW - 1])
def test_a_flipped_bit_in_a_paged_array_is_found_before_its_use(pager, tmp_path, at):
    array, seen = filled(pager), []
    flip_a_bit(tmp_path, at)
    with pytest.raises(DiskFailed, match="other bytes"):
        for row in pager.stream(range(ROWS), lambda row: [array[row]]):
            seen.append(bool((array[row] == row + 1).all()))
    assert all(seen)


@pytest.mark.parametrize("at", [0, 4 * ROWS * ROW - 401])
def test_so_is_one_in_a_page_that_has_never_been_used(pager, tmp_path, at):
    array = pager.array("x", (ROWS * ROW - 100,), "f4")
    flip_a_bit(tmp_path, at)
    with pytest.raises(DiskFailed, match="other bytes"), pager.using([array]):
        pytest.fail("the array should hold zeros")


def test_a_change_outside_any_use_is_no_damage(pager):
    array = filled(pager)
    array[2, 7] = -1
    with pager.using([array]):
        assert array[2, 6:8].tolist() == [3, -1]


def test_threads_that_share_pages_see_no_damage(pager):
    array = pager.array("x", (64, ROW // 16), "f4")

    def count(row):
        with pager.using([array[row]], [array[(row + 9) % 64]]):
            array[row] += 1

    with ThreadPoolExecutor(8) as pool:
        for _ in range(4):
            list(pool.map(count, range(64)))
    assert (array == 4).all()


def test_the_failed_last_write_of_a_thread_stops_every_later_use(pager, monkeypatch):
    def fail(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    def write_once():
        try:
            with pager.using([array[0]]):
                array[0] = 1
        except DiskFailed:
            pass  # the write was quick enough for its own thread to hear of it

    array = pager.array("x", (ROWS, ROW), "f4")
    monkeypatch.setattr(mapping, "_sync_file_range", fail)
    with ThreadPoolExecutor(1) as thread:
        thread.submit(write_once).result()
    with pytest.raises(DiskFailed, match="No space left"), pager.using([array[0]]):
        pytest.fail("the page may hold what the disk had before")


@pytest.mark.parametrize("width", [100, 600_000], ids=["short pieces", "long pieces"])
@pytest.mark.parametrize("by", ["bands", "layers"])
def test_a_flipped_bit_in_a_banded_array_is_found_in_either_pass(pager, tmp_path, by, width):
    array = pager.banded("held", (3, 4, width), "f4", [slice(0, 2), slice(2, 4)])

    def read():
        if by == "bands":
            return [band.sum() for band in array.bands(read=True, write=False)]
        groups, rooms = [np.array([0, 2]), np.array([1])], np.zeros((2, 2, 4, width), "f4")
        with array.layers(groups, write=False) as copy:
            for number, room in enumerate(rooms):
                copy(number, room)
        return rooms.sum(-1).ravel()

    for band in array.bands(read=False, write=True):
        band[...] = 1
    assert sum(read()) == 12 * width
    flip_a_bit(tmp_path, 7 * width)
    with pytest.raises(DiskFailed, match="other bytes"):
        read()


@pytest.mark.parametrize("writer", ["pipeline", "in place", "nobody"])
@pytest.mark.parametrize("reader", ["pipeline", "in place"])
def test_a_flipped_bit_in_rows_is_found_whoever_wrote_them(pager, tmp_path, writer, reader):
    def add(way, value):
        if way == "in place":
            with pager.using([array]):
                array[...] += value
        with pager.pipeline([[row] for row in array], 2) as pipeline:  # which ends the writes
            for step in range(ROWS * (way == "pipeline")):
                pipeline.take(step)[0][:] += value
                pipeline.give(step, True)

    array = pager.array("x", (ROWS, ROW // 3), "f4", rows=1)
    add(writer, 1)
    flip_a_bit(tmp_path, 5 * ROW + 3)
    with pytest.raises(DiskFailed, match="other bytes"):
        add(reader, 0)


@pytest.mark.parametrize("reader", ["pipeline", "in place"])
def test_damage_is_found_though_another_reader_has_cached_the_page(pager, tmp_path, reader):
    array = pager.array("x", (ROWS, ROW), "f4", rows=0)
    flip_a_bit(tmp_path, 100_000)
    [mapped] = pager._mappings.values()
    with open(f"/proc/self/fd/{mapped.file.descriptor}", "rb") as file:
        file.read(1)
    use = pager.pipeline([[array]], 1) if reader == "pipeline" else pager.using([array])
    with pytest.raises(DiskFailed, match="other bytes"), use as pipeline:
        pipeline.take(0)


def mirrored(pager):
    """An array of rows that hold their number plus one, and the descriptors of its two files."""
    array = pager.array("x", (ROWS, 3000), "f4", rows=0, mirrored=True)
    with pager.pipeline([[array]], 1) as pipeline:
        pipeline.take(0)[0][:] = np.arange(1, ROWS + 1)[:, None]
        pipeline.give(0, True)
    [mapped] = pager._mappings.values()
    return array, mapped.file.descriptor, mapped.file._mirror.descriptor


def spoil_row(descriptor, array, row):
    with open(f"/proc/self/fd/{descriptor}", "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), b"rot", row * array.strides[0])
        os.fsync(file.fileno())


def is_intact(pager, array):
    with pager.pipeline([[array]], 1) as pipeline:
        return (np.arange(1, ROWS + 1) == pipeline.take(0)[0].T).all()


def test_a_mirrored_array_is_lost_only_if_a_row_is_damaged_in_both_files(pager):
    array, first, mirror = mirrored(pager)
    spoil_row(first, array, 1)
    spoil_row(mirror, array, 4)
    assert is_intact(pager, array)
    spoil_row(mirror, array, 1)  # the first file has been mended by now
    assert is_intact(pager, array)
    spoil_row(first, array, 4)
    with pytest.raises(DiskFailed, match="other bytes"):
        is_intact(pager, array)


def test_a_mirror_also_stands_in_for_a_read_that_fails(pager):
    array, first, _ = mirrored(pager)
    os.ftruncate(first, 2 * array.strides[0])
    assert is_intact(pager, array)
