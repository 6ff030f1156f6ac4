"""Steps whose writes are postponed, and which later passes replay."""

from dataclasses import replace
from functools import cache
from weakref import WeakKeyDictionary

import numpy as np
import pytest

from benchmarks.reuse.trials import Case, Trial
from nearhit.backends.cpu.fista import Fista
from nearhit.recon.job.memory import MemoryNeeds
from nearhit.state.offload.pager import Pager
from nearhit.state.offload.rows import RowPipeline
from tests.engine import team
from tests.recon.hooks import spent

ITERATIONS = 17
pytestmark = pytest.mark.usefixtures("early_hits")


@cache
def trial():
    return Trial(Case("chip", 40, iterations=ITERATIONS))


def solve(monkeypatch, nodes, way="offloaded", saves=(), **budget):
    """The volume, and what each node would have saved after each iteration in `saves`."""
    saved = {}

    def each(engine, iteration):
        if iteration in saves:
            arrays = engine.backend.arrays().values()
            saved[engine.team.rank, iteration] = b"".join(array.tobytes() for array in arrays)

    def changed(*arguments):
        return replace(spent(*arguments), **budget)

    monkeypatch.setattr(team, "spent", changed)
    monkeypatch.setattr("nearhit.backends.cpu.fista.MOST_KEPT", 100)
    return team.on_team(trial(), way, nodes, each).volumes, saved


@pytest.mark.parametrize(
    ("nodes", "way", "rows_kept"),
    [
        (1, "offloaded", 0),
        (3, "offloaded", 4),
        (3, "offloaded", 0),
        (2, "offloaded and streamed", 5),
    ],
)
def test_replays_change_no_bit_of_a_volume_or_a_save(nodes, way, rows_kept, monkeypatch):
    behind, catch_up = [], Fista.catch_up
    monkeypatch.setattr(
        Fista, "catch_up", lambda f: (behind.append(len(f._postponed)), catch_up(f))
    )
    memory = {"arrays": 1 << 30, "rows_kept": rows_kept}
    arguments = monkeypatch, nodes, way, (6, 7, 10)
    expected, saves = solve(*arguments, postponed=0, **memory)
    assert set(behind) == {0}
    volumes, replayed_saves = solve(*arguments, postponed=2, **memory)
    assert {1, 2} <= set(behind)
    np.testing.assert_array_equal(volumes, expected)
    assert replayed_saves == saves and len(saves) == 3 * nodes


def test_they_save_most_writes_of_the_state(monkeypatch):
    def writes(postponed):
        trial()  # whose own exact solve must not count
        written.clear()
        solve(monkeypatch, 1, postponed=postponed)
        return sum(written)

    def noting(pipeline, step, changed):
        written.append(changed[0] and len(changed) > 1)  # the remainders go by themselves
        give(pipeline, step, changed)

    written, give = [], RowPipeline.give
    monkeypatch.setattr(RowPipeline, "give", noting)
    assert writes(2) < 0.5 * writes(0)


@pytest.mark.parametrize("band_rows", [1, 5])
def test_the_plan_has_disk_for_the_stacks_that_every_solve_keeps(band_rows, monkeypatch):
    def noting(pager, name, size):
        files[file := open_file(pager, name, size)] = size
        peaks.append(sum(files.values()))
        return file

    def thin(budget, way):
        budget = replace(spent(budget, way), band_rows=band_rows, stack_block=0)
        planned.append(MemoryNeeds.of(trial().geometry, 1, 1, solves=3).scratch_disk(budget))
        return budget

    files, peaks, planned, open_file = WeakKeyDictionary(), [], [], Pager._open
    monkeypatch.setattr(Pager, "_open", noting)
    monkeypatch.setattr(team, "spent", thin)
    team.on_team(trial(), "offloaded", 1, tv_weights=(0.5, 1, 2))
    assert planned[0] / 3 < max(peaks) <= planned[0]
