"""Holding, killing and restarting a job's processes."""

import os
import subprocess
from contextlib import ExitStack, contextmanager, suppress

import psutil

from nearhit.cluster.handle import Cluster
from tests.recon.jobs import command, wait_for

# Workers see neither the scan nor the volume.
BLIND = """
from nearhit.recon.job import relay
relay.Files._sees = lambda *_: False
"""
# The job makes the file `held` after its last iteration, and waits for the file `released`.
HELD_AT_THE_END = """
import pathlib, time
from nearhit.cluster.registry import etcd
from nearhit.recon.worker.finishing import Finishing
etcd.EtcdRegistry.__init__.__defaults__ = (2.0,)

def held(*arguments, run=Finishing.run, folder=pathlib.Path({folder!r})):
    (folder / "held").touch()
    while not (folder / "released").exists():
        time.sleep(0.01)
    return run(*arguments)

Finishing.run = held
"""


def at_start(tmp_path, monkeypatch, code):
    (site := tmp_path / "site").mkdir()
    (site / "sitecustomize.py").write_text(code)
    monkeypatch.setenv("PYTHONPATH", str(site), prepend=os.pathsep)


def crash(node):
    """Its workers would outlive their agent for a moment, in which a small job can end."""
    agent = psutil.Process(node.pids.agent)
    for process in agent, *agent.children(recursive=True):
        with suppress(psutil.NoSuchProcess):
            process.kill()


def finish(process):
    said = process.communicate(timeout=200)[0]
    assert process.returncode == 0, said
    return said


@contextmanager
def nodes_on(url, tmp_path):
    with ExitStack() as stack:
        for name in "ab":
            words = "--name", name, "--data-dir", tmp_path / name, "--cores", 1
            node = stack.enter_context(subprocess.Popen(command("node", "--cluster", url, *words)))
            stack.callback(node.kill)
        cluster = Cluster.open(url)
        wait_for(lambda: len(cluster.members()) == 2, "the nodes")
        yield cluster


def restart(etcd, before=lambda: None):
    (old := etcd.processes[0]).kill()
    old.wait()
    before()
    etcd.processes[0] = subprocess.Popen(old.args, stderr=subprocess.DEVNULL)
