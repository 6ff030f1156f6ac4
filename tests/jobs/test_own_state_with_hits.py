"""A save that rests on hits keeps what the verdict on closing needs."""

import numpy as np
import pytest

import nearhit
from tests.jobs.own_solver import launch
from tests.state.rig import Rig

ITERATIONS = 80
START, HEADING, SWING = np.random.default_rng(0).normal(size=(3, 1, 512)).astype("f")


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.setattr("nearhit.cache.operator_entries.DEADLINE", 10.0)
    yield (rig := Rig(tmp_path, "ab"))
    rig.close()


def solver(swing, tolerance, is_split, dies_in=None):
    """Its path is straight at first, which gives it hits, and swings from iteration 25 on."""

    def program(state):
        state.array("x", 4, "f4")
        left = range(state.resume(), ITERATIONS)
        options = {"tolerance": tolerance, "iterations": left, "cost_rule": False}
        with nearhit.connect(None, job="j", geometry={}, memory="16M", **options) as cache:
            told = {"step": 1, "momentum": True, "detail": 1e3}
            if is_split:
                many = cache.split_operator("n", None, **told).wrap(lambda x, _: x / 100)
            else:
                many = cache.linear(lambda x, _: x / 100, **told).many
            for i in left:
                if i == dies_in:
                    state.wait()
                    raise KeyboardInterrupt
                size = swing * min(max(i - 25, 0) / 30, 1) ** 2 * np.cos(2 * np.pi * i / 40)
                many(START + np.float32(1e-3 * i) * HEADING + np.float32(size) * SWING)
                if (i + 1) % 20 == 0:
                    state.save(i + 1)
            state.wait()
        return left.start

    return program


@pytest.mark.parametrize("is_split", [False, True])
@pytest.mark.parametrize(("dies_in", "tolerance"), [(None, 0), (45, 0), (65, 0.1)])
def test_a_resumed_solve_is_judged_as_a_whole(cluster, dies_in, tolerance, is_split):
    (first,) = launch(cluster, 1, solver(0.6, 0.1, is_split, dies_in))
    assert dies_in or "begin from the start" in str(first)
    del first
    for error in launch(cluster, 2, solver(0.6, tolerance, is_split)):
        assert "kept swinging" in str(error) and "The save that it resumed from" in str(error)
    assert launch(cluster, 1, solver(0.6, 0, is_split), job="anew") == [0]


@pytest.mark.parametrize(("swing", "tolerance"), [(0, 0.1), (0.6, 0)])
def test_a_solve_that_settles_or_had_no_hits_resumes_without_an_error(cluster, swing, tolerance):
    launch(cluster, 1, solver(swing, tolerance, False, 65))
    assert launch(cluster, 1, solver(swing, 0.1, False)) == [60]


def test_a_solve_in_another_thread_inherits_no_doubt(cluster):
    launch(cluster, 1, solver(0.6, 0.1, False))
    launch(cluster, 1, solver(0, 0.1, False, 65), job="sound")

    def beside_it(state):
        state.array("x", 4, "f4")
        state.resume()
        return launch(cluster, 1, solver(0, 0.1, False), job="sound")

    assert launch(cluster, 1, beside_it) == [[60]]
