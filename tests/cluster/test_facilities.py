"""Control groups, file systems and networks as computing centres have them."""

import errno
import fcntl
import os

import pytest

from nearhit.cluster import resources
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local
from nearhit.errors import NearhitError
from tests.cluster.network import machines
from tests.cluster.rig import eventually
from tests.recon.jobs import command


@pytest.mark.parametrize(
    ("controllers", "folder", "quota", "cores"),
    [
        ("cpu,cpuacct", "cpu,cpuacct/job", "250000", 3),
        ("cpuacct,cpu", "cpu/job/step", "100000", 1),
        ("cpu", "cpu", "200000", 2),  # a container's own group
        ("cpu,cpuacct", "cpu,cpuacct/job", "-1", 64),
        ("cpuset", "cpu/job", "100000", 64),
    ],
)
def test_a_cgroup_v1_quota_limits_the_cores(
    tmp_path, monkeypatch, controllers, folder, quota, cores
):
    (tmp_path / folder).mkdir(parents=True)
    (tmp_path / folder / "cpu.cfs_quota_us").write_text(f"{quota}\n")
    (tmp_path / folder / "cpu.cfs_period_us").write_text("100000\n")
    (tmp_path / "own").write_text(f"4:{controllers}:/job/step\n0::/\n")
    monkeypatch.setattr(resources, "_GROUPS", tmp_path)
    monkeypatch.setattr(resources, "_OWN_GROUPS", tmp_path / "own")
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(64)))
    assert resources.machine_cores() == cores


@pytest.mark.parametrize(
    ("module", "call", "code", "lack"),
    [
        (fcntl, "flock", errno.ENOLCK, "no working locks"),
        (fcntl, "flock", errno.ENOSYS, "no working locks"),
        (os, "link", errno.EPERM, "no hard links"),
    ],
)
def test_a_file_system_that_lacks_something_names_work_dir(
    tmp_path, monkeypatch, module, call, code, lack
):
    def refuse(*_):
        raise OSError(code, os.strerror(code))

    monkeypatch.setattr(module, call, refuse)
    with pytest.raises(NearhitError, match=f"{lack}.*--work-dir"), local.private(tmp_path, 1):
        pass


def test_a_node_listens_on_the_interface_that_is_named(tmp_path, start):
    cluster = Cluster.open(tmp_path / "cluster", create=True)
    with machines(1, tmp_path) as network:
        network.add("fabric", 1)
        node = command("node", "--cluster", cluster.spec, "--interface", "fabric", "--cache-only")
        start([*network.on(0), *node])
        eventually(cluster.members)
        assert [member.control[0] for member in cluster.members()] == ["10.0.1.1"]
