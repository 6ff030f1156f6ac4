"""A registry that is restored from a backup, and has moved on before a node next reads it."""

import shutil

import pytest

from nearhit.cluster.membership import roster
from nearhit.cluster.registry.etcd import EtcdRegistry
from nearhit.cluster.registry.folder import FolderRegistry
from tests.cluster.etcd import running_etcd
from tests.recon.killed_commands import restart

SECRET = b"s" * 32


@pytest.fixture(params=["folder", "etcd"])
def stored(request, tmp_path):
    """A registry, its files, and a way to do something while it is stopped."""
    if request.param == "folder":
        yield FolderRegistry(tmp_path / "data", SECRET), tmp_path / "data", lambda act: act()
        return
    with running_etcd(tmp_path, 1) as etcd:
        yield EtcdRegistry(etcd.url, SECRET, 60), tmp_path / "m0", lambda act: restart(etcd, act)


def test_a_reader_notices_however_far_the_registry_has_come_since(stored, tmp_path):
    registry, data, while_stopped = stored

    def activate(*jobs):
        for job in jobs:
            registry.publish(roster.job_state(job, active=True))

    activate("kept")
    while_stopped(lambda: shutil.copytree(data, tmp_path / "backup"))
    activate("lost", "also lost")
    readers = [roster.Roster(registry) for _ in range(4)]
    for reader in readers:
        assert reader.refresh().jobs == {"kept", "lost", "also lost"}
    while_stopped(lambda: (shutil.rmtree(data), (tmp_path / "backup").rename(data)))
    expected = {"kept"}
    for number, reader in enumerate(readers):  # it is behind the reader, level, and then ahead
        activate(f"new {number}")
        expected.add(f"new {number}")
        assert reader.refresh().jobs == expected
    assert [(reader.refresh().jobs, reader.restores) for reader in readers] == [(expected, 1)] * 4
