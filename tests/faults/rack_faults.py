"""Several nodes that fail at one moment."""

import os
import shutil
import signal
import time

from tests.faults.pacing import goes_on, in_flight, with_a_save
from tests.faults.rig import Broken

_LATE = 40  # seconds, past every limit of an election


def _lose_together(rig, names, with_their_disks=True):
    rig.signal([process for name in names for process in rig.family(name)], signal.SIGSTOP)
    rig.kill(*names)
    for name in names if with_their_disks else ():
        rig.replace_disk(name)


def _goes_on_from_its_save(rig, chance, lost):
    with_a_save(rig)
    in_flight(rig, chance)
    _lose_together(rig, lost)
    goes_on(rig, without=lost)
    rig.start_nodes(*lost)


def lose_rack(rig, chance):
    """For good. The racks' nodes alternate, so their names are no guide."""
    racks = rig.scenario.racks
    _goes_on_from_its_save(rig, chance, rig.names[chance.randrange(racks) :: racks])


def lose_row(rig, chance):
    """One under half of the nodes in a row, for good, where nobody has named any rack."""
    first, count = chance.randrange(len(rig.names)), len(rig.names) // 2 - 1
    _goes_on_from_its_save(rig, chance, (rig.names * 2)[first : first + count])


def lose_any_two(rig, chance):
    """Of the three that hold one pack."""
    with_a_save(rig)
    holders = rig.holders(chance.choice(sorted(rig.last_save().packs)))
    _goes_on_from_its_save(rig, chance, chance.sample(sorted(holders), 2))


def lose_every_holder(rig, chance, how):
    """The job must wait and say so. They then `return` at once, `late`, or `empty`."""
    rig.advance(6)
    rig.wait_until_idle()
    holders, since = sorted(rig.holders(rig.last_save().tiles["data-0"])), time.time()

    def is_told():
        notices = (event.notice for event in rig.history.of("told") if event.t > since)
        return any("tile" in notice and "waiting" in notice for notice in notices)

    _lose_together(rig, holders, with_their_disks=False)
    rig.wait(is_told, "a notice that names the tiles", rule="user is told")
    time.sleep(_LATE if how == "late" else 0)
    if any(event.t > since for event in rig.history.of("iteration")):
        raise Broken("refusal", "the job iterated while every copy of a tile was away")
    if how == "empty":
        _refuses_without_their_disks(rig, holders, since)
    rig.start_nodes(*holders)
    if how == "empty":
        rig.start_command()
    goes_on(rig)


def _refuses_without_their_disks(rig, holders, since):
    """The disks are found again afterwards, so the job must have kept the rest of its save."""
    for name in holders:
        shutil.copytree(rig.data_dir(name), rig.folder / f"found-{name}")
        rig.replace_disk(name)
    rig.start_nodes(*holders)
    code, said = rig.command_ends(), rig.said()
    if not code or "tile" not in said or any(e.t > since for e in rig.history.of("iteration")):
        raise Broken("refusal", f"with every holder's disk empty, the command gave {code}: {said}")
    rig.kill(*holders)
    for name in holders:
        rig.replace_disk(name, rig.folder / f"found-{name}")
        for folder in rig.data_dir(name), rig.data_dir(name) / "state":  # no node made these
            began, descriptor = time.time(), os.open(folder, os.O_RDONLY)
            os.fsync(descriptor)
            os.close(descriptor)
            rig.note("fsync", path=str(folder), began=began)
