"""Jobs on one machine whose disk is short of room for their saves."""

import re
import shutil
import subprocess
from pathlib import Path

import pytest

import nearhit
from nearhit import NearhitError
from nearhit.backends.host.arrays import Form
from nearhit.lamino.geometry import make_geometry
from nearhit.recon.job.memory import MemoryNeeds
from nearhit.state.packs import KEPT_FREE
from tests.recon.jobs import TILT, command, distance, read, simulate

SIZE, SLICES = 64, 16
OUTPUT = 4 * SIZE**2 * SLICES
OPTIONS = {"lamino_angle": TILT, "slices": SLICES, "no_cache": True, "nodes": 2}


@pytest.fixture
def one_copy(tmp_path):
    """The bytes that the saves need, if the nodes share their files."""
    scan = simulate(tmp_path / "scan.h5", size=SIZE, slices=SLICES)
    geometry = make_geometry(scan.angles, TILT, scan.height, scan.width, slices=SLICES)
    return MemoryNeeds.of(geometry, 2, 1, form=Form.EXACT).saves_disk


def leave_free(monkeypatch, folder, size, more_code=""):
    """As the nodes' processes see it."""
    (folder / "sitecustomize.py").write_text(
        f"{more_code}\nimport shutil\nusage = shutil.disk_usage\n"
        f"shutil.disk_usage = lambda path: usage(path)._replace(free={size})\n"
    )
    monkeypatch.setenv("PYTHONPATH", str(folder), prepend=":")


def test_nodes_share_a_saves_files_and_one_can_lose_them(one_copy, tmp_path, monkeypatch, gate):
    def interrupt(progress):
        if "share the files" in progress.notice:
            assert progress.saved_iteration is None
            if any(tmp_path.glob("v.h5.work/nodes/*/state/*/*-10.receipt")):
                raise KeyboardInterrupt

    def solve(name, **more):
        job = OPTIONS | {"iterations": 20, "save_every": 10} | more
        return nearhit.reconstruct(tmp_path / "scan.h5", out=tmp_path / name, **job)

    roomy = solve("roomy.h5", progress=interrupt)
    leave_free(monkeypatch, tmp_path, OUTPUT + one_copy, gate.code)
    with gate.shut(15), pytest.raises(KeyboardInterrupt):
        solve("v.h5", progress=interrupt)
    nodes = tmp_path / "v.h5.work/nodes"
    first, second = ({p.name: p for p in nodes.glob(f"node{n}/state/*/*.pack")} for n in "01")
    assert len(both := first.keys() & second) >= 5
    assert all(Path.samefile(first[name], second[name]) for name in both)
    listed = subprocess.check_output(command("jobs", "list", nodes.parent), text=True)
    assert listed.splitlines()[1].split()[3] == "-"
    shutil.rmtree(nodes / "node0/state")
    run = solve("v.h5")
    assert run.resumed_from[0] >= 10 and not run.saved
    assert distance(read(run.volumes[0]), read(roomy.volumes[0])) < 1e-5


@pytest.mark.parametrize("is_tight", [(False, True), (True, False)], ids=["fills", "is freed"])
def test_what_a_resumed_job_calls_saved_is_in_two_files(
    one_copy, tmp_path, monkeypatch, gate, is_tight
):
    """Its own two copies may be what has filled the disk."""
    job, nodes = OPTIONS | {"iterations": 40, "save_every": 10}, tmp_path / "v.h5.work/nodes"
    for iteration, tight in zip((10, 20), is_tight, strict=True):

        def interrupt(_, receipts=f"*/state/*/*-{iteration}.receipt"):
            packs = {pack.name.split("-")[1] for pack in nodes.glob("*/state/*/*.pack")}
            packs -= {"0"} if receipts.endswith("-10.receipt") else set()
            if len([*nodes.glob(receipts)]) == 2 and (is_tight[1] or len(packs) == 1):
                raise KeyboardInterrupt

        leave_free(monkeypatch, tmp_path, OUTPUT + one_copy if tight else 1 << 40, gate.code)
        with gate.shut(iteration + 5), pytest.raises(KeyboardInterrupt):
            nearhit.reconstruct(
                tmp_path / "scan.h5", out=tmp_path / "v.h5", progress=interrupt, **job
            )
    assert {pack.stat().st_nlink for pack in nodes.glob("*/state/*/*.pack")} == {1}


def test_a_refusal_says_what_would_fit(one_copy, tmp_path, monkeypatch):
    leave_free(monkeypatch, tmp_path, OUTPUT + one_copy - 1)
    with pytest.raises(NearhitError) as refusal:
        nearhit.reconstruct(tmp_path / "scan.h5", out=tmp_path / "v.h5", **OPTIONS)
    assert re.search("Free 1 MiB.*--out on another.*--work-dir.*--nodes 1", str(refusal.value))
    alone = OPTIONS | {"nodes": 1, "iterations": 2}
    assert nearhit.reconstruct(tmp_path / "scan.h5", out=tmp_path / "v.h5", **alone).volumes


OTHER_DEVICES = """
import os, types
from nearhit.recon.queue import capacity
capacity.os = types.SimpleNamespace(**vars(os))
capacity.os.stat = lambda path: types.SimpleNamespace(st_dev=str(path).endswith("node0"))
"""


def test_a_leaders_own_tight_disk_does_not_make_the_others_share(one_copy, tmp_path, monkeypatch):
    free = OUTPUT + int(1.2 * (one_copy - 2 * KEPT_FREE)) + 3 * KEPT_FREE
    leave_free(monkeypatch, tmp_path, free, OTHER_DEVICES)
    job = OPTIONS | {"nodes": 3, "iterations": 4, "save_every": 2}
    assert nearhit.reconstruct(tmp_path / "scan.h5", out=tmp_path / "v.h5", **job).saved == [
        0,
        2,
        4,
    ]


FILLED_BY_THE_LAST_SAVE = """
import glob, sys, time
from msgspec.structs import replace
from nearhit.recon.worker import finishing, output_room
sys.addaudithook(lambda event, given: event == "nearhit.state" and given[0] == "commit.started"
    and given[1]["iteration"] == 4 and time.sleep(1))
measure, run = output_room.output_disk, finishing.Finishing.run
output_room.output_disk = lambda spec: replace(measure(spec), free=0)
def checked(self, *given):
    assert not glob.glob(self.team.members[0].data_dir + "/state/*/1-2-*.pack"), "no room"
    run(self, *given)
finishing.Finishing.run = checked
"""


def test_the_volume_waits_for_the_room_that_the_last_save_frees(one_copy, tmp_path, monkeypatch):
    leave_free(monkeypatch, tmp_path, 1 << 40, FILLED_BY_THE_LAST_SAVE)
    job = OPTIONS | {"iterations": 4, "save_every": 2}
    assert nearhit.reconstruct(tmp_path / "scan.h5", out=tmp_path / "v.h5", **job).saved[-1] == 4
