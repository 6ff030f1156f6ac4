"""Faults that lose, damage or hold up bytes: on disks, on the wire and in arenas."""

import os
import shutil
import time
from contextlib import suppress
from pathlib import Path

from tests.faults.pacing import (
    LENGTH,
    TWO_SAVES,
    force_recovery,
    goes_on,
    in_flight,
    no_rollback,
    some_lookups,
    victim,
    with_a_save,
)
from tests.faults.rack_faults import lose_every_holder
from tests.faults.rig import Broken

_PAGE = 4096


def wipe(rig, chance, state, who):
    """`running`: the folder vanishes under the node. `stopped`: it returns with an empty one."""
    name = victim(rig, chance, who)
    with_a_save(rig)
    in_flight(rig, chance)
    if state == "stopped":
        rig.kill(name)
    rig.replace_disk(name)
    if state == "stopped":
        rig.start_nodes(name)
    goes_on(rig)


def old_disk(rig, chance, who):
    name, old = victim(rig, chance, who), rig.folder / "old"
    with suppress(shutil.Error):  # a file may be collected meanwhile
        shutil.copytree(rig.data_dir(name), old)
    rig.advance(6)
    rig.wait_for_two_copies()
    in_flight(rig, chance)
    rig.kill(name)
    rig.replace_disk(name, old)
    rig.start_nodes(name)
    goes_on(rig)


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
    with_a_save(rig)
    _damage(rig, victim(rig, chance, who), 1 << chance.randrange(8))
    force_recovery(rig, chance)
    goes_on(rig)


def until_hits(rig, chance):
    """No fault: past the first steps, and in a cached job on to where it reuses results."""
    rig.advance(8)
    while rig.scenario.cached and not any(event.misfits for event in rig.history.of("reuse")):
        rig.advance(1)


def flip_scratch(rig, chance, arrays=""):
    """In every page of a worker's offloaded `arrays`, by the start of their names."""
    until_hits(rig, chance)
    rig.advance(chance.randrange(3))
    rig.wait_until_idle()
    name, pages = victim(rig, chance, "member"), 0
    (worker,) = rig.family(name, "worker")
    for link in Path(f"/proc/{worker.pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            if link.readlink().match(f"scratch/*/{arrays}*"):
                with open(link, "r+b", 0) as file:
                    content = bytearray(file.read())
                    content[3::_PAGE] = bytes(byte ^ 0x20 for byte in content[3::_PAGE])
                    pages += os.pwrite(file.fileno(), content, 0) // _PAGE
                    os.fsync(file.fileno())
    if not pages:
        raise Broken("the rig itself", f"{name} has no {arrays or 'arrays'} on disk")
    goes_on(rig)


def flip_wire(rig, chance, what):
    """In the state store's traffic, while saving and then while recovering.

    `what` is `tile`, `message`, or a field of a message: its `epoch`, or the `unneeded` packs.
    """
    with_a_save(rig)
    for recovering in (False, True):
        rig.wait_until_idle()
        trap = rig.trap(f"wire.{what}", "flip" if what in ("tile", "message") else "flip bit 6")
        if recovering:
            force_recovery(rig, chance)
        rig.release(5)
        rig.sprung(trap)
        rig.advance(5)
        rig.wait_for_two_copies()


def flip_cache_wire(rig, chance):
    with no_rollback(rig, "a damaged cache reply"):
        for _ in range(10):
            trap = rig.trap("wire.cache", "flip", times=4)
            rig.sprung(trap)
            some_lookups(rig, 2)
            rig.clear(trap)
        rig.advance(6)


def flip_arenas(rig, chance, when="once it hits"):
    """In every arena of the clients and the workers, and in the solver's own entries."""
    with no_rollback(rig, "a damaged entry"):
        until_hits(rig, chance) if when == "once it hits" else rig.advance(8)
        for _ in range(6):
            some_lookups(rig, 2)
            for name in rig.processes:
                for process in rig.family(name):
                    _flip_arenas_of(process.pid, chance)
            trap = rig.trap("reuse", "flip planes", times=2)
            rig.advance(2)
            rig.sprung(trap)
            rig.clear(trap)
        some_lookups(rig, 3)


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
    name = victim(rig, chance, who)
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
    name = victim(rig, chance, who)
    step = "pack.written" if how == "EIO" else chance.choice(["pack.opened", "pack.writing"])
    rig.wait_until_idle()
    with no_rollback(rig, f"the disk of {name}"):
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
        rig.advance(TWO_SAVES)
        rig.wait(lambda: _saved_since(rig, healed), "a save", rule="saves resume")


def lose_both_copies(rig, chance, how):
    """If they are damaged, the job must refuse and say what is lost, and resume once mended."""
    if how == "away":
        return lose_every_holder(rig, chance, "return")
    rig.advance(6)
    rig.wait_until_idle()
    since, bit = time.time(), 1 << chance.randrange(8)
    for name in rig.names:
        _damage(rig, name, bit)
    force_recovery(rig, chance)
    code, said = rig.command_ends(), rig.said()
    if not code or "tile" not in said or any(e.t > since for e in rig.history.of("iteration")):
        raise Broken("refusal", f"with both copies {how}, the command gave {code}: {said}")
    for name in rig.names:
        _damage(rig, name, bit, "disk mended")
    rig.start_command()
    return rig.advance(6)
