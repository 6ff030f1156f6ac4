"""Which tasks of a launcher work together: with made-up variables, and under a real Slurm."""

import json
import os
import pty
import select
import subprocess
import sys
from contextlib import suppress
from functools import partial
from unittest import mock

import pytest

from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local, tasks
from nearhit.errors import NearhitError
from nearhit.jobs.records import JobRecords
from nearhit.jobs.team import Team
from nearhit.state.ledger import list_jobs
from tests.cluster.rig import eventually
from tests.cluster.slurm import running_slurm
from tests.recon.jobs import TILT, command, read, simulate

PROGRAM = """
import json, pathlib, sys
from nearhit.cluster.launch import roll_call

folder, name, together, wait = sys.argv[1:]
roll_call._WAIT_ALONE = roll_call._WAIT_IN_COMPANY = roll_call._SILENCE = float(wait)
print(flush=True)
input()
with roll_call.group_for(name, pathlib.Path(folder), together=together == "True") as group:
    print(json.dumps(group.place), flush=True)
    sys.stdin.read()
"""
SMALL = ("--lamino-angle", TILT, "--slices", 8, "--iterations", 2)


def slurm_task(rank, size):
    return {"SLURM_PROCID": str(rank), "SLURM_STEP_NUM_TASKS": str(size)}


@pytest.fixture
def sign(start, tmp_path):
    """Starts tasks, given as (variables, command), and lets them all sign at the same moment."""

    def sign(*given, together=True, wait=3):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        line = [sys.executable, "-c", PROGRAM, tmp_path]
        started = [
            start([*line, name, together, wait], env=os.environ | variables, **pipes)
            for variables, name in given
        ]
        for task in started:
            task.stdout.readline()
        for task in started:
            print(file=task.stdin, flush=True)
        return started

    return sign


def place(task):
    return json.loads(task.stdout.readline())


def end(*started):
    for task in started:
        task.stdin.close()
        task.stdin = None
        assert task.wait(60) == 0


@pytest.mark.parametrize(
    ("environment", "expected"),
    [
        ({}, None),
        ({"SLURM_PROCID": "0", "SLURM_NTASKS": "8"}, None),
        (slurm_task(0, 1), None),
        (slurm_task(3, 8), (3, 8)),
        ({"PMI_RANK": "1", "PMI_SIZE": "2"} | slurm_task(0, 4), (1, 2)),
        ({"PALS_RANKID": "5", "PMI_RANK": "5", "PMI_SIZE": "6"}, (5, 6)),
        ({"PALS_RANKID": "5", "SLURM_PROCID": "0"}, (5, tasks.UNKNOWN)),
    ],
)
def test_ranks_are_found_in_the_environment(environment, expected):
    assert tasks.detect(environment) == expected


def test_a_full_roll_closes_at_once(sign, tmp_path):
    started = sign(*((slurm_task(rank, 3), "same") for rank in range(3)), wait=1000)
    assert [place(task) for task in started] == [[0, 3], [1, 3], [2, 3]]
    eventually(lambda: not os.listdir(tmp_path))
    end(*started)


def test_tasks_are_grouped_by_their_commands(sign, tmp_path):
    started = sign(*((slurm_task(rank, 5), name) for rank, name in enumerate("abcb")))
    assert [place(task) for task in started] == [[0, 1], [0, 2], [0, 1], [1, 2]]
    end(*started)
    assert not os.listdir(tmp_path)


def test_pals_ranks_are_counted(sign):
    started = sign(*(({"PALS_RANKID": str(rank)}, "same") for rank in range(3)))
    assert [place(task) for task in started] == [[0, 3], [1, 3], [2, 3]]


@pytest.mark.parametrize("late", [False, True])
def test_a_task_with_nothing_to_do_waits_for_the_leader(sign, tmp_path, late):
    first, second = (slurm_task(0, 2), "same"), (slurm_task(1, 2), "same")
    leader, *others = sign(first) if late else sign(first, second, together=False, wait=1000)
    assert place(leader) == [0, 1]
    (other,) = others or sign(second)
    assert not select.select([other.stdout], [], [], 5)[0]
    end(leader)
    assert place(other) is None
    assert not os.listdir(tmp_path)


def test_a_group_that_a_killed_run_left_misleads_nobody(sign):
    (killed,) = sign((slurm_task(0, 2), "same"), wait=0.1)
    assert place(killed) == [0, 1]
    killed.kill()
    started = sign(*((slurm_task(rank, 2), "same") for rank in range(2)))
    assert [place(task) for task in started] == [[0, 2], [1, 2]]


@pytest.mark.parametrize(("mode", "expected"), [("all", [2, 4]), ("none", [0, 1])])
def test_the_user_can_say_who_takes_part(sign, mode, expected):
    (task,) = sign((slurm_task(2, 4) | {"NEARHIT_RANKS": mode}, "same"), wait=1000)
    assert place(task) == expected


@pytest.fixture(scope="module")
def srun(tmp_path_factory):
    with running_slurm(tmp_path_factory.mktemp("slurm")) as prefix:
        yield [*prefix, "srun", "--ntasks=2"]


@pytest.fixture
def folder(tmp_path):
    simulate(tmp_path / "scan.h5", size=32)
    return tmp_path


def recon(*words):
    return " ".join(command("recon", "scan.h5", *SMALL, *words))


def run(folder, *line):
    done = subprocess.run(line, cwd=folder, capture_output=True, text=True, timeout=110)
    assert done.returncode == 0, done.stderr
    assert not list(folder.glob(".nearhit*"))
    return done.stdout


def test_slurm_tasks_in_a_wrapper_make_one_volume(srun, folder):
    said = run(folder, *srun, "sh", "-c", recon("--out", "v.h5", "--report", "run.json"))
    assert said.count("iterations on 2 nodes") == 1


def test_each_task_of_a_slurm_farm_makes_its_own_volume(srun, folder):
    (folder / "farm").write_text(f"0-1 {recon('--out', 'v%t.h5')}\n")
    run(folder, *srun, "--multi-prog", "farm")
    assert (read(folder / "v0.h5") == read(folder / "v1.h5")).all()


def test_on_a_standing_cluster_each_different_command_runs_once(srun, folder):
    with local.private(folder / "cluster", 1):
        own, shared = (
            recon("--out", out, "--cluster", "cluster") for out in ("v$SLURM_PROCID.h5", "both.h5")
        )
        said = run(folder, *srun, "sh", "-ec", f"{shared}; {own}")
    assert said.count("iterations on") == 3
    assert {path.stem for path in folder.glob("*.h5")} == {"scan", "both", "v0", "v1"}


def test_trials_run_once(srun, folder):
    line = recon("--out", "v.h5", "--reconstruction-type", "try")
    assert run(folder, *srun, "sh", "-c", line).count("Contact sheet") == 1


@pytest.mark.parametrize("plug_in", ["none", "pmi2"])
def test_a_command_typed_in_a_slurm_shell_waits_for_nobody(srun, folder, start, plug_in):
    terminal, shell_side = pty.openpty()
    streams = dict.fromkeys(("stdin", "stdout", "stderr"), shell_side)
    line = [*srun, f"--mpi={plug_in}", "--pty", "sh"]
    shell = start(line, cwd=folder, start_new_session=True, **streams)
    os.write(terminal, f"{recon('--out', 'v.h5')} >said 2>&1; exit\n".encode())
    assert shell.wait(110) == 0
    os.close(terminal)
    os.close(shell_side)
    assert "tasks" not in (folder / "said").read_text()
    assert read(folder / "v.h5").any()


def test_a_launcher_typed_in_a_slurm_shell_starts_tasks_of_its_own(start, monkeypatch):
    given = slurm_task(0, 2) | {"PMI_RANK": "0", "PMI_SIZE": "2", "PMI_FD": "9"}
    terminal, shell_side = pty.openpty()
    shell = start(["setsid", "--ctty", "sh"], env=os.environ | given, stdin=shell_side)
    for name, value in (given | {"SLURM_TASK_PID": str(shell.pid)}).items():
        monkeypatch.setenv(name, value)
    eventually(tasks.typed_in_shell)
    open_mpi = {"OMPI_COMM_WORLD_RANK": "0", "OMPI_COMM_WORLD_SIZE": "2"}
    for launched in (open_mpi, {"PMI_RANK": "1"}, {"MPI_LOCALRANKID": "0"}):
        with mock.patch.dict(os.environ, launched):
            assert not tasks.typed_in_shell()
    os.close(terminal)
    os.close(shell_side)


@pytest.mark.parametrize(
    "program, ours", [("nearhit", True), ("/opt/env/bin/nearhit", True), ("/nearhit/run", False)]
)
def test_open_mpi_says_when_it_started_nearhit_itself(program, ours):
    given = {"OMPI_COMM_WORLD_RANK": "0", "OMPI_COMM_WORLD_SIZE": "2", "OMPI_NUM_APP_CTX": "1"}
    with mock.patch.dict(os.environ, given, OMPI_COMMAND=program):
        assert tasks.all_run_nearhit() == ours


def test_slurm_says_when_it_started_nearhit_itself(srun, tmp_path):
    (program := tmp_path / "nearhit").write_text(
        f"#!{sys.executable} -P\nfrom nearhit.cluster.launch import tasks\n"
        "print(tasks.all_run_nearhit())"
    )
    program.chmod(0o755)
    (tmp_path / "farm").write_text(f"0-1 {program} %t\n")
    assert run(tmp_path, *srun, program).split() == ["True"] * 2
    assert run(tmp_path, *srun, "--multi-prog", "farm").split() == ["False"] * 2
    assert run(tmp_path, *srun, "sh", "-c", f"exec {program}").split() == ["False"] * 2


HASTY = """
from nearhit.cluster.launch import roll_call
roll_call._WAIT_ALONE = 1.0
import runpy
runpy.run_module("nearhit", run_name="__main__")
"""


def test_tasks_that_come_late_join_the_solve(folder, start):
    words = ["recon", "scan.h5", "--out", "v.h5", "--restart", *SMALL, "--iterations", 10_000]
    started = []

    def solving_on(nodes):
        with suppress(NearhitError):
            registry = Cluster.open(folder / "v.h5.work").registry
            for job, record in list_jobs(registry).items():
                progress, team = JobRecords(registry, job).progress.peek(), Team.of(record)
                solving = progress and progress.state == "solving" and progress.iteration
                resumes = [recovery.iteration > 0 for recovery in team.recoveries]
                return solving and (progress.nodes, resumes) == (nodes, [True] * (len(started) - 1))

    for rank, nodes in ((2, 3), (0, 2), (1, 3)):  # alone, a task starts all three nodes itself
        line = [sys.executable, "-c", HASTY, *words, "--nodes", 3]
        started.append(start(line, cwd=folder, env=os.environ | slurm_task(rank, 3)))
        eventually(partial(solving_on, nodes))
    started[0].terminate()
    assert [task.wait(60) for task in started[1:]] == [0, 0]
    started[0].wait(60)
    assert not list(folder.glob(".nearhit*"))
