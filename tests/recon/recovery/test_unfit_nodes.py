"""A node that lacks memory, the right to write or a working log must not end a job."""

import json
import os
import subprocess
import sys
from contextlib import ExitStack, contextmanager

import pytest

from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local
from nearhit.cluster.membership.member import Member
from nearhit.jobs.records import JobRecords
from nearhit.recon.job.prepared import PreparedJob
from nearhit.recon.queue import capacity
from nearhit.recon.upgrade.formats import read_spec
from nearhit.state.ledger import Ledger, list_jobs
from tests.cluster.rig import up_names
from tests.recon.jobs import command, distance, read, start_recon, wait_for
from tests.recon.killed_commands import at_start, finish

# The leader stands still after its tenth iteration, until the test has killed a node.
HOLD = """
import os, sys, time

if os.environ.get("NEARHIT_MACHINE"):
    from nearhit.jobs.worker.saving import Saving

    def decide(self, iteration, urgent, decide=Saving.decide):
        while iteration > 10 and not os.path.exists({go!r}):
            time.sleep(0.01)
        return decide(self, iteration, urgent)

    Saving.decide = decide
"""
FORBID = """
import errno, os, sys

def hook(event, arguments):
    writes = event in ("os.mkdir", "os.rename") or (event == "open" and arguments[2] & 3)
    if writes and os.environ.get("NEARHIT_NODE") in {nodes!r} and ".partial" in str(arguments[0]):
        raise OSError(errno.{code}, "forbidden")

sys.addaudithook(hook)
"""
STALLED_LOG = """
import logging, os
from nearhit.jobs.worker import main
from nearhit.jobs.worker import worker_log

os.dup2(os.pipe()[1], 2)  # nobody reads it
worker_log.start()
for _ in range(100):
    logging.warning("x" * 100_000)
print("went on", flush=True)
main.start_afresh("stuck")
"""


@contextmanager
def nodes_with(tmp_path, memories):
    with ExitStack() as stack:
        nodes = {}
        for name, memory in memories.items():
            line = command("node", "--cluster", tmp_path / "cluster", "--name", name, "--cores", 1)
            line += ["--data-dir", str(tmp_path / name), "--memory", memory]
            nodes[name] = subprocess.Popen(line, env=os.environ | {"NEARHIT_MACHINE": name})
            stack.enter_context(nodes[name])
            stack.callback(nodes[name].kill)
        cluster = Cluster.open(tmp_path / "cluster", create=True)
        wait_for(lambda: nodes.keys() <= up_names(cluster), "the nodes")
        yield cluster, nodes


@pytest.mark.parametrize("small", ["a", "z"])
def test_a_node_with_too_little_memory_is_never_chosen(scan, tmp_path, monkeypatch, small):
    at_start(tmp_path, monkeypatch, HOLD.format(go=str(go := tmp_path / "go")))
    memories = dict.fromkeys("bcd", "600M") | {small: "100M"}
    with nodes_with(tmp_path, memories) as (cluster, nodes):
        words = "--iterations", 20, "--save-every", 10, "--nodes", 3, "--cluster", cluster.spec
        recon = start_recon(scan, tmp_path / "v.h5", *words, "--report", tmp_path / "run.json")

        def saved():
            assert recon.poll() is None, recon.communicate()[0]
            records = list_jobs(cluster.registry).items()
            return [job for job, record in records if record.saved_iteration]

        [job] = wait_for(saved, "a save")
        spec = read_spec(Ledger(cluster.registry, job).spec())
        nodes["d"].kill()
        nodes["d"].wait()
        go.touch()
        finish(recon)
    run = json.loads((tmp_path / "run.json").read_text())
    assert (run["nodes"], run["resumed_from"][-1]) == (2, 10)

    def node(name, cores=1, memory=None):
        return Member(name=name, host=name, cores=cores, memory=memory)

    prepared = PreparedJob.expected(spec)
    least = capacity.needs_of(prepared, [node("x")] * 3).least_memory
    tight = [node(name, memory=least) for name in "xyz"]
    assert capacity.team_for(prepared, [node("small", memory=least - 1), *tight], 3) == tight
    assert capacity.team_for(prepared, tiny := [node(n, memory=1) for n in "xy"], 3) == tiny


@pytest.mark.parametrize(
    ("nodes", "code"), [(["node1"], "EROFS"), (["node0"], "EROFS"), (["node0", "node1"], "EACCES")]
)
def test_a_node_that_may_not_write_sends_its_rows(scan, tmp_path, monkeypatch, nodes, code):
    finish(start_recon(scan, tmp_path / "free.h5", "--iterations", 3, "--nodes", 2))
    at_start(tmp_path, monkeypatch, FORBID.format(nodes=nodes, code=code))
    with local.private(tmp_path / "cluster", 2) as cluster:
        finish(start_recon(scan, tmp_path / "v.h5", "--iterations", 3, "--cluster", cluster.spec))
    assert distance(read(tmp_path / "v.h5"), read(tmp_path / "free.h5")) < 1e-6
    assert not list(tmp_path.glob(".*.partial"))


def test_a_stalled_log_keeps_a_worker_neither_from_working_nor_from_ending():
    ended = subprocess.run([sys.executable, "-c", STALLED_LOG], capture_output=True, timeout=100)
    assert (ended.returncode, ended.stdout) == (1, b"went on\n")


def test_a_node_without_room_for_its_part_is_left_out(scan, tmp_path, monkeypatch):
    at_start(tmp_path, monkeypatch, FORBID.format(nodes=["node1"], code="ENOSPC"))
    with local.private(tmp_path / "cluster", 3) as cluster:
        words = "--iterations", 3, "--cluster", cluster.spec, "--out-on-nodes"
        finish(start_recon(scan, tmp_path / "v.h5", *words, "--report", tmp_path / "run.json"))
    parts = [name.split(":") for name in json.loads((tmp_path / "run.json").read_text())["volumes"]]
    assert [node for node, _ in parts] == ["node0", "node2"]
    assert sum(read(path).shape[1] for _, path in parts) == 64


def test_a_job_waits_for_nodes_that_return_one_by_one(scan, tmp_path, monkeypatch):
    impatient = "    from nearhit.jobs.worker import election\n    election.LOST_AFTER = 0\n"
    at_start(tmp_path, monkeypatch, HOLD.format(go=str(go := tmp_path / "go")) + impatient)
    with nodes_with(tmp_path, dict.fromkeys("abc", "600M")) as (cluster, _):
        words = "--iterations", 20, "--save-every", 10, "--cluster", cluster.spec
        with start_recon(scan, tmp_path / "v.h5", *words) as recon:
            wait_for(
                lambda: any(r.saved_iteration for r in list_jobs(cluster.registry).values()),
                "a save",
            )
            recon.kill()
        local.down(cluster.spec)
    go.touch()
    [job] = list_jobs(cluster.registry)
    records = JobRecords(cluster.registry, job)

    def has_missed_the_save():
        return (
            records.progress.peek().state == "waiting" or records.ledger.read().status != "running"
        )

    with nodes_with(tmp_path, {"a": "600M"}):
        wait_for(has_missed_the_save, "the first node")
        with nodes_with(tmp_path, dict.fromkeys("bc", "600M")):
            wait_for(lambda: records.ledger.read().status != "running", "the end")
    assert records.ledger.read().status == "done"
