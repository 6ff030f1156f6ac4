"""How much memory an offloaded solve has for its planes and bands changes none of its bits."""

from dataclasses import replace
from functools import cache

import numpy as np
import pytest

from benchmarks.reuse.trials import Case, Trial
from nearhit.backends.cpu.misses import Misses
from nearhit.backends.cpu.stream_room import StreamRoom
from nearhit.engine.budget import Exchanges
from tests.engine import team
from tests.recon.hooks import spent

pytestmark = pytest.mark.usefixtures("early_hits")


@cache
def trial():
    return Trial(Case("chip", 40, iterations=24))


def solve(nodes, way="offloaded", **budget):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(team, "spent", lambda *arguments: replace(spent(*arguments), **budget))
        patch.setattr("nearhit.backends.cpu.fista.MOST_KEPT", 100)
        return team.on_team(trial(), way, nodes).volumes


all_on_disk = cache(solve)


@pytest.mark.parametrize(
    ("nodes", "budget"),
    [
        (1, {"stack": 40_000, "stack_block": 0}),
        (2, {"stack": 1 << 30}),
        (2, {"stack": 20_000, "stack_block": 0, "exchanges": Exchanges(planes=60_000)}),
        (2, {"exchanges": Exchanges(planes=0)}),
        (1, {"arrays": 1 << 30, "rows_kept": 22, "joined_rows": 9}),
        (2, {"arrays": 1 << 30, "joined_rows": 9}),
    ],
)
def test_stacks_lanes_and_joined_bands(nodes, budget):
    np.testing.assert_array_equal(solve(nodes, **budget), all_on_disk(nodes))


def test_a_stream_with_little_room_is_held_back_or_stacked(monkeypatch):
    def noting(misses):
        send(misses)
        if misses._limits:
            kinds.add((misses._limits.fits, misses._limits.paced))
            assert sum(size for size, _ in misses._leaving) <= max(misses._limits.backlog, 0)

    expected, kinds, send = all_on_disk(2), set(), Misses.send_the_rest
    monkeypatch.setattr(Misses, "send_the_rest", noting)
    monkeypatch.setattr("nearhit.backends.cpu.misses._LEAST_MESSAGE", 0)
    for room in 50_000, 80_000, 120_000:
        np.testing.assert_array_equal(solve(2, "offloaded and streamed", streams=room), expected)
    assert kinds == {(True, False), (True, True), (False, True)}


def test_no_stream_that_fits_holds_more_than_the_room():
    rng, room, last, fitted = np.random.default_rng(0), StreamRoom(1000), 0, 0
    for arriving, answers, in_work in rng.integers(1, [700, 500, 100], (500, 3)).tolist():
        room.note_step(last)
        if (limits := room.limits(arriving, answers, in_work)).fits:
            fitted += 1
            results = min(in_work, answers) if limits.paced else answers
            assert arriving + limits.backlog + last <= 1000
            assert arriving + results + answers <= 1000
        last = answers
    assert fitted > 250
