"""Several jobs of a launcher in one work folder: one after the other, or at once by mistake."""

import os
import subprocess
import sys

import pytest

from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local, ranks, roll_call
from nearhit.errors import NearhitError
from tests.cluster.rank_program import PROGRAM
from tests.cluster.rig import eventually

NOTES_ITS_FIRST_LOOK = """
import sys
from pathlib import Path
from nearhit.cluster.registry.folder import FolderRegistry

def peek(self, key, peek=FolderRegistry.peek):
    Path(sys.argv[1]).with_name("looked").touch()
    return peek(self, key)

FolderRegistry.peek = peek
"""


def test_a_rank_that_is_early_joins_the_new_cluster(tmp_path, start):
    def rank(number):
        line = [sys.executable, "-c", NOTES_ITS_FIRST_LOOK + PROGRAM, str(work), "done"]
        place = {"SLURM_PROCID": str(number), "SLURM_STEP_NUM_TASKS": "2"}
        return start(line, env=os.environ | place, stdout=subprocess.DEVNULL)

    Cluster.open(work := tmp_path / "work", create=True)
    early = rank(1)
    eventually((tmp_path / "looked").exists)
    local.remove(work)
    assert not work.exists()
    assert [process.wait(60) for process in (rank(0), early)] == [0, 0]


def test_a_rank_does_not_answer_the_call_of_another_launch(tmp_path, start, monkeypatch):
    place = {"SLURM_PROCID": "0", "SLURM_STEP_NUM_TASKS": "2"}
    start([sys.executable, "-c", PROGRAM, str(tmp_path), "done"], env=os.environ | place)
    registry = Cluster.open(tmp_path, create=True).registry
    eventually(lambda: registry.peek("ranks/call"))
    names = []
    for step in "12":
        for name, value in (place | {"NEARHIT_RANKS": "all", "SLURM_STEP_ID": step}).items():
            monkeypatch.setenv(name, value)
        with roll_call.group_for("the same command", tmp_path, together=True) as group:
            names.append(group.name)
    assert names[0] != names[1]
    stranger = ranks.cluster_of_ranks(tmp_path, ranks.Ranks(1, 2), group=names[1], timeout=0.3)
    with pytest.raises(NearhitError, match="for rank 0"), stranger:
        pass
    assert not registry.peek("ranks/answer/1")
