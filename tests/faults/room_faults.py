"""Faults that leave packs behind on small disks, and drains during a commit.

They strike a `recon` job and a user's program alike.
"""

import time

from tests.faults.disks import Disks
from tests.faults.pacing import with_a_save
from tests.faults.rig import Broken


def saves_resume(rig, chance):
    """No fault: one of the next three saves is committed."""
    rig.wait_until_idle()
    since = time.time()
    for _ in range(3):
        rig.advance(rig.scenario.save_every)
        rig.wait_until_idle()
        if (save := rig.last_save()) and save.began > since:
            return
    told = [event.notice for event in rig.history.of("told")][-1:]
    raise Broken("saves resume", f"none by iteration {rig.iteration()}: {told} {rig.said()}")


def fill_disks(rig, chance):
    """All disks but one are full for several saves."""
    with_a_save(rig)
    full = rig.names[1:]
    rig.set_room(0, *full)
    rig.advance(4 * rig.scenario.save_every)
    rig.wait_until_idle()
    rig.set_room(rig.room, *full)
    saves_resume(rig, chance)


def crash_in_first_saves(rig, chance):
    for _ in range(3):
        trap = rig.trap("commit.started", "kill process")
        rig.release(1)
        rig.sprung(trap)
        if rig.scenario.program:
            rig.kill("command")
            rig.start_command()
    saves_resume(rig, chance)


def away_and_back(rig, chance):
    """A node returns with its copies, once the others have made them anew."""
    with_a_save(rig)
    rig.wait_until_idle()
    pack = chance.choice([pack for _, pack in sorted(rig.last_save().tiles.items())])
    rig.kill(name := chance.choice(sorted(rig.holders(pack))))
    rig.wait_for_two_copies(without=[name])
    rig.start_nodes(name)
    saves_resume(rig, chance)


def shrink_team(rig, chance):
    with_a_save(rig)
    rig.kill("command")
    rig.start_command(nodes=2)
    while len(rig.team()) > 2:
        rig.advance(1)
        time.sleep(0.5)
    saves_resume(rig, chance)


def drain_in_commit(rig, chance, which, count):
    """So many holders of the `first` or a `later` save are drained and retired during its swap."""
    if which == "later":
        with_a_save(rig)
        rig.wait_until_idle()
    trap = rig.trap("commit.swapping", "stall")
    rig.release(rig.scenario.save_every)
    rig.sprung(trap)
    commit = rig.events("commit")[-1]
    packs = {pack for pack, *_ in commit.tiles.values() if f"-{commit.iteration}-" in pack}
    team = [] if rig.scenario.program else rig.team()
    names = max((sorted(rig.holders(pack) - {*team}) for pack in sorted(packs)), key=len)[-count:]
    if len(names) < count:
        raise Broken("the rig itself", f"only {names} hold the save outside the team")
    agents = [rig.processes[name] for name in names]
    said = [rig.log(name).read_text() for name in names]
    for agent in agents:
        agent.terminate()

    def has_judged(name, agent, before):
        return agent.poll() is not None or "waiting for" in rig.log(name).read_text()[len(before) :]

    rig.wait(lambda: all(map(has_judged, names, agents, said)), "their drains", rule="drained")
    time.sleep(1)
    if left := [name for name in names if rig.processes[name].poll() is not None]:
        raise Broken("drained", f"{left} left with copies of a save that was being committed")
    rig.clear(trap)
    rig.wait(lambda: all(agent.poll() == 0 for agent in agents), "their exit", rule="drained")
    disks = Disks(rig.history.refresh())
    if few := [p for p in rig.last_save().packs if len(rig.holders(p, disks) - {*names}) < 2]:
        raise Broken("drained", f"{names} have left {few} on fewer than two disks")
    for name in names:
        rig.replace_disk(name)
    rig.start_nodes(*names)
    saves_resume(rig, chance)
