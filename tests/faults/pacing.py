"""What all faults share. Each strikes a running job, sees it go on meanwhile, and then heals.

A fault starts and ends with the job held at its gate, and takes about `LENGTH` iterations at most.
"""

import re
import signal
import time
from contextlib import contextmanager
from itertools import pairwise

from tests.faults.rig import Broken

LENGTH = 20
TWO_SAVES = 10  # iterations; scenarios with traps save at least every fourth


def in_flight(rig, chance):
    """Set the job running, so that the fault finds it anywhere in an iteration or a save."""
    rig.release(8)
    time.sleep(chance.uniform(0, 0.08))


def victim(rig, chance, who):
    team = rig.team()
    return team[0] if who == "leader" else chance.choice(team[1:] or team)


def goes_on(rig, without=()):
    rig.advance(6)
    rig.wait_for_two_copies(without)


def with_a_save(rig):
    """Of the state, if the job saves often. The data term's comes before it."""
    least = int(0 < (rig.scenario.save_every or 0) <= 5)

    def has_one():
        return (save := rig.last_save()) and save.iteration >= least

    if not has_one():
        rig.advance(5)
        rig.wait(has_one, "a save", rule="second copies")
    rig.wait_for_two_copies()


@contextmanager
def no_rollback(rig, what, drains=False, spare=None):
    """No epoch begins, but for a planned one that takes on nodes, or lets go of one that `drains`.

    `check_saves` verifies that those repeat no iteration. With `wide_planes` the rig itself slows
    node1, which the team may rightly leave behind. The first job's lost `spare` can be a member of
    another job, which then needs one epoch to go on without it. A job that starts meanwhile has
    its first epoch, and no other.
    """

    def epochs():
        teams = {(e.job, e.epoch): {*e.team} for e in rig.history.of("epoch")}
        grown = {new for old, new in pairwise(sorted(teams)) if teams[new] > teams[old]}
        planned = {(e.job, e.epoch) for e in rig.history.of("recovery") if e.planned}
        slow = rig.history.of("recovery") if rig.scenario.wide_planes else ()
        shed = {(e.job, e.epoch) for e in slow if "node1 was left behind" in e.reason}
        return teams.keys() - shed - (planned if drains else planned & grown)

    latest = {e.job: e for e in sorted(rig.history.of("epoch"), key=lambda e: e.epoch)}
    needed = {(job, e.epoch + 1) for job, e in latest.items() if spare in e.team}
    before = epochs()
    yield
    firsts = {e.job: e.epoch for e in sorted(rig.history.of("epoch"), key=lambda e: -e.epoch)}
    if new := epochs() - before - needed - firsts.items():
        raise Broken("no needless rollback", f"{what} led to the epochs {new}")


@contextmanager
def blaming(rig, *names, once=False):
    """If there is a recovery, the first must name some of these nodes and no other."""
    before = rig.epoch()
    yield
    failures = [event for event in rig.events("recovery") if not event.planned]
    reasons = {event.epoch: event.reason for event in failures if event.epoch > before}
    named = reasons and {*re.findall(r"node\d+", reasons[min(reasons)])}
    if (reasons and not (named and named <= {*names})) or (once and len(reasons) != 1):
        raise Broken("right node named", f"{names} failed, and the reasons are {reasons}")


@contextmanager
def no_replacement(rig, names):
    """Replacing a stuck worker is the last resort, and must not hide a deadlock."""
    workers = [process for name in names for process in rig.family(name, "worker")]
    yield
    if not all(rig.alive([worker]) for worker in workers):
        raise Broken("no hang", f"a worker of {names} could not leave its epoch")


@contextmanager
def no_verdicts(rig):
    def verdicts():
        return sum(rig.log(name).read_text().count(" is silent") for name in rig.names)

    before = verdicts()
    yield
    if verdicts() > before:
        raise Broken("no needless rollback", "a living node was found dead")


def some_lookups(rig, rounds=4):
    wanted = len(rig.history.of("lookups")) + rounds * rig.scenario.clients
    rig.wait(lambda: len(rig.history.of("lookups")) >= wanted, "the clients' lookups")


def force_recovery(rig, chance):
    rig.signal(rig.family(victim(rig, chance, "member"), "worker"), signal.SIGKILL)
