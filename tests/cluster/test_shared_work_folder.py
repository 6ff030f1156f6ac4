"""Commands that follow one another closely in one work folder."""

from nearhit.cluster import cluster_folder
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local
from nearhit.recon.command import choose_cluster
from nearhit.state.ledger import Ledger, list_jobs


def while_it_waits(monkeypatch, action):
    """Do this after the next command has opened the lock, and before it holds it."""
    real = local.exclusive

    def exclusive(path):
        monkeypatch.setattr(local, "exclusive", real)
        lock = real(path)
        action()
        return lock

    monkeypatch.setattr(local, "exclusive", exclusive)


def test_a_folder_that_is_removed_during_the_wait_for_its_lock_is_made_anew(tmp_path, monkeypatch):
    while_it_waits(monkeypatch, lambda: cluster_folder.clear(tmp_path))
    with local.private(tmp_path, 1) as cluster:
        assert Cluster.open(tmp_path).members() == cluster.members() != []


def test_a_command_that_tidies_up_spares_a_job_that_came_during_its_wait(tmp_path, monkeypatch):
    registry = Cluster.open(tmp_path, create=True).registry
    while_it_waits(monkeypatch, lambda: Ledger(registry, "next").create(b""))
    choose_cluster._tidy(tmp_path, succeeded=True, is_new=True)
    assert list(list_jobs(Cluster.open(tmp_path).registry)) == ["next"]


def test_nor_does_it_touch_a_folder_that_was_made_anew_during_its_wait(tmp_path, monkeypatch):
    def remake():
        cluster_folder.clear(tmp_path)
        Cluster.open(tmp_path, create=True)

    Cluster.open(tmp_path, create=True)
    while_it_waits(monkeypatch, remake)
    choose_cluster._tidy(tmp_path, succeeded=True, is_new=True)
    assert cluster_folder.holds_cluster(tmp_path)


def test_a_lock_that_is_opened_just_after_the_removal_is_not_left_behind(tmp_path, monkeypatch):
    real = local.exclusive
    Cluster.open(tmp_path, create=True)
    monkeypatch.setattr(local, "exclusive", lambda at: (cluster_folder.clear(at), real(at))[1])
    local.remove(tmp_path)
    assert not list(tmp_path.iterdir())
