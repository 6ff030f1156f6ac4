"""One dead or stalled disk under the cluster's folder must not hold up the others."""

import errno
import os
import shutil
import threading

import pytest

from nearhit.state.disks import store
from nearhit.state.saves.upkeep import available, discard
from tests.state.rig import JOB


@pytest.mark.parametrize("fault", [errno.EIO, errno.ESTALE, errno.EACCES, "stall"])
def test_a_save_is_read_from_the_folders_that_answer(make_rig, monkeypatch, fault):
    rig = make_rig("aaaaaa")
    manifest = rig.save(rig.new_epoch(), 3)
    for name in ("n2", "n3", "n4", "n5"):
        rig.stop(name)
        shutil.move(rig.nodes[name].data_dir, rig.folder / "nodes" / name)
    listdir, mended = os.listdir, threading.Event()

    def failing(folder):
        if str(rig.folder / "nodes" / "n3") in str(folder) and not mended.is_set():
            if fault != "stall":
                raise OSError(fault, os.strerror(fault))
            mended.wait(100)
        return listdir(folder)

    monkeypatch.setattr(os, "listdir", failing)
    try:
        run = rig.ledger.read().run
        assert [s.data_dir.name for s in store.shared_stores(rig.folder, run)] == ["n2", "n4", "n5"]
        assert not available(rig, JOB, rig.ledger.read(), [rig.nodes["n0"], rig.nodes["n1"]])
        assert rig.resume()[1] == manifest
        discard(rig, JOB)
    finally:
        mended.set()
