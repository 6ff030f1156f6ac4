"""Faults that repeat, and nodes that come and go by plan."""

import signal
import time

from tests.faults.pacing import goes_on, victim, with_a_save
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
