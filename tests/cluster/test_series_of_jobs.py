"""Ranks that go on to their next job while rank 0 still clears the folder of the last."""

import os
import subprocess
import sys

from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local
from tests.cluster.rig import eventually
from tests.cluster.test_ranks import PROGRAM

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
