"""No wait for the command or the registry goes on for ever, or without a word."""

import json
import os
import signal
import subprocess
import sys
import threading
import time
from contextlib import suppress
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import MagicMock

import msgspec
import pytest
from msgspec.structs import replace

import nearhit
from nearhit import NearhitError
from nearhit.cluster.handle import SECRET_VARIABLE, Cluster
from nearhit.cluster.launch import local
from nearhit.cluster.membership import control
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.jobs import messages
from nearhit.jobs.records import WAITING, JobRecords
from nearhit.jobs.team import Team
from nearhit.jobs.worker import commands
from nearhit.jobs.worker.commands import Commands
from nearhit.recon.job import relay_messages
from nearhit.recon.job.parts import Parts
from nearhit.recon.job.run_report import RunReport
from nearhit.recon.worker import kept_parts
from nearhit.state.ledger import Ledger, list_jobs
from nearhit.team.mesh import Mesh
from nearhit.wire.server import Server
from tests.cluster.etcd import running_etcd
from tests.recon.jobs import TILT, read, start_recon, wait_for
from tests.recon.killed_commands import BLIND, at_start, finish, nodes_on, restart
from tests.state.rig import Rig

QUICK = """
import os
from nearhit.team import silence
silence.LONGEST_WITNESSED = 2.0

def on(*names):
    return os.environ.get("NEARHIT_NODE") in names
"""
NO_COMMAND = """
from nearhit.jobs.worker import commands
from nearhit.wire import WireTimeout
real = commands.Connection.open

class Cut(commands.Connection):
    def open(*arguments):
        if on({names}):
            raise WireTimeout("silent")
        return real(*arguments)

commands.Connection = Cut
"""
NO_REGISTRY = """
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.recon.job import relay
from nearhit.state import ledger
follow, commit, end = relay.Files.follow, ledger.Ledger.commit, ledger.Ledger.set_status

def lost(self):
    self.registry_is_down = True

def refused(*_, **__):
    raise RegistryUnavailable("silent")

relay.Files.follow = lambda self: lost(self) if on("node0") else follow(self)
ledger.Ledger.commit = lambda *all: (refused if on("node0") else commit)(*all)
ledger.Ledger.set_status = lambda *all, **named: (refused if on("node0") else end)(*all, **named)
"""


def solve(scan, tmp_path, *words):
    words = "--nodes", 3, "--iterations", 20, "--report", tmp_path / "run.json", *words
    finish(start_recon(scan, tmp_path / "v.h5", *words))
    return json.loads((tmp_path / "run.json").read_text())


@pytest.mark.parametrize("name", ["node0", "node2"])
def test_a_node_that_alone_cannot_reach_the_command_is_left_out(scan, tmp_path, monkeypatch, name):
    at_start(tmp_path, monkeypatch, BLIND + QUICK + NO_COMMAND.format(names=repr(name)))
    run = solve(scan, tmp_path)
    assert f"node {name} can't reach the recon command" in json.dumps(run["recoveries"])
    assert run["nodes"] == 2 and read(tmp_path / "v.h5").any()


def test_so_is_a_leader_that_alone_cannot_reach_the_registry(scan, tmp_path, monkeypatch):
    at_start(tmp_path, monkeypatch, QUICK + NO_REGISTRY)
    with local.private(tmp_path / "cluster", 3) as cluster:
        run = solve(scan, tmp_path, "--cluster", cluster.spec, "--out-on-nodes", "--save-every", 10)
    assert "node node0 can't reach the registry" in json.dumps(run["recoveries"])
    assert run["saved"] == [0, 10, 20]


def test_the_user_hears_of_a_wait_for_the_command_that_the_leader_does_not_share(
    scan, tmp_path, monkeypatch
):
    """The queue goes by that notice too."""
    at_start(
        tmp_path,
        monkeypatch,
        BLIND + QUICK.replace("2.0", "600") + NO_COMMAND.format(names="'node2'"),
    )
    with start_recon(scan, tmp_path / "v.h5", "--nodes", 3, "--iterations", 2) as recon:
        try:
            assert any(WAITING in line for line in recon.stdout)
        finally:
            recon.kill()


def test_a_paused_command_is_given_up_for_one_that_answers(monkeypatch):
    monkeypatch.setattr(commands, "_CONNECT_SECONDS", 0.5)
    paused, secret = threading.Event(), b"s" * 32

    def serve(is_paused):
        def answer(link):
            link.receive(str)
            while link.receive(relay_messages.Request):
                link.receive_bytes()
                if is_paused():
                    link.receive(bool)  # until the caller hangs up
                link.send(messages.Answer())

        return Server("127.0.0.1", secret, answer)

    with serve(paused.is_set) as first, serve(bool) as second:
        calls = Commands(MagicMock(job="job"), secret, mesh := Mesh(0, ["node0"]))
        calls.addresses = first.address, second.address
        assert calls.ask(relay_messages.RenewStamp()).command == first.address
        paused.set()
        began = time.monotonic()
        assert calls.ask(relay_messages.RenewStamp()).command == second.address
        assert time.monotonic() - began < 60
        mesh.end("the test is over")


def test_with_one_disk_the_solver_does_not_wait_for_a_silent_registry(tmp_path):
    rig, answer = Rig(tmp_path, "a"), threading.Event()
    try:
        [saver] = rig.new_epoch()
        answered = []
        rig.members = lambda *_: answered.append(answer.wait(60)) or list(rig.nodes.values())
        assert not any(saver.can_save for _ in range(3)) and not answered
    finally:
        answer.set()
        rig.close()


@pytest.mark.parametrize("team", ["stays", "is replaced", "has a node without rows"])
def test_a_job_that_keeps_its_parts_on_the_nodes_finishes_while_etcd_is_down(
    scan, tmp_path, monkeypatch, team, gate
):
    """The parts that the user is told of stay as they are, whoever records the job's end."""
    monkeypatch.setenv(SECRET_VARIABLE, "s" * 32)
    code = QUICK + gate.code + "from nearhit.cluster.registry import etcd\n"
    at_start(tmp_path, monkeypatch, code + "etcd.EtcdRegistry.__init__.__defaults__ = (2.0,)\n")
    told = {}

    def parts():
        return {part: part.stat().st_ino for part in tmp_path.glob("*/volumes/*/*.h5")}

    def without_etcd():
        gate.open()
        finish(recon)
        told.update(parts())
        if team == "is replaced":
            for node in nodes:
                os.kill(control.probe(node, cluster.secret).workers[job].pid, signal.SIGKILL)

    with running_etcd(tmp_path, 1) as etcd, nodes_on(etcd.url, tmp_path) as cluster, gate.shut(750):
        words = "--iterations", 1500, "--cluster", etcd.url, "--out-on-nodes"
        words += ("--region", "0:16,0:16") if team == "has a node without rows" else ()
        recon = start_recon(scan, tmp_path / "v.h5", *words, "--report", tmp_path / "run.json")
        wait_for(lambda: any(r.saved for r in list_jobs(cluster.registry).values()), "a save")
        [job], nodes = list_jobs(cluster.registry), cluster.members()
        restart(etcd, without_etcd)
        ledger = Ledger(cluster.registry, job)
        record = wait_for(lambda: _once_done(ledger), "its end")
        assert (record.epoch > 1) == (team == "is replaced")
        for node in nodes:
            Parts(node.data_dir).sweep(cluster.registry, again=True)
        named = json.loads((tmp_path / "run.json").read_text())["volumes"]
        assert JobRecords(cluster.registry, job).report(record, RunReport).peek().volumes == named
        assert {Path(part.partition(":")[2]) for part in named} == set(told)
        assert parts() == told and all(read(part).any() for part in told)


def _once_done(ledger):
    with suppress(RegistryUnavailable):
        return (record := ledger.read()).status == "done" and record


@pytest.mark.parametrize(("later_team", "counts"), [(["c", "d"], True), (["b", "c"], False)])
def test_a_kept_report_counts_unless_a_later_team_had_its_nodes(tmp_path, later_team, counts):
    cluster = Cluster.open(tmp_path / "cluster", create=True)
    record = (ledger := Ledger(cluster.registry, "job")).create(b"")

    def begin(names):
        members = [SimpleNamespace(name=name, data_dir=tmp_path / name) for name in names]
        raised = ledger.raise_epoch(ledger.read(), b"")
        return kept_parts.has_finished(cluster, Mesh(0, names[:1]), raised, Team(members, [], []))

    assert not begin(["a", "b"])
    (parts := Parts(tmp_path / "a")).declare(record.run, 1)
    with parts.naming(record.run, 1, []):
        pass
    parts.keep(record.run, 1, b'{"volumes": ["a:v_y00000.h5", "b:v_y00032.h5"]}')
    assert not begin(later_team)
    assert begin(["a", "c"]) == counts == (ledger.read().status == "done")


@pytest.mark.parametrize(("name", "are_moved"), [("v.h5", True), ("v.h5", False), (".v.h5", False)])
def test_a_kept_report_whose_parts_have_been_moved_away_does_not_count(
    scan, tmp_path, name, are_moved
):
    """The job is left as it is after finishing without its registry, and no team has begun yet."""
    out = tmp_path / name
    with local.private(tmp_path / "cluster", 2) as cluster:
        options = {"slices": 16, "iterations": 2, "cluster": cluster.spec, "out_on_nodes": True}
        solve = partial(nearhit.reconstruct, scan, lamino_angle=TILT, out=out, **options)
        first = solve()
        [record], nodes = list_jobs(cluster.registry).values(), cluster.members()
        for part in first.volumes:
            parts = Parts(Path(part.partition(":")[2]).parents[2])
            parts.keep(record.run, record.epoch, msgspec.json.encode(first))
        for node in nodes:
            probe = partial(control.probe, node, cluster.secret)
            wait_for(lambda probe=probe: (found := probe()) and not found.workers, "no workers")
        running = msgspec.json.encode(replace(record, status="running", saved=None, version=0))
        assert cluster.registry.swap(f"ledger/{first.job}", record.version, running)
        if are_moved:
            for number, part in enumerate(first.volumes):
                os.rename(part.partition(":")[2], tmp_path / f"moved{number}")
            with pytest.raises(NearhitError, match="has been moved"):
                solve()
        last = solve()
        assert are_moved or last.volumes == first.volumes
        assert last.volumes and all(os.path.exists(p.partition(":")[2]) for p in last.volumes)


def test_reconstruct_gives_up_on_a_stalled_scan(scan, tmp_path, stalling):
    stalling(scan.name, "pipe:", 1)
    call = (
        f"nearhit.reconstruct({str(scan)!r}, lamino_angle={TILT}, slices=16, out='v.h5', nodes=1)"
    )
    program = [sys.executable, "-c", f"import nearhit; {call}"]
    ended = subprocess.run(program, cwd=tmp_path, capture_output=True, text=True, timeout=100)
    assert "NearhitError: the disk of" in ended.stderr
