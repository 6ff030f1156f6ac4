"""The faults. Each strikes a running job, sees it go on while the fault lasts, and then heals.

A fault starts and ends with the job held at its gate, and takes at most `LENGTH` iterations.
"""

import os
import shutil
import signal
import time
from contextlib import contextmanager, suppress
from pathlib import Path

from tests.faults.disks import Disks
from tests.faults.rig import ITERATIONS, Broken

LENGTH = 20
_TWO_SAVES = 10  # iterations; scenarios with traps save at least every fourth
_PAGE = 4096


def _in_flight(rig, chance):
    """Set the job running, so that the fault finds it anywhere in an iteration or a save."""
    rig.release(8)
    time.sleep(chance.uniform(0, 0.08))


def _victim(rig, chance, who):
    team = rig.team()
    return team[0] if who == "leader" else chance.choice(team[1:] or team)


def _goes_on(rig, without=()):
    rig.advance(6)
    rig.wait_for_two_copies(without)


def _with_a_save(rig):
    if not rig.last_save():
        rig.advance(5)
    rig.wait_for_two_copies()


@contextmanager
def _no_rollback(rig, what):
    before = rig.epoch()
    yield
    if rig.epoch() != before:
        raise Broken("no needless rollback", f"{what} ended epoch {before}")


def _some_lookups(rig, rounds=4):
    wanted = len(rig.history.of("lookups")) + rounds * rig.scenario.clients
    rig.wait(lambda: len(rig.history.of("lookups")) >= wanted, "the clients' lookups")


def _force_recovery(rig, chance):
    rig.signal(rig.family(_victim(rig, chance, "member"), "worker"), signal.SIGKILL)


def saves(rig, chance):
    """No fault: two saves go by."""
    rig.advance(_TWO_SAVES)
    rig.wait(lambda: len(rig.history.of("commit ended")) > 1, "two saves")


def lookups(rig, chance):
    """No fault: the clients get many hits."""

    def hits():
        calls = [call for event in rig.history.of("lookups") for call in event.calls]
        return sum(bool(answer[-1]) for call in calls for answer in call[-1])

    rig.wait(lambda: hits() > 150, "150 hits")


def kill(rig, chance, what, who):
    name = _victim(rig, chance, who)
    targets = rig.family(name, None if what == "node" else what)
    _in_flight(rig, chance)
    rig.signal(targets, signal.SIGKILL)
    if what == "worker":
        return _goes_on(rig)
    _goes_on(rig, without=[name])
    rig.kill(name)
    rig.start_nodes(name)


def kill_workers(rig, chance):
    """The whole team at once, so that nobody is left who knows of the epoch."""
    targets = [process for name in rig.team() for process in rig.family(name, "worker")]
    _in_flight(rig, chance)
    rig.signal(targets, signal.SIGKILL)
    _goes_on(rig)


def pause(rig, chance, what, who):
    name = _victim(rig, chance, who)
    targets = rig.family(name, None if what == "node" else what)
    _in_flight(rig, chance)
    rig.signal(targets, signal.SIGSTOP)
    rig.advance(6)
    if what == "node":
        rig.wait_for_two_copies(without=[name])
    rig.release(4)
    rig.signal(targets, signal.SIGCONT)
    rig.advance(2)


def fail_cache(rig, chance, how):
    """A cache process, or a whole cache-only node."""
    name = "cacher" if rig.scenario.cache_node else chance.choice(rig.names)
    targets = rig.wait(
        lambda: rig.family(name, None if name == "cacher" else "cache"), "a cache process"
    )
    with _no_rollback(rig, f"the cache of {name}"):
        _some_lookups(rig)
        _in_flight(rig, chance)
        rig.signal(targets, signal.SIGKILL if how == "kill" else signal.SIGSTOP)
        _some_lookups(rig, 10)
        rig.advance(6)
        rig.signal(targets, signal.SIGCONT)
        if name == "cacher" and how == "kill":
            rig.kill(name)
            rig.start_nodes(name)
        _some_lookups(rig)


def partition(rig, chance, how, who):
    """`link` parts two nodes that both still reach all the others."""
    name = _victim(rig, chance, who)
    side = [rig.names.index(name)]
    others = [index for index in range(len(rig.names) + 1) if index not in side]
    if how == "link":
        others = [rig.names.index(chance.choice([n for n in rig.team() if n != name]))]
    _in_flight(rig, chance)
    ends = (others, side) if how == "deaf" else (side, others)
    rig.network.partition(*ends, one_way=how in ("deaf", "mute"))
    _goes_on(rig, without=[] if how == "link" else [name])
    rig.release(4)
    rig.network.heal()
    rig.advance(2)


def wipe(rig, chance, state, who):
    """`running`: the folder vanishes under the node. `stopped`: it returns with an empty one."""
    name = _victim(rig, chance, who)
    _with_a_save(rig)
    _in_flight(rig, chance)
    if state == "stopped":
        rig.kill(name)
    rig.replace_disk(name)
    if state == "stopped":
        rig.start_nodes(name)
    _goes_on(rig)


def old_disk(rig, chance, who):
    name, old = _victim(rig, chance, who), rig.folder / "old"
    with suppress(shutil.Error):  # a file may be collected meanwhile
        shutil.copytree(rig.data_dir(name), old)
    rig.advance(6)
    rig.wait_for_two_copies()
    _in_flight(rig, chance)
    rig.kill(name)
    rig.replace_disk(name, old)
    rig.start_nodes(name)
    _goes_on(rig)


def _damage(rig, name, bit, kind="disk damaged"):
    """Flip a bit at the start of every page of tiles on a disk. Doing it again mends them."""
    began, damaged = time.time(), []
    for path in rig.packs(name):
        with suppress(FileNotFoundError), open(path, "r+b", 0) as file:
            content = bytearray(file.read())
            content[_PAGE::_PAGE] = bytes(byte ^ bit for byte in content[_PAGE::_PAGE])
            os.pwrite(file.fileno(), content, 0)
            damaged.append(path.name)
    rig.note(kind, path=str(rig.data_dir(name)), began=began, packs=damaged)


def flip_tiles(rig, chance, who):
    _with_a_save(rig)
    _damage(rig, _victim(rig, chance, who), 1 << chance.randrange(8))
    _force_recovery(rig, chance)
    _goes_on(rig)


def flip_wire(rig, chance, what):
    """In the state store's traffic, while saving and then while recovering.

    `what` is `tile`, `message`, or a field of a message: its `epoch`, or the packs to `keep`.
    """
    _with_a_save(rig)
    for recovering in (False, True):
        rig.wait_until_idle()
        trap = rig.trap(f"wire.{what}", "flip" if what in ("tile", "message") else "flip bit 6")
        if recovering:
            _force_recovery(rig, chance)
        rig.release(5)
        rig.sprung(trap)
        rig.advance(5)
        rig.wait_for_two_copies()


def flip_cache_wire(rig, chance):
    with _no_rollback(rig, "a damaged cache reply"):
        for _ in range(10):
            trap = rig.trap("wire.cache", "flip", times=4)
            rig.sprung(trap)
            _some_lookups(rig, 2)
            rig.clear(trap)
        rig.advance(6)


def flip_arenas(rig, chance):
    """In every arena of the clients and the workers, and in results that are reused in place."""
    with _no_rollback(rig, "a damaged entry"):
        rig.advance(8)  # the first steps are too long for hits
        for _ in range(6):
            _some_lookups(rig, 2)
            for name in rig.processes:
                for process in rig.family(name):
                    _flip_arenas_of(process.pid, chance)
            trap = rig.trap("reuse", "flip planes", times=2)
            rig.advance(2)
            rig.clear(trap)
        _some_lookups(rig, 3)


def _flip_arenas_of(pid, chance):
    with suppress(OSError):
        for link in Path(f"/proc/{pid}/fd").iterdir():
            with suppress(OSError):
                name = os.readlink(link)
                if name.startswith("/memfd:nearhit-") and "planes" not in name:
                    with open(link, "r+b", 0) as arena:
                        for _ in range(12):
                            place = chance.randrange(1 << 18) * 4 + 3  # a float's exponent
                            byte = os.pread(arena.fileno(), 1, place)
                            os.pwrite(arena.fileno(), bytes(b ^ 0x20 for b in byte), place)


def _saved_since(rig, when):
    return (save := rig.last_save()) and save.began > when


def _saved_or_told(rig, name, since):
    notices = [event.notice for event in rig.history.of("told") if event.t > since]
    return _saved_since(rig, since) or any(name in notice for notice in notices)


def stalled_first_save(rig, chance, who):
    """Under default saving, a disk that never answers must not end all saving in silence."""
    name = _victim(rig, chance, who)
    trap = rig.trap("pack.writing", "stall", node=name, times=None)
    rig.release(2)
    began, steps = rig.sprung(trap).t, iter(range(LENGTH - 2))

    def slowly():
        if time.time() - rig.history.of("iteration")[-1].t > 3 and next(steps, None) is not None:
            rig.release(1)
        return _saved_or_told(rig, name, began)

    rig.wait(slowly, f"a save, or a notice that names {name}", rule="user is told")
    rig.clear(trap)
    rig.advance(1)


def bad_disk(rig, chance, how, who):
    """A disk that is full, fails its syncs or stalls. Saves go elsewhere, or the user is told."""
    name = _victim(rig, chance, who)
    step = "pack.written" if how == "EIO" else chance.choice(["pack.opened", "pack.writing"])
    rig.wait_until_idle()
    with _no_rollback(rig, f"the disk of {name}"):
        trap = rig.trap(step, how, node=name, times=None)
        rig.release(5)
        began = rig.sprung(trap).t
        rig.advance(5)
        rig.wait(
            lambda: _saved_or_told(rig, name, began),
            f"a save, or a notice that names {name}",
            rule="user is told",
        )
        rig.clear(trap)
        rig.wait_until_idle()
        healed = time.time()
        rig.advance(_TWO_SAVES)
        rig.wait(lambda: _saved_since(rig, healed), "a save", rule="saves resume")


def fail_etcd(rig, chance, how, members):
    """With two members gone the registry is silent, and the solve must still go on."""
    names = [f"etcd{index}" for index in chance.sample(range(3), members)]
    targets = [process for name in names for process in rig.family(name)]
    with _no_rollback(rig, f"the loss of {names}"):
        _in_flight(rig, chance)
        rig.signal(targets, signal.SIGKILL if how == "kill" else signal.SIGSTOP)
        rig.advance(6)
    if members == 1:
        _force_recovery(rig, chance)
        _goes_on(rig)
    rig.signal(targets, signal.SIGCONT)
    if how == "kill":
        rig.kill(*names)
        rig.start_etcd(*(int(name[-1]) for name in names))


def crash_at(rig, chance, step, role, action):
    """Recovery's steps are reached through a first crash. The victim's disk stays intact."""
    recovering = step.startswith(("recover.", "repair."))
    if recovering or chance.random() < 0.7:  # or else during the first save
        _with_a_save(rig)
    rig.wait_until_idle()
    trap = rig.trap(step, action, role=role)
    if recovering:
        holders = rig.holders(rig.last_save().tiles["data-0"])
        name = chance.choice(sorted(holders & {*rig.team()}) or rig.team())
        rig.kill(name)
        if step == "repair.copied":
            rig.replace_disk(name)
        rig.start_nodes(name)
    rig.release(_TWO_SAVES)
    firing = rig.sprung(trap)
    node_died = action == "kill node" or (action, firing.role) == ("kill process", "agent")
    if not (recovering and node_died):
        _goes_on(rig, without=[firing.node] * node_died)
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
    rig.advance(_TWO_SAVES)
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
    _in_flight(rig, chance)
    family, since = rig.family("command"), time.time()
    rig.processes["command"].send_signal(getattr(signal, how))
    if how == "SIGTERM" and rig.scenario.venue == "private":  # it saves after an iteration
        rig.wait(
            lambda: any(e.t > since for e in rig.history.of("stop order")), "the order to stop"
        )
        rig.release(2)
    rig.command_ends()
    if rig.scenario.venue == "private":
        rig.wait(lambda: not rig.alive(family), "its nodes to end", rule="no process is left")
    else:
        rig.advance(4)
    rig.start_command(nodes=chance.randint(2, 5))
    _goes_on(rig)


def power_loss(rig, chance, finishing=False):
    """Everything stops at once, and packs that weren't durable are gone."""
    _in_flight(rig, chance)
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
        _goes_on(rig)


def lose_both_copies(rig, chance, how):
    """The job must refuse and say what is lost. Once the copies are back, it must resume."""
    rig.advance(6)
    rig.wait_until_idle()
    holders = sorted(rig.holders(rig.last_save().tiles["data-0"]))
    since, bit = time.time(), 1 << chance.randrange(8)
    if how == "damaged":
        for name in rig.names:
            _damage(rig, name, bit)
        _force_recovery(rig, chance)
    else:
        rig.kill(*holders)
    code, said = rig.command_ends(), rig.said()
    if not code or "tile" not in said or any(e.t > since for e in rig.history.of("iteration")):
        raise Broken("refusal", f"with both copies {how}, the command gave {code}: {said}")
    if how == "damaged":
        for name in rig.names:
            _damage(rig, name, bit, "disk mended")
    else:
        rig.start_nodes(*holders)
    rig.start_command()
    rig.advance(6)
