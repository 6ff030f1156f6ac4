"""How far apart committed saves lie when saves fail, are slow, or belong to a short job."""

from itertools import pairwise
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from nearhit.jobs.failures import Failures
from nearhit.jobs.regrouping import Changes
from nearhit.jobs.team import Recovery, Team
from nearhit.jobs.worker import saving as module
from nearhit.jobs.worker.saving import Saving
from nearhit.state.errors import SaveDelayed
from nearhit.team.mesh import Mesh
from tests.jobs.save_rig import arrays_of

ITERATIONS = 100
SET_UP = 10


@pytest.fixture
def job(monkeypatch):
    """Runs a leader's saves at one iteration a second. Returns those tried and those committed."""
    now = [0.0]
    monkeypatch.setattr(module, "awake", lambda: now[0])
    monkeypatch.setattr(module, "time", SimpleNamespace(time=lambda: now[0]))
    monkeypatch.setattr(module, "CopyGuard", lambda _: Mock(lost=False, has_save=True))

    def run(failing, every=None, one_disk=(), team=None, iterations=ITERATIONS):
        monkeypatch.setattr(Team, "of", lambda _: team or Team([], [], []))
        tried = []

        def commit(iteration, *_):
            tried.append(iteration)
            now[0] += 1.0
            if iteration in failing:
                raise SaveDelayed("a disk is full")

        saver = Mock(team=[SimpleNamespace(host=host) for host in "ab"], commit=commit)
        saver.slow_disks, saver.has_surplus = [], False
        saver.stage_all = lambda iteration, tiles, pool: [Mock(tile=name) for name in tiles]
        saver.secure_all = lambda packs: [
            SimpleNamespace(name=p.tile, size=8, holders=()) for p in packs
        ]
        mesh = Mock(rank=0, gather=lambda mine, *_: [mine])
        now[0] = -SET_UP
        saving = Saving(saver, mesh, [], iterations, every, arrays_of(8))
        for iteration in range(1, iterations):
            now[0], saver.can_save = float(iteration), iteration not in one_disk
            if order := saving.decide(iteration, urgent=False):
                saving.start(iteration * (order != order.DATA), order, b"", Mock())
                saving.wait_until_idle()
        return tried, saving.saved

    return run


def test_a_failed_save_is_tried_again_before_a_crash_would_repeat_too_much(job):
    _, undisturbed = job(failing=(), iterations=600)
    _, saved = job(failing=[undisturbed[2]], iterations=600)
    assert undisturbed[2] not in saved
    assert saved[2] <= undisturbed[2] + 3


def test_saves_that_keep_failing_are_tried_ever_less_often(job):
    _, undisturbed = job(failing=(), iterations=600)
    tried, saved = job(failing=range(undisturbed[2], 600), iterations=600)
    assert saved == undisturbed[:2]
    assert [later - earlier for earlier, later in pairwise(tried[2:6])] == [3, 5, 9]


def test_with_save_every_a_failed_or_missed_save_does_not_wait_for_the_next_multiple(job):
    assert job(failing=(), every=30)[1] == [0, 30, 60, 90]
    assert job(failing=[30], every=30)[1] == [0, 33, 60, 90]
    assert job(failing=(), every=30, one_disk=range(55, 65))[1] == [0, 30, 65, 90]


def after_failures(*dates, saves=None):
    recoveries = [Recovery(iteration, "") for iteration in saves or range(len(dates))]
    return Team([], [], recoveries, failures=Failures(dates=dates))


@pytest.mark.parametrize("every", [None, 90])
def test_saves_come_sooner_than_failures_have_and_then_ever_later(job, every):
    saved = [each for each in job((), every, team=after_failures(-50, -30, -SET_UP))[1] if each]
    gaps = [later - earlier for earlier, later in pairwise([-SET_UP, *saved])]
    assert max(gaps) < 20 and saved[-1] > 80 and gaps[1] < max(gaps[2:])


@pytest.mark.parametrize("dates", [(-SET_UP,), (-86_400, -SET_UP)])
def test_a_single_failure_or_rare_ones_add_one_early_save(job, dates):
    _, usual = job((), iterations=600)
    _, (start, early, *later) = job((), team=after_failures(*dates), iterations=600)
    assert start == 0 and early < 15 and later[0] > 60 and len(later) <= len(usual) - 1


def test_a_planned_change_of_team_adds_no_save(job):
    assert job((), team=Team([], [], [Recovery(0, "", planned=True)])) == job(())


def test_no_save_is_added_to_those_asked_for_while_the_job_reaches_them(job):
    assert job((), 30, team=after_failures(-30, -SET_UP, saves=[0, 30]))[1] == [0, 30, 60, 90]


def test_after_an_epoch_that_gained_nothing_the_first_iteration_is_saved(job):
    assert job((), 90, team=after_failures(-86_400, -SET_UP, saves=[0, 0]))[1] == [1, 90]


@pytest.mark.parametrize(("state_bytes", "most_seconds"), [(8, 2.5), (1 << 30, 0.0)])
def test_a_finished_solve_hardly_waits_for_a_slow_save(monkeypatch, state_bytes, most_seconds):
    now = [0.0]
    monkeypatch.setattr(module, "awake", lambda: now[0])
    monkeypatch.setattr(Team, "of", lambda _: Team([], [], []))
    saver = Mock(team=[SimpleNamespace(host="a")])
    saving = Saving(saver, Mock(rank=0), [], ITERATIONS, None, arrays_of(state_bytes))

    def go_on_saving(seconds):
        now[0] += seconds

    saving._idle = Mock(is_set=lambda: False, wait=go_on_saving)
    assert not saving.decide(ITERATIONS, urgent=False)
    assert now[0] <= most_seconds and not saving.owes_a_save()


@pytest.fixture
def solved(monkeypatch):
    """A leader of two machines that has staged its last iteration, with its saver and its mesh."""
    now = [0.0]
    monkeypatch.setattr(module, "awake", lambda: now[0])
    monkeypatch.setattr(module, "CopyGuard", lambda _: Mock(lost=False, has_save=True))
    monkeypatch.setattr(Team, "of", lambda _: Team([], [], []))
    saver, mesh = Mock(team=[SimpleNamespace(host=host) for host in "ab"]), Mesh(0, ["a"])
    saver.slow_disks = []
    saver.stage_all, saver.secure_all = lambda *_: [], Mock(return_value=[])
    saving = Saving(
        saver, mesh, [0, 50], ITERATIONS, None, arrays_of(8), True, changes := Changes()
    )
    now[0] = 50.0
    saving.start(ITERATIONS, saving.decide(ITERATIONS, urgent=False), b"", Mock())
    yield SimpleNamespace(saving=saving, saver=saver, mesh=mesh, now=now, changes=changes)
    mesh.end("the test is over")


def test_a_job_that_writes_quickly_sends_no_last_save(solved):
    assert not solved.saving._idle.wait(0.6) and not solved.saving.owes_a_save()
    solved.mesh.end("the job is done")
    assert solved.saving._idle.wait(10) and not solved.saver.secure_all.called


@pytest.mark.parametrize("cause", ["long writing", "a drain", "a wait", "a stop"])
def test_the_last_save_travels_once_there_is_cause(solved, cause):
    if cause == "a wait":
        solved.saving.wait()
    if cause == "a stop":
        solved.saving.stop_standing_by()
    solved.changes.drain = cause == "a drain"
    for _ in range(100):
        solved.now[0] += cause == "long writing"
        solved.saving._idle.wait(0.1)
    assert solved.saving.saved[-1] == ITERATIONS


@pytest.mark.parametrize(
    ("every", "wanted", "saved"),
    [(None, [3, 20], [5, 22]), (1, [1, 2, 3], [1, 2, 3]), (4, [4, 6, 8], [4, 8]), (None, [29], [])],
)
def test_a_save_waits_for_debts_unless_it_was_announced(every, wanted, saved, monkeypatch):
    monkeypatch.setattr(Team, "of", lambda _: Team([], [], []))
    saving = Saving(Mock(team=[]), Mock(rank=0), [], 30, every, arrays_of(8))
    cleared, made = {1, 2} if saving.announces(0) else set(), []
    for iteration in range(1, 31):
        decided = module.Order.STATE if iteration in wanted else module.Order.NONE
        order = saving.when_clear(decided, iteration, owes=iteration not in cleared)
        cleared |= {iteration + module.NOTICE_STEPS} if order.NOTICE in order else set()
        made += [iteration] * (order.STATE in order)
    assert made == saved
