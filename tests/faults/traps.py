"""Faults that fire inside a process, at a named step. A rig sets them by writing files.

RIG/settings.json   how to run the cache and the solver, and a bug to plant
RIG/gate            the leader waits at this iteration, so a short job outlasts its faults
RIG/room/NODE       the bytes of that node's disk, if the scenario limits them
RIG/traps/NAME      one trap: step, action, and optionally node, role and times
"""

import dataclasses
import errno
import functools
import json
import os
import random
import re
import signal
import socket
import sys
import threading
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from nearhit.clock import awake
from tests.faults import history, plants
from tests.faults.recorder import around, existing, on_import

STARVED_SECONDS = 12
"""Longer than both a worker and a spare wait for a silent leader."""
_EXPONENT = 1 << 29  # of a float32
_FIELDS = {
    "epoch": rb"\xa5epoch(?=[\x01-\x3f])",
    "unneeded": rb"(?s)\xa8unneeded.*?(?:\xdc..|[\x91-\x9f]).\d+-\d+-",
}
"""What precedes a number or a pack's name in MessagePack."""


def install(rig, note):
    """Returns the function to call at each step."""
    settings = json.loads((rig / "settings.json").read_text())
    chance = random.Random(settings["seed"])

    def reach(step, subject=None):
        if step == "iteration":
            iteration, mesh = subject
            while iteration >= int((rig / "gate").read_text()) and not mesh.ended.wait(0.02):
                mesh.silence.worked_at = awake()  # the gate stands for a long iteration
        for name in os.listdir(rig / "traps"):
            if trap := _claim(rig / "traps" / name, step):
                note("trap", name=name, step=step, action=trap["action"])
                _act(trap["action"], rig / "traps" / name, subject, chance)

    _add_steps(rig, reach, note)
    _insist_on_reuse()
    _act_large(settings["groups"], settings["offload"], settings["queued"])
    if settings["wide_planes"]:
        _act_wide(note)
    if settings["planned_disks"]:
        _limit_disks(rig)
    if settings["seed"] % 2:
        _spread_saves()
    if settings["seed"] % 3 == 0:
        _deepen_trees()
    if settings["plant"]:
        plants.PLANTS[settings["plant"]]()
    return reach


def _claim(path, step):
    """The trap, if it is for this step in this process and has a firing left."""
    try:
        trap = json.loads(path.read_text())
    except FileNotFoundError:
        return None
    if trap["step"] != step or trap["node"] not in (None, history.node()):
        return None
    if trap["role"] not in (None, history.role()):
        return None
    for firing in range(trap["times"] or 0):
        with suppress(FileExistsError):
            (path.parents[1] / "fired" / f"{path.name}-{firing}").touch(exist_ok=False)
            return trap
    return None if trap["times"] else trap


def _act(action, trap, subject, chance):
    match action:
        case "kill process":
            signal.pthread_kill(threading.get_ident(), signal.SIGKILL)
        case "kill node":
            os.killpg(0, signal.SIGKILL)
        case "pause process":
            signal.pthread_kill(threading.get_ident(), signal.SIGSTOP)
        case "stall":
            while trap.exists():
                time.sleep(0.01)
        case "dawdle":
            time.sleep(0.3)
        case "starve":
            _keep_other_threads_from_running(STARVED_SECONDS)
        case "ENOSPC" | "EIO":
            raise OSError(getattr(errno, action), os.strerror(getattr(errno, action)))
        case "fail in a thread":
            threading.Thread(target=lambda: 1 / 0, daemon=True).start()
        case "fail in a future":
            ThreadPoolExecutor(1).submit(lambda: 1 / 0)
        case "fail on the disk":
            from nearhit.state.errors import DiskFailed

            raise DiskFailed("its scratch folder can't take 1 MiB")
        case _ if action.startswith("drop "):
            name = action.removeprefix("drop ")
            subject.regroup(name, f"node {name} was slow")
        case "flip":
            subject[chance.randrange(len(subject))] ^= 1 << chance.randrange(8)
        case "flip bit 6":
            subject[0] ^= 64
        case "flip planes":
            for plane in subject:
                plane.view("u4").flat[chance.randrange(plane.nbytes // 4)] ^= _EXPONENT


def _keep_other_threads_from_running(seconds):
    """The process stays runnable and says nothing, as one does that gets no core."""
    usual, end = sys.getswitchinterval(), time.monotonic() + seconds
    sys.setswitchinterval(1000)
    time.sleep(0.01)  # so that threads which are waiting now take up the new interval
    while time.monotonic() < end:
        pass
    sys.setswitchinterval(usual)


def _add_steps(rig, reach, note):
    """Steps beyond those that the product announces."""
    link = existing("nearhit.cache.remote.transport.link")
    protocol = existing("nearhit.state.disks.protocol")

    def caller(above=0):
        return sys._getframe(3 + above).f_globals["__name__"]

    @around(socket.socket, "recv_into")
    def _(receive, self, buffer, *more):
        if (count := receive(self, buffer, *more)) and link in (caller(), caller(1)):
            reach("wire.cache", memoryview(buffer).cast("B")[:count])
        return count

    @around(socket.socket, "recvmsg_into")
    def _(receive, self, buffers, *more):
        if (received := receive(self, buffers, *more))[0] and caller(1) == link:
            reach("wire.cache", buffers[0][: received[0]])
        return received

    @on_import("nearhit.wire.connection")
    def _(module):
        @around(module.Connection, "receive_into")
        def _(receive, self, *buffers):
            receive(self, *buffers)
            if caller() == protocol:
                message = memoryview(buffers[0])
                reach("wire.message", message)
                for field, pattern in _FIELDS.items():
                    if found := re.search(pattern, message):
                        reach(f"wire.{field}", message[found.end() :])
            elif caller().startswith("nearhit.state."):
                reach("wire.tile", memoryview(buffers[0]))

    @on_import("nearhit.team.socket_exchange")
    def _(module):
        @around(module.SocketExchange, "start")
        def _(start, self, owners, source, work, *more, **options):
            def announced(*arguments):
                reach("exchange.plane")
                work(*arguments)

            return start(self, owners, source, announced, *more, **options)

    @on_import("nearhit.engine.iteration")
    def _(module):
        @around(module.Engine, "_step")
        def _(step, *arguments, **options):
            reach("solver.step")
            return step(*arguments, **options)

    @on_import("nearhit.scans.volumes.writing")
    def _(module):
        for owner, name, step in (
            (module.Writer, "write", "volume.rows_written"),
            (module, "finish", "volume.finished"),
        ):

            @around(owner, name)
            def _(call, *arguments, step=step):
                result = call(*arguments)
                reach(step)
                return result

    @on_import("nearhit.state.saves.saver")
    def _(module):
        listed = threading.local()

        @around(module.Saver, "commit")
        def _(commit, self, iteration, tiles, *more):
            listed.tiles = tiles
            return commit(self, iteration, tiles, *more)

        @around(module.Ledger, "commit")
        def _(commit, self, run, saved, *more):
            note("sight", manifest=saved.manifest.pack, copies=_look(rig, run, listed.tiles))
            reach("commit.swapping")
            return commit(self, run, saved, *more)


def _look(rig, run, tiles):
    """What the disks really hold as a commit begins: {path: {tile: checksum}}."""
    copies = {}
    for pack in {tile.pack for tile in tiles}:
        for path in Path(rig).glob(f"*/nodes/*/state/{run}/{pack}"):
            with suppress(FileNotFoundError):
                content = path.read_bytes()
                copies[str(path)] = {
                    tile.name: zlib.crc32(content[tile.offset : tile.offset + tile.size])
                    for tile in tiles
                    if tile.pack == pack
                }
    return copies


def _act_large(groups, offload, queued):
    """Take the paths of a large job, which one of this size would never need."""

    @on_import("nearhit.team.socket_exchange")
    def _(module):
        if groups:
            assert module._GROUP_BYTES
            module._GROUP_BYTES = 1

    @on_import("nearhit.backends.cpu.misses")
    def _(module):
        around(module.Misses, "can_stream")(lambda can, *arguments: can(*arguments) and not groups)

    @on_import("nearhit.recon.job.memory")
    def _(module):
        if queued:
            module.MemoryNeeds.memory = 900 << 20

        @around(module.MemoryNeeds, "budget")
        def _(budget, self, *arguments):
            if not offload:
                return budget(self, *arguments)
            room = self.memory if offload == "volumes" else 0
            threads = module.Threads(*[self.cores] * len(module.Threads._fields))
            sizes = {"stack": room, "streams": room, "postponed": 2}
            if offload == "streams":  # which must leave room for a stack, and have no replays
                sizes = {"stack": 0, "streams": self.memory}
            sizes |= {"kernels": 0, "data": 0, "form": self.form.on_disk}
            return module.Budget(threads, 0, self.plane, 3, **sizes)


def _act_wide(note):
    """Take the paths of wide planes, with one slow node, and note each one taken."""
    took = functools.cache(lambda path: note("path", name=path))

    @on_import("nearhit.team.recycling")
    def _(module):
        assert module.LEAST_RECYCLED
        module.LEAST_RECYCLED = 1

        @around(module, "_give_back")
        def _(give_back, place, buffer):
            buffer[:] = 0x7F  # whoever still reads it spoils the volume
            give_back(place, buffer)

        @around(module.Recycler, "empty")
        def _(empty, self, *arguments):
            if self._free:
                took("recycled planes")
            return empty(self, *arguments)

    @on_import("nearhit.backends.cpu.halos")
    def _(module):
        @around(module.Halos, "begin")
        def _(begin, self, unit):
            if unit:
                took("rounded halos")
            begin(self, unit)

    @on_import("nearhit.engine.store")
    def _(module):
        @around(module.BandStore, "bands")
        def _(cuts, self, *arguments):
            budget = self.budget
            if not budget.window:
                self.budget = dataclasses.replace(budget, window=1, band_rows=4)
            found, self.budget = cuts(self, *arguments), budget
            return found

    @on_import("nearhit.backends.cpu.misses")
    def _(module):
        @around(module.CodedMisses, "_answer")
        def _(operate, *arguments, **options):
            time.sleep(0.02 * (history.node() == "node1"))
            return operate(*arguments, **options)

    @on_import("nearhit.engine.reuse")
    def _(module):
        @around(module.CachedSolve, "step")
        def _(step, self, *arguments, **options):
            if len(self.passes._local.cuts) > 1:
                took("bands")
            coming = self.passes._coming
            if coming and coming.trip:
                took("streams")
            return step(self, *arguments, **options)

    @on_import("nearhit.engine.offloaded")
    def _(module):
        @around(module.OffloadedSolve, "step")
        def _(step, self, *arguments, **options):
            if len(self.passes._local.cuts) > 1:
                took("bands")
            if (made := self.passes._made) and made.trip:
                took("streams")
                took("offloaded streams")
            return step(self, *arguments, **options)


def _limit_disks(rig):
    @on_import("nearhit.state.packs")
    def _(module):
        from tests.state import small_disks

        def size(folder):
            return int((rig / "room" / folder.name).read_text())

        small_disks.limit(setattr, rig / "disks/nodes", size)


def _spread_saves():
    """Between hosts, deal even these small saves out to several partners."""
    on_import("nearhit.state.saves.saver")(lambda module: setattr(module, "LEAST_SPREAD_PACK", 1))


def _deepen_trees():
    """Treat even these few nodes as a large team, which is reached through other workers."""
    for name, constant, value in (
        ("nearhit.team.tree", "FAN_OUT", 2),
        ("nearhit.jobs.worker.canvass", "FAN_OUT", 2),
        ("nearhit.jobs.worker.elector", "MOST_IN_RECORD", 1),
    ):
        on_import(name)(lambda module, change=(constant, value): setattr(module, *change))


def _insist_on_reuse():
    """At these sizes the cost rule would step aside, and leave the cache untested."""

    @on_import("nearhit.cache.client")
    def _(module):
        around(module, "connect")(lambda connect, *a, **k: connect(*a, **k | {"cost_rule": False}))
