"""What the thread that `reconstruct` has left on a stalled disk does to the rest of the program."""

import os
import subprocess
import sys

import h5py
import pytest

PROGRAM = """
import os, sys, threading, h5py
from nearhit import waits
from nearhit.parallel import parallel_map
from nearhit.jobs.client import background_call
from nearhit.jobs import file_waits
from nearhit.jobs.records import STUCK, Progress

unflushed = h5py.File("open.h5", "w")
unflushed["kept"] = 1
background_call.GRACE, file_waits.LOOK = 1, 0.1

@waits.on(waits.SCAN)
def read(_):
    if sys.argv[1] == "h5py":
        h5py.File("scan.h5")["frames"][:]
    open("stall")

def task(tell):
    tell(Progress("", 1, state=STUCK, notice="stalled"))
    parallel_map(read, range(2), 2)

try:
    background_call.run(task, lambda _: None)
except background_call.DiskStalled:
    print("gave up", flush=True)
"""


def status_after(stall_in, then, folder):
    """None if the program hangs."""
    os.mkfifo(folder / "stall")
    with h5py.File(folder / "scan.h5", "w") as file:
        file.create_dataset("frames", (8,), "u1", external=[(folder / "stall", 0, 8)])
    line = [sys.executable, "-c", PROGRAM + then, stall_in]
    with subprocess.Popen(line, cwd=folder, stdout=subprocess.PIPE) as program:
        try:
            program.stdout.readline().index(b"gave up")
            return program.wait(10)
        except subprocess.TimeoutExpired:
            return None
        finally:
            program.kill()


@pytest.mark.parametrize("stall_in", ["a plain read", "h5py"])
def test_the_program_can_exit(stall_in, tmp_path):
    assert status_after(stall_in, "sys.exit(7)", tmp_path) == 7
    with h5py.File(tmp_path / "open.h5") as file:
        assert file["kept"][()] == 1


HELD = pytest.mark.xfail(raises=AssertionError, strict=True, reason="HDF5 has one lock a process")


@pytest.mark.parametrize("stall_in", ["a plain read", pytest.param("h5py", marks=HELD)])
def test_the_program_can_use_h5py(stall_in, tmp_path):
    assert status_after(stall_in, "h5py.File('mine.h5', 'w').close(); os._exit(7)", tmp_path) == 7
