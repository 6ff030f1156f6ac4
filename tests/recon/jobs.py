"""Small scans, and ways to run and watch jobs on them."""

import subprocess
import sys
import time

import h5py
import numpy as np

from nearhit.jobs.records import JobRecords
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.lamino.simulation.scan_file import write_scan
from nearhit.state.ledger import list_jobs

TILT = 20.0


def simulate(path, **fields):
    simulator = Simulator(Simulation(**{"phantom": "chip", "size": 64, "tilt": TILT} | fields))
    write_scan(simulator, path)
    return simulator


def read(path):
    with h5py.File(path) as file:
        return file["/exchange/data"][...]


def distance(a, b):
    return np.linalg.norm(a - b) / np.linalg.norm(b)


def command(*words):
    return [sys.executable, "-m", "nearhit", *map(str, words)]


def start_recon(scan, out, *words, before=()):
    line = command("recon", scan, "--lamino-angle", TILT, "--slices", 16, "--out", out, *words)
    return subprocess.Popen(
        [*before, *line], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )


def wait_for(condition, what, seconds=120):
    deadline = time.monotonic() + seconds
    while not (result := condition()):
        assert time.monotonic() < deadline, f"waited {seconds} s for {what}"
        time.sleep(0.01)
    return result


def reached(cluster, iteration):
    """The id of the only job, once it is held in the iteration after this one."""
    [job] = wait_for(lambda: list_jobs(cluster.registry), "the job")
    posted = JobRecords(cluster.registry, job).progress
    wait_for(lambda: (p := posted.peek()) and p.iteration >= iteration, f"iteration {iteration}")
    return job
