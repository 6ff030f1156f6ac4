"""Faults that repeat, and nodes that come and go by plan."""

import signal
import time

from tests.faults.disks import Disks
from tests.faults.pacing import goes_on, no_rollback, victim, with_a_save
from tests.faults.rig import Broken


def _next_epoch(rig, epoch):
    rig.wait(lambda: rig.epoch() > epoch, "a new epoch")
    rig.advance(1)


def _step_until(rig, condition, rule, most=3, pace=0.0):
    """The leader decides only between iterations, and while no save is running."""
    for _ in range(most):
        rig.wait_until_idle()
        if condition():
            return
        time.sleep(pace)
        rig.advance(1)
    raise Broken(rule, f"not after {most} more iterations")


def flap(rig, chance, what, who):
    """A node fails whenever it serves. After the second time the job must do without it."""
    with_a_save(rig)
    name = victim(rig, chance, who)
    for _ in range(2):
        epoch = rig.epoch()
        if what == "worker":
            rig.signal(rig.family(name, "worker"), signal.SIGKILL)
        else:
            rig.trap("solver.step", "fail in a thread", node=name)
            rig.release(2)
        _next_epoch(rig, epoch)
    goes_on(rig)
    if name in rig.team():
        raise Broken("faulty node stays out", f"{name} is in the team {rig.team()}")


def quick_losses(rig, chance):
    """Each loss comes long before the schedule's next save."""
    for _ in range(3):
        rig.advance(2)
        epoch = rig.epoch()
        rig.signal(rig.family(chance.choice(rig.team()), "worker"), signal.SIGKILL)
        _next_epoch(rig, epoch)
    _step_until(rig, lambda: (save := rig.last_save()) and save.iteration, "gains ground")


def reboot(rig, chance):
    """The job goes on without a node, and takes it back since its iterations are slow enough."""
    with_a_save(rig)
    name, epoch = chance.choice(rig.team()), rig.epoch()
    rig.kill(name)
    _next_epoch(rig, epoch)
    rig.start_nodes(name)
    _step_until(rig, lambda: name in rig.team(), "team grows", most=30, pace=1.0)
    goes_on(rig)


def _drained(rig, *names):
    """Send SIGTERM, after which the nodes must exit within one iteration and any notice."""
    agents = [rig.processes[name] for name in names]
    for agent in agents:
        agent.terminate()
    rig.wait(lambda: _leaders_know_of(rig, names), "the leaders to hear of it", rule="drained")
    rig.release(1 + rig.scenario.notice)
    rig.wait(lambda: all(agent.poll() == 0 for agent in agents), "their exit", rule="drained")
    if impatient := [name for name in names if "in vain" in rig.log(name).read_text()]:
        raise Broken("drained", f"{impatient} gave up waiting")


def _leaders_know_of(rig, names):
    heard = {(e.job, e.epoch, name) for e in rig.history.of("leaving") for name in e.nodes}
    latest = {e.job: e for e in sorted(rig.history.of("epoch"), key=lambda e: e.epoch)}.values()
    return heard >= {(e.job, e.epoch, name) for e in latest for name in names if name in e.team}


def _replace(rig, name):
    _drained(rig, name)
    disks, save = Disks(rig.history.refresh()), rig.last_save()
    if few := save and [p for p in save.packs if len(rig.holders(p, disks) - {name}) < 2]:
        raise Broken("drained", f"{name} has left {few} on one disk")
    rig.replace_disk(name)
    rig.start_nodes(name)
    rig.advance(2)


def drain(rig, chance, who):
    rig.advance(chance.randint(0, 6))
    with no_rollback(rig, "a drain", drains=True):
        _replace(rig, victim(rig, chance, who))
        goes_on(rig)


def drain_beside(rig, chance, how):
    """One of the two other disks is full or stalled. The node stays until that has its copies."""
    with_a_save(rig)
    rig.wait_until_idle()
    (name, bad), epoch = chance.sample(rig.names, 2), rig.epoch()
    with no_rollback(rig, "a drain beside a bad disk", drains=True):
        trap = rig.trap("pack.writing", how, node=bad, times=None)
        (agent := rig.processes[name]).terminate()
        rig.wait(lambda: _leaders_know_of(rig, [name]), "the leader to hear of it", rule="drained")
        rig.release(1)
        rig.wait(lambda: rig.epoch() > epoch, "a last save", rule="drained")
        if agent.poll() is not None:
            raise Broken("drained", f"{name} has left its copies on one disk")
        rig.clear(trap)
        rig.wait(lambda: agent.poll() == 0, "its exit", rule="drained")
        goes_on(rig, without=[name])
    rig.start_nodes(name)


def rolling_restart(rig, chance):
    """Each node comes back with an empty disk."""
    with no_rollback(rig, "a rolling restart", drains=True):
        for name in chance.sample(rig.names, len(rig.names)):
            _replace(rig, name)
        goes_on(rig)


def drain_all(rig, chance):
    rig.advance(chance.randint(0, 6))
    with no_rollback(rig, "a drain of all nodes", drains=True):
        _drained(rig, *rig.names)
        rig.start_nodes(*rig.names)
        goes_on(rig)
