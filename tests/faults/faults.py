"""Faults that end, pause or cut off processes. `data_faults` has the rest."""

import signal
import time

import psutil

from nearhit.cluster.handle import Cluster
from nearhit.cluster.membership import roster
from nearhit.jobs.worker.save_schedule import LEAST_REDONE
from tests.faults.disks import Disks
from tests.faults.pacing import (
    TWO_SAVES,
    blaming,
    force_recovery,
    goes_on,
    in_flight,
    no_replacement,
    no_rollback,
    no_verdicts,
    some_lookups,
    victim,
    with_a_save,
)
from tests.faults.rig import ITERATIONS, Broken
from tests.faults.traps import STARVED_SECONDS


def saves(rig, chance):
    """No fault: two saves go by."""
    rig.advance(TWO_SAVES)
    rig.wait(lambda: len(rig.history.of("commit ended")) > 1, "two saves")


def lookups(rig, chance):
    """No fault: the clients get many hits."""

    def hits():
        calls = [call for event in rig.history.of("lookups") for call in event.calls]
        return sum(bool(answer[-1]) for call in calls for answer in call[-1])

    rig.wait(lambda: hits() > 150, "150 hits")


def kill(rig, chance, what, who):
    name = victim(rig, chance, who)
    targets = rig.family(name, None if what == "node" else what)
    in_flight(rig, chance)
    with blaming(rig, name):
        rig.signal(targets, signal.SIGKILL)
        goes_on(rig, without=[name] * (what != "worker"))
    if what != "worker":
        rig.kill(name)
        rig.start_nodes(name)


def kill_workers(rig, chance):
    """The whole team at once, so that nobody is left who knows of the epoch."""
    targets = [process for name in rig.team() for process in rig.family(name, "worker")]
    in_flight(rig, chance)
    rig.signal(targets, signal.SIGKILL)
    goes_on(rig)


def pause(rig, chance, what, who):
    name = victim(rig, chance, who)
    targets = rig.family(name, None if what == "node" else what)
    in_flight(rig, chance)
    with blaming(rig, name):
        rig.signal(targets, signal.SIGSTOP)
        rig.advance(6)
    if what == "node":
        rig.wait_for_two_copies(without=[name])
    rig.release(4)
    rig.signal(targets, signal.SIGCONT)
    rig.advance(2)


def kill_in_exchange(rig, chance):
    """The survivors have groups of planes under way, and more waiting for their threads."""
    name, *others = chance.sample(rig.team(), len(rig.team()))
    trap = rig.trap("exchange.plane", "dawdle", node=others[0], times=None)
    rig.release(4)
    rig.sprung(trap)
    rig.kill(name)
    with no_replacement(rig, others):
        time.sleep(1.5)
        rig.clear(trap)
        goes_on(rig, without=[name])
    rig.start_nodes(name)


def stick_in_epoch(rig, chance):
    """A solver thread never comes back, and then its epoch ends. Its node must work again."""
    name, other = chance.sample(rig.team(), 2)
    trap = rig.trap("solver.step", "stall", node=name)
    rig.release(2)
    stuck = psutil.Process(rig.sprung(trap).pid)
    rig.signal(rig.family(other, "worker"), signal.SIGKILL)
    rig.wait(lambda: not rig.alive([stuck]), "the stuck worker to be replaced")
    goes_on(rig)


def _recovers_naming(rig, name, iterations=2):
    epoch = rig.epoch()
    with blaming(rig, name, once=True):
        rig.release(iterations)
        rig.wait(lambda: rig.epoch() > epoch, "a new epoch")
        goes_on(rig)


def lose_error(rig, chance, where, who):
    """Nothing reads an error in a `thread` or a `future`, so its work would never be done."""
    name = victim(rig, chance, who)
    rig.trap("solver.step", f"fail in a {where}", node=name)
    _recovers_naming(rig, name)


def stand_still(rig, chance, who):
    """A solver thread never comes back, while its worker goes on answering."""
    name = victim(rig, chance, who)
    rig.trap("solver.step", "stall", node=name)
    _recovers_naming(rig, name)


def lose_scratch_disk(rig, chance, who):
    """A node's disk has no more room for offloaded state. The others must go on without it."""
    name = victim(rig, chance, who)
    trap = rig.trap("solver.step", "fail on the disk", node=name, times=None)
    _recovers_naming(rig, name)
    rig.clear(trap)


def drop_straggler(rig, chance, who):
    """The node is slow to take copies, so a save is waiting for it when it is dropped."""
    name, epoch = victim(rig, chance, who), rig.epoch()
    stall = rig.trap("pack.writing", "dawdle", node=name, role="agent", times=None)
    rig.advance(4)
    rig.trap("decide", f"drop {name}")
    _recovers_naming(rig, name, 2 + rig.scenario.notice)
    rig.clear(stall)
    done = [event.iteration for event in rig.events("iteration") if event.epoch >= epoch]
    if len(done) != len(set(done)):
        raise Broken("no needless rollback", f"dropping {name} repeated iterations: {done}")
    force_recovery(rig, chance)
    goes_on(rig)
    if name in rig.team():
        raise Broken("straggler stays out", f"{name} is in the team {rig.team()}")


def pause_everything(rig, chance):
    """As a batch system suspends a job, for longer than anyone waits for a silent peer."""
    with no_rollback(rig, "a pause of all processes"), no_verdicts(rig):
        in_flight(rig, chance)
        everyone = [process for name in rig.processes for process in rig.family(name)]
        rig.signal(everyone, signal.SIGSTOP)
        time.sleep(STARVED_SECONDS)
        rig.signal(everyone, signal.SIGCONT)
        time.sleep(1)  # for any watcher to look at its clock
        goes_on(rig)


def starve(rig, chance, who):
    with no_rollback(rig, "a starved worker"):
        trap = rig.trap("solver.step", "starve", node=victim(rig, chance, who))
        rig.release(2)
        rig.sprung(trap)
        goes_on(rig)


def lose_spare(rig, chance, how):
    """A spare holds second copies. They must be back with no new save, and then be enough."""
    with_a_save(rig)
    rig.wait_until_idle()
    holders = {name for pack in rig.last_save().packs for name in rig.holders(pack)}
    if not (spares := holders - {*rig.team()}):
        raise Broken("the rig itself", "no spare holds a copy")
    name, save = chance.choice(sorted(spares)), rig.last_save()
    partners = {n for p in save.packs if name in rig.holders(p) for n in rig.holders(p)} - {name}
    with no_rollback(rig, f"the loss of the spare {name}", spare=name):
        if how == "pause":
            rig.signal(rig.family(name), signal.SIGSTOP)
        elif how == "kill":
            rig.kill(name)
        else:
            rig.replace_disk(name)
        rig.wait_for_two_copies(without=[name] * (how != "wipe"))
    partner = chance.choice(sorted(partners))
    rig.kill(partner)
    goes_on(rig, without=[partner, *[name] * (how != "wipe")])
    rig.signal(rig.family(name), signal.SIGCONT)
    rig.start_nodes(partner, *[name] * (how == "kill"))


def fail_cache(rig, chance, how):
    """A cache process, or a whole cache-only node."""
    name = "cacher" if rig.scenario.cache_node else chance.choice(rig.names)
    targets = rig.wait(
        lambda: rig.family(name, None if name == "cacher" else "cache"), "a cache process"
    )
    with no_rollback(rig, f"the cache of {name}"):
        some_lookups(rig)
        in_flight(rig, chance)
        rig.signal(targets, signal.SIGKILL if how == "kill" else signal.SIGSTOP)
        some_lookups(rig, 10)
        rig.advance(6)
        rig.signal(targets, signal.SIGCONT)
        if name == "cacher" and how == "kill":
            rig.kill(name)
            rig.start_nodes(name)
        some_lookups(rig)


def partition(rig, chance, how, who):
    """`link` parts two nodes that both still reach all the others."""
    name = victim(rig, chance, who)
    side = [rig.names.index(name)]
    others = [index for index in range(len(rig.names) + 1) if index not in side]
    if how == "link":
        others = [rig.names.index(chance.choice([n for n in rig.team() if n != name]))]
    in_flight(rig, chance)
    ends = (others, side) if how == "deaf" else (side, others)
    with blaming(rig, name, *(rig.names[other] for other in others if how == "link")):
        rig.network.partition(*ends, one_way=how in ("deaf", "mute"))
        goes_on(rig, without=[] if how == "link" else [name])
    rig.release(4)
    rig.network.heal()
    rig.advance(2)


def cut_far_link(rig, chance):
    """Of five nodes, two that exchange planes but no pulses can't reach each other."""
    ends = rig.team()[2::2]
    in_flight(rig, chance)
    with blaming(rig, *ends, once=True):
        rig.network.partition(*([rig.names.index(name)] for name in ends))
        goes_on(rig)
    rig.network.heal()


def silent_link(rig, chance, seconds=7):
    """Two workers hear nothing of each other for longer than a lost one is waited for."""
    ends = [[rig.names.index(name)] for name in chance.sample(rig.team(), 2)]
    with no_rollback(rig, "one silent link"):
        in_flight(rig, chance)
        rig.network.partition(*ends)
        time.sleep(seconds)
        rig.network.heal()
        goes_on(rig)


def outvoted(rig, chance):
    """The leader is muted, and its verdict on all the others comes before theirs on it."""
    with_a_save(rig)
    name, cluster = victim(rig, chance, "leader"), Cluster.open(rig.cluster)
    side = [rig.names.index(name)]
    others = [index for index in range(len(rig.names) + 1) if index not in side]
    rig.network.partition(side, others, one_way=True)
    cluster.registry.publish(roster.found_dead(m for m in cluster.members() if m.name != name))
    goes_on(rig, without=[name])
    rig.network.heal()
    rig.advance(2)


def team_has(rig, chance, size):
    """No fault."""
    if len(rig.team()) != size:
        raise Broken("job survives", f"it went on with {rig.team()}, not with {size} nodes")


def regrow(rig, chance):
    """All nodes but one go, in turn, and come back. The job must not stay on that one."""
    gone = rig.team()[1:]
    for name in gone:
        with_a_save(rig)
        rig.kill(name)
        rig.advance(6)
    rig.start_nodes(*gone)

    def whole():
        rig.advance(1)
        time.sleep(0.3)
        return len(rig.team()) == len(gone) + 1

    rig.wait(whole, "the team to take the nodes back")
    goes_on(rig)


def fail_etcd(rig, chance, how, members):
    """With two members gone the registry is silent, and the solve must still go on."""
    names = [f"etcd{index}" for index in chance.sample(range(3), members)]
    targets = [process for name in names for process in rig.family(name)]
    with no_rollback(rig, f"the loss of {names}"):
        in_flight(rig, chance)
        rig.signal(targets, signal.SIGKILL if how == "kill" else signal.SIGSTOP)
        rig.advance(6)
    if members == 1:
        force_recovery(rig, chance)
        goes_on(rig)
    rig.signal(targets, signal.SIGCONT)
    if how == "kill":
        rig.kill(*names)
        rig.start_etcd(*(int(name[-1]) for name in names))


def crash_at(rig, chance, step, role, action):
    """Recovery's steps are reached through a first crash. The victim's disk stays intact."""
    recovering = step.startswith(("recover.", "repair."))
    if recovering or chance.random() < 0.7:  # or else during the first save
        with_a_save(rig)
    rig.wait_until_idle()
    trap = rig.trap(step, action, role=role)
    if recovering:
        holders = rig.holders(rig.last_save().tiles["data-0"])
        name = chance.choice(sorted(holders & {*rig.team()}) or rig.team())
        rig.kill(name)
        if step == "repair.copied":
            rig.replace_disk(name)
        rig.start_nodes(name)
    rig.release(TWO_SAVES)
    firing = rig.sprung(trap)
    node_died = action == "kill node" or (action, firing.role) == ("kill process", "agent")
    if not (recovering and node_died):
        goes_on(rig, without=[firing.node] * node_died)
    if node_died:
        rig.kill(firing.node)
        rig.start_nodes(firing.node)
    rig.signal(rig.family(firing.node), signal.SIGCONT)
    rig.advance(4)
    rig.wait_for_two_copies()


def crash_at_the_end(rig, chance, step, role):
    trap = rig.trap(step, "kill node", role=role)
    rig.release(ITERATIONS)
    firing = rig.sprung(trap)
    rig.kill(firing.node)
    rig.start_nodes(firing.node)


def crash_while_writing(rig, chance):
    """A job on several machines saves its last iteration while it writes, and repeats none."""
    name = victim(rig, chance, "member")
    trap = rig.trap("volume.rows_written", "stall", node=name)
    rig.advance(ITERATIONS - rig.iteration())
    rig.wait_until_idle()
    time.sleep(LEAST_REDONE)
    rig.release(1)
    rig.sprung(trap)
    rig.wait(lambda: rig.last_save().iteration == ITERATIONS, "a save of the last iteration")
    rig.kill(name)
    rig.start_nodes(name)


def stop_at_the_end(rig, chance, step):
    """Everything stops while the volume is being finished. The same command must complete it."""
    trap = rig.trap(step, "pause process", role="worker")
    rig.release(ITERATIONS)
    rig.sprung(trap)
    power_loss(rig, chance, finishing=True)


def pause_at_the_end(rig, chance, step):
    """A worker sleeps until the others have finished the volume, and must not harm it on waking."""
    trap = rig.trap(step, "pause process", role="worker")
    rig.release(ITERATIONS)
    node = rig.sprung(trap).node
    rig.signal(rig.family(node), signal.SIGSTOP)
    rig.wait(lambda: rig.report.exists() and rig.volume.exists(), "the volume")
    rig.signal(rig.family(node), signal.SIGCONT)


def late_commit(rig, chance):
    """A leader's commit is held up until a later epoch has saved, and then reaches the registry."""
    rig.wait_until_idle()
    trap = rig.trap("commit.swapping", "stall")
    rig.release(5)
    leader = rig.sprung(trap).node
    epoch = rig.epoch()
    other = chance.choice([name for name in rig.team() if name != leader])
    rig.signal(rig.family(other, "worker"), signal.SIGKILL)
    rig.advance(TWO_SAVES)
    rig.wait(lambda: (save := rig.last_save()) and save.epoch > epoch, "the next epoch's save")
    since = time.time()
    rig.clear(trap)
    rig.wait(
        lambda: any(e.epoch == epoch and e.t > since for e in rig.history.of("commit ended")),
        "the old commit",
    )
    rig.advance(2)


def end_command(rig, chance, how):
    """A standing cluster goes on without it. A private one ends, and resumes on other nodes."""
    in_flight(rig, chance)
    family, since = rig.family("command"), time.time()
    rig.processes["command"].send_signal(getattr(signal, how))
    if how == "SIGTERM" and rig.scenario.venue == "private":  # it saves after an iteration
        rig.wait(
            lambda: any(e.t > since for e in rig.history.of("stop order")), "the order to stop"
        )
        rig.release(2 + rig.scenario.notice)
    rig.command_ends()
    if rig.scenario.venue == "private":
        rig.wait(lambda: not rig.alive(family), "its nodes to end", rule="no process is left")
    else:
        rig.advance(4)
    rig.start_command(nodes=chance.randint(2, 5))
    goes_on(rig)


def power_loss(rig, chance, finishing=False):
    """Everything stops at once, and packs that weren't durable are gone."""
    in_flight(rig, chance)
    names = [name for name in rig.processes if not name.startswith("client")]
    rig.kill(*names)
    disks = Disks(rig.history.refresh())
    for folder in rig.data_dir("any").parent.iterdir():
        began = time.time()
        for path in rig.packs(folder.name):
            if not any(copy.path == path for copy in disks.holders(path.name, began)):
                path.unlink()
        packs = [path.name for path in rig.packs(folder.name)]
        rig.note("disk replaced", path=str(folder), began=began, packs=packs, wiped=False)
    if rig.scenario.etcd:
        rig.start_etcd(0, 1, 2)
    rig.start_nodes(*(name for name in names if not name.startswith(("etcd", "command"))))
    rig.start_command(nodes=chance.randint(2, 5))
    if not finishing:
        goes_on(rig)
