import os
import subprocess
import sys

import pytest

from nearhit.recon.worker import disk_wait

LEAVER = """
import threading, time
from nearhit.recon.worker import main as worker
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
from nearhit.recon.worker import main as worker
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
from nearhit.recon.worker import disk_wait, main as worker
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
    [("prefetch_0", "100", "stalled", 1), ("own disk", "4", "went on", 0)],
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
