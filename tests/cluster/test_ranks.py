import json
import os
import shutil
import subprocess
import sys

import psutil
import pytest

from nearhit.cluster import jobs, ranks
from nearhit.cluster.handle import Cluster
from nearhit.cluster.status import live_members
from nearhit.errors import NearhitError
from tests.cluster.network import machines
from tests.cluster.rig import eventually, living, up_names

PROGRAM = """
import json, signal, sys
from nearhit.cluster import jobs, ranks
from nearhit.cluster.status import live_members
from tests.cluster.rig import STAND_INS, eventually, seen

folder, until = sys.argv[1:]
with ranks.cluster_of_ranks(folder, ranks.detect(), programs=STAND_INS) as (cluster, rank):
    if rank == 0:
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
        jobs.activate(cluster, "job")
        eventually(lambda: all(seen(cluster, "job", m.name) for m in cluster.members() if m.up))
        if until == "sigterm":
            print(flush=True)
            signal.sigwait([signal.SIGTERM])
            jobs.activate(cluster, "save")
            eventually(lambda: all(seen(cluster, "save", m.name) for m in cluster.members()))
        print(json.dumps({m.name: m.control[0] for m in live_members(cluster) if m.up}))
"""


def srun(start, size, folder, until, prefix=lambda rank: []):
    """Starts ranks as srun does: the same command, told apart by the environment."""
    return [
        start(
            [*prefix(rank), sys.executable, "-c", PROGRAM, folder, until],
            env=os.environ | {"SLURM_PROCID": str(rank), "SLURM_STEP_NUM_TASKS": str(size)},
            stdout=subprocess.PIPE,
        )
        for rank in range(size)
    ]


def descendants(processes):
    return [child for p in processes for child in psutil.Process(p.pid).children(recursive=True)]


@pytest.mark.parametrize(
    ("environment", "expected"),
    [
        ({}, None),
        ({"SLURM_PROCID": "0", "SLURM_NTASKS": "8"}, None),
        ({"SLURM_PROCID": "0", "SLURM_STEP_NUM_TASKS": "1"}, None),
        ({"SLURM_PROCID": "3", "SLURM_STEP_NUM_TASKS": "8"}, (3, 8)),
        (
            {"PMI_RANK": "1", "PMI_SIZE": "2", "SLURM_PROCID": "0", "SLURM_STEP_NUM_TASKS": "4"},
            (1, 2),
        ),
    ],
)
def test_ranks_are_found_in_the_environment(environment, expected):
    assert ranks.detect(environment) == expected


@pytest.mark.skipif(not shutil.which("mpirun"), reason="mpirun is not installed")
def test_mpirun_forms_a_cluster_and_then_another_in_the_same_folder(tmp_path):
    for size in (3, 2):
        options = ["--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "-n", str(size)]
        command = ["mpirun", *options, sys.executable, "-c", PROGRAM, str(tmp_path), "done"]
        result = subprocess.run(command, capture_output=True, text=True, timeout=120)
        assert result.returncode == 0, result.stderr
        assert json.loads(result.stdout) == {f"node{rank}": "127.0.0.1" for rank in range(size)}
        assert not up_names(Cluster.open(tmp_path))


def test_every_node_stays_up_through_sigterm_until_rank_0_is_done(tmp_path, start):
    with machines(3, tmp_path) as network:
        processes = srun(start, 3, tmp_path / "work", "sigterm", network.on)
        processes[0].stdout.readline()
        nodes = descendants(processes)
        for process in [*nodes, *reversed(processes)]:
            process.terminate()
        assert json.loads(processes[0].stdout.read()) == {
            f"node{i}": f"machine{i}" for i in range(3)
        }
        assert [process.wait(60) for process in processes] == [0, 0, 0]
        assert not living(nodes)


def test_the_others_outlast_rank_0_only_while_its_job_runs(tmp_path, start):
    leader, *others = srun(start, 3, tmp_path, "sigterm")
    leader.stdout.readline()
    cluster = Cluster.open(tmp_path)
    leader.kill()
    eventually(lambda: up_names(cluster) == {"node1", "node2"})
    assert sum(len(m.pids.workers) for m in live_members(cluster)) == 2
    jobs.deactivate(cluster, "job")
    assert [process.wait(60) for process in others] == [0, 0]


@pytest.mark.parametrize(("rank", "missing"), [(0, "rank 1"), (1, "rank 0")])
def test_a_missing_rank_is_named(tmp_path, rank, missing):
    meeting = ranks.cluster_of_ranks(tmp_path, ranks.Ranks(rank, 2), timeout=0.2)
    with pytest.raises(NearhitError, match=f"for {missing} in"), meeting:
        pass


def test_a_rank_whose_node_cannot_start_stops_the_others(tmp_path, start, capfd):
    Cluster.open(tmp_path, create=True)
    (tmp_path / "nodes").mkdir()
    (tmp_path / "nodes" / "node1").touch()
    assert [process.wait(60) for process in srun(start, 3, tmp_path, "done")] == [1, 1, 1]
    assert capfd.readouterr().err.count("rank 1: cannot use the data folder") == 2
