"""What each seed stands for: a cluster, a job and three faults.

Seeds take the entries of `CATALOGUE` in turn as their first fault, so any `len(CATALOGUE)` seeds
in a row cover them all. Seeds from `HARDER_FROM` on take those of `HARDER` instead, under one
more of `HARDSHIPS` each, and seeds from `TEAMS_FROM` on those of `OF_TEAMS`. Seeds from
`WIDE_FROM` on have `wide_planes`, and those from `QUIET_FROM` on a fault that ends no process.
From `CHANGES_FROM` on, faults repeat, or nodes come and go by plan. From `SHARED_FROM` on, the
job is suspended or steered, or meets slow parts or a failure outside its iterations.
From `ROOM_FROM` on, the disks have the planned size, also under a user's own program, or damage
meets frequent saves.
Everything else is drawn from the seed, but not the timing.
"""

import random
from dataclasses import dataclass, replace
from typing import get_args

from nearhit.state.steps import Step

SCANS = {
    "chip": ["--phantom", "chip", "--size", "64"],
    "tissue": ["--phantom", "tissue", "--size", "56", "--seed", "1"],
    "wide": ["--phantom", "particles", "--size", "48", "--sample-width", "2.5", "--seed", "2"],
}
EVERY_SCAN = SCANS | {"large": ["--phantom", "chip", "--size", "160", "--angles", "96"]}
"""Only for that one do the saves outweigh what each of their files takes on top."""


@dataclass(frozen=True)
class Scenario:
    faults: tuple
    """Each is the name of a function in one of the `*faults` modules, then its arguments."""
    seed: int = 0
    venue: str = "loopback"
    """Or `machines`, each with its own network stack, or `private`, started by the command."""
    nodes: int = 3
    spare: bool = False
    cache_node: bool = False
    paired: bool = False
    """Two nodes to a host."""
    racks: int = 0
    """The nodes take turns among so many."""
    copies: int | None = None
    etcd: bool = False
    sockets: bool = False
    groups: bool = False
    """Planes are stacked, and pass through the socket exchange in several groups."""
    relays: bool = False
    """Over sockets, planes are exchanged in two levels, as on a large team."""
    memory: str | None = None
    offload: str | None = None
    """With `memory`, what goes to disk though it would fit: `volumes`, or `planes` as well.

    With `streams` the volumes do, and a cached solve's planes are streamed.
    """
    jobs: int = 1
    """The others solve the same problem on the same nodes, and are held at the same gate."""
    queued: bool = False
    """Each job claims a whole node's memory, so the others wait until the first has ended."""
    wide_planes: bool = False
    """Rows are worked on in bands, and one node answers slowly."""
    loss_in_set_up: bool = False
    """A node dies before the job's first iteration, and comes back."""
    one_core: bool = False
    """For all processes together."""
    scan: str = "chip"
    cached: bool = False
    save_every: int | None = 3
    clients: int = 2
    planned_disks: bool = False
    """Each disk has the room that `plan` asks for, and no more."""
    program: bool = False
    """A solver on `open_state` takes the place of `recon`. It saves every iteration."""
    plant: str | None = None
    until: str | None = None
    """A rule. Once it has been broken, the run waits for nothing more."""

    @property
    def notice(self):
        """The iterations that a solve may take to clear its debts before a save."""
        return 2 * self.cached

    @property
    def more_iterations(self):
        """Hits begin after about 50, which leaves a fault that waits for them too few."""
        waits = not {("flip_arenas",), ("until_hits",)}.isdisjoint(self.faults)
        return 20 * (waits and self.cached and not self.offload)


def _both(*faults):
    return [(*fault, who) for fault in faults for who in ("leader", "member")]


def _crashes():
    for step in (*get_args(Step), "commit.swapping"):
        if step.startswith("pack."):
            yield from (("crash_at", step, role, "kill node") for role in ("worker", "agent"))
        elif step.startswith("discard."):
            yield "crash_at_the_end", step, "agent"
        else:
            yield "crash_at", step, None, "kill node"
        if step.startswith(("commit.", "recover.")):
            yield "crash_at", step, "worker", "pause process"
    yield from (("crash_at_the_end", f"volume.{s}", "worker") for s in ("rows_written", "finished"))


_ANYWHERE = [
    *_both(*(("kill", what) for what in ("worker", "agent", "node"))),
    *_both(*(("pause", what) for what in ("worker", "agent", "node"))),
    *_both(("wipe", "stopped"), ("wipe", "running"), ("old_disk",), ("flip_tiles",)),
    *_both(*(("bad_disk", how) for how in ("ENOSPC", "EIO", "stall"))),
    *(("fail_cache", how) for how in ("kill", "pause")),
    *(("flip_wire", what) for what in ("tile", "message")),
    ("flip_arenas",),
    ("late_commit",),
]
_PARTITIONS = _both(*(("partition", how) for how in ("both", "deaf", "mute", "link")))
_ETCD = [("fail_etcd", how, members) for how in ("kill", "pause") for members in (1, 2)]
_STOPS = [*(("end_command", how) for how in ("SIGKILL", "SIGTERM", "SIGINT")), ("power_loss",)]
_CRASHES = list(_crashes())
CATALOGUE = [
    *_ANYWHERE,
    *_PARTITIONS,
    *_ETCD,
    *_STOPS,
    *_CRASHES,
    ("flip_cache_wire",),
    *(("lose_both_copies", how) for how in ("away", "damaged")),
    *(("flip_wire", field) for field in ("epoch", "unneeded")),
    *_both(("stalled_first_save",)),
    ("kill_workers",),
]
_WITH_DEFAULT_SAVING = {"kill", "pause", "partition", "fail_cache", "flip_tiles", "flip_arenas"}

HARDER_FROM = 200
_OF_SPARES = [("lose_spare", how) for how in ("kill", "pause", "wipe")]
_FOR_ANY_JOB = [
    *_both(*(("kill", what) for what in ("worker", "node"))),
    *_both(("pause", "node"), ("wipe", "stopped"), ("starve",)),
    ("pause_everything",),
    ("kill_workers",),
]
HARDER = [*_FOR_ANY_JOB, *_OF_SPARES, ("stick_in_epoch",), ("kill_in_exchange",)]
HARDSHIPS = [
    {"sockets": True, "groups": True},
    {"memory": "1G", "offload": "volumes"},
    {"memory": "1G", "offload": "planes"},
    {"jobs": 3},
    {"jobs": 3, "queued": True, "memory": "1G"},
    {"one_core": True},
    {"one_core": True, "sockets": True, "groups": True},
]

TEAMS_FROM = 319
OF_TEAMS = [("silent_link", 7), ("silent_link", 12), ("outvoted",), ("regrow",)]

WIDE_FROM = 347
_WIDE = [
    {"cached": True},
    {"cached": True, "sockets": True},
    {"cached": True, "memory": "1G", "offload": "planes"},
    {"sockets": True},
]

QUIET_FROM = 371
QUIET = _both(
    ("lose_error", "thread"),
    ("lose_error", "future"),
    ("stand_still",),
    ("lose_scratch_disk",),
    ("drop_straggler",),
)

CHANGES_FROM = 391
CHANGES = [
    *_both(("flap", "worker"), ("flap", "error"), ("drain",)),
    ("quick_losses",),
    ("reboot",),
    ("rolling_restart",),
    ("drain_all",),
]

RACKS_FROM = 421
RACKS = [
    (("lose_rack",), {"nodes": 8, "racks": 2}),
    (("lose_rack",), {"nodes": 16, "racks": 4}),
    (("lose_row",), {"nodes": 9}),
    (("lose_row",), {"nodes": 16}),
    (("lose_any_two",), {"nodes": 6, "copies": 3}),
    (("lose_any_two",), {"nodes": 16, "copies": 3}),
    (("lose_every_holder", "return"), {"nodes": 5}),
    (("lose_every_holder", "late"), {"nodes": 4}),
]

RELAYS_FROM = 445
RELAYS = [
    *((fault, {}) for fault in _FOR_ANY_JOB),
    *((fault, {}) for fault in _both(("drain",), ("drop_straggler",))),
    (("kill_in_exchange",), {"cached": False, "groups": True}),
    (("kill_in_exchange",), {"cached": True}),
    (("kill", "node", "member"), {"memory": "1G", "offload": "planes"}),
    (("silent_link",), {"venue": "machines"}),
]

SHARED_FROM = 485
_ONE_AT_A_TIME = {"queued": True, "memory": "1G"}
_IN_LAST_SAVE = "pack.writing", "commit.swapping", "commit.swapped"
SHARED = [
    (("suspend",), _ONE_AT_A_TIME),
    (("suspend",), _ONE_AT_A_TIME | {"etcd": True, "save_every": None}),
    *((("crash_in_suspension", step), _ONE_AT_A_TIME) for step in (*_IN_LAST_SAVE, None)),
    *((("steer", "finish", crash), {}) for crash in (None, "leader", "member")),
    *((("steer", "set", crash), {}) for crash in ("leader", "member", "power loss")),
    *((fault, {"etcd": True}) for fault in _both(("lose_etcd_and_node",))),
    *(
        (fault, {"venue": "machines"})
        for fault in _both(("bad_link", "lossy"), ("bad_link", "slow"))
    ),
    *((fault, {}) for fault in _both(("slow_disk",))),
    (("kill", "node", "member"), {"loss_in_set_up": True, "venue": "machines"}),
]

ROOM_FROM = SHARED_FROM + 3 * len(SHARED)
ON_SMALL_DISKS = {"planned_disks": True, "scan": "large", "nodes": 4}
OF_A_PROGRAM = {"planned_disks": True, "program": True, "save_every": 1}
_CROWDING = [("fill_disks",), ("away_and_back",)]
ROOM = [
    *((fault, ON_SMALL_DISKS) for fault in (*_CROWDING, ("crash_in_first_saves",))),
    *((fault, ON_SMALL_DISKS) for fault in (("shrink_team",), ("rolling_restart",))),
    (("drain", "member"), ON_SMALL_DISKS | {"nodes": 3}),
    (("fail_etcd", "pause", 2), ON_SMALL_DISKS | {"etcd": True}),
    *((("drain_in_commit", w, 1), ON_SMALL_DISKS | {"spare": True}) for w in ("first", "later")),
    *((fault, OF_A_PROGRAM) for fault in (*_CROWDING, ("crash_in_first_saves",))),
    *((("drain_in_commit", w, 2), OF_A_PROGRAM | {"nodes": 4}) for w in ("first", "later")),
    *((("flip_arenas", "at once"), {"cached": True, "save_every": n}) for n in (1, 2)),
    *((("flip_tiles", "member"), {"cached": True, "save_every": n}) for n in (1, 2)),
]
RUNS = ROOM_FROM + 3 * len(ROOM)


def scenario(seed):
    """`flip_arenas` waits for hits, which a job that saves in every other iteration never has."""
    drawn = _drawn(seed)
    if ("flip_arenas",) in drawn.faults and drawn.save_every in (1, 2) and not drawn.offload:
        return replace(drawn, save_every=drawn.save_every + 2)
    return drawn


def _drawn(seed):
    if seed >= ROOM_FROM:
        return _room(seed)
    if seed >= SHARED_FROM:
        return _shared(seed)
    if seed >= RELAYS_FROM:
        return _relays(seed)
    if seed >= RACKS_FROM:
        return _racks(seed)
    if seed >= CHANGES_FROM:
        return _changes(seed)
    if seed >= QUIET_FROM:
        return _quiet(seed)
    if seed >= WIDE_FROM:
        return _wide(seed)
    if seed >= TEAMS_FROM:
        return _of_teams(seed)
    return _first_set(seed) if seed < HARDER_FROM else _harder(seed)


def _save_every(chance, default=False):
    chance.random()  # unused, but without this draw every seed would stand for another scenario
    return None if default else chance.randint(1, 4)


def _room(seed):
    chance, (first, kind) = random.Random(seed), ROOM[(seed - ROOM_FROM) % len(ROOM)]
    drawn = {"save_every": chance.randint(2, 4), "cached": chance.random() < 0.5} | kind
    later = chance.choice(_CROWDING if "planned_disks" in kind else _both(("kill", "node")))
    faults = (
        first,
        *[("saves_resume",)] * (first[0] in ("fail_etcd", "drain", "rolling_restart")),
        later,
    )
    return Scenario(faults, seed, sockets=chance.random() < 0.5, clients=0, **drawn)


def _shared(seed):
    chance, (first, kind) = random.Random(seed), SHARED[(seed - SHARED_FROM) % len(SHARED)]
    other = chance.choice(_both(("kill", "worker"), ("kill", "node"), ("pause", "node")))
    return Scenario(
        (other, first) if first[0] == "steer" else (first, other),
        seed,
        nodes=chance.choice((3, 4, 5)),
        sockets=chance.random() < 0.5,
        scan=chance.choice(list(SCANS)),
        cached=chance.random() < 0.5,
        clients=0,
        **{"save_every": chance.randint(1, 4)} | kind,
    )


def _relays(seed):
    chance, (first, kind) = random.Random(seed), RELAYS[(seed - RELAYS_FROM) % len(RELAYS)]
    return Scenario(
        (first, chance.choice(_both(("kill", "worker"), ("pause", "node")))),
        seed,
        nodes=chance.randint(4, 6),
        sockets=True,
        relays=True,
        save_every=chance.randint(1, 4),
        clients=0,
        **{"cached": chance.random() < 0.5} | kind,
    )


def _racks(seed):
    chance, (first, cluster) = random.Random(seed), RACKS[(seed - RACKS_FROM) % len(RACKS)]
    return Scenario(
        (first, chance.choice(_both(("kill", "node"), ("wipe", "stopped")))),
        seed,
        sockets=chance.random() < 0.5,
        scan=chance.choice(list(SCANS)),
        cached=chance.random() < 0.5,
        save_every=chance.randint(1, 4),
        clients=0,
        **cluster,
    )


def _changes(seed):
    chance, first = random.Random(seed), CHANGES[(seed - CHANGES_FROM) % len(CHANGES)]
    return Scenario(
        (first, chance.choice(_FOR_ANY_JOB)),
        seed,
        chance.choice(("loopback", "machines")),
        nodes=chance.choice((4, 5)),
        sockets=chance.random() < 0.5,
        scan=chance.choice(list(SCANS)),
        cached=chance.random() < 0.5,
        save_every=chance.choice((None, 3 if first[0] == "flap" else 70)),
        clients=0,
    )


def _quiet(seed):
    chance = random.Random(seed)
    return Scenario(
        (QUIET[(seed - QUIET_FROM) % len(QUIET)], chance.choice(_FOR_ANY_JOB)),
        seed,
        nodes=chance.choice((4, 5)),
        sockets=chance.random() < 0.5,
        scan=chance.choice(list(SCANS)),
        cached=chance.random() < 0.5,
        save_every=_save_every(chance),
        clients=0,
    )


def _in_time(faults):
    """`flip_arenas` waits for hits, after which the job has room for only one more fault."""
    return (faults[1], faults[0], *faults[2:]) if faults[0] == ("flip_arenas",) else faults


def _wide(seed):
    chance, kind = random.Random(seed), _WIDE[(seed - WIDE_FROM) % len(_WIDE)]
    first = ("flip_arenas",) if "cached" in kind else chance.choice(_FOR_ANY_JOB)
    return Scenario(
        _in_time((first, *chance.sample(_FOR_ANY_JOB, 2))),
        seed,
        nodes=5,
        paired="sockets" in kind,
        wide_planes=True,
        scan=chance.choice(list(SCANS)),
        save_every=chance.randint(1, 4),
        clients=0,
        **kind,
    )


def _of_teams(seed):
    """`regrow` gets three nodes: of more, a team may rightly stop at those that are back first."""
    chance, first = random.Random(seed), OF_TEAMS[(seed - TEAMS_FROM) % len(OF_TEAMS)]
    nodes = 3 if first == ("regrow",) else chance.choice((3, 4, 5))
    return Scenario(
        (first, chance.choice(_PARTITIONS + _both(("kill", "node"), ("pause", "node")))),
        seed,
        "machines",
        nodes,
        spare=nodes > 3 and chance.random() < 0.4,
        sockets=chance.random() < 0.5,
        scan=chance.choice(list(SCANS)),
        cached=chance.random() < 0.5,
        save_every=_save_every(chance),
        clients=chance.choice((0, 2)),
    )


def _harder(seed):
    """The two lists' lengths share no factor, so every pair comes up."""
    chance, number = random.Random(seed), seed - HARDER_FROM
    first, hardship = HARDER[number % len(HARDER)], HARDSHIPS[number % len(HARDSHIPS)]
    nodes = chance.choice((4, 5) if first in _OF_SPARES else (3, 4, 5))
    drawn = Scenario(
        (first, *chance.sample(_FOR_ANY_JOB, 2)),
        seed,
        nodes=nodes,
        spare=first in _OF_SPARES or (nodes > 3 and chance.random() < 0.5),
        sockets=chance.random() < 0.5,
        scan=chance.choice(list(SCANS)),
        cached="offload" not in hardship and chance.random() < 0.5,
        save_every=_save_every(chance),
        clients=0,
    )
    return replace(drawn, **hardship | (HARDSHIPS[0] if first == ("kill_in_exchange",) else {}))


def _first_set(seed):
    chance = random.Random(seed)
    first = CATALOGUE[seed % len(CATALOGUE)]
    venue = "machines" if first in _PARTITIONS or chance.random() < 0.25 else "loopback"
    if first in _STOPS and seed < len(CATALOGUE):
        venue = "private"
    etcd = venue != "private" and (first in _ETCD or chance.random() < 0.25)
    sockets = first == ("flip_cache_wire",) or chance.random() < 0.4
    nodes = chance.choice((3, 4, 4, 5))
    later = _ANYWHERE + _STOPS + _PARTITIONS * 2 * (venue == "machines") + _ETCD * 2 * etcd
    faults = [first, *chance.sample(_STOPS if venue == "private" else later, 2)]
    if first[0] == "crash_at":  # a second crash, once recovery has finished
        faults[1] = chance.choice(_both(("kill", "node"), ("wipe", "stopped")))
    if first[0] == "crash_at_the_end":
        faults.reverse()
    if first[0] == "bad_disk" and first[-1] == "member":  # no other partner to turn to
        faults, nodes, venue, etcd = [first, ("kill", "worker", "leader")], 2, "loopback", False
    if first[0] == "stalled_first_save":
        faults[1:] = [("kill", "node", "leader")]
    kinds = {fault[0] for fault in faults}
    default_saving = kinds <= _WITH_DEFAULT_SAVING and chance.random() < 0.6
    default_saving |= "stalled_first_save" in kinds
    return Scenario(
        _in_time(tuple(faults)),
        seed,
        venue,
        nodes,
        spare=nodes > 3 and chance.random() < 0.4,
        cache_node=venue != "private" and chance.random() < 0.3,
        paired=venue == "loopback" and nodes == 5 and "power_loss" not in kinds,
        etcd=etcd,
        sockets=sockets,
        memory="1G" if venue != "private" and chance.random() < 0.15 else None,
        scan=chance.choice(list(SCANS)),
        cached="flip_arenas" in kinds or chance.random() < 0.5,
        save_every=_save_every(chance, default_saving),
        clients=0 if venue == "private" else min(nodes, 3),
    )
