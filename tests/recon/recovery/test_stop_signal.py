"""From a launcher's signal, in each phase of a real job, to a resume from the work folder alone."""

import json
import os
import re
import shutil
import signal
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import msgspec
import psutil
import pytest
from msgspec.structs import replace

import nearhit
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch.ranks import _ORPHANED
from nearhit.cluster.launch.stop_signal import _PATIENCE
from nearhit.state.ledger import list_jobs
from nearhit.state.saves.upkeep import available
from tests.recon.holds import HELD_AT, ITERATIONS, SAVE_EVERY
from tests.recon.jobs import TILT, command, distance, read, wait_for

RANKS = 3
BEFORE = HELD_AT - HELD_AT % SAVE_EVERY


class Allocation:
    """One command, started as srun does. Its nodes keep their saves outside the work folder."""

    def __init__(self, scan, folder):
        self.folder, self.tasks, self._started = folder, [], []
        self._line = command(
            "recon", scan, "--lamino-angle", TILT, "--slices", 16, "--no-cache",
            "--iterations", ITERATIONS, "--save-every", SAVE_EVERY,
            "--out", folder / "v.h5", "--work-dir", folder / "work",
        )  # fmt: skip
        hook = f"from tests.recon.holds import install\ninstall({str(folder)!r})\n"
        (folder / "sitecustomize.py").write_text(hook)

    def start(self, phase, ranks=RANKS, mode="all"):
        (self.folder / "phase").write_text(phase)
        (self.folder / "held").unlink(missing_ok=True)
        shared = os.environ | {
            "PYTHONPATH": os.pathsep.join([str(self.folder), str(Path(__file__).parents[3])]),
            "NEARHIT_DATA_DIR": str(self.folder / "local"),
            "NEARHIT_RANKS": mode,
            "SLURM_STEP_NUM_TASKS": str(ranks),
        }
        self.tasks = [
            subprocess.Popen(
                self._line,
                env=shared | {"SLURM_PROCID": str(rank)},
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                text=True,
            )
            for rank in range(ranks)
        ]
        self._started += self.tasks

    def hold(self, phase, ranks=RANKS):
        self.start(phase, ranks)
        wait_for((self.folder / "held").exists, phase)

    def signal(self, number, tasks=None):
        """Slurm signals every process."""
        family = []
        for task in tasks or self.tasks:
            with suppress(psutil.NoSuchProcess):
                if task.poll() is None:
                    family += [root := psutil.Process(task.pid), *root.children(recursive=True)]
        for process in family:
            with suppress(psutil.NoSuchProcess):
                process.send_signal(number)

    def said(self):
        return "".join(task.communicate(timeout=200)[0] for task in self.tasks)

    def kill(self):
        self.signal(signal.SIGKILL, self._started)
        for task in self._started:
            task.stdout.close()
            task.wait()

    def is_handed_off(self, iteration):
        cluster = Cluster.open(self.folder / "work")
        [(job, record)] = list_jobs(cluster.registry).items()
        return record.saved.iteration == iteration and not available(cluster, job, record, [])

    def resume_elsewhere(self):
        """The iteration from which it went on."""
        shutil.rmtree(self.folder / "local")
        line = [*self._line, "--nodes", "2", "--report", str(self.folder / "run.json")]
        ended = subprocess.run(line, capture_output=True, text=True, timeout=200)
        assert ended.returncode == 0, ended.stderr
        return json.loads((self.folder / "run.json").read_text())["resumed_from"][-1]


@pytest.fixture(scope="module")
def volume(scan, tmp_path_factory):
    out = tmp_path_factory.mktemp("whole") / "v.h5"
    options = {"slices": 16, "iterations": ITERATIONS, "no_cache": True, "nodes": 1}
    nearhit.reconstruct(scan, lamino_angle=TILT, out=out, **options)
    return read(out)


@pytest.fixture
def job(scan, tmp_path):
    yield (allocation := Allocation(scan, tmp_path))
    allocation.kill()


def check_resume(job, volume, *iterations):
    said = job.said()
    resumed = job.resume_elsewhere()
    assert resumed in iterations
    assert said.count(f"stopped with iteration {resumed} saved; run the command again") == 1, said
    assert distance(read(job.folder / "v.h5"), volume) < 1e-4


@pytest.mark.parametrize(
    ("phase", "number", "saved"),
    [
        ("solving", signal.SIGUSR1, HELD_AT + 1),
        ("solving", signal.SIGUSR2, HELD_AT + 1),
        ("slow save", signal.SIGTERM, BEFORE),
        ("stuck", signal.SIGTERM, BEFORE),
    ],
)
def test_a_signal_during_the_solve(job, volume, phase, number, saved):
    job.hold(phase)
    job.signal(number)
    check_resume(job, volume, saved)


@pytest.mark.parametrize("phase", ["opening", "electing", "loading"])
def test_a_signal_while_a_killed_job_resumes(job, volume, phase):
    job.hold("stuck")
    job.kill()
    job.hold(phase)
    job.signal(signal.SIGTERM)
    check_resume(job, volume, BEFORE)


def test_a_signal_while_the_command_of_a_killed_job_is_still_starting(job):
    job.hold("stuck")
    job.kill()
    job.hold("importing")
    for task in job.tasks:  # each has got past Python's own start
        wait_for((job.folder / f"importing-{task.pid}").exists, "every task")
    job.signal(signal.SIGTERM)
    (job.folder / "signalled").touch()
    said = job.said()
    assert job.is_handed_off(BEFORE), said


@pytest.mark.parametrize(
    ("phase", "last"),
    [("last iteration", ITERATIONS), ("writing", ITERATIONS - ITERATIONS % SAVE_EVERY)],
)
def test_the_launcher_need_not_wait_for_the_volume(job, volume, phase, last):
    job.hold(phase)
    job.signal(signal.SIGTERM)
    wait_for(lambda: job.is_handed_off(last), "the copy")
    job.kill()
    assert job.resume_elsewhere() == last
    assert distance(read(job.folder / "v.h5"), volume) < 1e-4


@pytest.mark.parametrize("lost_first", [True, False])
def test_the_next_rank_stands_in_for_rank_0(job, volume, lost_first):
    job.hold("stuck")
    if lost_first:
        job.signal(signal.SIGKILL, job.tasks[:1])
    job.signal(signal.SIGTERM, job.tasks[1:])
    job.signal(signal.SIGKILL, job.tasks[:1])
    check_resume(job, volume, BEFORE, BEFORE + 1)  # the others may recover in time to save again


@pytest.mark.parametrize("paused", [1, 2])
def test_the_next_rank_stands_in_for_paused_commands_whose_nodes_live(job, volume, paused):
    job.hold("stuck")
    for task in job.tasks[:paused]:
        task.send_signal(signal.SIGSTOP)
    job.signal(signal.SIGTERM)
    job.tasks[paused].wait(100)
    job.signal(signal.SIGKILL, job.tasks[:paused])
    check_resume(job, volume, BEFORE)


def test_a_damaged_copy_in_the_work_folder_is_made_again(job, volume):
    job.hold("stuck")
    job.signal(signal.SIGTERM)
    job.said()
    for pack in job.folder.glob("work/handoff/state/*/*.pack"):
        pack.write_bytes(pack.read_bytes()[:4096].ljust(pack.stat().st_size, b"x"))
    job.hold("opening")
    job.signal(signal.SIGTERM)
    check_resume(job, volume, BEFORE)


def test_it_does_not_promise_a_resume_if_the_save_is_out_of_reach(job):
    job.hold("stuck")
    job.kill()
    shutil.rmtree(job.folder / "local")
    job.hold("opening")
    job.signal(signal.SIGTERM)
    said = job.said()
    assert f"the save of iteration {BEFORE} could not be copied" in said
    assert "again to resume" not in said


@pytest.mark.parametrize("ranks", [1, 2])
def test_fewer_ranks_find_the_saves_on_their_machine(job, volume, ranks):
    job.hold("stuck", ranks=5)
    job.kill()
    job.start("none", ranks)
    assert f"resumed from iteration {BEFORE}" in job.said()
    assert distance(read(job.folder / "v.h5"), volume) < 1e-4


@pytest.mark.parametrize("has_owner", [True, False], ids=["this release", "as 0.2.0 left it"])
def test_a_copy_of_the_work_folder_leaves_the_originals_saves_alone(job, volume, has_owner):
    job.hold("stuck")
    job.kill()
    for note in () if has_owner else ("owner", "*/state/*/*.receipt"):
        for file in job.folder.glob(f"local/*/{note}"):
            file.unlink()
    work, aside = job.folder / "work", job.folder / "aside"
    shutil.copytree(work.rename(aside), work)
    for folder in ("the copy", "the original"):
        job.start("none")
        assert f"resumed from iteration {BEFORE}" in job.said(), folder
        assert distance(read(job.folder / "v.h5"), volume) < 1e-4
        (job.folder / "v.h5").unlink()
        if aside.exists():
            aside.rename(work)


@pytest.mark.parametrize(("had_saved", "ranks"), [(True, RANKS), (False, RANKS), (True, 1)])
def test_a_work_folder_from_a_backup_resumes_from_the_local_disks(job, volume, had_saved, ranks):
    job.hold("stuck")
    job.kill()
    work, aside = job.folder / "work", job.folder / "aside"
    shutil.copytree(work.rename(aside), work)
    registry = Cluster.open(work).registry
    [(name, record)] = list_jobs(registry).items()
    collected = replace(record.saved.manifest, pack="1-1-00.pack").sealed()
    saved = replace(record.saved, iteration=1, manifest=collected)
    older = replace(record, saved=saved if had_saved else None, saves=[1] * had_saved, version=0)
    assert registry.swap(f"ledger/{name}", record.version, msgspec.json.encode(older))
    job._line += ["--nodes", "1"] * (ranks == 1)
    job.start("none", ranks)
    assert f"resumed from iteration {BEFORE}" in job.said()
    assert distance(read(job.folder / "v.h5"), volume) < 1e-4


def test_cancel_deletes_the_local_saves_of_killed_ranks(job):
    job.hold("stuck")
    job.kill()
    [name] = list_jobs(Cluster.open(work := job.folder / "work").registry)
    assert list(job.folder.glob("local/**/*.pack"))
    subprocess.run(command("jobs", "cancel", work, name), check=True)
    assert not list(job.folder.glob("local/**/*.pack"))


@pytest.mark.xfail(
    raises=AssertionError,
    strict=True,
    reason="nothing tells such a move from a copy, so they are named",
)
def test_a_move_to_another_file_system_leaves_no_local_saves(job):
    job.hold("stuck")
    job.kill()
    work, aside = job.folder / "work", job.folder / "aside"
    shutil.copytree(work.rename(aside), work)
    shutil.rmtree(aside)
    job.start("none")
    job.said()
    assert not list(job.folder.glob("local/**/*.pack"))


def test_cancel_in_a_copy_only_names_the_local_saves_of_an_original_that_has_moved(job):
    job.hold("stuck")
    job.kill()
    work, saves = job.folder / "work", set(job.folder.glob("local/**/*.pack"))
    shutil.copytree(work.rename(job.folder / "aside"), work)
    [name] = list_jobs(Cluster.open(work).registry)
    said = subprocess.run(command("jobs", "cancel", work, name), capture_output=True, text=True)
    assert saves and all(str(pack.parent) in said.stdout and pack.exists() for pack in saves)


@pytest.mark.parametrize("words", [["--cluster", "none"], ["--reconstruction-type", "try"]])
def test_an_early_signal_still_ends_a_command_that_has_nothing_to_hand_off(job, words):
    job._line[-2:] = words  # in place of the work folder
    job.hold("importing", ranks=1)
    job.signal(signal.SIGTERM)
    (job.folder / "signalled").touch()
    assert job.tasks[0].wait(100) == -signal.SIGTERM


@pytest.mark.parametrize("ranks", [1, 2])
def test_fewer_ranks_leave_no_saves_on_their_machine(job, ranks):
    job.hold("stuck")
    job.kill()
    first, last = (next(job.folder.glob(f"local/*/*-{index}/state")) for index in (0, RANKS - 1))
    shutil.copytree(first, last, dirs_exist_ok=True)  # second copies, which no rank takes over
    job.start("none", ranks)
    assert f"resumed from iteration {BEFORE}" in job.said()
    assert not list(job.folder.glob("local/**/*.pack"))


def test_a_refused_command_keeps_the_secret_of_saves_on_other_machines(job):
    job.hold("stuck")
    job.kill()
    shutil.rmtree(job.folder / "work/registry")
    (job.folder / "local").rename(job.folder / "elsewhere")
    (job.folder / "v.h5").write_text("mine")
    job.start("none")
    assert "never replaced" in job.said()
    (job.folder / "v.h5").unlink()
    shutil.rmtree(job.folder / "local")
    (job.folder / "elsewhere").rename(job.folder / "local")
    job.start("none")
    assert f"resumed from iteration {BEFORE}" in job.said()


def finish_on_another_machine(job):
    """What the last command says. The first machine's disk is then `away`."""
    site = job.folder / "sitecustomize.py"
    hook = site.read_text()
    site.write_text(f"{hook}import socket\nsocket.gethostname = lambda: 'm1'\n")
    job.hold("stuck")
    job.signal(signal.SIGTERM)
    job.said()
    (job.folder / "local").rename(job.folder / "away")
    site.write_text(f"{hook}import socket\nsocket.gethostname = lambda: 'other'\n")
    job.start("none")
    return job.said()


def test_the_saves_on_an_earlier_allocations_machines_are_named(job):
    said = finish_on_another_machine(job)
    [named] = re.findall(r"saves may remain.* in (.*)", said)
    pattern = named.removeprefix(f"m1:{job.folder}/local/")
    left = set(job.folder.glob("away/**/*.pack"))
    assert left and left == set(job.folder.glob(f"away/{pattern}/*.pack"))


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="nothing runs there once the job has finished"
)
def test_and_deleted(job):
    finish_on_another_machine(job)
    assert not list(job.folder.glob("away/**/*.pack"))


def test_the_example_keeps_its_allocation_when_a_machine_fails():
    script = (Path(__file__).parents[3] / "examples/slurm.sh").read_text()
    assert "#SBATCH --no-kill" in script.partition("\nset ")[0].splitlines()
    assert "--wait=0" in script.partition("\nsrun ")[2].split()


def test_ranks_that_are_suspended_together_all_go_on(job):
    job.hold("stuck")
    job.signal(signal.SIGSTOP)
    time.sleep(_ORPHANED + 2)
    job.signal(signal.SIGCONT)
    time.sleep(2)
    assert [task.poll() for task in job.tasks] == [None] * RANKS


@pytest.mark.parametrize(
    ("phase", "error"),
    [("opening", "rank 0 was lost before"), ("stuck once", "never replaced"), ("stuck once", None)],
)
def test_one_rank_says_why_there_is_no_volume_once_rank_0_is_lost(job, phase, error):
    job.hold(phase)
    if error == "never replaced":
        (job.folder / "v.h5").write_text("mine")
    job.signal(signal.SIGKILL, job.tasks[:1])
    said = job.said()
    assert sorted(task.returncode for task in job.tasks[1:]) == [0, bool(error)], said
    assert said.count(error) == 1 if error else read(job.folder / "v.h5").any()


def test_a_job_that_began_and_ended_between_two_looks_is_no_failure(job):
    with open(job.folder / "sitecustomize.py", "a") as site:
        site.write("from nearhit.cluster.launch import ranks\n")
        site.write("ranks._Meeting._seen_running = property(lambda _: set(), lambda *_: None)\n")
    job.hold("stuck once")
    job.signal(signal.SIGKILL, job.tasks[:1])
    said = job.said()
    assert [task.returncode for task in job.tasks[1:]] == [0, 0], said
    assert read(job.folder / "v.h5").any()


@pytest.mark.parametrize("lost", [0, 1], ids=["with rank 0", "without it"])
def test_a_job_that_fails_resumes_on_other_machines(job, volume, lost):
    job.hold("until released")
    (job.folder / "v.h5").write_text("mine")
    if lost:
        job.signal(signal.SIGKILL, job.tasks[:1])
    (job.folder / "released").touch()
    said = job.said()
    assert said.count("never replaced") == 1, said
    (job.folder / "v.h5").unlink()
    assert job.resume_elsewhere() >= BEFORE
    assert distance(read(job.folder / "v.h5"), volume) < 1e-4


def test_a_launch_that_cannot_reach_the_save_names_the_machines_that_it_needs(job):
    site = job.folder / "sitecustomize.py"
    hook = site.read_text() + "import socket, nearhit.jobs.worker.election as e\ne.LOST_AFTER = 1\n"
    site.write_text(f"{hook}socket.gethostname = lambda: 'm1'\n")
    job.hold("stuck")
    job.kill()
    (job.folder / "local").rename(job.folder / "away")
    site.write_text(f"{hook}socket.gethostname = lambda: 'other'\n")
    job.start("none")
    assert "on the local disks of m1: run it there" in job.said()


@pytest.mark.parametrize("mode", ["auto", "all"])
@pytest.mark.parametrize(("dead", "had_saved"), [(0, False), (2, False), (2, True)])
def test_ranks_do_not_wait_for_one_that_the_signal_killed_as_it_started(job, mode, dead, had_saved):
    if had_saved:
        job.hold("stuck")
        job.signal(signal.SIGTERM)
        job.said()
    with open(job.folder / "sitecustomize.py", "a") as site:  # so that no timing is needed
        site.write("from nearhit.cluster.launch import roll_call, stop_signal\n")
        site.write("stop_signal._PATIENCE_FOR_A_SAVE = 1000\n")
        site.write("roll_call._WAIT_ALONE = roll_call._WAIT_IN_COMPANY = 1000\n")
    job.start("importing", mode=mode)
    for task in job.tasks:
        wait_for((job.folder / f"importing-{task.pid}").exists, "every task")
    job.signal(signal.SIGKILL, [job.tasks[dead]])
    job.signal(signal.SIGTERM)
    (job.folder / "signalled").touch()
    assert [task.wait(60) for task in job.tasks].count(1) == RANKS - 1
    assert job.said().count("stopped while") == RANKS - 1
    assert not list(job.folder.glob(".nearhit-ranks-*"))


def test_they_wait_for_a_slow_one_while_a_save_is_on_local_disks_only(job):
    job.hold("stuck")
    job.kill()
    job.start("importing", mode="auto")
    for task in job.tasks:
        wait_for((job.folder / f"importing-{task.pid}").exists, "every task")
    job.signal(signal.SIGTERM)
    job.signal(signal.SIGSTOP, job.tasks[-1:])
    (job.folder / "signalled").touch()
    time.sleep(2 * _PATIENCE)
    job.signal(signal.SIGCONT)
    said = job.said()
    assert job.is_handed_off(BEFORE), said
