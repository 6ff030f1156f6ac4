"""On disks of just the planned size, a job goes on saving as its nodes come and go."""

import dataclasses
from contextlib import suppress

import numpy as np
import pytest
from msgspec.structs import replace

from nearhit.lamino.geometry import make_geometry
from nearhit.recon.job import memory
from nearhit.state import packs
from nearhit.state.errors import SaveDelayed
from nearhit.state.saves.leaving import jobs_that_need
from tests.state import small_disks

ROWS, DATA_ROW, STATE_ROW = 120, 32 << 10, 112 << 10


class Job:
    """What `Saving` does, one step at a time."""

    def __init__(self, rig):
        self.rig, self.iteration, self.manifest, self.lasting = rig, 0, None, None

    def new_team(self, size=None):
        savers = self.rig.new_epoch()
        self.savers = [s for s in savers if not self.rig.nodes[s._me.node].draining][:size]
        self.savers[0].team = self.savers[0].team[: len(self.savers)]
        if self.manifest:
            self.savers[0].repair(self.manifest)

    def secure(self, name, size):
        tiles, row = [], np.zeros(size, np.uint8)
        for saver, rows in zip(
            self.savers, np.array_split(range(ROWS), len(self.savers)), strict=True
        ):
            with suppress(SaveDelayed):
                staged = saver.stage_all(self.iteration, {f"{name}-{y}": row for y in rows}, None)
                tiles += saver.secure_all(staged)
        if len(tiles) < ROWS:
            raise SaveDelayed("no room")
        return tiles

    def saves(self):
        """At the second try, if not at the first."""
        for _ in range(2):
            self.iteration += 1
            try:
                lasting = self.lasting or self.secure("data", DATA_ROW)
                tiles = lasting + self.secure("x", STATE_ROW)
                self.manifest = self.savers[0].commit(self.iteration, tiles, b"")
                self.lasting = lasting
                return True
            except SaveDelayed:
                self.savers[0].clear_away(self.iteration + 1, self.manifest)
        return False


@pytest.fixture(params=[3, 4, 5, 8])
def job(request, make_rig, monkeypatch):
    rig = make_rig("abcdefgh"[: (nodes := request.param)])
    for module in packs, memory:  # at this size it would hide any shortfall
        monkeypatch.setattr(module, "KEPT_FREE", 1 << 19)
    needs = memory.MemoryNeeds.of(make_geometry(np.arange(9.0), 20, 64, 64, slices=8), nodes, 1)
    rows = ROWS // nodes  # which are whole pages
    needs = dataclasses.replace(needs, rows=0, volume=rows * DATA_ROW, solver=rows * STATE_ROW)
    job = Job(rig)
    job.room, job.needs = needs.saves_disk, needs
    small_disks.limit(monkeypatch.setattr, rig.folder.parent / "disks", lambda _: job.room)
    job.new_team()
    assert job.saves()
    return job


def test_it_saves_while_a_node_is_away_and_after_its_return(job):
    for name in "n1", "n0":
        job.rig.stop(name), job.new_team()
        assert job.saves()
        job.rig.start(name), job.savers[0].restore(job.manifest)
        assert job.saves()
        job.new_team()


@pytest.mark.parametrize("plan", ["today's", "without room for a lost node"])
def test_it_saves_once_a_node_has_brought_third_copies_back(job, plan):
    if plan != "today's":  # as earlier releases made it, and a twentieth
        job.room = int(1.05 * 2 * job.needs.one_copy_disk)
    job.rig.stop("n1"), job.new_team()
    job.rig.start("n1"), job.new_team()
    assert job.saves()


def test_its_nodes_can_be_drained_in_turn(job):
    rig = job.rig
    for name in "n2", "n0", "n1":
        rig.drain(name), job.savers[0].restore(job.manifest)
        for saver in job.savers:
            saver.avoid([name])
        assert job.saves()
        job.new_team()
        assert not jobs_that_need(rig, rig.nodes[name])
        rig.stop(name)
        rig.nodes[name] = replace(rig.nodes[name], draining=False)
        rig.start(name), job.new_team()


@pytest.mark.parametrize("size", [1, 2])
def test_a_smaller_team_saves_on_the_same_disks(job, size):
    job.new_team(size)
    assert job.saves() and job.saves()
