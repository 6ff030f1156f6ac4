"""Priorities, ageing and guests, on a registry without nodes or workers."""

import random

import msgspec
import pytest

import nearhit
from nearhit.jobs.queue import line, room
from nearhit.jobs.queue.admission import OutputTaken
from nearhit.jobs.records import JobRecords, Progress
from nearhit.state.ledger import Ledger
from tests.jobs.desk import GB, Desk


@pytest.fixture
def desk(tmp_path, monkeypatch):
    return Desk(tmp_path / "cluster", monkeypatch)


def test_jobs_wait_by_priority_and_then_by_arrival(desk):
    desk.submit("first", 9, "high")
    for job in "low1", "normal1", "high1", "low2", "high2", "normal2":
        desk.submit(job, 9, job[:-1])
    assert desk.waiting() == ["high1", "high2", "normal1", "normal2", "low1", "low2"]
    listed = nearhit.list_jobs(desk.cluster.spec)
    assert [(job.id, job.place, job.priority) for job in listed[:3]] == [
        ("first", None, "high"),
        ("high1", 1, "high"),
        ("high2", 2, "high"),
    ]
    assert not desk.suspend()


def test_a_later_command_keeps_the_priority_unless_it_gives_one(desk):
    for job, priority in ("first", "high"), ("a", None), ("b", "high"), ("b", None):
        desk.submit(job, 9, priority)
    assert desk.waiting() == ["b", "a"]
    desk.submit("b", 9, "low")
    assert desk.waiting() == ["a", "b"]


def test_a_guest_uses_idle_room_and_stops_the_moment_that_the_head_could_start(desk):
    for job, gb in ("first", 6), ("head", 9), ("large", 5), ("small", 2):
        desk.submit(job, gb)
    assert desk.running() == ["first", "small"]
    desk.end("first")
    assert desk.running() == ["head"] and desk.waiting() == ["large", "small"]


def test_a_guest_stays_if_the_head_fits_beside_it(desk):
    for job, gb in ("first", 6), ("head", 7), ("small", 2), ("other", 1.5):
        desk.submit(job, gb)
    desk.end("first")
    assert desk.running() == ["head", "small"]


def test_a_high_job_suspends_the_fewest_and_least_urgent_which_keep_their_places(desk):
    for job, gb, priority in ("a", 3, None), ("b", 3, "low"), ("c", 3, None), ("d", 5, None):
        desk.submit(job, gb, priority)
    desk.submit("urgent", 6, "high")
    assert desk.running() == ["a", "b", "c"], "they keep their room until they have saved"
    assert desk.suspend() == ["b", "c"]
    assert desk.running() == ["a", "urgent"] and desk.waiting() == ["c", "d", "b"]


def test_nothing_is_suspended_in_vain(desk):
    desk.submit("a", 4, "high")
    desk.submit("b", 4)
    desk.submit("urgent", 8, "high")
    assert not desk.suspend(), "there would be no room beside a"
    desk.end("a")
    assert desk.queue.ticket("b").gives_way_to == "urgent"
    desk.end("urgent")
    assert not desk.suspend()


def test_a_lone_node_suspends_nothing_since_it_cannot_save(desk):
    del desk.nodes[1]
    desk.submit("a", 9)
    desk.submit("urgent", 9, "high")
    assert not desk.suspend()


def test_a_long_wait_behind_equals_does_not_hold_up_a_high_job(desk):
    desk.submit("long", 6)
    desk.submit("next", 9)
    desk.submit("beside", 2, "high")
    desk.end("beside", after=10 * line.AGEING)
    desk.submit("urgent", 9, "high")
    assert desk.suspend() == ["long"] and desk.running() == ["urgent"]


@pytest.mark.parametrize(("priority", "levels"), [("normal", 1), ("low", 2)])
def test_a_flood_of_high_jobs_starves_nothing(desk, priority, levels):
    desk.submit("0", 9, "high")
    desk.submit("patient", 9, priority)
    for number in range(1, 30):
        desk.submit(str(number), 9, "high")
        desk.end(str(number - 1), after=line.AGEING / 10)
        if "patient" in desk.running():
            break
    assert number == 10 * levels and not desk.suspend()
    desk.now += line.AGEING + 1
    desk.queue.advance()
    assert desk.suspend() == ["patient"], "its turn is over"


def test_nor_do_short_ones_that_keep_coming_during_a_long_set_up(desk):
    desk.submit("patient", 9)
    JobRecords(desk.cluster.registry, "patient").progress.post(Progress("patient", 9, "reading"))
    for number in range(30):
        desk.now += 0.09 * line.AGEING
        desk.submit(str(number), 9, "high")
        if not desk.suspend():
            break
        desk.end(str(number), after=0.011 * line.AGEING)
    assert number == 10 and desk.running() == ["patient"]


def test_a_stuck_high_job_goes_behind_all_that_wait(desk):
    desk.submit("stuck", 9, "high")
    desk.submit("low", 9, "low")
    desk.queue.send_back("stuck")
    assert desk.running() == ["low"] and not desk.suspend()


@pytest.mark.parametrize("then", ["its command returns", "it is made high", "a node returns"])
def test_a_job_that_was_stuck_has_its_priority_again_once_that_may_be_over(desk, then):
    desk.submit("stuck", 9, None if then == "it is made high" else "high")
    desk.submit("low", 9, "low")
    desk.queue.send_back("stuck")
    desk.queue.advance()
    assert not desk.suspend()
    if then == "its command returns":
        desk.submit("stuck", 9)
    elif then == "it is made high":
        desk.queue.set_priority("stuck", "high")
    else:
        desk.nodes[1] = msgspec.structs.replace(desk.nodes[1], life="its next")
        desk.queue.advance()
    assert desk.suspend() == ["low"] and desk.running() == ["stuck"]


def test_a_job_that_has_risen_to_the_top_holds_up_no_high_job_and_comes_next(desk):
    for job, gb, priority in ("a", 4, None), ("b", 4, None), ("patient", 9, "low"):
        desk.submit(job, gb, priority)
    desk.end("a", after=2 * line.AGEING)
    desk.queue.set_priority("patient", "normal")
    assert desk.queue.ticket("patient").is_at_the_top
    desk.submit("urgent", 8, "high")
    assert desk.suspend() == ["b"] and desk.running() == ["urgent"]
    desk.submit("another", 8, "high")
    desk.end("urgent")
    assert desk.running() == ["patient"]


@pytest.mark.parametrize("is_set_later", [False, True])
def test_a_job_that_failed_keeps_its_priority(desk, is_set_later):
    desk.submit("job", 9, None if is_set_later else "low")
    if is_set_later:
        desk.queue.set_priority("job", "low")
    Ledger(desk.cluster.registry, "job").set_status(None, "failed")
    desk.queue.advance()
    desk.submit("job", 9)
    assert desk.queue.ticket("job").priority == "low"


def test_an_error_in_one_jobs_plan_stops_no_other(desk, monkeypatch):
    def failing(sizing, team, disks=1, needs_on=room.needs_on):
        needs = needs_on(sizing, team, disks)
        return 1 / 0 if needs.memory > 8 * GB else needs

    for job, gb in ("first", 6), ("broken", 9), ("next", 5):
        desk.submit(job, gb)
    monkeypatch.setattr(room, "needs_on", failing)
    desk.end("first")
    assert desk.running() == ["next"] and "ZeroDivisionError" in desk.queue.shortage


def test_a_job_that_failed_as_it_waited_frees_its_output_and_its_turn(desk):
    for job in "first", "a", "b", "c":
        desk.submit(job, 9)
    with pytest.raises(OutputTaken):
        desk.submit("d", 9, out="b")
    for job in "ab":
        Ledger(desk.cluster.registry, job).set_status(None, "failed")
    desk.submit("d", 9, out="b")
    desk.end("first")
    assert desk.running() == ["c"] and desk.waiting() == ["d"]


def test_a_longer_queue_takes_no_more_calls_to_join_or_advance(desk):
    def calls(job):
        before = desk.cluster.registry.operations
        desk.submit(job, 9)
        desk.queue.advance()
        return desk.cluster.registry.operations - before

    counts = [calls(f"job{number}") for number in range(60)]
    assert max(counts[40:]) <= max(counts[2:22])


@pytest.mark.parametrize("seed", range(4))
def test_random_jobs_never_share_memory_and_all_get_their_turn(desk, seed):
    chance, left = random.Random(seed), set()
    for step in range(90):
        if step < 40 and chance.random() < 0.7:
            priority = chance.choice(["low", "normal", "high"])
            desk.submit(f"job{step}", chance.choice((1, 3, 6, 9)), priority, chance.choice((1, 2)))
            left.add(f"job{step}")
        elif not desk.suspend() and left:
            desk.end(job := chance.choice(desk.running()), after=chance.uniform(0, 400))
            left.remove(job)
        held = [holding.reservation for holding in desk.queue.holdings(but="")]
        assert all(sum(r.memory for r in held if node in r.team) <= 10 * GB for node in "ab")
    assert not left
