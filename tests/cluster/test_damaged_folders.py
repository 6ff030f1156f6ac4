"""A cluster's folder after a power loss, on a full disk, and half removed."""

import shutil

import psutil
import pytest

from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.cluster.registry.folder import FolderRegistry
from nearhit.jobs.records import JobRecords
from nearhit.recon.job.run_report import RunReport
from nearhit.state.records import JobRecord
from tests.cluster.rig import STAND_INS, living


def test_a_report_outlasts_all_that_was_not_synced(tmp_path):
    report = JobRecords(Cluster.open(tmp_path, create=True).registry, "job").report(
        JobRecord("job.0"), RunReport
    )
    for name in ("first.h5", "second.h5"):
        report.post(RunReport(volumes=[name]))
    for post in (tmp_path / "registry" / "posts").iterdir():
        post.write_bytes(b"")
    assert report.peek().volumes == ["second.h5"]


@pytest.mark.parametrize("gone", ["records", "posts", "roster"])
def test_a_folder_whose_removal_was_cut_short_can_be_used(tmp_path, gone):
    Cluster.open(tmp_path, create=True)
    shutil.rmtree(tmp_path / "registry" / gone)
    registry = Cluster.open(tmp_path, create=True).registry
    registry.post("posted", b"")
    registry.publish({"row": b""})
    assert registry.swap("swapped", 0, b"") and registry.keys("") == ["posted", "swapped"]


def test_down_stops_this_machines_nodes_though_the_registry_takes_no_writes(tmp_path, monkeypatch):
    def refuse(*_):
        raise RegistryUnavailable("No space left on device")

    cluster = local.up(tmp_path, 2, programs=STAND_INS)
    agents = [psutil.Process(member.pids.agent) for member in cluster.members()]
    try:
        monkeypatch.setattr(FolderRegistry, "publish", refuse)
        assert local.down(tmp_path) == 2
        assert not living(agents)
    finally:
        monkeypatch.undo()
        local.down(tmp_path)
