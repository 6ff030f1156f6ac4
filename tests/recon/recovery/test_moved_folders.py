"""A job goes on in a copy of its cluster's folder, and is cancelled in the old one."""

import shutil
import subprocess
from contextlib import ExitStack, contextmanager

import pytest

from nearhit import NearhitError
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local
from nearhit.state.ledger import list_jobs
from tests.recon import stopped_jobs
from tests.recon.jobs import command, wait_for
from tests.recon.stopped_jobs import stop_after

solve = stopped_jobs.solve


def cancel_in(folder):
    [job] = list_jobs(Cluster.open(folder).registry)
    subprocess.run(command("jobs", "cancel", folder, job), check=True)


@contextmanager
def nodes_with_own_disks(folder):
    cluster = Cluster.open(folder, create=True)
    with ExitStack() as stack:
        for name in "ab":
            words = "--name", name, "--data-dir", folder.with_name(name), "--cores", 1
            node = subprocess.Popen(command("node", "--cluster", folder, *words))
            stack.callback(node.wait)
            stack.callback(node.terminate)
        wait_for(lambda: sum(node.up for node in cluster.members()) == 2, "the nodes")
        yield
        local.down(folder)


def interrupt_once_saved(progress):
    if progress.saved_iteration:
        raise KeyboardInterrupt


@pytest.fixture
def folders(tmp_path):
    return tmp_path / "old", tmp_path / "new"


def test_the_draft_stays_until_the_copy_is_done_with_it(solve, folders, tmp_path):
    old, new = folders
    saved = stop_after(solve, 10, work_dir=old)
    stop_after(solve, saved + 10, work_dir=shutil.copytree(old, new))
    cancel_in(old)
    assert list(tmp_path.glob(".*.partial/*")) and not list(old.rglob("*.pack"))
    cancel_in(new)
    assert not list(tmp_path.glob(".*.partial"))


def test_so_do_the_saves_on_the_nodes_own_disks(solve, folders, tmp_path):
    old, new = folders
    for folder in old, new:
        with solve.gate.shut(300), nodes_with_own_disks(folder), pytest.raises(KeyboardInterrupt):
            solve(progress=interrupt_once_saved, save_every=10, cluster=folder)
        if folder == old:
            shutil.copytree(old, new)
    saves = set(tmp_path.glob("[ab]/state/*/*.pack"))
    assert saves
    cancel_in(old)
    assert set(tmp_path.glob("[ab]/state/*/*.pack")) == saves
    cancel_in(new)
    assert not list(tmp_path.glob("[ab]/state/*/*.pack"))


def test_a_copy_of_a_running_clusters_folder_has_none_of_its_nodes(folders):
    old, new = folders
    with local.private(old, 2) as original:
        copy = Cluster.open(shutil.copytree(old, new, ignore=shutil.ignore_patterns("nodes", ".*")))
        assert [node.up for node in copy.members()] == [False] * 2
        (link := old.with_name("link")).symlink_to(old)
        assert all(node.up for each in (original, Cluster.open(link)) for node in each.members())


def test_a_copy_spares_disks_that_both_link_to(solve, folders, tmp_path):
    old, new = folders
    stop_after(solve, 10, work_dir=old)
    for disk in list(old.glob("nodes/*")):
        disk.symlink_to(disk.rename(tmp_path / disk.name))
    saves = set(tmp_path.glob("node*/state/*/*.pack"))
    with pytest.raises(NearhitError, match="cp -aL"):
        solve(work_dir=shutil.copytree(old, new, symlinks=True))
    cancel_in(new)
    assert saves and set(tmp_path.glob("node*/state/*/*.pack")) == saves
