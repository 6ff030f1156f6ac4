"""A worker that hangs before its job begins is waited for no longer than one that hangs later."""

import json

from nearhit.cluster.launch import local
from tests.recon.jobs import read, start_recon
from tests.recon.killed_commands import at_start, finish

CODE = """
import os, signal
from nearhit.jobs.worker import election
from nearhit.jobs.worker import main
election.GATHER_AT_START, serve = 3600.0, main.serve

def paused(assignment, *more):
    if assignment.node.name == "node2":
        os.kill(os.getpid(), signal.SIGSTOP)
    return serve(assignment, *more)

main.serve = paused
"""


def test_a_job_begins_without_a_worker_that_is_paused(scan, tmp_path, monkeypatch):
    at_start(tmp_path, monkeypatch, CODE)
    with local.private(tmp_path / "cluster", 3) as cluster:
        words = "--cluster", cluster.spec, "--iterations", 4, "--report", tmp_path / "run.json"
        finish(start_recon(scan, tmp_path / "v.h5", *words))
    assert json.loads((tmp_path / "run.json").read_text())["nodes"] == 2
    assert read(tmp_path / "v.h5").any()
