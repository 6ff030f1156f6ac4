"""Saves and offloaded state on file systems that are stricter than a local disk."""

import errno
import os

import numpy as np
import pytest

from nearhit.cluster.disk import direct
from nearhit.state.offload import transfers
from nearhit.state.packs import PAGE, aligned_buffer


@pytest.fixture
def direct_file(tmp_path):
    file = direct.open_direct(tmp_path / "direct", os.O_RDWR | os.O_CREAT)
    try:
        if not direct.is_direct(file):
            pytest.skip("this file system has no direct I/O")
        yield file
    finally:
        os.close(file)


@pytest.mark.parametrize("memory", [0, 1 << 20])
def test_a_save_is_made_and_read_where_direct_io_needs_64_kib(
    rig, direct_file, monkeypatch, memory
):
    def in_large_pages(call):
        def transfer(file, data, offset):
            if direct.is_direct(file) and offset % (64 << 10):
                raise OSError(errno.EINVAL, "Invalid argument")
            return call(file, data, offset)

        return transfer

    for name in ("pwrite", "preadv"):
        monkeypatch.setattr(os, name, in_large_pages(getattr(os, name)))
    rig.save(rig.new_epoch(memory=memory), 1)
    rig.wipe("n0")
    assert rig.resume()[1].iteration == 1


def test_offloaded_state_moves_in_pieces_that_direct_io_refuses(direct_file):
    sent, received, pieces = (
        aligned_buffer(PAGE),
        aligned_buffer(PAGE),
        np.array([(0, 0, 100, 0), (300, 100, 9, 1)]),
    )
    sent[:109] = os.urandom(109)
    transfers.transfer(direct_file, sent, pieces, write=True)
    transfers.transfer(direct_file, received, pieces, write=False)
    assert received == sent
