"""The engine on cards: one or several, with room for all, for some or for nothing."""

import gc
from contextlib import contextmanager
from functools import cache, partial
from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.reuse.one_node import one_node
from benchmarks.reuse.trials import Case, Trial
from nearhit.backends.cuda.placement import full_room, least_room
from nearhit.backends.errors import DeviceUnfit
from nearhit.cache.local.codes import Damaged
from nearhit.cache.turns.ungated import strict_turns
from nearhit.engine.backend import Step
from nearhit.engine.form import Form
from nearhit.engine.iteration import Engine
from nearhit.lamino.solver.momentum import momentum
from tests.cuda.rig import AMPLE, on_card, on_nodes, opened, to_host
from tests.recon.hooks import hit_early
from tests.recon.jobs import distance

trial_of = cache(Trial)
SMALL = Case("particles", 32, iterations=16)
USUAL = Case("chip", 64, iterations=40)
BRIEF = {"iterations": 3, "tv_weights": (1.0, 2.0)}


def solve(room=AMPLE, nodes=1, way="shared", each=None, case=SMALL, **changes):
    """The volumes `[weight, y, z, x]`, and the leader's tally and placement."""
    trial = trial_of(case)
    problem = replace(trial.problem(), **changes)
    form = Form.EXACT if problem.tolerance is None else Form.LEDGERS

    def node(team):
        with opened(on_card(room), problem.geometry, team, way, form) as backend:
            engine = Engine(problem, trial.survey, backend, team)
            backend.data_term[...] = trial.data_term[backend.local.rows]
            tally = engine.run(lambda iteration: each and each(engine))
            volumes = [volume.copy() for volume in backend.volumes]
            return volumes, tally, backend.node.placement

    volumes, tallies, placements = zip(*on_nodes(nodes, node), strict=True)
    return np.concatenate(volumes, 1), tallies[0], placements[0]


def room_for(share, nodes=1, solves=1, cached=True):
    """So far from the least room to that which holds everything."""
    planes = trial_of(SMALL).operator.planes
    g, least = planes.geometry, least_room(planes, solves)
    full = full_room(planes, g.n // nodes, -(-g.convolved_planes // nodes), solves, cached)
    return int(least + share * (full - least))


@contextmanager
def no_collector():
    """A full card does not set it off."""
    gc.disable()
    try:
        yield
    finally:
        gc.enable()


@cache
def exact_sweep():
    return solve(tolerance=None, **BRIEF)[0]


def test_the_exact_volume_is_the_cpus():
    trial = trial_of(USUAL)
    assert distance(trial.output(solve(case=USUAL, tolerance=None)[0][0]), trial.exact) < 2e-4


@pytest.mark.parametrize(
    ("nodes", "way", "share"),
    [
        (1, "shared", 0.7),
        (1, "offloaded", 0.4),
        (1, "shared", 0),
        (3, "shared", 2),
        (2, "stacked", 0.5),
        (3, "offloaded", 0.3),
    ],
)
def test_an_exact_sweep_has_the_same_bits_on_any_cards(nodes, way, share):
    room = room_for(share, nodes, 2, cached=False)
    volumes, _, placement = solve(room, nodes, way, tolerance=None, **BRIEF)
    assert placement.holds_all == (share > 1) and placement.in_place == (nodes == 1 and share > 0)
    np.testing.assert_array_equal(volumes, exact_sweep())


@pytest.mark.parametrize(("nodes", "way"), [(1, "shared"), (2, "stacked")])
def test_a_cached_solve_hits_as_on_the_cpu_and_stays_on_course(nodes, way, monkeypatch):
    hit_early(monkeypatch.setattr)
    trial = trial_of(USUAL)
    (volume,), tally, _ = solve(case=USUAL, nodes=nodes, way=way)
    assert trial.judge(trial.output(volume), 0, 0).on_course
    assert tally.hit_rate > 0.9 * trial.in_recon(streamed=True)[0].hits > 0.1


@pytest.mark.parametrize(("nodes", "way", "share"), [(1, "shared", 0.6), (2, "offloaded", 0.5)])
def test_entries_that_stay_on_the_host_change_no_bit(nodes, way, share):
    """With plans of its own, so that it has hits, leads and rounding under any rule."""
    trial = trial_of(SMALL)

    def node(room, way, team):
        with opened(on_card(room), trial.geometry, team, way) as backend:
            backend.allocate(1)
            backend.data_term[...] = trial.data_term[backend.local.rows]
            backend.prepare(cached=True)
            assert (backend.node.placement.shares["owed"] < 1) == (room < AMPLE)
            passes = backend.cached(0, Step(1 / backend.lipschitz, 1e-5, True))
            for done, plan in strict_turns(trial.geometry.convolved_planes, range(5), 5, momentum):
                passes.convolve(plan)
                team.allreduce(np.array(passes.step(done, 1.0, None)))
            return backend.volumes[0].copy()

    expected = np.concatenate(on_nodes(nodes, partial(node, AMPLE, "shared")))
    found = np.concatenate(on_nodes(nodes, partial(node, room_for(share, nodes), way)))
    assert expected.any() and np.array_equal(found, expected)


@pytest.mark.parametrize("cached", [False, True])
@pytest.mark.parametrize("share", [0, 0.15, 0.5, 1])
def test_a_solve_stays_within_its_room(stand_in, share, cached):
    room, before = room_for(share, 1, 2, cached), stand_in.get_default_memory_pool().used_bytes()
    with no_collector():
        options = BRIEF | ({} if cached else {"tolerance": None})
        solve(room, each=lambda engine: engine.iteration == 2 and engine.restart(), **options)
    assert 0 < stand_in.counts["most"] - before < 0.93 * room


def test_solves_that_are_given_up_free_their_arrays_at_once(stand_in):
    def restart(engine):
        if engine.iteration in (3, 6):
            held.append(stand_in.get_default_memory_pool().used_bytes())
            engine.restart()

    held = []
    with no_collector():
        solve(each=restart, iterations=4)
    assert held[1] == held[0]


def test_too_little_room_is_refused():
    with pytest.raises(DeviceUnfit, match=r"needs at least \d+ MiB of GPU memory .* --device cpu"):
        solve(room_for(0) - 1)


def test_no_large_array_crosses_the_bus_of_one_card(stand_in):
    moved = []
    counts = stand_in.counts
    solve(iterations=5, tolerance=None, each=lambda _: moved.append(counts["up"] + counts["down"]))
    g = trial_of(SMALL).geometry
    assert 0 < moved[3] - moved[2] < 2048 * g.nz + 1024 * g.convolved_planes


def test_the_cache_spares_the_bus_of_several_cards(stand_in):
    def forget_the_first(engine):
        if engine.iteration == 4:  # they are whole
            stand_in.counts.clear()

    def moved(iterations=80, **changes):
        solve(nodes=2, iterations=iterations, each=forget_the_first, **changes)
        return stand_in.counts["up"] + stand_in.counts["down"]

    assert moved() < 0.6 * moved(tolerance=None)
    # No code holds the peaks of so short a solve, so its planes travel whole, as on a CPU.
    assert moved(14, case=USUAL) == pytest.approx(moved(14, case=USUAL, tolerance=None), rel=0.1)


@pytest.mark.parametrize(
    ("share", "form"), [(1, Form.LEDGERS), (0.76, Form.LEDGERS), (0, Form.EXACT)]
)
def test_entries_must_fit_the_card_or_the_host(share, form):
    def node(team):
        card, geometry = on_card(room_for(share, 2)), trial_of(SMALL).geometry
        with opened(card, geometry, team, form=Form.LEDGERS) as own:
            own.allocate(1)
            return own.form, "solved exactly" in own.notice

    assert on_nodes(2, node) == [(form, form is Form.EXACT)] * 2


def test_a_card_widens_its_codes_beside_dense_beads_as_a_cpu_does():
    case = Case("beads", 64, slices=12, bright=30, contrast=0, dose=1e6, iterations=40)
    trial, of_card, of_cpu = trial_of(case), [], []

    def note(widths, engine):
        widths.append(max(engine.solves[0]._more.bits))

    solve(case=case, each=lambda engine: note(of_card, engine))
    with one_node(trial.problem(), trial.survey, trial.data_term, True, fast_links=True) as engine:
        engine.solves[0].passes.sends_early = False
        engine.run(lambda _: note(of_cpu, engine))
    assert np.sum(np.less(of_card, of_cpu)) <= 1 and min(of_card) <= 12


def flip_a_bit(rows):
    rows[-1, 4] ^= 1


def flip_two_signs(rows):
    rows[-1, [4, 8]] ^= 1 << 31


def swap_two_rows(rows):
    rows[[0, -1]] = rows[[-1, 0]]


@pytest.mark.parametrize(
    ("nodes", "entry", "what"),
    [
        (1, lambda route: route._results.take(0)[0], "a plane's result"),
        (2, lambda route: route._results.take(0)[0], "a plane's result"),
        (2, lambda route: route._held.take(0)[0], "ledger"),
        (2, lambda route: route._owed.take(0)[0], "had to answer"),
    ],
)
@pytest.mark.parametrize("harm", [flip_a_bit, flip_two_signs, swap_two_rows])
def test_no_step_that_builds_on_a_damaged_entry_returns(nodes, entry, what, harm):
    def damage(engine):
        if engine.iteration == 5 and engine.team.rank == 0:
            card, array = engine.backend.node.card, entry(engine.solves[0].passes.route)
            content = to_host(card, array)
            harm(content.reshape(-1).view(np.uint32).reshape(-1, 2 * engine.backend.geometry.n))
            card.upload(array, content)

    with pytest.raises(Damaged, match=what):
        solve(nodes=nodes, each=damage, iterations=80)


def test_a_short_solve_owes_nothing_that_swapped_rows_could_damage():
    def look(engine):
        if engine.iteration == 5:
            owed = engine.solves[0].passes.route._owed.take(0)[0]
            seen.append(to_host(engine.backend.node.card, owed).any())

    seen = []
    solve(nodes=2, each=look)
    assert seen == [False, False]


def test_a_step_that_must_be_measured_is_the_cpus():
    """On two cards that hold a part each. The solve then starts again from zero."""
    trial = trial_of(Case("particles", 32, arc=15, iterations=4))

    def node(team):
        with opened(on_card(room_for(0.2)), trial.geometry, team) as backend:
            engine = Engine(trial.problem(None), trial.survey, backend, team)
            backend.data_term[...] = trial.data_term[backend.local.rows]
            return engine.run().shortening, backend.volumes[0].copy()

    shortenings, rows = zip(*on_nodes(2, node), strict=True)
    assert trial.shortening and set(shortenings) == {trial.shortening}
    assert distance(trial.output(np.concatenate(rows)), trial.exact) < 1e-4


def test_a_preview_sees_the_rows_wherever_they_are():
    def compare(engine):
        backend, heights = engine.backend, np.array([3, 5])
        seen = list(backend.peek([5, 26], heights))
        assert np.any(seen) and 0 < backend.node.placement.shares["state"] < 0.8
        assert np.array_equal(seen, backend.volumes[0][[5, 26]][:, heights])

    solve(room_for(0.4, cached=False), each=compare, tolerance=None, iterations=2)


def test_a_preview_waits_for_the_cards_queue_once_a_band(stand_in):
    """Each wait lasts up to an iteration."""

    def look(engine):
        backend, wait = engine.backend, stand_in.Stream.wait_event
        with patch.object(stand_in.Stream, "wait_event", autospec=True, side_effect=wait) as waits:
            rows = list(backend.peek(list(range(32)), np.array([3])))
        assert waits.call_count == len(backend.node.cuts) < len(rows)

    solve(each=look, iterations=1)
