"""Machines with different numbers of cores give the same volume."""

import os
import subprocess
from contextlib import ExitStack

import numpy as np

from tests.recon.jobs import command, distance, read, start_recon, wait_for


def test_a_machine_with_fewer_cores_holds_its_share_of_the_same_volume(scan, tmp_path):
    def solve(name, *words):
        job = start_recon(scan, tmp_path / name, "--iterations", 30, *words)
        output = job.communicate(timeout=200)[0]
        assert job.returncode == 0, output

    def nodes_up():
        status = command("cluster", "status", tmp_path / "cluster", "--json")
        return subprocess.run(status, capture_output=True).stdout.count(b'"metrics"') == 3

    with ExitStack() as stack:
        for name, cores in (("a", 4), ("b", 1), ("c", 4)):
            line = command("node", "--cluster", tmp_path / "cluster", "--name", name)
            line += ["--cores", str(cores), "--data-dir", str(tmp_path / name)]
            node = subprocess.Popen(line, env=os.environ | {"NEARHIT_MACHINE": name})
            stack.enter_context(node)
            stack.callback(node.terminate)
        wait_for(nodes_up, "three nodes")
        solve("exact.h5", "--cluster", tmp_path / "cluster", "--no-cache", "--out-on-nodes")
        solve("cached.h5", "--cluster", tmp_path / "cluster")
    solve("alone.h5", "--nodes", 1, "--no-cache")
    parts = [read(*(tmp_path / name).rglob("exact_y*.h5")) for name in "abc"]
    assert [part.shape[1] for part in parts] == [21, 21, 22]
    assert np.array_equal(np.concatenate(parts, axis=1), read(tmp_path / "alone.h5"))
    assert distance(read(tmp_path / "cached.h5"), read(tmp_path / "alone.h5")) < 0.01
