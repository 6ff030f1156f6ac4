"""Each copy of a work folder has folders of its own on a machine's disk."""

import os
import shutil

import pytest

from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local, local_disks


@pytest.fixture
def twins(tmp_path, monkeypatch):
    """A cluster and its copy, each with its first rank's folder."""
    monkeypatch.setenv(local_disks.DATA_VARIABLE, str(tmp_path / "local"))
    first = Cluster.open(tmp_path / "work", create=True)
    second = Cluster.open(shutil.copytree(tmp_path / "work", tmp_path / "copy"))
    pairs = [(cluster, local_disks.folder_for(cluster, 0)) for cluster in (first, second)]
    for _, folder in pairs:
        (folder / "state/job.1").mkdir(parents=True)
    return pairs


def test_a_folder_that_gets_its_old_inode_back_finds_the_packs_made_meanwhile(twins):
    (cluster, old), (_, meanwhile) = twins
    (meanwhile / "state/job.1/2-40-ab.pack").write_text("newer")
    local_disks.take_over_saves(cluster, old, range(1))
    assert [(at / "state/job.1/2-40-ab.pack").read_text() for at in (old, meanwhile)] == [
        "newer"
    ] * 2


def test_no_copy_takes_the_others_folders_for_its_own(twins):
    for cluster, folder in twins:
        assert local_disks.own_folders(cluster) == [folder]
        shutil.rmtree(cluster.spec)
        assert local_disks.own_folders(cluster) == []


def test_a_new_folder_gets_another_copys_packs_and_its_receipts_only_as_hints(twins, tmp_path):
    (cluster, _), (_, other) = twins
    for name in ("9-40-ab.pack", "9-40.receipt"):
        (other / "state/job.1" / name).touch()
    local_disks.take_over_saves(cluster, tmp_path / "new", range(1))
    brought = {file.name for file in tmp_path.glob("new/state/job.1/*")}
    assert brought == {"9-40-ab.pack", "9-40.hint"}


def test_a_copy_does_not_claim_the_saves_that_an_earlier_release_left(twins):
    (_, original), (copy, _) = twins
    (original.parent / "owner").unlink()
    (original / "state/job.1/2-40-ab.pack").touch()
    assert local_disks.is_a_copys(copy, original)
    assert local_disks.folder_for(copy, 0) != original
    assert original not in local_disks.own_folders(copy)


@pytest.mark.parametrize("runs", [0, 1])
def test_a_copy_made_of_hard_links_never_shares_folders_with_its_original(twins, tmp_path, runs):
    (first, folder), _ = twins
    linked = Cluster.open(shutil.copytree(first.spec, tmp_path / "linked", copy_function=os.link))
    assert local_disks.own_folders(first) == local_disks.own_folders(linked) == []
    running, idle = (first, linked) if runs else (linked, first)
    with local.take_over(running.spec):
        assert local_disks.folder_for(running, 0) != folder
    assert (local_disks.own_folders(running), local_disks.own_folders(idle)) == ([], [folder])
