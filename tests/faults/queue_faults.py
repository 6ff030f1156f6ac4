"""Suspending and steering a job, with a crash in the middle, and slow parts that end nothing."""

import signal
import time

from tests.faults import faults
from tests.faults.pacing import goes_on, in_flight, no_rollback, victim, with_a_save
from tests.faults.rig import NEARHIT, Broken


def _until_it_ends(rig, name):
    if rig.command_ends(name):
        raise Broken("job survives", rig.said(name))


def _ask_for_a_preview(rig):
    """Returns once the job's leader has heard of it."""
    since, name = time.time(), f"preview{len(rig.history.of('fault'))}"
    words = ["--reconstruction-type", "fbp", "--priority", "high"]
    rig.start_recon(name, ["--out", rig.folder / f"{name}.h5", *words], iterates=False)
    heard = "the leader to hear of the preview"
    rig.wait(lambda: any(e.t > since for e in rig.events("giving way")), heard, rule="suspended")
    return name


def suspend(rig, chance):
    """One more iteration and any notice must let an urgent job run, and none is repeated."""
    rig.advance(chance.randint(0, 6))
    with no_rollback(rig, "a suspension", drains=True):
        name = _ask_for_a_preview(rig)
        rig.release(1 + rig.scenario.notice)
        _until_it_ends(rig, name)
        goes_on(rig)


def crash_in_suspension(rig, chance, step):
    """A node dies at that step of the last save, or with None while the job is suspended."""
    with_a_save(rig)
    rig.wait_until_idle()
    name = _ask_for_a_preview(rig)
    trap = rig.trap(step or "set-up", "kill node")
    rig.release(1 + rig.scenario.notice)
    rig.kill(node := rig.sprung(trap).node)
    rig.start_nodes(node)
    rig.release(2)
    _until_it_ends(rig, name)
    goes_on(rig)


def steer(rig, chance, how, crash):
    """The volume must be that of the length that the command announced. This is a run's last."""
    rig.advance(chance.randint(1, 6))
    asked = rig.iteration() + chance.randint(30, 70)
    words = ["finish"] if how == "finish" else ["set", "--iterations", asked]
    rig.spawn("steering", [*NEARHIT, "jobs", *words, rig.cluster, rig.job()], rig.scenario.nodes)
    rig.wait(lambda: rig.events("steering"), "the leader to hear of it", rule="steered")
    rig.release(1)
    _until_it_ends(rig, "steering")
    rig.length = int(rig.said("steering").split()[-2])
    if rig.length != asked if how == "set" else rig.length > rig.iteration() + 12:
        raise Broken("steered", f"after iteration {rig.iteration()}, {rig.said('steering')}")
    if crash == "power loss":
        faults.power_loss(rig, chance, finishing=True)
    elif crash:
        name = victim(rig, chance, crash)
        rig.release(chance.randint(0, 12))
        rig.signal(rig.family(name, "worker"), signal.SIGKILL)


def lose_etcd_and_node(rig, chance, who):
    """No team can form until the registry is back."""
    with_a_save(rig)
    members = [process for index in (0, 1) for process in rig.family(f"etcd{index}")]
    name = victim(rig, chance, who)
    rig.signal(members, signal.SIGSTOP)
    rig.advance(4)
    in_flight(rig, chance)
    rig.kill(name)
    time.sleep(chance.uniform(1, 20))
    rig.signal(members, signal.SIGCONT)
    goes_on(rig, without=[name])
    rig.start_nodes(name)


def bad_link(rig, chance, how, who):
    """The team may keep the node or go on without it."""
    machine = rig.names.index(victim(rig, chance, who))
    if how == "slow":
        rig.network.throttle(machine, "eth0")
    else:
        rig.network.run(machine, "nft add rule ip cut in iifname eth0 numgen random mod 20 0 drop")
    rig.advance(10)
    rig.network.heal()
    goes_on(rig)


def slow_disk(rig, chance, who):
    trap = rig.trap("pack.writing", "dawdle", node=victim(rig, chance, who), times=None)
    with no_rollback(rig, "a slow disk"):
        goes_on(rig)
    faults.kill(rig, chance, "worker", "member")
    rig.clear(trap)
