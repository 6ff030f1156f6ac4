import os
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from nearhit.jobs.records import Progress
from nearhit.jobs.worker import disk_wait, standstill
from nearhit.state.offload import transfers
from nearhit.team.mesh import Mesh

LEAVER = """
import threading, time
from nearhit.jobs.worker import main as worker
worker.LEAVING = 0.5
ended = threading.Event()
with worker.replaced_if_stuck(ended, print):
    time.sleep(1)
    ended.set()
    if {stuck}:
        threading.Event().wait()
time.sleep(1)
"""


@pytest.mark.parametrize("stuck", [False, True])
def test_only_a_worker_that_cannot_leave_its_ended_epoch_exits(stuck):
    program = [sys.executable, "-c", LEAVER.format(stuck=stuck)]
    result = subprocess.run(program, capture_output=True, text=True, timeout=100)
    assert result.returncode == stuck
    assert ("still in an epoch" in result.stderr) == stuck


ELECTING = """
import threading, time
from nearhit.jobs.worker import main as worker
worker.BETWEEN_STEPS = 1
watch = worker.BetweenEpochs()
with watch.paused():
    time.sleep(2)
print("left the epoch", flush=True)
for _ in range(100):
    watch.note_step()
    time.sleep(0.02)
if {stuck}:
    threading.Event().wait()
"""


@pytest.mark.parametrize("stuck", [False, True])
def test_only_a_worker_that_stops_between_epochs_exits(stuck):
    program = [sys.executable, "-c", ELECTING.format(stuck=stuck)]
    result = subprocess.run(program, capture_output=True, text=True, timeout=100)
    assert result.stdout == "left the epoch\n"
    assert result.returncode == stuck
    assert ("no step towards an epoch" in result.stderr) == stuck


# The parent of a child that has yet to start its program is in disk wait, as far as /proc shows.
STALLER = """
import ctypes, sys, threading, time
from nearhit.jobs.worker import disk_wait
from nearhit.jobs.worker import main as worker
disk_wait.STALL_SECONDS, worker.LEAVING = 1, 0.1
libc, actions = ctypes.CDLL(None), ctypes.create_string_buffer(256)
libc.posix_spawn_file_actions_init(actions)
libc.posix_spawn_file_actions_addopen(actions, 0, sys.argv[1].encode(), 0, 0)
words = (ctypes.c_char_p * 2)(b"true", None)
thread = threading.Thread(
    target=libc.posix_spawnp, args=(None, b"true", actions, None, words, None), name=sys.argv[2]
)
ended = threading.Event()
def step_out():
    ended.set()
    time.sleep(0.5)
    print("stalled", flush=True)
with worker.replaced_if_stuck(ended, step_out):
    thread.start()
    ended.wait(float(sys.argv[3]))
print("went on", flush=True)
"""


@pytest.mark.parametrize(
    ("thread", "seconds", "said", "status"),
    [
        ("prefetch_0", "100", "stalled", 1),
        ("rows_0", "100", "stalled", 1),
        ("own disk", "4", "went on", 0),
    ],
)
def test_a_worker_ends_if_the_solve_stays_in_disk_wait(tmp_path, thread, seconds, said, status):
    os.mkfifo(disk := tmp_path / "disk")
    program = [sys.executable, "-c", STALLER, disk, thread, seconds]
    with subprocess.Popen(program, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout.readline().strip() == said
            with pytest.raises(subprocess.TimeoutExpired):
                process.wait(1.5)
        finally:
            answered = os.open(disk, os.O_RDWR)
        assert process.wait(60) == status
        os.close(answered)


def test_a_slow_disk_has_not_stalled(monkeypatch):
    waits = disk_wait.DiskWaits()
    monkeypatch.setattr(disk_wait, "_switches_if_waiting", lambda thread: str(min(now, 200)))
    verdicts = []
    for now in range(0, 300, 50):
        verdicts.append(waits.stalled(now))
    assert not any(verdicts)
    assert waits.stalled(260)


LOSER = """
import threading, time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from nearhit.team.mesh import Mesh, MeshBroken
from nearhit.jobs.worker import lost_errors
lost_errors.UNREAD_SECONDS = 0.05

def fail(after=None, error=KeyError):
    after and after.wait()
    raise error("lost")
def thread(*arguments):
    (started := threading.Thread(target=fail, args=arguments)).start()
    return started
def future(then):
    with ThreadPoolExecutor(1) as pool, suppress(KeyError):
        then(pool.submit(fail))
def callback():
    (done := Future()).add_done_callback(lambda _: fail())
    with ThreadPoolExecutor(1) as pool:
        pool.submit(done.set_result, None)

late, last = threading.Event(), threading.Event()
lasting = thread(last)
errors = lost_errors.LostErrors(print)
older = thread(late)
for case in [
    lambda: thread().join(),
    lambda: future(lambda _: None),
    callback,
    lambda: future(Future.result),
    lambda: future(Future.exception),
    lambda: thread(None, MeshBroken).join(),
    lambda: (late.set(), older.join()),
]:
    errors.begin_epoch()
    errors.mesh = Mesh(0, ["a"])
    case()
    time.sleep(0.1)
    errors.look()
    print(errors.mesh.ending and errors.mesh.ending.reason.endswith("a failed: KeyError('lost')"))
last.set()
"""


def test_an_error_that_nothing_reads_ends_the_epoch_and_no_other_does():
    said = subprocess.run([sys.executable, "-c", LOSER], capture_output=True, text=True).stdout
    assert said.splitlines() == ["True"] * 3 + ["None"] * 4 + [
        "the thread 'Thread-1 (fail)' failed"
    ]


@pytest.fixture
def watch(monkeypatch):
    """Whether the epoch lasts while `each` is called every ten made-up seconds."""
    now, mesh, progress = [0.0], Mesh(0, ["a"]), Progress("job", 80, "solving")
    monkeypatch.setattr(standstill, "awake", lambda: now[0])
    monkeypatch.setattr(standstill, "_WORK_TICKS", 20)
    monkeypatch.setattr(standstill, "_solves", lambda thread: thread.name.startswith("made up"))
    monkeypatch.setattr(standstill, "_STARVED_LOOKS", 1000)
    mesh.silence.worked_at = 0.0

    solver = ThreadPoolExecutor(1, "made up")

    def lasts(each, steps=20):
        watcher = standstill.Standstill(mesh, progress)
        for _ in range(steps):
            now[0] += 10
            solver.submit(each, mesh, progress, now[0]).result()
            watcher.look()
        return not mesh.ended.is_set()

    yield lasts
    solver.shutdown()
    mesh.end("the test is over")


def compute(*_):
    end = time.thread_time() + 0.06
    while time.thread_time() < end:
        pass


def test_a_solver_that_does_nothing_ends_its_epoch(watch):
    assert not watch(lambda *_: None)


@pytest.mark.parametrize("is_moving", [True, False])
def test_sleep_in_a_transfer_is_a_wait_for_the_disk(watch, monkeypatch, is_moving):
    """The watch on the disk is to end that epoch, since it names the node."""
    began, answered, waits = threading.Event(), threading.Event(), disk_wait.DiskWaits()

    def sleep(*_):
        began.set()
        answered.wait()
        return 0

    monkeypatch.setattr(transfers, "direct_or_cached", sleep)
    monkeypatch.setattr(disk_wait, "_SOLVING", "made up")
    with ThreadPoolExecutor(1, "made up disk") as pool:
        pool.submit(transfers.transfer if is_moving else sleep, 0, b"", np.zeros((0, 4)), False)
        try:
            began.wait()
            looks = range(1000 if is_moving else 5)  # the thread has yet to fall asleep
            assert any(time.sleep(0.01) or waits.stalled(60.0 * n) for n in looks) == is_moving
            assert watch(lambda *_: None) == is_moving
        finally:
            answered.set()


def test_a_slow_solver_is_not_stuck_while_it_or_any_peer_works(watch):
    assert watch(compute)
    assert watch(lambda mesh, _, now: setattr(mesh.silence, "worked_at", now - 8))


@pytest.mark.parametrize(("usual", "lasts"), [(10, False), (100, True)])
def test_a_solver_that_spins_is_stuck_once_it_is_far_slower_than_before(watch, usual, lasts):
    def spin(mesh, progress, now):
        mesh.silence.worked_at = now
        progress.iteration = min(now // usual, 3)

    assert watch(spin, steps=100) == lasts
