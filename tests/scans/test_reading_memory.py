"""Reading an HDF5 scan takes no more memory than the scan says."""

import json
import subprocess
import sys

import h5py
import numpy as np
import pytest

from nearhit.scans import open_scan
from nearhit.scans.source import ScanSource
from tests.recon.jobs import command
from tests.scans.making import write_exchange
from tests.scans.screened import scan_with

MB = 1 << 20
READER = """
import sys, psutil
from nearhit.scans import open_scan
from nearhit.scans.source import ScanSource

def held():
    memory = psutil.Process().memory_info()
    return memory.rss - memory.shared

with open_scan(ScanSource(sys.argv[1], normalised="transmission", angle_step=1.0)) as scan:
    before = held()
    assert all((scan.read_raw(at, at + 1) == at // 8).all() for at in range(0, 320, 8))
    print(held() - before)
"""


def write_virtual(path, parts, **storage):
    layout = h5py.VirtualLayout((sum(map(len, parts)), *parts[0].shape[1:]), parts[0].dtype)
    for number, part in enumerate(parts):
        with h5py.File(path.with_name(f"part{number}.h5"), "w") as file:
            source = h5py.VirtualSource(file.create_dataset("data", data=part, **storage))
        layout[number * len(part) : (number + 1) * len(part)] = source
    with h5py.File(path, "a") as file:
        file.create_virtual_dataset("exchange/data", layout)
    return path


def test_the_sources_of_a_virtual_scan_keep_no_chunks(tmp_path):
    parts = [np.full((8, 512, 512), number, "u2") for number in range(40)]
    path = write_virtual(tmp_path / "s.h5", parts, chunks=(8, 512, 512), compression="lzf")
    assert int(subprocess.check_output([sys.executable, "-c", READER, path])) < 80 * MB  # of 160


def test_the_sources_that_a_virtual_scan_keeps_open_are_declared(tmp_path):
    path = write_virtual(tmp_path / "s.h5", [np.ones((1, 16, 16), "u2")] * 60)
    with open_scan(ScanSource(str(path), normalised="transmission", angle_step=1.0)) as scan:
        assert 60 * 0.6 * MB < scan.decoding_bytes < 60 * MB


@pytest.mark.parametrize("part", ["data", "data_white", "data_dark", "virtual"])
def test_large_chunks_are_declared_wherever_they_are(tmp_path, part):
    made, name = scan_with(), "data" if part == "virtual" else part
    path = write_exchange(tmp_path / "s.h5", made, without=[name])
    frames = {"data": made.frames, "data_white": made.flats, "data_dark": made.darks}[name]
    storage = {"chunks": (4000, 24, 48), "maxshape": (None, 24, 48), "compression": "lzf"}
    if part == "virtual":
        write_virtual(path, [frames], **storage)
    else:
        with h5py.File(path, "a") as file:
            file.create_dataset(f"exchange/{name}", data=frames, **storage)
    with open_scan(ScanSource(str(path))) as scan:
        assert scan.decoding_bytes == 3 * 4000 * frames[0].nbytes


def test_plan_counts_a_gap_that_only_some_views_show(tmp_path):
    def least(frames):
        with h5py.File(tmp_path / "s.h5", "w") as file:
            file["exchange/data"] = frames
        words = "--normalised", "transmission", "--angle-step", 1, "--lamino-angle", 20, "--json"
        words += "--rotation-axis-roll", 0
        planning = command("plan", tmp_path / "s.h5", *words, "--nodes", 2, "--cores", 1)
        return json.loads(subprocess.check_output(planning))["least_memory"]

    frames = np.random.default_rng(0).normal(0.7, 0.01, (360, 128, 128)).astype("f4")
    sound = least(frames)
    frames[1::4, 20:50, 20:40] = 0
    assert least(frames) > sound + 50 * MB
