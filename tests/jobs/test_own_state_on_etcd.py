"""`nearhit.open_state` on real nodes in etcd, whose folders the ranks can't use."""

import shutil
import subprocess
import sys
import time

import pytest

from nearhit.cluster.handle import Cluster
from nearhit.cluster.resources import MACHINE_VARIABLE
from nearhit.jobs.own.kind import job_id
from tests.cluster.etcd import running_etcd
from tests.jobs.own_solver import check, launch, stirring

NEARHIT = [sys.executable, "-m", "nearhit"]
SHAPE = (40, 1 << 17)  # two such arrays exceed the least `memory`


class Nodes:
    """Each is on a machine of its own."""

    def __init__(self, url, folder, monkeypatch):
        self.url, self.folder, self._monkeypatch, self.running = url, folder, monkeypatch, {}

    def start(self, *names):
        for name in names:
            with self._monkeypatch.context() as patch:
                patch.setenv(MACHINE_VARIABLE, name)
                options = "--name", name, "--cores", "1", "--data-dir", self.folder / name
                self.running[name] = subprocess.Popen(
                    [*NEARHIT, "node", "--cluster", self.url, *options]
                )
        until(lambda: {m.name for m in Cluster.open(self.url).members()} >= set(names))

    def remove(self, name, drain):
        node = self.running.pop(name)
        node.terminate() if drain else node.kill()
        assert node.wait(120) == 0 or not drain
        shutil.rmtree(self.folder / name)

    def jobs(self, command, *arguments):
        line = [*NEARHIT, "jobs", command, self.url, *arguments]
        return subprocess.run(line, capture_output=True, text=True, check=True).stdout


def until(condition):
    for _ in range(1200):
        if condition():
            return
        time.sleep(0.1)
    pytest.fail("it never happened")


@pytest.fixture
def nodes(tmp_path, monkeypatch):
    monkeypatch.setenv("NEARHIT_SECRET", "0123456789abcdef" * 4)
    with running_etcd(tmp_path, 1) as etcd:
        yield (nodes := Nodes(etcd.url, tmp_path, monkeypatch))
        for node in nodes.running.values():
            node.kill()
            node.wait()


def test_saves_outlive_drains_and_a_crash_until_they_are_cancelled(nodes, tmp_path):
    def solve(ranks, start, stop, then=lambda state: None):
        options = {"memory": "64M", "scratch": tmp_path / "scratch", "iterations": 9}
        check(launch(nodes.url, ranks, stirring(stop, SHAPE, then=then), **options), start, stop)

    def is_listed_as_running(state):
        assert "running" in nodes.jobs("list")

    nodes.start("a", "b")
    solve(1, 0, 2, is_listed_as_running)
    assert "scan-1" in (listed := nodes.jobs("list")) and job_id("scan-1") in listed
    assert "running" not in listed

    nodes.start("c", "d")
    for holder in "ab":
        nodes.remove(holder, drain=True)
    nodes.remove("c", drain=False)
    nodes.start("e")
    solve(3, 2, 4)

    nodes.jobs("cancel", job_id("scan-1"))
    until(lambda: not [*tmp_path.glob("[de]/state/*/*.pack")])
    solve(2, 0, 1)
