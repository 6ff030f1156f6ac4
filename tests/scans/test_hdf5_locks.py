"""A file that HDF5 can't lock is refused with the remedy."""

import errno
import os

import h5py
import pytest

from nearhit.errors import NearhitError
from tests.scans.making import read, write_exchange


@pytest.mark.parametrize("way", ["itself", "linked", "virtual"])
@pytest.mark.parametrize(
    ("code", "remedy"),
    [(errno.ENOLCK, "HDF5_USE_FILE_LOCKING=FALSE"), (errno.EAGAIN, "open for writing")],
)
def test_the_remedy_is_named(tmp_path, monkeypatch, exchange, made, way, code, remedy):
    outer = write_exchange(tmp_path / "outer.h5", made, without=["data"])
    with h5py.File(outer, "a") as file:
        if way == "linked":  # HDF5 follows it unseen by the patch, so it must fail by itself
            file["exchange/data"] = h5py.ExternalLink(exchange.name, "/exchange/absent")
        else:
            layout = h5py.VirtualLayout(made.frames.shape, made.frames.dtype)
            layout[:] = h5py.VirtualSource(exchange, "/exchange/data", made.frames.shape)
            file.create_virtual_dataset("exchange/data", layout)
    really_open = h5py.h5f.open

    def open_without_locks(name, *others, **options):
        if name == os.fsencode(exchange):
            raise OSError(code, f"Unable to open file (unable to lock file, errno = {code})")
        return really_open(name, *others, **options)

    monkeypatch.setattr(h5py.h5f, "open", open_without_locks)
    with pytest.raises(NearhitError, match=remedy):
        read(exchange if way == "itself" else outer)
