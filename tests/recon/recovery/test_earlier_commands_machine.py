"""A node's own disk has an earlier command's folder, at the path of the present command's."""

import pytest

import nearhit
from tests.recon.jobs import TILT, distance, read
from tests.recon.killed_commands import at_start

OWN_DISK = """
import os, pathlib
from nearhit.jobs.worker.commands import Commands
from nearhit.recon.job import relay
from nearhit.scans.volumes import staging

stage, is_prepared, try_asking = staging._stage, staging.is_prepared, Commands.try_asking

def is_apart():
    return os.environ.get("NEARHIT_NODE") == {node!r}

def prepared(spec, run):
    if is_apart():
        staging.prepare(spec, run)
    return is_prepared(spec, run)

def unheard_once(self, request, *more, note=pathlib.Path({disk!r}, "unheard")):
    if {is_away} and type(request).__name__ == "CheckDraft" and not note.exists():
        return note.touch()
    return try_asking(self, request, *more)

staging._stage = lambda spec: pathlib.Path({disk!r}, "stage") if is_apart() else stage(spec)
staging.is_prepared, Commands.try_asking = prepared, unheard_once
relay._PROMPT_SECONDS = 60.0  # however busy this machine is
"""
OPTIONS = {"lamino_angle": TILT, "slices": 16, "iterations": 4, "no_cache": True, "nodes": 2}


@pytest.mark.parametrize(("node", "is_away"), [("node0", False), ("node1", False), ("node0", True)])
def test_the_volume_goes_to_the_present_command(scan, tmp_path, monkeypatch, node, is_away):
    """A command that `is_away` doesn't answer until the leader has begun the volume."""
    nearhit.reconstruct(scan, out=tmp_path / "wanted.h5", **OPTIONS)
    (disk := tmp_path / "disk").mkdir()
    at_start(tmp_path, monkeypatch, OWN_DISK.format(node=node, disk=str(disk), is_away=is_away))
    nearhit.reconstruct(scan, out=tmp_path / "v.h5", **OPTIONS)
    assert distance(read(tmp_path / "v.h5"), read(tmp_path / "wanted.h5")) < 1e-5
    assert (disk / "stage").exists() and not list(disk.rglob("volume"))
