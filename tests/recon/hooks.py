"""Changes to the workers of a real job. `use` makes them for the jobs that a test then starts."""

import json
import os
from concurrent.futures import wait
from contextlib import suppress
from dataclasses import replace
from functools import partial
from pathlib import Path

from nearhit.backends.cpu.entries import Entries
from nearhit.cache.local.codes import Damaged
from nearhit.cache.remote.fetch import SOCKETS_ONLY_VARIABLE
from nearhit.cache.turns import gate
from nearhit.engine import error_limits
from nearhit.engine.iteration import Engine
from nearhit.jobs.worker.saving import Saving
from nearhit.recon.job.memory import MemoryNeeds
from nearhit.state.offload.checked_file import CheckedFile
from tests.faults.recorder import around


def use(monkeypatch, folder, way, **settings):
    """The `settings` are those of `install`."""
    if settings.get("early_hits"):
        hit_early(monkeypatch.setattr)
    call = f"install({str(folder)!r}, {way!r}, **{settings!r})"
    (folder / "sitecustomize.py").write_text(f"from tests.recon.hooks import install\n{call}\n")
    paths = os.pathsep.join([str(folder), str(Path(__file__).parents[2])])
    monkeypatch.setenv("PYTHONPATH", paths, prepend=os.pathsep)
    monkeypatch.setenv(SOCKETS_ONLY_VARIABLE, "" if way == "shared" else "1")


def steps(folder):
    """What the leader noted before each of its steps."""
    return [json.loads(line) for line in (folder / "steps").read_text().splitlines()]


def hit_early(set_attribute):
    """Far looser limits than users get, so that a brief solve takes the paths of hits too."""
    set_attribute(gate, "FIRST_LEAD", 5)
    set_attribute(gate, "_SHARE_OF_DETAIL", 1000.0)
    set_attribute(gate, "_LAST_WITHOUT_LEADS", 0)
    set_attribute(error_limits, "_STIFF_WAVES", 2.0)
    set_attribute(error_limits, "_LEAST_SHARE_TO_REST", 0.0)
    set_attribute(error_limits, "_WEAKEST_TV_TO_REST", 0.0)
    set_attribute(error_limits, "_DETAIL", 0.02)
    set_attribute(error_limits, "_USUAL_ITERATIONS", 1)


def spent(budget, way):
    """A job this small would never have to stack its planes between machines, or use its disk."""
    if "streamed" not in way:
        budget = replace(budget, streams=0)
    if "offloaded" in way:
        on_disk = dict.fromkeys(["arrays", "kernels", "data", "stack", "snapshot"], 0)
        budget = replace(budget, window=1 << 20, band_rows=3, postponed=2, roomy=False, **on_disk)
        budget = replace(budget, stack_block=1 << 15, form=budget.form.on_disk)
    if "partly" in way:
        budget = replace(budget, arrays=1 << 30, rows_kept=7, joined_rows=6)
    return budget


def _is_file_of(name, link):
    return Path(link).readlink().match(f"{name}-*")


def _spoil(pager, name):
    wait([write for writes in pager._writing.values() for write in writes])
    for link in Path("/proc/self/fd").iterdir():
        with suppress(FileNotFoundError):
            if _is_file_of(name, link):
                with open(link, "r+b", 0) as file:
                    content = bytearray(file.read())
                    content[::512] = bytes(byte ^ 0x20 for byte in content[::512])
                    os.pwrite(file.fileno(), content, 0)
                    os.fsync(file.fileno())
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def _write_to_a_bad_spot(name, write, file, buffer, pieces):
    write(file, buffer, pieces)
    if not pieces[0][0] and _is_file_of(name, link := f"/proc/self/fd/{file.descriptor}"):
        with open(link, "r+b", 0) as same:
            same.write(bytes(4096))
            os.fsync(same.fileno())
            os.posix_fadvise(same.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def _await_save(saving):
    if not saving.wait():  # it is overdue, as on a busy machine
        saving.wait_until_idle()


def install(
    folder, way, damage=(), again=False, unseen=False, on_disk="", fail=(), early_hits=False
):
    """The leader's entries are damaged after each of the steps in `damage`, once the last save is
    committed, and only once unless `again`. The check before a step misses damage that is `unseen`,
    as if that came just after it. With `on_disk`,
    the damage is done to the scratch files of that pattern. The epoch ends before each step in
    `fail`, likewise once unless `again`. For `early_hits`, see `hit_early`."""
    saving = []
    if early_hits:
        hit_early(setattr)
    if unseen:
        Entries.are_sound = lambda self: True
    around(MemoryNeeds, "budget")(lambda budget, *arguments: spent(budget(*arguments), way))

    @around(Saving, "decide")
    def _(decide, self, *arguments):
        saving[:] = [self]
        return decide(self, *arguments)

    @around(Engine, "_step")
    def _(step, self, done, *arguments, **options):
        backend, struck = self.backend, Path(folder, f"struck-{done}")
        if self.team.rank == 0:
            with open(Path(folder, "steps"), "a") as file:
                facts = {"convolves": backend.planes.operator.convolves, "owes": self.owes}
                print(json.dumps({"done": done, **facts}), file=file)
            if done in fail and (again or not struck.exists()):
                struck.touch()
                if saving:
                    _await_save(saving[0])
                raise Damaged("a test ended the epoch")
            if done in damage and (again or not struck.exists()):
                struck.touch()
                _await_save(saving[0])
                if on_disk:
                    _spoil(backend.store.pager, on_disk)
                elif backend.store.is_on_disk:  # its first row, which may be in memory
                    self.solves[0].passes.remainders[0][0, 0, 0] ^= 1
                else:
                    self.solves[0].passes.entries.gradient_rows[0, 0, 0] ^= 1
                if on_disk and again:  # a bad spot, which spoils whatever is written there
                    around(CheckedFile, "write")(partial(_write_to_a_bad_spot, on_disk))
        return step(self, done, *arguments, **options)
