"""A command's status is that of its work, whatever HDF5 still holds when it ends."""

import subprocess
import sys

import h5py
import pytest

from tests.recon.jobs import TILT, simulate

RECON = f"recon scan.h5 --lamino-angle {TILT} --slices 8 --iterations 2 --nodes 2 --out v.h5"
PROGRAM = (
    f"import nearhit; nearhit.reconstruct('scan.h5', lamino_angle={TILT}, slices=8, "
    "iterations=2, nodes=2, out='v.h5')"
)

LATE_THREADS = """
import sys, threading, time
if "recon" in " ".join(sys.orig_argv[:4]) and "worker" not in " ".join(sys.orig_argv):
    def run(self):
        self._target(*self._args, **self._kwargs)
        if "_serve" in self.name or self.name == "beat":
            time.sleep(2)
    threading.Thread.run = run
"""
"""As on a busy machine, the threads that serve the nodes are slow to end."""


@pytest.mark.parametrize(
    "words",
    [["-m", "nearhit", "info", "scan.h5"], ["-m", "nearhit", *RECON.split()], ["-c", PROGRAM]],
    ids=["info", "recon", "reconstruct"],
)
def test_a_virtual_scan_ends_with_status_zero(tmp_path, monkeypatch, words):
    (tmp_path / "sitecustomize.py").write_text(LATE_THREADS)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    simulate(tmp_path / "source.h5", size=48, slices=8)
    with h5py.File(tmp_path / "source.h5") as source, h5py.File(tmp_path / "scan.h5", "w") as scan:
        frames = source["exchange/data"]
        layout = h5py.VirtualLayout(frames.shape, frames.dtype)
        layout[:] = h5py.VirtualSource(frames)
        scan.create_virtual_dataset("exchange/data", layout)
        for name in "data_white", "data_dark", "theta":
            source.copy(f"exchange/{name}", scan["exchange"])
    done = subprocess.run([sys.executable, *words], cwd=tmp_path, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
