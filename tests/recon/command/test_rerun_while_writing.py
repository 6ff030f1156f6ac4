"""A command that asks for another type of voxel while the nodes already write the volume."""

import pytest

import nearhit
from nearhit.cluster.launch import local
from nearhit.scans.volumes.reading import open_volume
from tests.recon.jobs import TILT
from tests.recon.killed_commands import at_start

HELD_AT_THE_FIRST_BLOCK = """
import os, time
from nearhit.scans.volumes.writing import Writer

def write(self, block, write=Writer.write):
    open({folder!r} + "/held", "w").close()
    while not os.path.exists({folder!r} + "/released"):
        time.sleep(0.01)
    write(self, block)

Writer.write = write
"""


@pytest.mark.parametrize("out_on_nodes", [False, True])
def test_it_gets_the_volume_that_it_asks_for(scan, tmp_path, monkeypatch, out_on_nodes):
    def leave(_):
        if (tmp_path / "held").exists():
            raise KeyboardInterrupt

    at_start(tmp_path, monkeypatch, HELD_AT_THE_FIRST_BLOCK.format(folder=str(tmp_path)))
    with local.private(tmp_path / "cluster", 2) as cluster:
        options = {"lamino_angle": TILT, "slices": 16, "iterations": 4, "no_cache": True}
        options |= {"out": tmp_path / "v.h5", "cluster": cluster.spec, "out_on_nodes": out_on_nodes}
        with pytest.raises(KeyboardInterrupt):
            nearhit.reconstruct(scan, progress=leave, **options)
        report = nearhit.reconstruct(
            scan, progress=lambda _: (tmp_path / "released").touch(), dtype="uint16", **options
        )
        for path in report.volumes:
            with open_volume(path.rpartition(":")[2]) as volume:
                assert volume.coding.dtype == "uint16"
