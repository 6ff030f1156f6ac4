"""Checks that `test_nfs.py` runs inside the guest, where `a` and `b` are two clients' views."""

import errno
import os
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from nearhit.cluster.handle import Cluster
from nearhit.cluster.registry.folder import FolderRegistry
from nearhit.errors import NearhitError
from nearhit.scans.volumes import staging, writing
from nearhit.state.disks.store import handoff_store, shared_stores
from nearhit.state.offload.pager import Pager
from nearhit.state.packs import PAGE
from tests.recon.jobs import TILT, command, read, simulate
from tests.scans.making import begin, write_rows


@pytest.fixture
def views(request):
    name = re.sub(r"\W", "_", request.node.name)
    for client in "ab":
        Path("/run", client, name).mkdir(exist_ok=True)
    return Path("/run/a", name), Path("/run/b", name)


def server_calls():
    return int(re.search(r"^rpc (\d+)", Path("/proc/net/rpc/nfsd").read_text(), re.M)[1])


def test_the_clients_do_cache_failed_lookups(views):
    a, b = views
    assert not (b / "file").exists()
    (a / "file").touch()
    assert not (b / "file").exists()


def test_the_registry_shows_each_change_at_once(views):
    a, b = map(FolderRegistry, views)
    for _ in range(3):
        assert (b.peek("post"), b.get("record"), b.keys("")) == (None, None, [])
        for version in range(3):
            a.post("post", b"%d" % version)
            assert b.peek("post") == b"%d" % version
            assert a.swap("record", 2 * version, b"a")
            assert b.get("record") == (2 * version + 1, b"a")
            assert b.swap("record", 2 * version + 1, b"b")
        assert b.keys("") == ["post", "record"]
        a.delete("")


def test_a_second_mount_on_one_machine_sees_each_post(views):
    """The server recalls no delegation here, so a reader that kept one would read old posts."""
    writer, reader = FolderRegistry(views[0]), FolderRegistry(Path("/run/a2", views[0].name))
    for number in range(30):
        writer.post("post", b"%d" % number)
        assert reader.peek("post") == b"%d" % number


def test_a_reader_that_keeps_asking_misses_no_change(views):
    """Changes in one tick of the server's clock look like one change to a client."""

    def play(side):
        registry = FolderRegistry(views[side])
        for turn in range(100):
            key, deadline = f"turn/{turn}", time.monotonic() + 20
            if turn % 2 == side:
                registry.post(key, b"played")
                assert registry.swap(key, 0, b"played")
            while not (registry.peek(key) and registry.get(key)):
                assert time.monotonic() < deadline, key

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(play, range(2)))


def test_a_cluster_is_found_once_another_machine_has_made_it(views):
    a, b = (view / "cluster" for view in views)
    with pytest.raises(NearhitError, match="holds no cluster"):
        Cluster.open(b)
    assert Cluster.open(a, create=True).identity == Cluster.open(b).identity


def test_saves_are_found_and_cost_few_calls(views):
    a, b = views
    for number in range(2):
        pack = f"1-{number}-00.pack"
        assert all(pack not in store.packs() for store in shared_stores(b, "job.00"))
        with pytest.raises(FileNotFoundError):
            handoff_store(b, "job.00").reader(pack)
        before = server_calls()
        with handoff_store(a, "job.00").writer(pack, 4096 * PAGE, 1) as writer:
            writer.finish()
        assert server_calls() - before < 400
        handoff_store(b, "job.00").reader(pack).close()
        assert [pack in store.packs() for store in shared_stores(b, "job.00")] == [True]
    with pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
        handoff_store(a, "job.00").writer("1-2-00.pack", 1 << 40, 1)


def test_offloaded_arrays_take_their_room_in_few_calls(views):
    before = server_calls()
    with Pager(views[0], 0) as pager:
        array = pager.banded("array", (64, 64, 1024), np.float32, [slice(0, 64)])
        assert server_calls() - before < 400
        (hidden,) = views[0].iterdir()
        assert hidden.stat().st_blocks * 512 >= 64 * 64 * 1024 * 4 - array.resident > 0


@pytest.mark.parametrize("name", ["v.h5", "v.tiff", "v.zarr"])
def test_two_machines_write_one_volume(views, name):
    shape = (3, 12, 300)
    a, b = (writing.VolumeSpec(str(v / name), writing.format_for(name), shape) for v in views)
    rows = np.random.default_rng(0).random((12, 3, 300), np.float32)
    staging.check(b)
    assert not staging.is_prepared(b, "run")
    drafts = begin(a), staging.Draft(b, "run", 1)
    assert staging.is_prepared(b, "run")
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(lambda y: write_rows(drafts[y % 2], y, rows[y : y + 1]), range(12)))
    writing.finish(drafts[0])
    assert not staging.is_prepared(b, "run") and staging.is_published(b, "run")
    with pytest.raises(NearhitError, match="already exists"):
        staging.check(b)
    with writing.open_volume(b.path) as volume:
        np.testing.assert_array_equal(volume.read(), rows.transpose(1, 0, 2))


def test_two_ranks_reconstruct(views):
    simulate(views[0] / "scan.h5", size=32)
    words = ("--lamino-angle", TILT, "--slices", 8, "--iterations", 3, "--save-every", 1)
    ranks = [
        subprocess.Popen(
            command("recon", "scan.h5", *words, "--out", "v.h5", "--report", "run.json"),
            cwd=view,
            env=os.environ | {"SLURM_PROCID": str(rank), "SLURM_STEP_NUM_TASKS": "2"},
        )
        for rank, view in enumerate(views)
    ]
    assert [rank.wait() for rank in ranks] == [0, 0]
    assert re.search(r'"nodes": 2\b', (views[0] / "run.json").read_text())
    assert read(views[1] / "v.h5").any()
    assert sorted(os.listdir(views[0])) == ["run.json", "scan.h5", "v.h5"]
