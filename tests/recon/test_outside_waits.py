"""No wait for the command or the registry goes on for ever, or without a word."""

import json
import subprocess
import sys
import threading
import time
from unittest.mock import MagicMock

import pytest

from nearhit.cluster.handle import SECRET_VARIABLE
from nearhit.cluster.launch import local
from nearhit.recon.comm.mesh import Mesh
from nearhit.recon.job import commands, relay_messages
from nearhit.recon.job.commands import WAITING, Commands
from nearhit.state.ledger import list_jobs
from nearhit.wire.server import Server
from tests.cluster.etcd import running_etcd
from tests.recon.jobs import TILT, read, start_recon, wait_for
from tests.recon.test_file_waits import stalling  # noqa: F401
from tests.recon.test_last_steps import BLIND, at_start, finish, nodes_on
from tests.state.rig import Rig

QUICK = """
import os
from nearhit.recon.comm import silence
silence.LONGEST_WITNESSED = 2.0

def on(*names):
    return os.environ.get("NEARHIT_NODE") in names
"""
NO_COMMAND = """
from nearhit.recon.job import commands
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
    assert run["saved"] == [10, 20]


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
                link.send(relay_messages.Answer())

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


@pytest.fixture(scope="module")
def without_etcd(scan, tmp_path_factory):
    """The status and the words of an `--out-on-nodes` command whose etcd stops in mid-solve."""
    tmp_path, code = (
        tmp_path_factory.mktemp("no etcd"),
        "from nearhit.cluster.registry import etcd\n",
    )
    code += "etcd.EtcdRegistry.__init__.__defaults__ = (2.0,)\n"
    code += "from nearhit.recon.command import watching\nwatching.UNRECORDED = 3\n"
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv(SECRET_VARIABLE, "s" * 32)
        at_start(tmp_path, patch, code)
        with running_etcd(tmp_path, 1) as etcd, nodes_on(etcd.url, tmp_path) as cluster:
            words = "--iterations", 1500, "--cluster", etcd.url, "--out-on-nodes"
            with start_recon(scan, tmp_path / "v.h5", *words) as recon:
                try:
                    wait_for(
                        lambda: any(r.saved for r in list_jobs(cluster.registry).values()), "a save"
                    )
                    etcd.processes[0].kill()
                    said = recon.communicate(timeout=200)[0]
                finally:
                    recon.kill()
    return recon.returncode, said


def test_a_command_whose_parts_cannot_be_recorded_ends_and_says_so(without_etcd):
    assert "the nodes have written the parts" in without_etcd[1]


@pytest.mark.xfail(strict=True, reason="parts count only once their epoch is recorded as the last")
def test_a_job_that_keeps_its_parts_on_the_nodes_finishes_while_etcd_is_down(without_etcd):
    assert without_etcd[0] == 0


def test_reconstruct_gives_up_on_a_stalled_scan(scan, tmp_path, stalling):  # noqa: F811
    stalling(scan.name, "pipe:", 1)
    call = (
        f"nearhit.reconstruct({str(scan)!r}, lamino_angle={TILT}, slices=16, out='v.h5', nodes=1)"
    )
    program = [sys.executable, "-c", f"import nearhit; {call}"]
    ended = subprocess.run(program, cwd=tmp_path, capture_output=True, text=True, timeout=100)
    assert "NearhitError: the disk of" in ended.stderr
