"""The loss budget and the probe schedule, on clocks that only the tests move."""

import threading
import time
from collections import Counter
from itertools import count

import numpy as np
import pytest

import nearhit
from nearhit import libc
from nearhit.cache.context import Context
from nearhit.cache.keys.key import Sketch
from nearhit.cache.policy.counts import Counts
from nearhit.cache.solve.admission import Admission
from tests.cache.solvers import COARSE
from tests.cache.storage_rig import eventually


class Roomy:
    """A store that has room for the records of any number of locations."""

    room_for_records = 1 << 40

    def charge(self, size):
        pass


class Client:
    """Its computations take a second. A location can hit after `warming` calls in a row."""

    def __init__(self, rounds, told, warming=2):
        context = Context(Roomy(), b"", 0.1, None, None, range(rounds) if told else None, True)
        self.admission = Admission(context, Counts(), threading.Lock(), [].append, [].append)
        self.warming = warming

    def call(self, location, miss, hit=None, hopeless=False):
        """The call's seconds. `hit` is what one costs, if the input allows it."""
        if not (place := self.admission.admit((location,), False)):
            self.admission.bypassed_seconds += 1
            return 1.0
        hits = hit is not None and place.streak >= self.warming
        place.streak += 1
        self.admission.counts.lookups += 1
        self.admission.record(place, 1.0, hit if hits else miss, float(hits), hopeless)
        return hit if hits else 1 + miss


def run(locations, overhead, hit_chance, rounds=400, told=False, warming=2):
    """Time with the cache over time without."""
    rng, client, total = np.random.default_rng(0), Client(rounds, told, warming), 0.0
    for i in range(rounds):
        for p in range(locations):
            total += client.call(p, overhead, overhead if rng.random() < hit_chance(i) else None)
        client.admission.next_iteration()
    return total / (rounds * locations)


@pytest.mark.parametrize("locations", [1, 8, 200])
@pytest.mark.parametrize("overhead", [0.01, 0.2, 0.6, 2.0])
@pytest.mark.parametrize("share_of_break_even", [0, 0.5, 0.9])
def test_reuse_that_does_not_pay_costs_at_most_three_percent(
    locations, overhead, share_of_break_even
):
    assert run(locations, overhead, lambda i: overhead * share_of_break_even) <= 1.03


def test_the_reason_stands_through_trials_until_one_hits():
    client, reasons = Client(200, told=False), []
    for _ in range(200):
        client.call(0, 0.02)
        client.admission.next_iteration()
        reasons.append(bool(client.admission.report()["stepped_aside"]))
    assert reasons == sorted(reasons) and reasons[-1]
    for _ in range(100):
        client.admission.counts.hits_local += client.call(0, 0.02, 0.02) < 1
        client.admission.next_iteration()
    assert not client.admission.report()["stepped_aside"]


@pytest.mark.parametrize("locations", [1, 8, 200])
def test_reuse_is_found_when_it_starts_to_pay_and_dropped_when_it_stops(locations):
    assert run(locations, 0.1, lambda i: 0.8 * (i >= 100)) < 0.6
    assert run(locations, 0.2, lambda i: 0.8 * (i < 100)) < 0.92


@pytest.mark.parametrize("overhead", [0.05, 0.1])
def test_a_solve_of_known_length_may_wait_for_its_first_hits(overhead):
    assert run(1, overhead, lambda i: float(i >= 8), rounds=80, told=True) < 0.35


@pytest.mark.parametrize(
    ("overhead", "chance", "start", "rounds", "told", "limit"),
    [(0.2, 0.8, 100, 400, False, 0.7), (0.15, 1.0, 8, 80, True, 0.35)],
)
def test_one_location_with_dear_calls_finds_its_hits(overhead, chance, start, rounds, told, limit):
    assert run(1, overhead, lambda i: chance * (i >= start), rounds, told) < limit


@pytest.mark.parametrize("overhead", [0.05, 0.2, 0.5])
@pytest.mark.parametrize("told", [False, True])
@pytest.mark.parametrize("locations", [1, 16])
def test_probing_costs_a_short_solve_little(overhead, told, locations):
    assert run(locations, overhead, lambda i: 0, rounds=80, told=told) <= 1.021


@pytest.mark.parametrize("overhead", [0.02, 0.05, 0.1])
def test_hits_that_start_only_after_a_long_run_of_calls_are_found(overhead):
    assert run(16, overhead, lambda i: float(i >= 14), 80, True, warming=4) < 0.4 + overhead


def test_repeated_inputs_are_found_at_once_although_the_first_locations_have_none():
    client, total = Client(0, False, warming=1), 0.0
    for _ in range(8):
        total += sum(client.call(p, 0.2) for p in range(40))
        total += sum(client.call(p, 0.2, hit) for p in range(40, 80) for hit in (None, 0.1, 0.1))
        client.admission.next_iteration()
    assert total < 0.8 * 8 * 160


@pytest.mark.parametrize("stall", [0.9, 20.0])
def test_a_first_call_that_stalls_does_not_end_all_trials(stall):
    client = Client(40, True)
    total = client.call("first", stall) - stall
    for _ in range(40):
        total += sum(client.call(p, 0.05, 0.05) for p in range(16))
        client.admission.next_iteration()
    assert total < 0.4 * 40 * 16


def test_chunks_that_never_hit_cost_next_to_nothing_while_the_others_gain():
    client, seconds = Client(80, True), np.zeros(30)
    for _ in range(80):
        for p in range(30):
            seconds[p] += client.call(p, 0.2, 0.2 if p % 5 else None, hopeless=not p % 5)
        client.admission.next_iteration()
    assert seconds[::5].max() <= 1.04 * 80
    assert np.delete(seconds, slice(None, None, 5)).max() <= 0.3 * 80


@pytest.mark.parametrize("clients", [10, 64])
@pytest.mark.parametrize("told", [False, True])
@pytest.mark.parametrize("moving", [False, True])
@pytest.mark.parametrize("rounds", [10, 40])
def test_a_lockstep_job_that_never_hits_waits_little_for_its_slowest_client(
    clients, told, moving, rounds
):
    rng, longest = np.random.default_rng(1), []
    team, chunks = [Client(rounds, told) for _ in range(clients)], np.arange(50 * clients)
    for _ in range(rounds):
        chunks, seconds = rng.permutation(chunks) if moving else chunks, []
        for client, own in zip(team, chunks.reshape(clients, -1).tolist(), strict=True):
            seconds.append(sum(client.call(p, rng.uniform(0.05, 0.3)) for p in own))
            client.admission.next_iteration()
        longest.append(max(seconds) / 50)
    assert np.mean(longest) <= (1.027 if rounds == 40 else 1.05)


@pytest.mark.parametrize("told", [False, True])
@pytest.mark.parametrize(
    ("clients", "rounds", "hopeless", "limit"),
    [(10, 80, False, 1.025), (64, 80, False, 1.025), (64, 40, True, 1.012)],
)
def test_dear_probes_of_moving_chunks_cost_a_lockstep_job_little(
    clients, rounds, hopeless, limit, told
):
    rng, longest = np.random.default_rng(1), []
    team = [Client(rounds, told) for _ in range(clients)]
    for _ in range(rounds):
        chunks, seconds = rng.permutation(100 * clients).reshape(clients, -1).tolist(), []
        for client, own in zip(team, chunks, strict=True):
            seconds.append(sum(client.call(p, rng.uniform(0.2, 0.6), None, hopeless) for p in own))
            client.admission.next_iteration()
        longest.append(max(seconds) / 100)
    assert np.mean(longest) <= limit


@pytest.mark.parametrize(
    ("miss", "hit", "rounds", "limit"),
    [
        *((*costs, n, 1.03) for costs in [(1.0, 0.6), (1.5, 0.8)] for n in (10, 40)),
        (1.5, 0.6, 10, 1.03),
        (1.5, 0.6, 40, 1.05),
        (1.5, 0.6, 40, 1.03),
        (0.2, 0.1, 20, 0.55),
    ],
)
def test_clients_that_warm_up_in_turn_do_not_hold_the_job_up(miss, hit, limit, rounds):
    assert warming_in_turn(miss, hit, rounds, seed=0) <= limit


@pytest.mark.parametrize("seed", range(1, 6))
def test_nor_do_they_if_their_dear_trials_never_overlap(seed):
    assert warming_in_turn(1.5, 0.6, 40, seed) <= 1.05


def warming_in_turn(miss, hit, rounds, seed):
    """A few locations are hot, and each client finds its gain in another round."""
    rng, weights = np.random.default_rng(seed), np.arange(1, 301) ** -0.8
    seconds = np.zeros((8, rounds))
    for own in seconds:
        client = Client(rounds, True, warming=3)
        chunks = rng.permutation(9999)[rng.choice(300, 300, p=weights / weights.sum())].tolist()
        for i in range(rounds):
            own[i] = sum(client.call(p, miss, hit if rng.random() < 0.9 else None) for p in chunks)
            client.admission.next_iteration()
    return seconds.max(0).mean() / 300


def test_the_last_locations_of_a_cycle_get_their_trials_too():
    """The budget pays for few trials, and only the last two locations can hit."""
    client, seconds = Client(400, told=False), np.zeros((400, 16))
    for row in seconds:
        row[:] = [client.call(p, 0.2, 0.2 if p >= 14 else None) for p in range(16)]
        client.admission.next_iteration()
    assert seconds[300:, 14:].max() == 0.2


def test_memory_that_is_touched_for_a_put_or_ahead_of_it_counts_as_spent(monkeypatch):
    """On clocks that only new memory moves, by a second for each page."""
    clock, populate = Counter(), libc.populate_huge

    def slowly(*arguments):
        clock[threading.get_ident()] += 1
        populate(*arguments)

    monkeypatch.setattr(libc, "populate_huge", slowly)
    monkeypatch.setattr(time, "thread_time", lambda: clock[threading.get_ident()])
    monkeypatch.setattr(time, "perf_counter", lambda: 1.0)
    with nearhit.connect(None, job="j", geometry={}, tolerance=0.1) as cache:
        cache.operator("idle").wrap(lambda x: x)
        cache.operator("f").wrap(lambda x: 2 * x)(np.ones(1 << 19), location=0)
        eventually(lambda: not cache._context.store._own_entries.arena._touching)
        cache.next_iteration()
        operators = cache.stats()["operators"]
        assert operators["f"]["seconds_spent"] == clock.total() > 0
        assert operators["idle"]["seconds_spent"] == 0


@pytest.mark.parametrize("takes_location", [False, True])
def test_a_call_that_bypasses_is_counted_checked_and_private(monkeypatch, takes_location):
    kept, seen = np.zeros(64), []

    def double(x, location=None):
        seen.append(location)
        return np.multiply(x, 2, out=kept) if x[0] >= 0 else "text"

    monkeypatch.setattr(time, "perf_counter", count().__next__)  # so the cache's own time is dear
    with nearhit.connect(None, job="j", geometry={}, tolerance=0.1) as cache:
        wrapped = cache.operator("f").wrap(double if takes_location else lambda x: double(x))
        for i in range(8):
            for p in range(5):
                y = wrapped(np.full(64, i + 1.0), location=p)
                assert (y == 2 * i + 2).all() and not np.shares_memory(y, kept)
            cache.next_iteration()
        assert cache.stats()["bypassed"] == 40 - cache.stats()["lookups"] > 30
        assert seen == (list(range(5)) * 8 if takes_location else [None] * 40)
        with pytest.raises(nearhit.NearhitError, match="a location must be"):
            wrapped(np.ones(64), location=[1])
        with pytest.raises(nearhit.NearhitError, match="the result of f"):
            wrapped(-np.ones(64), location=1)


@pytest.mark.parametrize("chunks", [1, 16])
@pytest.mark.parametrize("told", [True, False])
def test_a_solver_whose_first_steps_are_long_still_gets_its_hits(monkeypatch, chunks, told):
    """On a clock that only the function and the making of keys move."""
    clock, encode = [0.0], Sketch.encode

    def taking(seconds, function):
        def timed(*arguments):
            clock[0] += seconds
            return function(*arguments)

        return timed

    monkeypatch.setattr(time, "perf_counter", lambda: clock[0])
    monkeypatch.setattr(Sketch, "encode", taking(0.004, encode))
    monkeypatch.setattr("nearhit.cache.operator_entries.DEADLINE", 10.0)
    start, heading = np.random.default_rng(0).random((2, chunks, 2048))
    options = {"tolerance": 0.1, "iterations": 80 if told else None}
    with nearhit.connect(None, job="j", geometry={}, **options) as cache:
        wrapped = cache.operator("f", linear=True, solver="fixed-step", detail=COARSE).wrap(
            taking(0.1, lambda x: 2 * x)
        )
        for i in range(80):
            for p in range(chunks):
                wrapped(start[p] + heading[p] * (1e-3 * i - 3 * 0.8**i), location=p)
            cache.next_iteration()
    assert clock[0] < 0.8 * 80 * chunks * 0.1


@pytest.mark.parametrize("way", ["wrap", "lookup", "batch", "putting"])
def test_seconds_saved_is_what_the_caller_gained(monkeypatch, way):
    """Chunks take unequal times, and the first call of each also makes a plan."""
    clock, planned = [0.0], set()
    monkeypatch.setattr(time, "perf_counter", lambda: clock[0])
    monkeypatch.setattr("nearhit.cache.operator_entries.DEADLINE", 10.0)
    start, heading = np.random.default_rng(0).random((2, 4, 2048))

    def compute(x, location):
        clock[0] += 1 + location + 5 * (location not in planned)
        planned.add(location)
        return 2 * x

    with nearhit.connect(None, job="j", geometry={}, tolerance=0.1, iterations=60) as cache:
        op = cache.operator("f", linear=True, solver="fixed-step", detail=COARSE)
        for i in range(60):
            xs = start + 1e-3 * i * heading
            found = op.lookup_many(xs, range(4)) if way == "batch" else []
            ys = {p: compute(xs[p], p) for p, y in enumerate(found) if y is None}
            for p, x in enumerate(xs):
                if way == "wrap":
                    op.wrap(compute)(x, p)
                elif p in ys or (way == "lookup" and op.lookup(x, p) is None):
                    op.put(x, ys[p] if ys else compute(x, p), p)
                elif way == "putting" and op.lookup(x, p) is None:
                    with op.putting(x, x.shape, x.dtype, p) as y:
                        y[...] = compute(x, p)
            cache.next_iteration()
        claimed = cache.stats()["operators"]["f"]["seconds_saved"]
    assert claimed == pytest.approx(60 * 10 + 20 - clock[0], rel=0.25) and claimed > 400


@pytest.mark.parametrize("solver", ["fixed-step", "plain-fista"])
@pytest.mark.parametrize("useful", [False, True])
@pytest.mark.usefixtures("no_faint_part")
def test_a_split_operator_gains_or_steps_aside(monkeypatch, solver, useful):
    """On a clock that only the computing and the making of keys move."""
    clock, of_rows = [0.0], Sketch.of_rows
    monkeypatch.setattr(time, "perf_counter", lambda: clock[0])
    monkeypatch.setattr("nearhit.cache.split.stream.DEADLINE", 10.0)

    def keyed(*arguments):
        clock[0] += 0.1 * (arguments[0] is cache._context.sketch)
        return of_rows(*arguments)

    def double(x, location):
        clock[0] += 1 / 3
        return 2 * x

    monkeypatch.setattr(Sketch, "of_rows", keyed)
    start, heading, *noise = np.random.default_rng(0).standard_normal((82, 3, 8, 64), np.float32)
    with nearhit.connect(None, job="j", geometry={}, tolerance=0.1, iterations=80) as cache:
        apply = cache.split_operator("f", None, solver=solver, detail=COARSE, blend=True).wrap(
            double
        )
        for i in range(80):
            apply(start + (np.float32(1e-3 * i) * heading if useful else noise[i]))
        stats = cache.stats()["operators"]["f"]
    assert clock[0] < 80 * (0.8 if useful else 1.026)
    assert bool(stats["stepped_aside"]) != useful
    assert stats["seconds_saved"] == pytest.approx(80 - clock[0], rel=0.25)


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="a trial waits until the loss budget can pay for it"
)
def test_every_resting_location_is_tried_again_within_32_iterations():
    client, tried, rests = Client(400, told=False), [0] * 16, []
    for i in range(400):
        for p, last in enumerate(tried):
            rests.append(i - last)
            tried[p] = i if client.call(p, 0.2) > 1 else last
        client.admission.next_iteration()
    assert max(rests) <= 33
