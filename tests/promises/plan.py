"""What a seed stands for. It fixes the cluster, the jobs and the faults, but not the timing."""

import random
from dataclasses import dataclass
from typing import NamedTuple


class Scan(NamedTuple):
    phantom: str
    size: int
    slices: int
    tilt: int
    iterations: int


class Fault(NamedTuple):
    name: str
    moment: str
    """`save`: as soon as one is announced. `solve`: some time after one. `any`: in any phase."""
    choice: int
    """Picks the victim."""
    delay: float


@dataclass(frozen=True)
class Plan:
    seed: int
    layout: str
    """Nodes `apart` on a machine each, in `pairs`, `together` on one, or a `private` cluster."""
    nodes: int
    threads: int
    scan: Scan
    cached: tuple[bool, ...]
    """One for each user. Each user submits one job after another until the faults are over."""
    save_every: int | None
    faults: tuple[Fault, ...]
    spare: bool = False
    cache_nodes: int = 0
    cache_clients: bool = False
    tight_memory: bool = False
    one_core: bool = False
    slow_network: bool = False
    etcd: bool = False


SMALL = [Scan("chip", 96, 32, 20, 80), Scan("tissue", 96, 24, 30, 80)]
MEDIUM = Scan("particles", 160, 40, 20, 80)
LARGE = Scan("chip", 384, 32, 35, 24)
"""Each of three nodes has about 48 MB of its planes, which travel in several groups."""

OF_NODES = ["kill_node", "kill_worker", "wipe_node", "pause_node", "pause_worker", "blackout"]
OF_NETWORK = ["cut_node", "cut_one_way", "cut_link"]
OF_CACHES = ["kill_caches", "pause_caches"]
OF_CACHE_NODES = ["kill_cache_node", "pause_cache_node"]
OF_OTHERS = ["pause_all", "kill_command", "pause_command"]
OF_PRIVATE = ["kill_command", "end_command", "kill_worker"]

THEMES = [
    {"layout": "apart"},
    {"layout": "together", "cache_clients": True, "cache_nodes": 1},
    {"layout": "private"},
    {"layout": "apart", "slow_network": True, "cached": (True,)},
    {"layout": "apart", "cache_clients": True, "cache_nodes": 2},
    {"layout": "apart", "tight_memory": True, "scan": MEDIUM},
    {"layout": "apart", "nodes": 4, "spare": True},
    {"layout": "pairs", "nodes": 4, "cached": (True, False, True)},
    {"layout": "apart", "one_core": True},
    {"layout": "apart", "etcd": True, "cache_clients": True, "cache_nodes": 1},
    {"layout": "together", "tight_memory": True, "scan": MEDIUM, "cached": (False, True)},
    {"layout": "apart", "scan": LARGE, "nodes": 3, "cache_nodes": 1},
]
"""Seeds take these in turn, so any twelve in a row cover them."""


def draw(seed):
    chance = random.Random(seed)
    settings = {
        "nodes": chance.choice((3, 3, 4, 5)),
        "threads": chance.choice((1, 2, 3)),
        "scan": chance.choice(SMALL),
        "cached": (chance.random() < 0.5,),
        "save_every": chance.choice((None, 1, 3, 7)),
    } | THEMES[seed % len(THEMES)]
    apart = settings["layout"] == "apart"
    of_nodes, of_caches = OF_NODES + OF_NETWORK * apart, OF_CACHES
    if settings.get("cache_nodes"):
        of_caches = of_caches + OF_CACHE_NODES + ["cut_cache_node"] * apart
    if settings["layout"] == "private":
        pools = [OF_PRIVATE] * 3
    elif settings.get("cache_clients"):
        pools = [of_caches, of_nodes, of_caches]
    else:
        pools = [OF_NODES[:3], of_nodes, of_nodes + of_caches + OF_OTHERS * 2]
    faults = tuple(
        Fault(
            chance.choice(pool),
            chance.choice(("save", "solve", "solve", "any")),
            chance.randrange(60),
            round(chance.random(), 2),
        )
        for pool in pools
    )
    if settings["scan"] == LARGE:
        faults += (Fault("kill_workers_in_turn", "any", chance.randrange(60), 0),)
    return Plan(seed, faults=faults, **settings)
