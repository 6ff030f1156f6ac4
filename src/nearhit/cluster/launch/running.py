"""The processes of the members that run on this machine."""

import os
import time
from collections.abc import Iterable
from contextlib import suppress

import psutil

from nearhit.cluster.membership.member import Member
from nearhit.cluster.resources import machine_identity


def of_members(members: Iterable[Member]) -> list[psutil.Process]:
    """Their agents and those agents' children. A pid that has since been reused is left out."""
    here = machine_identity()
    agents = {m.pids.agent for m in members if m.host == here and _holds_its_lock(m)}
    everyone = psutil.process_iter(["ppid"]) if agents else ()
    return [p for p in everyone if p.pid in agents or p.info["ppid"] in agents]


def wait_for(processes: list[psutil.Process], timeout: float) -> list[psutil.Process]:
    """Those that are still running after the timeout."""
    deadline = time.monotonic() + timeout
    while (processes := list(filter(_running, processes))) and time.monotonic() < deadline:
        time.sleep(0.02)
    return processes


def kill(process: psutil.Process) -> None:
    with suppress(psutil.NoSuchProcess):
        process.kill()


def _running(process: psutil.Process) -> bool:
    with suppress(psutil.NoSuchProcess):
        return bool(process.is_running() and process.status() != psutil.STATUS_ZOMBIE)
    return False


def _holds_its_lock(member: Member) -> bool:
    lock = os.path.join(member.data_dir, "lock")
    with suppress(psutil.Error):
        return any(file.path == lock for file in psutil.Process(member.pids.agent).open_files())
    return False
