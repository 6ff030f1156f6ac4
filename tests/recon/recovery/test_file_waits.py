"""A disk that stalls under the scan or the volume is named, and in the end stops the job."""

import gc
import os
import re
import signal
import subprocess
import sys
import threading
import time
import weakref
from contextlib import suppress

import pytest

from nearhit import waits
from nearhit.jobs import file_waits
from tests.recon.jobs import read, start_recon


def test_a_stalled_volume_is_named_and_the_job_resumes_from_its_save(scan, tmp_path, stalling):
    stall, out = stalling(".result.h5", "node1", 3), tmp_path / "result.h5"
    words = "--nodes", 2, "--iterations", 8, "--save-every", 4
    recon = start_recon(scan, out, *words)
    said = recon.communicate(timeout=100)[0]
    assert f"note: the disk of {out} has not answered node node1 for 1 s" in said
    assert f"error: the disk of {out} has not answered node node1 for 3 s" in said
    assert recon.returncode == 1
    stall.unlink()
    assert "resumed from iteration" in start_recon(scan, out, *words).communicate(timeout=100)[0]
    assert read(out).any()


@pytest.mark.parametrize(("where", "who"), [("node1", "node node1"), ("pipe:", "this command")])
def test_a_stalled_scan_is_named_and_the_job_goes_on_once_it_answers(
    scan, tmp_path, stalling, where, who
):
    stall = stalling(str(scan), where, 100)
    recon = start_recon(scan, tmp_path / "result.h5", "--nodes", 2, "--iterations", 2)
    first = next(line for line in recon.stdout if line.startswith("note: "))
    answering = os.open(stall, os.O_RDWR)
    stall.unlink()
    recon.communicate(timeout=100)
    os.close(answering)
    assert f"the disk of {scan} has not answered {who}" in first
    assert recon.returncode == 0


@pytest.mark.parametrize("name", ["chip.h5", ".result.h5", "result.h5.work/registry/posts"])
def test_a_command_that_is_stuck_itself_ends(scan, tmp_path, stalling, name):
    stalling(name, "pipe:", 2)
    recon = start_recon(scan, tmp_path / "result.h5", "--nodes", 1)
    said = recon.communicate(timeout=100)[0]
    assert recon.returncode == 1
    assert re.search("error: the disk of .* has not answered the command for 2 s", said)


# As on a hard NFS mount, the waiting thread takes no signal but SIGKILL.
DEAF = """
import signal, sys, time
from nearhit import waits
from nearhit.cli import stuck
stuck.GRACE, stuck.file_waits.LOOK = 0.5, 0.1
signal.signal(signal.SIGINT, lambda *_: None)  # it may come just before the wait begins
with stuck.ending_if_stuck(str):
    signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGINT})
    print(flush=True)
    waits.on(waits.SCAN)(lambda: time.sleep(1000))()
"""


def test_ctrl_c_ends_a_command_that_is_stuck():
    with subprocess.Popen([sys.executable, "-c", DEAF], stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        process.send_signal(signal.SIGINT)
        assert process.wait(60) == 1


# Python's handlers can't run there either, but a signal that has none still kills.
HUNG_AT_THE_START = """
import ctypes, signal, sys
from nearhit.__main__ import main
from nearhit.scans.source import ScanSource

def hang(*_):
    print(flush=True)
    ctypes.PyDLL(None).system(b"sleep 40")  # it goes on waiting after a handled signal

ScanSource.checked = hang
sys.argv[1:] = "recon scan.h5 --lamino-angle 20 --out v.h5".split()
main()
"""


def test_sigterm_ends_a_command_whose_scan_hangs_at_its_start(tmp_path):
    line = [sys.executable, "-c", HUNG_AT_THE_START]
    options = {"stdout": subprocess.PIPE, "cwd": tmp_path, "start_new_session": True}
    with subprocess.Popen(line, **options) as process:
        try:
            process.stdout.readline()
            process.terminate()
            assert process.wait(20) == -signal.SIGTERM
        finally:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


def test_long_work_on_a_file_is_no_stall(monkeypatch):
    monkeypatch.setattr(file_waits, "NOTICE_SECONDS", 1)
    monkeypatch.setattr(file_waits, "LOOK", 0.1)
    ended, told = threading.Event(), []
    file_waits.watch_files(ended, told.append, told.append)

    @waits.on(waits.SCAN)
    def work(until):
        while time.monotonic() < until:
            pass

    work(time.monotonic() + 2)
    ended.set()
    assert told == []


# Threads come and go, and each collection closes a file, which lets other threads run.
CHURN = """
import gc, os, threading, time
from nearhit.jobs import file_waits
file_waits.LOOK = 1e-4
gc.set_threshold(5)

def litter():
    cycle = [open(os.devnull)]
    cycle.append(cycle)

def nap(depth):
    return nap(depth - 1) if depth else time.sleep(1e-4)

watch = file_waits.watch_files(ended := threading.Event(), print, print)
for _ in range(1500):
    litter()
    (thread := threading.Thread(target=nap, args=(3,))).start()
    litter()
    thread.join()
ended.set()
watch.join()
assert gc.isenabled()
"""


def test_looking_at_threads_survives_garbage_collection():
    subprocess.run([sys.executable, "-W", "ignore", "-c", CHURN], check=True, timeout=100)


def test_looking_at_threads_keeps_none_of_their_variables():
    def work():
        large = threading.Event()
        file_waits.threads_in_files()
        return weakref.ref(large)

    gc.disable()
    try:
        assert work()() is None
    finally:
        gc.enable()
