"""The short set: one run for each kind of fault. `campaign` has the long one."""

import shutil

import pytest

from tests.faults.check import summary
from tests.faults.scenarios import (
    CATALOGUE,
    HARDER,
    OF_A_PROGRAM,
    OF_TEAMS,
    ON_SMALL_DISKS,
    RUNS,
    Scenario,
    scenario,
)

SHORT = {
    "paused while finishing": Scenario((("pause_at_the_end", "volume.finished"),), clients=0),
    "undisturbed": Scenario((("saves",), ("lookups",)), cached=True),
    "leader killed twice": Scenario(
        (("kill", "node", "leader"), ("until_hits",), ("kill", "worker", "leader")), cached=True
    ),
    "leader paused": Scenario((("pause", "node", "leader"),), sockets=True, scan="wide"),
    "late commit": Scenario((("late_commit",),), clients=0),
    "one-way partition": Scenario((("partition", "mute", "leader"),), venue="machines"),
    "two-way partition": Scenario((("partition", "both", "member"),), venue="machines"),
    "wiped and old disks": Scenario(
        (("wipe", "stopped", "member"), ("old_disk", "leader")), nodes=4, spare=True, clients=0
    ),
    "flipped tiles": Scenario((("flip_tiles", "leader"), ("flip_wire", "tile")), clients=0),
    "flipped entries": Scenario(
        (("flip_arenas",), ("flip_cache_wire",)), cached=True, sockets=True
    ),
    "cache paused and killed": Scenario((("fail_cache", "pause"), ("fail_cache", "kill"))),
    "full disk": Scenario((("bad_disk", "ENOSPC", "member"),), nodes=2, clients=0),
    "etcd member lost": Scenario((("fail_etcd", "kill", 1),), etcd=True, clients=0),
    "crashes in saving": Scenario(
        (
            ("crash_at", "pack.renamed", "agent", "kill node"),
            ("crash_at", "commit.swapped", None, "kill node"),
            ("crash_at", "collect.deleting", None, "kill node"),
        ),
        nodes=4,
        clients=0,
    ),
    "crashes in recovery": Scenario(
        (("crash_at", "repair.copied", None, "kill node"), ("wipe", "stopped", "leader")),
        nodes=4,
        clients=0,
    ),
    "power loss": Scenario(
        (("power_loss",), ("end_command", "SIGTERM")), venue="private", clients=0
    ),
    "stopped while finishing": Scenario(
        (("stop_at_the_end", "volume.finished"),), venue="private", clients=0
    ),
    "leader killed while finishing": Scenario(
        (("crash_at_the_end", "volume.finished", "worker"),), clients=0
    ),
    "killed while writing": Scenario(
        (("crash_while_writing",),), venue="machines", nodes=4, save_every=None, clients=0
    ),
    "one link cut": Scenario(
        (("partition", "link", "leader"), ("kill", "node", "leader"), ("team_has", 2)),
        venue="machines",
        clients=0,
    ),
    "a far link cut": Scenario(
        (("cut_far_link",), ("team_has", 4)), venue="machines", nodes=5, sockets=True, clients=0
    ),
    "one link silent": Scenario((("silent_link",),), venue="machines", sockets=True, clients=0),
    "outvoted by a muted leader": Scenario((("outvoted",),), venue="machines", clients=0),
    "nodes return": Scenario((("regrow",),), clients=0),
    "flipped messages": Scenario((("flip_wire", "epoch"), ("flip_wire", "unneeded")), clients=0),
    "stalled disk": Scenario((("stalled_first_save", "member"),), save_every=None, clients=0),
    "both copies damaged": Scenario((("lose_both_copies", "damaged"),), clients=0),
    "rack lost": Scenario((("lose_rack",),), nodes=4, racks=2, clients=0),
    "half the ring lost": Scenario((("lose_row",),), nodes=8, clients=0),
    "two of three holders lost": Scenario((("lose_any_two",),), nodes=4, copies=3, clients=0),
    "every holder lost": Scenario((("lose_every_holder", "late"),), nodes=4, clients=0),
    "every holder emptied": Scenario((("lose_every_holder", "empty"),), nodes=4, clients=0),
    "spare lost": Scenario((("lose_spare", "kill"),), nodes=4, spare=True, clients=0),
    "crash in the exchange": Scenario(
        (("kill_in_exchange",),), sockets=True, groups=True, one_core=True, clients=0
    ),
    "crash with planes streaming": Scenario(
        (("kill_in_exchange",),), sockets=True, cached=True, clients=0
    ),
    "crash with planes at relays": Scenario(
        (("kill_in_exchange",),), nodes=5, sockets=True, relays=True, cached=True, clients=0
    ),
    "stuck worker": Scenario((("stick_in_epoch",),), clients=0),
    "quiet failures": Scenario(
        (("lose_error", "thread", "member"), ("lose_scratch_disk", "leader")), clients=0
    ),
    "straggler dropped": Scenario((("drop_straggler", "member"),), nodes=4, clients=0),
    "a faulty node": Scenario((("flap", "worker", "member"),), clients=0),
    "quick losses": Scenario((("quick_losses",),), save_every=70, clients=0),
    "a node reboots": Scenario((("reboot",),), save_every=None, cached=True, clients=0),
    "rolling restart": Scenario((("rolling_restart",), ("drain_all",)), save_every=70, clients=0),
    "drain beside a full disk": Scenario((("drain_beside", "ENOSPC"),), clients=0),
    "drain beside a stalled disk": Scenario((("drain_beside", "stall"),), clients=0),
    "a team of one drains with its spare": Scenario(
        (("drain_all",),), nodes=2, spare=True, save_every=70, clients=0
    ),
    "all paused": Scenario((("pause_everything",),), nodes=4, spare=True, clients=0),
    "leader starved": Scenario((("starve", "leader"),), nodes=4, spare=True, clients=0),
    "offloaded": Scenario((("kill", "node", "member"),), memory="1G", offload="planes", clients=0),
    "entries on disk": Scenario(
        (("kill", "node", "leader"), ("until_hits",), ("kill", "node", "leader")),
        memory="1G",
        offload="planes",
        cached=True,
        clients=0,
    ),
    "suspended, and then finished early": Scenario(
        (("suspend",), ("steer", "finish", "leader")), queued=True, memory="1G", clients=0
    ),
    "small disks": Scenario((("away_and_back",), ("fill_disks",)), clients=0, **ON_SMALL_DISKS),
    "a program's holders drain in a commit": Scenario(
        (("drain_in_commit", "first", 2), ("fill_disks",)), nodes=4, clients=0, **OF_A_PROGRAM
    ),
    "two jobs": Scenario((("kill", "node", "leader"),), jobs=2, clients=0),
}


@pytest.mark.parametrize("name", SHORT)
def test_no_promise_is_broken(play, name):
    if SHORT[name].etcd and not shutil.which("etcd"):
        pytest.skip("etcd is not installed (Debian: etcd-server)")
    outcome = play(SHORT[name])
    assert not outcome.violations, summary(outcome.violations)
    assert outcome.distance is not None and outcome.figures["commits"] > 1
    assert outcome.figures["reads of the record"] > 0
    assert outcome.figures["hits"] > 0 or not SHORT[name].clients
    assert outcome.figures["gated lookups"] > 0 or not SHORT[name].clients
    assert outcome.figures["solver hits"] > 0 or not SHORT[name].cached
    assert outcome.figures["runs with postponed writes"] or name != "entries on disk"


@pytest.mark.parametrize(
    ("path", "setting"),
    [
        ("bands", {"cached": True}),
        ("streams", {"cached": True, "sockets": True}),
    ],
)
def test_no_promise_is_broken_with_wide_planes(play, path, setting):
    faults = ("flip_arenas",), ("kill", "worker", "member")
    outcome = play(Scenario(faults, wide_planes=True, clients=0, **setting))
    assert not outcome.violations, summary(outcome.violations)
    for taken in (path, *["rounded halos", "recycled planes"] * setting.get("sockets", False)):
        assert outcome.figures[f"runs with {taken}"], taken
    assert outcome.figures["solver hits"] > 0


def test_damage_on_disk_costs_a_streaming_solve_only_time(play):
    faults = ("flip_scratch", "remainders"), ("flip_scratch",)
    large = {"memory": "1G", "offload": "streams", "wide_planes": True}
    outcome = play(Scenario(faults, sockets=True, cached=True, clients=0, **large))
    assert not outcome.violations, summary(outcome.violations)
    assert outcome.figures["runs with offloaded streams"] and outcome.figures["runs with bands"]
    assert outcome.figures["solver hits"] > 0


def test_a_campaign_covers_the_catalogue_and_its_seeds_repeat():
    scenarios = [scenario(seed) for seed in range(RUNS)]
    assert {fault for one in scenarios for fault in one.faults} >= {*CATALOGUE, *HARDER, *OF_TEAMS}
    assert scenarios == [scenario(seed) for seed in range(RUNS)]
