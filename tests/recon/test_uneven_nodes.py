"""Slow machines get fewer rows, and the volume is the same."""

import os
import subprocess
from contextlib import ExitStack

import numpy as np
import pytest

from nearhit.recon.comm.mesh import Mesh
from nearhit.recon.partition import even_shares, shares_by_speed
from nearhit.recon.solve.node_speeds import node_speeds
from tests.recon.jobs import command, distance, read, start_recon, wait_for


def test_a_slow_node_hands_tiles_to_the_fastest():
    speeds = np.array([1, 1, 0.6, 1.3, 1, 1.2, 1, 1])
    assert shares_by_speed(128, speeds, 2) == [17, 16, 11, 18, 16, 18, 16, 16]


def test_small_differences_in_speed_change_nothing():
    assert shares_by_speed(128, np.linspace(0.9, 1.5, 8)[::-1] ** 0.4, 2) == [16] * 8


@pytest.mark.parametrize("seed", range(50))
def test_shares_cover_the_tiles_within_the_room_and_never_lengthen_a_step(seed):
    random = np.random.default_rng(seed)
    nodes, extra = random.integers(1, 20), random.integers(0, 4)
    tiles, speeds = random.integers(nodes, 200), random.lognormal(0, 1, nodes)
    even, counts = even_shares(tiles, nodes), shares_by_speed(tiles, speeds, extra)
    assert sum(counts) == tiles
    assert min(counts) >= 1 and max(counts) <= max(even) + extra
    assert max(counts / speeds) <= max(even / speeds)


def test_a_large_job_times_its_nodes_and_a_small_one_counts_their_cores():
    mesh = Mesh(0, ["alone"])
    small, large = node_speeds(mesh, 2, 1 << 20), node_speeds(mesh, 2, 1 << 30)
    mesh.end("done")
    assert small.tolist() == [2]
    assert 2 < large[0] < np.inf  # steps a second


def test_a_machine_with_fewer_cores_holds_fewer_rows_of_the_same_volume(scan, tmp_path):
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
    assert [part.shape[1] for part in parts] == [24, 16, 24]
    assert np.array_equal(np.concatenate(parts, axis=1), read(tmp_path / "alone.h5"))
    assert distance(read(tmp_path / "cached.h5"), read(tmp_path / "alone.h5")) < 0.01
