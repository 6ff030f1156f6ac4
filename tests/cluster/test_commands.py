import json
import signal
import subprocess

import pytest

from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local
from nearhit.state.ledger import Ledger
from tests.cluster.etcd import running_etcd
from tests.cluster.rig import NEARHIT, eventually, family, living, member, up_names


def nearhit(*arguments):
    command = [*NEARHIT, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=120)


def test_up_status_down(tmp_path):
    try:
        started = nearhit("cluster", "up", tmp_path, "--nodes=2", "--cache-nodes=1", "--memory=1G")
        assert started.stdout.startswith("3 nodes up"), started.stderr
        cluster = Cluster.open(tmp_path)
        processes = family(cluster)
        Ledger(cluster.registry, "[bold]job").create(b"")
        cluster.registry.post("progress/[bold]job", b'{"iteration": 7}')
        status = json.loads(nearhit("cluster", "status", tmp_path, "--json").stdout)
        assert "[bold]job" in nearhit("cluster", "status", tmp_path).stdout
    finally:
        stopped = nearhit("cluster", "down", tmp_path)
    node = status["nodes"][1]
    assert (node["name"], node["up"], node["memory"]) == ("node0", True, 1 << 30)
    assert node["data_dir"] == str(tmp_path / "nodes" / "node0")
    assert {node["pids"]["agent"], node["pids"]["cache"]} <= {process.pid for process in processes}
    assert node["pids"]["workers"] == []
    assert [(job["iteration"], job["saved_iteration"]) for job in status["jobs"]] == [(7, None)]
    assert stopped.stdout == "stopped 3 nodes\n"
    assert not living(processes)
    assert nearhit("cluster", "down", tmp_path).stdout == "stopped 0 nodes\n"


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ("cluster status {}", "holds no cluster"),
        ("cluster up {} --memory lots", "not a size"),
        ("cluster up etcd://127.0.0.1:1", "nearhit node"),
        ("node --cluster etcd://127.0.0.1:1", "NEARHIT_SECRET_FILE"),
        ("node --cluster {} --name ../up", "cannot name a node"),
    ],
)
def test_mistakes_are_explained(tmp_path, arguments, message):
    result = nearhit(*arguments.format(tmp_path).split())
    assert result.returncode == 1
    assert message in result.stderr
    assert "Traceback" not in result.stderr


def test_a_name_a_data_folder_and_a_port_each_have_one_owner(tmp_path, start):
    cluster = Cluster.open(tmp_path / "cluster", create=True)
    command = ["node", "--cluster", cluster.spec, "--cache-only"]
    first = start([*NEARHIT, *command, "--name=a"])
    before = eventually(lambda: member(cluster, "a"))
    for options, message in [
        (["--name=a"], "a running node uses"),
        (["--name=a", "--data-dir", tmp_path / "other"], "a node named a is up"),
        (["--name=b", "--port", before.control[1]], "cannot listen"),
    ]:
        assert message in nearhit(*command, *options).stderr
    assert cluster.members() == [before]
    first.send_signal(signal.SIGTERM)
    assert first.wait(60) == 0
    assert not up_names(cluster)
    other = ["node", "--cluster", tmp_path / "second", "--data-dir", before.data_dir]
    assert "belongs to another cluster" in nearhit(*other).stderr


def test_nodes_in_etcd_go_on_without_one_of_its_members(tmp_path, start, monkeypatch):
    secret = tmp_path / "secret"
    secret.write_text("a secret that is long enough\n")
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    with running_etcd(tmp_path) as etcd:
        command = [*NEARHIT, "node", "--cluster", etcd.url, "--secret-file", secret]
        nodes = {name: start([*command, "--name", name]) for name in "abc"}
        monkeypatch.setenv("NEARHIT_SECRET", "another secret, also long enough")
        assert "another cluster secret" in eventually(
            lambda: nearhit("cluster", "status", etcd.url).stderr
        )
        monkeypatch.setenv("NEARHIT_SECRET", "a secret that is long enough")
        cluster = Cluster.open(etcd.url)
        eventually(lambda: up_names(cluster) == set("abc"))
        before = member(cluster, "b")
        assert before.data_dir.startswith(str(tmp_path / "state"))

        etcd.processes[0].kill()
        nodes["b"].kill()
        eventually(lambda: up_names(cluster) == set("ac"))
        nodes["b"] = start([*command, "--name=b"])
        eventually(lambda: up_names(cluster) == set("abc"))
        assert member(cluster, "b").disk == before.disk
        assert local.down(etcd.url) == 3
        assert [node.wait(60) for node in nodes.values()] == [0, 0, 0]
