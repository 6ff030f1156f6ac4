"""Waits for a disk, a lock, a save or the registry that must end, and say what they were for."""

import os
import signal
import subprocess
import sys
import threading
import time
from unittest.mock import Mock

import pytest

from nearhit.cluster.handle import Cluster
from nearhit.cluster.registry import base
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.cluster.registry.rolling import RollingRecord
from nearhit.jobs import file_waits
from nearhit.jobs.client import background_call
from nearhit.jobs.records import Progress
from nearhit.jobs.worker import saving
from nearhit.recon.job import parts
from nearhit.state.errors import DiskFailed
from nearhit.state.ledger import Ledger
from nearhit.team.mesh import Mesh, MeshBroken
from tests.jobs.save_rig import arrays_of
from tests.recon.jobs import TILT


@pytest.mark.parametrize("name", ["chip.h5", ".v.h5"])
def test_reconstruct_gives_up_on_a_disk_and_the_program_goes_on(scan, tmp_path, stalling, name):
    stall = stalling(name, "pipe:", 2)
    program = f"""
import os, nearhit
options = dict(lamino_angle={TILT}, slices=16, nodes=1, iterations=3, progress=print)
try:
    nearhit.reconstruct({str(scan)!r}, out="v.h5", **options)
except nearhit.NearhitError as error:
    print(error)
os.unlink({str(stall)!r})
from nearhit.jobs import file_waits
print("still watched:", file_waits.threads_in_files(), flush=True)
os._exit(0)
"""
    line = [sys.executable, "-c", program]
    said = subprocess.run(line, cwd=tmp_path, capture_output=True, text=True, timeout=100).stdout
    assert "has not answered the command for 2 s. Whatever" in said.splitlines()[-2]
    assert said.endswith("still watched: []\n")


def test_a_background_call_calls_back_on_the_callers_thread_and_sees_its_errors():
    threads = []

    def watcher(progress):
        threads.append(threading.current_thread())
        raise KeyError

    def task(tell):
        with pytest.raises(KeyError):
            tell(Progress("", 1))
        return "done"

    assert background_call.run(task, watcher) == "done" and threads == [threading.current_thread()]


def test_ctrl_c_ends_a_background_call_before_the_caller_goes_on():
    ended = []

    def task(tell):
        try:
            tell(Progress("", 1))
            os.kill(os.getpid(), signal.SIGINT)
            while True:
                time.sleep(0.01)
        finally:
            ended.append(True)

    with pytest.raises(KeyboardInterrupt):
        background_call.run(task, lambda _: None)
    assert ended


def test_a_background_call_is_not_stopped_by_the_programs_own_waits(tmp_path, monkeypatch):
    for name in ("LONGEST", "LOOK"):
        monkeypatch.setattr(file_waits, name, 0.05)
    monkeypatch.setattr(background_call, "GRACE", 0.05)
    os.mkfifo(pipe := tmp_path / "pipe")
    (reader := threading.Thread(target=pipe.read_bytes)).start()
    try:
        background_call.run(lambda _: time.sleep(1), print)
    finally:
        pipe.write_bytes(b"")
        reader.join()


def test_a_worker_leaves_if_its_paused_agent_keeps_the_lock_on_parts(tmp_path, monkeypatch):
    monkeypatch.setattr(parts, "LOCK_SECONDS", 0.2)
    agent, worker = parts.Parts(str(tmp_path)), parts.Parts(str(tmp_path))
    worker.declare("job.1", 1)
    with agent._locked(), pytest.raises(DiskFailed, match="may be paused"):
        worker.declare("job.1", 2)
    worker.declare("job.1", 2)


def test_swaps_that_always_lose_end_with_an_error(tmp_path, monkeypatch):
    registry = Cluster.open(tmp_path, create=True).registry
    (ledger := Ledger(registry, "job", patience=0)).create(b"")
    monkeypatch.setattr(base, "RACE_SECONDS", 0.2)
    monkeypatch.setattr(registry, "swap", lambda *_: False)
    with pytest.raises(RegistryUnavailable, match="every change of job job"):
        ledger.set_status(None, "failed")
    with pytest.raises(RegistryUnavailable, match="every change of queue"):
        RollingRecord(registry, "queue").change(lambda _: b"new")


def test_a_team_that_stops_for_a_save_says_why_and_not_for_ever(monkeypatch):
    monkeypatch.setattr(saving, "PATIENCE", 0.2)
    monkeypatch.setattr(saving.Team, "of", lambda _: saving.Team([], [], []))
    monkeypatch.setattr(saving, "CopyGuard", Mock())
    saver, stalled = Mock(team=[], waiting_for="the disk of b"), threading.Event()
    saves = saving.Saving(saver, Mesh(0, ["a"]), [], 10, None, arrays_of(8))
    saves.patience = 0
    saves._in_background(stalled.wait)
    with pytest.raises(MeshBroken, match="waiting for the disk of b"):
        saves.wait_until_idle()
    stalled.set()
