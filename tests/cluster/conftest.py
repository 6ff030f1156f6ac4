import os
import subprocess

import pytest

from tests.cluster.etcd import running_etcd
from tests.cluster.rig import ROOT


@pytest.fixture(autouse=True)
def stand_ins_are_importable(monkeypatch):
    monkeypatch.setenv(
        "PYTHONPATH", os.pathsep.join([str(ROOT), os.environ.get("PYTHONPATH", ".")])
    )


@pytest.fixture(scope="session")
def etcd(tmp_path_factory):
    with running_etcd(tmp_path_factory.mktemp("etcd")) as etcd:
        yield etcd


@pytest.fixture
def start():
    """Starts a process that does not outlive the test."""
    processes = []

    def start(command, **options):
        processes.append(subprocess.Popen(list(map(str, command)), text=True, **options))
        return processes[-1]

    yield start
    for process in processes:
        process.kill()
        process.communicate()
