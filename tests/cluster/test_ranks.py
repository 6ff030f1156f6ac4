import errno
import json
import os
import shutil
import signal
import subprocess
import sys
from contextlib import suppress

import msgspec
import psutil
import pytest

from nearhit.cluster import cluster_folder, jobs
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import networks, ranks, tasks
from nearhit.cluster.launch.stop_signal import StopSignal
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.cluster.status import live_members
from nearhit.errors import NearhitError
from tests.cluster.network import machines
from tests.cluster.rank_program import PROGRAM
from tests.cluster.rig import eventually, living, up_names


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


@pytest.mark.skipif(not shutil.which("mpirun"), reason="mpirun is not installed")
def test_mpirun_forms_a_cluster_and_then_another_in_the_same_folder(tmp_path):
    for size in (3, 2):
        options = ["--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "-n", str(size)]
        command = ["mpirun", *options, sys.executable, "-c", PROGRAM, str(tmp_path), "done"]
        result = subprocess.run(command, capture_output=True, text=True, timeout=120)
        assert result.returncode == 0, result.stderr
        assert json.loads(result.stdout) == {f"node{rank}": "127.0.0.1" for rank in range(size)}
        assert not up_names(Cluster.open(tmp_path))


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGUSR1, signal.SIGUSR2])
def test_every_node_stays_up_through_sigterm_until_rank_0_is_done(tmp_path, start, number):
    with machines(3, tmp_path) as network:
        processes = srun(start, 3, tmp_path / "work", "sigterm", network.on)
        processes[0].stdout.readline()
        nodes = descendants(processes)
        for process in [*nodes, *reversed(processes)]:
            process.send_signal(number)
        assert json.loads(processes[0].stdout.read()) == {
            f"node{i}": f"10.0.0.{i + 1}" for i in range(3)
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


@pytest.mark.parametrize("used_again", [False, True])
def test_a_rank_that_was_paused_until_the_folder_was_cleared_ends(tmp_path, start, used_again):
    leader, other, late = srun(start, 3, tmp_path, "a file")
    leader.stdout.readline()
    late.send_signal(signal.SIGSTOP)
    os.waitpid(late.pid, os.WUNTRACED)
    (tmp_path / "finish").touch()
    assert [leader.wait(60), other.wait(60)] == [0, 0]
    cluster_folder.clear(tmp_path)
    if used_again:
        Cluster.open(tmp_path, create=True).registry.post("ranks/call", b"of another launch")
    late.send_signal(signal.SIGCONT)
    assert late.wait(30) == 0


def test_a_missing_folder_is_no_end_while_rank_0_answers(tmp_path, start):
    leader, _ = srun(start, 2, folder := tmp_path / "work", "a file")
    leader.stdout.readline()
    meeting = ranks._Meeting(folder, ranks.Ranks(1, 2), "", 10.0, StopSignal())
    meeting._cluster = cluster = Cluster.open(folder)
    assert len(cluster.members()) == 2
    call = cluster.registry.peek("ranks/call")
    folder.rename(tmp_path / "unmounted")
    assert not meeting._has_missed_the_end(call)
    leader.kill()
    eventually(lambda: meeting._has_missed_the_end(call))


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


@pytest.fixture
def several_networks(tmp_path):
    """Two machines with the host names' network, a bridge each, and two more networks.

    `fabric` connects them, and `closed` lets nothing in.
    """
    with machines(2, tmp_path) as network:
        network.add("closed", 1)
        network.add("fabric", 2)
        for machine in range(2):
            network.run(machine, "nft add rule ip cut in iifname closed drop")
            network.run(
                machine,
                "ip link add docker0 type bridge; ip addr add 10.0.9.1/24 dev docker0;"
                "ip link set docker0 up",
            )
        yield network


@pytest.mark.parametrize(
    ("slow", "interface", "expected"),
    [
        ("eth0", "", "10.0.2.{}"),
        ("fabric", "", "10.0.0.{}"),
        ("fabric", "fab*", "10.0.2.{}"),
        ("eth0", "10.0.0.0/24", "10.0.0.{}"),
    ],
)
def test_ranks_use_the_fastest_network_or_the_named_one(
    tmp_path, start, several_networks, monkeypatch, slow, interface, expected
):
    several_networks.throttle(1, slow)
    monkeypatch.setenv("INTERFACE", interface)
    monkeypatch.setenv("ALONE", "1")  # on its machine, where it must listen on one address only
    processes = srun(start, 2, tmp_path / "work", "done", several_networks.on)
    addresses = {f"node{i}": expected.format(i + 1) for i in range(2)}
    assert json.loads(processes[0].stdout.read()) == addresses
    assert [process.wait(60) for process in processes] == [0, 0]


@pytest.mark.parametrize(
    ("interface", "message"),
    [
        ("ib0", "--interface ib0 matches nothing on machine0, which has closed (10.0.1.0/24)"),
        ("closed", "cannot all reach each other"),
    ],
)
def test_a_named_network_that_is_no_use_stops_every_rank(
    tmp_path, start, several_networks, monkeypatch, capfd, interface, message
):
    monkeypatch.setenv("INTERFACE", interface)
    processes = srun(start, 2, tmp_path / "work", "done", several_networks.on)
    assert [process.wait(60) for process in processes] == [1, 1]
    assert capfd.readouterr().err.count(message) == 2


def test_stated_speeds_decide_between_networks_that_measure_alike():
    def host(number):
        ethernet = networks.Interface("eth0", f"10.0.0.{number}", "10.0.0.0/24", 25_000)
        routed = networks.Interface("hsn0", f"10.1.{number}.1", f"10.1.{number}.0/24", 200_000)
        return networks.Host(f"machine{number}", f"host{number}", ethernet, [ethernet, routed])

    found = networks.candidates([host(1), host(2)])
    assert [network.addresses[1] for network in found] == ["10.0.0.2", "10.1.2.1"]
    assert networks.fastest(found, [2e9, 1.5e9]) == found[1]
    assert networks.fastest(found, [2e9, 1e8]) == found[0]
    unknown = [msgspec.structs.replace(host(number), behind_name=None) for number in (1, 2)]
    assert networks.candidates(unknown)[0].addresses == ("host1", "host2")


def test_a_lone_program_that_has_started_mpi_is_no_rank():
    assert tasks.detect({"PMIX_RANK": "0"}) == tasks.Ranks(0, tasks.UNKNOWN)
    assert tasks.detect({"PMIX_RANK": "0", "OMPI_MCA_ess": "singleton"}) is None


FILLS_UP = """
import errno, pathlib
from nearhit.cluster.registry import folder

def draft(*arguments, draft=folder.draft, **options):
    if pathlib.Path({full!r}).exists():
        raise OSError(errno.ENOSPC, "No space left on device")
    return draft(*arguments, **options)

folder.draft = draft
"""


def test_all_ranks_end_well_although_the_registry_is_full(tmp_path, start, monkeypatch):
    code = FILLS_UP.format(full=str(full := tmp_path / "full"))
    (tmp_path / "sitecustomize.py").write_text(code)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    monkeypatch.setattr(sys.modules[__name__], "PROGRAM", f"{PROGRAM}        open('{full}', 'x')")
    processes = srun(start, 3, tmp_path / "work", "done")
    assert [process.wait(100) for process in processes] == [0, 0, 0]


def test_but_not_because_the_registry_is_missing_for_a_moment(tmp_path):
    meeting = ranks._Meeting(tmp_path, ranks.Ranks(0, 1), "", 10.0, StopSignal())
    [answer] = meeting.convene(Cluster.open(tmp_path, create=True))
    (tmp_path / "registry").rename(tmp_path / "backup")
    with suppress(RegistryUnavailable):
        assert not meeting._has_ended(answer.call)
    (tmp_path / "backup").rename(tmp_path / "registry")
    assert not meeting._has_ended(answer.call)
    meeting._end(answer.call)
    assert meeting._has_ended(answer.call)


def test_the_end_is_heard_without_a_free_inode(tmp_path, monkeypatch):
    def refuse(*_, **__):
        raise OSError(errno.ENOSPC, "No space left on device")

    meeting = ranks._Meeting(tmp_path, ranks.Ranks(0, 1), "", 10.0, StopSignal())
    [answer] = meeting.convene(Cluster.open(tmp_path, create=True))
    monkeypatch.setattr("nearhit.cluster.registry.folder.draft", refuse)
    monkeypatch.setattr("pathlib.Path.touch", refuse)
    meeting._end(answer.call)
    assert meeting._has_ended(answer.call)
    cluster_folder.clear(tmp_path)
    assert not os.listdir(tmp_path)
