"""What this machine has, and how its nodes share it."""

import hashlib
import math
import os
import re
import socket
from collections.abc import Iterator
from contextlib import suppress
from itertools import product
from pathlib import Path

from nearhit.cluster import limits
from nearhit.errors import NearhitError

MACHINE_VARIABLE = "NEARHIT_MACHINE"
_GROUPS = Path("/sys/fs/cgroup")
_OWN_GROUPS = Path("/proc/self/cgroup")
_CACHE_SHARE = 0.25
_SIZE = re.compile(r"\s*(\d+\.?\d*|\.\d+)\s*(?:([kmgt])i?)?b?\s*", re.IGNORECASE | re.ASCII)


def size_text(size: float, *, is_room: bool = False) -> str:
    """A need is rounded up, so that it suffices as a limit, and the room for it down."""
    whole, size = (math.floor, size + 1) if is_room else (math.ceil, size)
    if size >= 2**30:
        return f"{whole(10 * size / 2**30) / 10:.1f} GiB"
    return f"{whole(size / 2**20)} MiB"


def parse_size(text: str) -> int:
    """Bytes in a size such as 512M, 1.5G or 2GiB. Units are powers of 1024, as in Slurm."""
    match = _SIZE.fullmatch(text) if len(text) < 32 else None
    if match is None:
        raise NearhitError(f"{text!r} is not a size; write it like 512M or 16G")
    return int(float(match[1]) * 1024 ** " kmgt".index((match[2] or " ").lower()))


def machine_identity() -> str:
    """Equal for processes that share a kernel and a host name, even among cloned machines."""
    if given := os.environ.get(MACHINE_VARIABLE):
        return given
    boot = Path("/proc/sys/kernel/random/boot_id").read_bytes()
    return f"{socket.gethostname()}/{hashlib.sha256(boot).hexdigest()[:8]}"


def slurm_rack() -> str:
    """The switches or the block above this machine, as Slurm tells its tasks: `top.leaf.node`."""
    levels = os.environ.get("SLURM_TOPOLOGY_ADDR", "").split(".")
    pattern = os.environ.get("SLURM_TOPOLOGY_ADDR_PATTERN")  # a node's name may have dots too
    return ".".join(levels[: pattern.count(".") if pattern else -1])


def may_share_loopback(one: str, other: str) -> bool:
    """False only for identities that are known to name different machines."""
    (name, _, boot), (other_name, _, other_boot) = one.partition("/"), other.partition("/")
    return name == other_name or not boot or not other_boot


def machine_cores() -> int:
    """The cores that this process may run on, or fewer under a container's CPU quota."""
    limits = _group_limits({"": ["cpu.max"], "cpu": ["cpu.cfs_quota_us", "cpu.cfs_period_us"]})
    quotas = (limit for limit in limits if len(limit) == 2 and limit[0] > 0)  # -1 is no quota
    return min([len(os.sched_getaffinity(0)), *(math.ceil(use / period) for use, period in quotas)])


def machine_memory() -> int:
    """Physical memory, or less if a control group (a container, a Slurm job) limits it."""
    limits = _group_limits({"": ["memory.max"], "memory": ["memory.limit_in_bytes"]})
    physical = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    return min([physical, *(limit[0] for limit in limits if limit)])


def _group_limits(files: dict[str, list[str]]) -> Iterator[list[int]]:
    """The numbers in some files of this process's control group, and of each group above it.

    `files` is by controller, which is "" in cgroup v2. In v1, controllers may share a folder, as
    in "cpu,cpuacct". A container sees its own group at the top, whatever path it is told.
    """
    groups: list[str] = []
    with suppress(OSError):
        groups = _OWN_GROUPS.read_text().splitlines()
    for _, controllers, group in (line.split(":", 2) for line in groups):
        for controller in files.keys() & controllers.split(","):
            for top, level in product({controllers, controller}, (group, *Path(group).parents)):
                with suppress(OSError, ValueError):  # absent, or "max"
                    paths = [Path(f"{_GROUPS}/{top}/{level}/{name}") for name in files[controller]]
                    yield [int(word) for path in paths for word in path.read_text().split()]


def default_nodes(copies: int | None = None) -> int:
    """How many nodes a private cluster has: one for four cores up to 8, and one for each copy."""
    return max(min(machine_cores() // 4, 8), copies or 2)


def share_cores(cores: int, nodes: int) -> list[int]:
    """Whole cores for each node, as evenly as possible and at least one."""
    return [max(1, (cores + nodes - 1 - index) // nodes) for index in range(nodes)]


def choose_cache_memory(cache_memory: int | None, memory: int | None, nodes_here: int) -> int:
    """By default a quarter of the node's limit, or of its share of the machine.

    The default is less if `ulimit` would not let the node have that much shared memory.
    """
    if memory is not None and memory <= 0:
        raise NearhitError("--memory must be more than zero")
    if cache_memory is None:
        share = int(_CACHE_SHARE * (memory or machine_memory() / nodes_here))
        return min(share, limits.most_shared_memory())
    if cache_memory < 0:
        raise NearhitError("--cache-memory cannot be negative")
    if memory is not None and cache_memory >= memory:
        raise NearhitError("--cache-memory is part of --memory, so it must be the smaller")
    return cache_memory
