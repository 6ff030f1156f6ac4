"""The iteration on each of its routes, with threads as the nodes."""

import gc
import time
import weakref
from collections import Counter
from functools import cache

import numpy as np
import pytest

from benchmarks.reuse.trials import Case, Trial
from nearhit.backends.cpu.misses import CodedMisses, Misses
from nearhit.backends.cpu.offloaded import Offloaded
from nearhit.backends.cpu.trends import ANSWERS, INPUTS
from nearhit.cache.local.codes import PIECE, WHOLE, Damaged, Table, kept_bytes, pass_rows
from nearhit.cache.policy.rounding import Bits
from nearhit.cache.turns import gate
from nearhit.cache.turns.planner import Planner
from nearhit.engine import reuse
from nearhit.engine.backend import Rounding
from nearhit.lamino.operators.planes import Planes, from_pieces
from nearhit.lamino.operators.ztransform import ZTransform
from nearhit.team.mesh import MeshBroken
from nearhit.team.trip import Trip
from tests.engine.repacked import solves_operator
from tests.engine.team import WAYS, on_team
from tests.recon.jobs import distance

USUAL = Case("particles", 64, iterations=30)
trial_of = cache(Trial)

every_way = pytest.mark.parametrize("way", WAYS)
between_machines = pytest.mark.parametrize("way", ["streamed", "offloaded and streamed"])


pytestmark = pytest.mark.usefixtures("one_blas_thread", "early_hits")


def exact(trial, weight=1.0):
    return trial.solve_all([weight])[0][0]


def values_of(table, kept, origin=(0, 0)):
    """What some rows of a table hold. Neither is changed."""
    update = Table(len(table.versions), table.width, table.bits, table.versions.copy()).update()
    values = np.zeros((*kept.shape[:2], table.width), np.float32)
    pass_rows(values, update.adder(kept.copy(), origin), write=True)
    update.check("a table")
    return values


@every_way
def test_an_exact_sweep_gives_the_bits_of_one_process(way):
    trial = trial_of(Case("chip", 50, iterations=8))
    found = on_team(trial, way, tolerance=None, tv_weights=(1.0, 0.0)).volumes
    np.testing.assert_array_equal(found, [exact(trial), exact(trial, 0.0)])


@every_way
@pytest.mark.parametrize("weights", [(1.0, 3.0), (1.0, 0.0)], ids=["damped", "undamped"])
def test_a_cached_sweep_keeps_each_weight_on_its_course(way, weights, monkeypatch):
    monkeypatch.setattr(gate, "_SHARE_OF_DETAIL", 10.0)  # so that ringing still ends the turns
    trial = trial_of(Case("particles", 64))
    volumes, tally = on_team(trial, way, tv_weights=weights)
    hits = "".join(tally.hits)
    assert "1" not in hits if "offloaded" in way else hits.count("1") > 0.13 * len(hits)
    assert tally.lookups + tally.bypassed == 2 * len("".join(tally.hits))
    for volume, weight in zip(volumes, weights, strict=True):
        assert distance(volume, exact(trial, weight)) < 0.005


@pytest.mark.parametrize("way", ["shared", "streamed", "offloaded"])
@pytest.mark.parametrize(
    ("case", "nodes"),
    [
        (Case("chip", 16, slices=4, iterations=14), 8),  # two rows each, and more nodes than planes
        (Case("tissue", 34, slices=1, iterations=14), 3),
        (Case("tissue", 34, slices=1, tilt=0, iterations=14), 3),
        (Case("tissue", 130, slices=3, angles=40, iterations=4), 2),
        *((Case("chip", 24, iterations=count), 2) for count in (1, 2, 3)),
    ],
    ids=str,
)
def test_odd_sizes(case, nodes, way):
    trial = trial_of(case)
    np.testing.assert_array_equal(
        on_team(trial, way, nodes, tolerance=None).volumes[0], exact(trial)
    )
    volumes, tally = on_team(trial, way, nodes)
    assert distance(volumes[0], exact(trial)) < 0.01
    assert len(tally.hits) == case.iterations
    assert tally.near_misses == (way != "shared") * (tally.lookups - tally.hits_local)


@every_way
def test_a_step_that_is_too_long_is_shortened_as_in_the_exact_solve(way, monkeypatch):
    trial = Trial(Case("chip", 24, iterations=15, nonnegative=False))
    trial.operator.planes.lipschitz *= 0.5
    monkeypatch.setattr(Planes, "lipschitz", trial.operator.planes.lipschitz)
    whole, cached = on_team(trial, way, tolerance=None), on_team(trial, way)
    assert cached.tally.shortening == whole.tally.shortening < 0.8
    assert len(cached.tally.hits) == 15 + cached.tally.discarded > 15
    assert distance(cached.volumes, whole.volumes) < 0.01


def entries_of(passes):
    """This node's rows of the planes that the results are for."""
    held = passes.entries.held_rows
    pieces = held.reshape(*held.shape[:2], -1, kept_bytes(PIECE, WHOLE))[..., : 4 * PIECE]
    return pieces.copy().view(np.float32).reshape(*held.shape[:2], -1)


@pytest.mark.parametrize("way", ["shared", "streamed"])
@pytest.mark.parametrize("wrongly", [False, True], ids=["", "planned wrongly"])
def test_by_the_true_planes_no_hit_is_outside_the_tolerance(way, wrongly, monkeypatch):
    """So fine a tolerance is the tightest gate."""
    trial, tolerance, decide = trial_of(USUAL), 0.004, Planner._decide
    g = trial.geometry
    inputs = np.zeros((31, g.n, g.nz, g.n), np.float32)
    entries = np.zeros((31, g.convolved_planes, g.n, 2 * g.n), np.float32)

    def boldly(planner, inputs):
        is_early = inputs is not planner._inputs
        return decide(planner, inputs._replace(radius=inputs.radius * (10 if is_early else 1)))

    def note(engine, iteration):
        inputs[iteration, engine.backend.local.rows] = engine.backend.states[0].ahead
        if engine.solves:  # a plane that is about to hit is not being sent, and so is at rest
            entries[iteration, :, engine.backend.local.rows] = entries_of(engine.solves[0].passes)

    monkeypatch.setattr(Planner, "_decide", boldly if wrongly else decide)
    volumes, tally = on_team(trial, way, each=note, tolerance=tolerance)
    worst = 0
    for volume, held, hits in zip(inputs[1:], entries[1:], tally.hits[1:], strict=False):
        planes = np.einsum("pcz,yzx->pycx", ZTransform(g, convolved=True).matrix, volume)
        gaps = (planes - [from_pieces(plane) for plane in held]).reshape(g.convolved_planes, -1)
        hit, usual = (
            np.array(list(hits)) == "1",
            np.linalg.norm(planes) / np.sqrt(g.convolved_planes),
        )
        worst = max(worst, np.linalg.norm(gaps[hit], axis=1).max(initial=0) / usual)
    assert 0.3 * tolerance < worst <= tolerance
    assert distance(volumes[0], exact(trial)) < 0.005


def slow_node(monkeypatch):
    answer = CodedMisses._answer

    def slowly(misses, *arguments, **keywords):
        time.sleep(0.01 * (misses._local.team.rank == 1))
        return answer(misses, *arguments, **keywords)

    monkeypatch.setattr(CodedMisses, "_answer", slowly)


@pytest.mark.parametrize("way", ["offloaded", "offloaded and streamed"])
def test_a_slow_nodes_answers_keep_an_offloaded_gradient_true(way, monkeypatch):
    """A finely rounded one is that of the last `ahead`."""
    trial = trial_of(USUAL)
    ahead, total = np.zeros((2, *trial.data_term.shape), np.float32)
    monkeypatch.setattr(
        "nearhit.engine.offloaded.Rounding", lambda *_, **__: Rounding(Bits(16, 16))
    )
    slow_node(monkeypatch)

    def each(engine, iteration):
        if iteration == 29:
            ahead[engine.backend.local.rows] = engine.backend.arrays()["ahead0"]
        if iteration == 30:
            total[engine.backend.local.rows] = engine.solves[0].passes.gradient

    on_team(trial, way, each=each)
    gradient = solves_operator(trial.geometry).normal(ahead)
    assert abs(total + trial.data_term - gradient).max() < 1e-5 * abs(gradient).max()


def test_a_slow_nodes_answers_are_added_to_every_band_once(monkeypatch):
    """A finely rounded total is the gradient at the held inputs."""
    trial, g = trial_of(USUAL), trial_of(USUAL).geometry
    total = np.zeros_like(trial.data_term)
    held = np.zeros((g.convolved_planes, g.n, 2 * g.n), np.float32)
    monkeypatch.setattr("nearhit.cache.policy.rounding.fewest_bits", lambda *_: Bits(16, 16))
    plain = property(lambda _: None, lambda *_: None)
    monkeypatch.setattr(CodedMisses, "_units", plain, raising=False)
    slow_node(monkeypatch)

    def each(engine, iteration):
        local = engine.backend.local
        if iteration == 30:
            entries = engine.solves[0].passes.entries
            total[local.rows] = values_of(entries.gradient, entries.gradient_rows)
            held[:, local.rows] = entries_of(engine.solves[0].passes)

    tally = on_team(trial, "streamed", each=each).tally
    assert tally.hit_rate > 0.1
    planes, gradient = np.array([from_pieces(plane) for plane in held]), np.empty_like(total)
    operator = solves_operator(g)
    for kernel, plane in zip(operator.kernels, planes, strict=True):
        operator.planes.apply(kernel, plane)
    operator.z.adjoint(planes, gradient)
    assert abs(total + trial.data_term - gradient).max() < 1e-5 * abs(gradient).max()


def test_an_offloaded_solve_sends_as_little_and_waits_for_all_no_more_often(monkeypatch):
    """As one in memory that has neither hits nor trends."""
    monkeypatch.setattr("nearhit.backends.cpu.entries.Trends", lambda *_: None)
    monkeypatch.setattr(gate, "FIRST_LEAD", 100)

    def figures(way):
        """From iteration 10 to 29, on the middle node."""
        calls, halos, sent = Counter(), set(), []

        def counting(name, call):
            def counted(*arguments):
                if 10 <= len(sent) < 30:
                    calls[name] += name != "post"
                    halos.update([arguments[2].dtype] if "halo" in str(arguments[1:2]) else [])
                return call(*arguments)

            return counted

        def each(engine, iteration):
            if (mesh := engine.team).rank == 1:
                sent.append(mesh.bytes_sent)
                for name in (
                    () if iteration else ("allreduce", "barrier", "share", "gather", "post")
                ):
                    setattr(mesh, name, counting(name, getattr(mesh, name)))

        tally = on_team(trial_of(USUAL), way, each=each).tally
        assert tally.near_misses == tally.lookups - tally.hits_local
        assert +calls == {"allreduce": 2 * 20}  # the sums, and whether an entry is damaged
        assert halos == {np.dtype(np.uint8)}
        return sent[29] - sent[9]

    in_memory = figures("streamed")
    assert max(figures("offloaded"), figures("offloaded and streamed")) < 1.1 * in_memory


@pytest.mark.parametrize(
    ("way", "where", "bits"),
    [
        *((way, 7, 1) for way in ("shared", "streamed")),
        ("shared", slice(None), 0x7F),  # enough to show in the volume, were it built on
    ],
)
@pytest.mark.parametrize("what", ["total", "input", "owner"])
def test_a_damaged_entry_is_computed_again(where, bits, what, way, caplog):
    if (what, way) == ("owner", "shared"):
        what = "debt"  # whole answers leave nothing owed

    def damage(engine, iteration):
        if (iteration, engine.team.rank) != (15, 1):
            return
        solve = engine.solves[0].passes
        solve.drain()
        if what == "total":
            solve.entries.gradient_rows[5, 2, where] ^= bits
        rows = {"input": solve.entries.held_rows, "debt": solve.entries.dues_rows}
        if what in rows:
            rows[what][:, 0, where] ^= bits
        for owed in solve.entries.owed.values() if what == "owner" else ():
            owed[5, where] ^= bits

    trial = trial_of(USUAL)
    volumes, tally = on_team(trial, way, each=damage)
    assert distance(volumes[0], exact(trial)) < 0.005
    assert caplog.text.count("did not match its checksum") == 3  # once on each node
    assert len(tally.hits) == USUAL.iterations and "1" in "".join(tally.hits[-5:])
    assert tally.near_misses <= tally.lookups - tally.hits_local


@pytest.mark.parametrize("what", ["remainders", "owed"])
def test_damage_to_what_an_offloaded_solve_carries_is_followed_by_a_refresh(what):
    def damage(engine, iteration):
        if (iteration, engine.team.rank) == (15, 1):
            passes = engine.solves[0].passes
            for array in passes.remainders if what == "remainders" else passes.owed.values():
                array[..., 7] ^= 0x7F

    trial = trial_of(USUAL)
    volumes, tally = on_team(trial, "partly offloaded", each=damage)
    assert distance(volumes[0], exact(trial)) < 0.005
    assert tally.bypassed == 2 * trial.geometry.convolved_planes  # with the step from zero


@pytest.mark.parametrize("way", ["partly offloaded", "partly offloaded and streamed"])
@pytest.mark.parametrize(("row", "where", "bits"), [(6, 7, 1), (0, slice(None), 0x400000)])
def test_an_offloaded_gradient_that_is_damaged_in_memory_is_computed_again(
    way, row, where, bits, caplog
):
    """Row 6 is the last in memory, and its band lies partly on the disk."""

    def damage(engine, iteration):
        if iteration in (14, 15, 19) and engine.team.rank == 1:
            engine.solves[0].passes.gradient[row, 2].view(np.uint32)[where] ^= bits

    trial = trial_of(USUAL)
    volumes, tally = on_team(trial, way, each=damage)
    assert caplog.text.count("did not match its checksum") == 3 * 3
    assert tally.bypassed == 4 * trial.geometry.convolved_planes  # with the step from zero
    assert distance(volumes[0], exact(trial)) < 1e-4


def test_an_offloaded_gradient_that_is_damaged_after_the_check_is_not_built_on(monkeypatch):
    def late(passes):
        passes.gradient[5, 2].view(np.uint32)[7] ^= 1
        return True

    monkeypatch.setattr(Offloaded, "is_sound", late)
    with pytest.raises((Damaged, MeshBroken), match=r"total.* did not match its checksum"):
        on_team(trial_of(USUAL), "partly offloaded", iterations=8)


@pytest.mark.parametrize("end", ["held", "owned"])
@pytest.mark.parametrize("direction", [INPUTS, ANSWERS])
def test_a_damaged_trend_is_mended_by_a_sender_and_stops_a_receiver(end, direction):
    def damage(engine, iteration):
        if (iteration, engine.team.rank) == (15, 1):
            (solve := engine.solves[0].passes).drain()
            planes = getattr(solve.entries.trends, end)[direction]
            for plane in planes if end == "held" else planes.values():
                plane[3, :PIECE] ^= 0x7F

    trial = trial_of(USUAL)
    if (end == "held") != (direction == INPUTS):
        with pytest.raises((Damaged, MeshBroken), match=r"trend.* did not match its checksum"):
            on_team(trial, "streamed", each=damage)
    else:
        found, sound = (on_team(trial, "streamed", each=each).volumes[0] for each in (damage, None))
        assert distance(found, exact(trial)) < 1.2 * distance(sound, exact(trial))


def test_damage_between_the_check_and_the_step_is_not_built_on_either(monkeypatch):
    def late(solve):
        solve.passes.entries.gradient_rows[5, 2, 7] ^= len(solve.planner.hits) == 6
        return False

    monkeypatch.setattr(reuse.CachedSolve, "_is_damaged", late)
    with pytest.raises((Damaged, MeshBroken), match=r"total.* did not match its checksum"):
        on_team(trial_of(USUAL), "shared", iterations=8)


@every_way
@pytest.mark.parametrize("tolerance", [None, 0.1], ids=["exact", "cached"])
def test_an_iterations_planes_are_freed_without_the_cycle_collector(way, tolerance, monkeypatch):
    """It runs when many objects have been made, however large they are."""
    alive, most, nodes = weakref.WeakSet(), [], 3
    for kind in (Misses, Trip):

        def noting(self, *arguments, make=kind.__init__):
            make(self, *arguments)
            alive.add(self)

        monkeypatch.setattr(kind, "__init__", noting)
    gc.disable()
    try:
        on_team(
            trial_of(USUAL), way, nodes, lambda *_: most.append(len(alive)), tolerance=tolerance
        )
    finally:
        gc.enable()
    assert max(most) <= 8 * nodes


@between_machines
def test_streamed_planes_take_the_place_of_the_first_iterations_stack(way, monkeypatch):
    """The memory plan has room for only one of them."""
    kept, stream = [], Misses.stream

    def noting(self, *spare):
        kept.append(self._node.stacks._memory)
        stream(self, *spare)

    monkeypatch.setattr(Misses, "stream", noting)
    on_team(trial_of(USUAL), way)
    assert kept and not any(kept)


def test_a_streamed_solve_keeps_its_rows_and_answers_in_one_buffer(monkeypatch):
    """The first input is streamed too, so that no iteration needs fresh pages for them."""
    buffers, stream = {}, Misses.stream

    def noting(self, *spare):
        stream(self, *spare)
        buffers.setdefault(self._local.team.rank, []).append(self.memory)
        assert np.shares_memory(self.memory, self.answers.spread.local)

    monkeypatch.setattr(Misses, "stream", noting)
    tally = on_team(trial_of(USUAL), "streamed").tally
    for used in buffers.values():
        assert len(used) == len(tally.change) - 1 and all(each is used[0] for each in used)
