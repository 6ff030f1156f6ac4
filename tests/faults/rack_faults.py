"""Several nodes that fail at one moment."""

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
    """The job must wait and say so. They then `return` at once, or are `late`."""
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
    rig.start_nodes(*holders)
    goes_on(rig)
