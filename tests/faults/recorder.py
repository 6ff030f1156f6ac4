"""Records what a real node or `recon` command does, from inside its process.

    python -m tests.faults.recorder HISTORY nearhit node ...

It listens as low as it can: fsyncs, renames and deletions at the `os` module, and the job's record
at the registry. Tiles get checksums of the recorder's own as they enter and leave the system.
"""

import functools
import json
import os
import sys
import time
import weakref
import zlib
from contextlib import contextmanager
from importlib.machinery import PathFinder
from importlib.util import find_spec
from pathlib import Path

from tests.faults import history

RIG = "FAULTS_RIG"
"""A folder through which a rig on this machine paces the job and sets traps. Optional."""

_after_import = {}
note = None
reach = None


def environment(folder):
    """The variables that put a command and its children under the recorder."""
    here = Path(__file__).resolve().parent
    paths = [str(here / "site"), str(here.parents[1]), os.environ.get("PYTHONPATH")]
    return {history.FOLDER: str(folder), "PYTHONPATH": os.pathsep.join(filter(None, paths))}


def existing(name):
    """The name of a module, checked without importing it. A stale one would hook nothing."""
    package, *inside = name.split(".")
    path = Path(find_spec(package).origin).parent.joinpath(*inside)
    if not (path.with_suffix(".py").exists() or (path / "__init__.py").exists()):
        raise ModuleNotFoundError(f"the fault rig hooks {name}, which does not exist")
    return name


def on_import(name):
    """Decorates a function that is to be given a module once it has been imported."""
    existing(name)
    return lambda patch: _after_import.setdefault(name, []).append(patch)


def around(owner, name):
    """Decorates `f(original, *arguments)`, which then stands in for `owner.name`."""

    def replace(function):
        original = getattr(owner, name)
        setattr(owner, name, functools.wraps(original)(lambda *a, **k: function(original, *a, **k)))

    return replace


class _Finder:
    @staticmethod
    def find_spec(name, path, target=None):
        if name not in _after_import:
            return None
        spec = PathFinder.find_spec(name, path)

        @around(spec.loader, "exec_module")
        def _(execute, module):
            execute(module)
            for patch in _after_import[name]:
                patch(module)

        return spec


def install():
    global note, reach
    note, reach = history.Writer(os.environ[history.FOLDER]), lambda step, subject=None: None
    sys.meta_path.insert(0, _Finder)
    if RIG in os.environ:
        from tests.faults import traps

        reach = traps.install(Path(os.environ[RIG]), note)
    sys.addaudithook(_audited)
    for name in ("fsync", "fdatasync"):
        around(os, name)(_sync)


def _audited(event, arguments):
    if event == "nearhit.state":
        step, details = arguments
        if step.startswith(("save.", "repair.")):
            note(step, **details)
        reach(step)
    elif event == "os.rename" and str(arguments[1]).endswith(".pack"):
        source, path = map(str, arguments[:2])
        note("rename", source=source, path=path, disk=_disk_of(Path(path)))
    elif event == "os.remove" and str(arguments[0]).endswith(".pack") and "/" in str(arguments[0]):
        note("delete", path=str(arguments[0]))
    elif event == "shutil.rmtree" and Path(arguments[0]).parent.name == "state":
        note("delete all", path=str(arguments[0]))


def _disk_of(pack):
    """The identity that the pack's data folder was given when it was made."""
    try:
        return json.loads((pack.parents[2] / "disk.json").read_text())["disk"]
    except (OSError, ValueError):
        return None


def _sync(sync, file):
    began = time.time()
    sync(file)
    descriptor = file if isinstance(file, int) else file.fileno()
    note("fsync", path=os.readlink(f"/proc/self/fd/{descriptor}"), began=began)


def _ledger_entry(value):
    """The documented JSON of a job's record, cut down to what the promises speak of."""
    record = json.loads(value)
    saved = record["saved"]
    return {name: record[name] for name in ("run", "epoch", "status", "discarded")} | {
        "saved": saved and [saved["iteration"], saved["epoch"], saved["manifest"][2]],
        "copies": saved and saved.get("copies", 2),
        "sum": zlib.crc32(value),
    }


def _watch_registry(registry):
    seen = {}

    @around(registry, "get")
    def _(get, self, key):
        began = time.time()
        found = get(self, key)
        if found and key.startswith("ledger/") and seen.get(key) != found:
            note("read", version=found.version, began=began, **_ledger_entry(found.value))
            seen[key] = found
        return found

    @around(registry, "swap")
    def _(swap, self, key, version, value):
        if not key.startswith("ledger/"):
            return swap(self, key, version, value)
        entry, began = _ledger_entry(value) | {"version": version + 1}, time.time()
        note("swap", **entry)
        if won := swap(self, key, version, value):
            note("swapped", began=began, registry=registry.__name__, **entry)
        return won

    @around(registry, "peek")
    def _(peek, self, key):
        value = peek(self, key)
        if key.startswith("orders/") and b'"suspend":true' in (value or b""):
            note("stop order")
        return value

    @around(registry, "post")
    def _(post, self, key, value):
        if key.startswith("progress/"):
            progress = json.loads(value)
            told = progress["saved_iteration"], progress["notice"]
            if seen.get(key) != told:
                note("told", job=progress["id"], saved=told[0], notice=told[1])
                seen[key] = told
        post(self, key, value)


on_import("nearhit.cluster.registry.folder")(lambda module: _watch_registry(module.FolderRegistry))
on_import("nearhit.cluster.registry.etcd_large_values")(
    lambda module: _watch_registry(module.LargeValueRegistry)
)


def _sums(tiles):
    return {name: zlib.crc32(memoryview(tile).tobytes()) for name, tile in tiles.items()}


@on_import("nearhit.state.saves.saver")
def _(module):
    @around(module.Saver, "__init__")
    def _(create, self, cluster, job, epoch, me, team, *more, **options):
        self.recorded_as = {"job": job, "epoch": epoch}
        create(self, cluster, job, epoch, me, team, *more, **options)
        note("epoch", team=[member.name for member in team], **self.recorded_as)
        if racks := {disk.node: disk.rack for disk in self._placement.disks if disk.rack}:
            note("racks", racks=racks)

    @around(module.Saver, "stage")
    def _(stage, self, iteration, tiles, *more):
        sums = _sums(tiles)
        staged = stage(self, iteration, tiles, *more)
        note("stage", iteration=iteration, pack=staged.pack, tiles=sums, **self.recorded_as)
        return staged

    @around(module.Saver, "commit")
    def _(commit, self, iteration, tiles, *more):
        places = {tile.name: [tile.pack, tile.offset, tile.size] for tile in tiles}
        note("commit", iteration=iteration, tiles=places, **self.recorded_as)
        try:
            return commit(self, iteration, tiles, *more)
        finally:
            note("commit ended", **self.recorded_as)

    @around(module.Saver, "_shed")
    def _(shed, self, packs, *more):
        note("shedding", packs=[contents.pack for contents in packs])
        shed(self, packs, *more)

    @around(module.Saver, "load")
    def _(load, self, manifest, into, *more):
        load(self, manifest, into, *more)
        note("load", iteration=manifest.iteration, tiles=_sums(into), **self.recorded_as)


@on_import("nearhit.state.saves.copies")
def _(module):
    @around(module.Copies, "other_packs")
    def _(find, *arguments):
        unneeded = find(*arguments)
        _note_unneeded("collection ordered", unneeded)
        return unneeded


@on_import("nearhit.state.disks.service")
def _(module):
    @around(module.StateService, "_relay")
    def _(obey, self, connection, relay, *more):
        if isinstance(relay.operation, module.protocol.Collect):
            _note_unneeded("collection obeyed", relay.operation.unneeded)
        return obey(self, connection, relay, *more)


def _note_unneeded(kind, by_disk):
    if RIG in os.environ:  # elsewhere a leader's history may be lost with its machine
        note(kind, packs=[f"{disk}/{pack}" for disk, packs in by_disk.items() for pack in packs])


@on_import("nearhit.jobs.worker.elector")
def _(module):
    @around(module.Elector, "next_epoch")
    def _(elect, self, *more):
        if (joined := elect(self, *more)) and (recoveries := joined.team.recoveries):
            last, epoch = recoveries[-1], joined.record.epoch
            note("recovery", job=self._job, epoch=epoch, reason=last.reason, planned=last.planned)
        return joined


@on_import("nearhit.recon.worker.epoch")
def _(module):
    @around(module.Epoch, "_look_for_drains")
    def _(look, self):
        look(self)
        if drain := self._changes.drain:
            note("leaving", job=self._job, epoch=self._record.epoch, nodes=drain.ending.planned)

    @around(module.Epoch, "_look_for_urgent_jobs")
    def _(look, self):
        look(self)
        if self._changes.suspension:
            note("giving way", job=self._job)
        if self._length:
            note("steering", job=self._job)

    @around(module, "compute_data_term")
    def _(compute, *arguments):
        reach("set-up")
        return compute(*arguments)


@on_import("nearhit.jobs.worker.saving")
def _(module):
    @around(module.Saving, "decide")
    def _(decide, self, iteration, *more, **options):
        note("iteration", iteration=iteration, **self._saver.recorded_as)
        reach("iteration", (iteration, self._mesh))
        reach("decide", self)
        return decide(self, iteration, *more, **options)

    @around(module.Saving, "_in_background")
    def _(start, self, task):
        def recorded():
            try:
                task()
            finally:
                note("idle", **self._saver.recorded_as)

        note("busy", **self._saver.recorded_as)
        start(self, recorded)


@on_import("nearhit.backends.cpu.passes")
def _(module):
    """Adds up every result as it was computed, apart from the entries and in full precision."""
    import numpy as np

    @around(module.Cached, "step")
    def _(step, self, *arguments):
        with _adding(self, self._used, any(each.plan.fresh for each in self._used)):
            return step(self, *arguments)

    @around(module, "results_of")
    def _(results, local, used, order):
        stepping, computed = getattr(local, "adding", (None, None))
        for band, answers in zip(order, results(local, used, order), strict=True):
            if used == stepping and computed is not None:  # or it is a replay
                change = np.empty(computed[local.cuts[band]].shape, np.float32)
                entries = used and getattr(used[0], "_entries", None)
                trends = entries and entries.trends  # which a reading of the answers moves
                kept = trends.held[1][:, local.cuts[band]] if trends else np.empty(0)
                before = kept.copy()
                local.z.adjoint(answers, change)
                kept[...] = before
                computed[local.cuts[band]] += change
            yield answers

    @around(module.Cached, "finished")
    def _(finished, self, band):
        if RIG in os.environ and band.total is not None:
            self.used_damage |= _is_off(self, band.total, band.rows)
        finished(self, band)

    module.Cached.used_damage = False


@on_import("nearhit.backends.cpu.offloaded")
def _(module):
    @around(module.Offloaded, "step")
    def _(step, self, *arguments):
        used = [self._used] if self._used else []
        with _adding(self, used, not used or used[0].rounding.is_refresh):
            return step(self, *arguments)

    @around(module._Planes, "follow")
    def _(follow, self, fista, band, steps):
        """The rows of the total that the step has used, even if it postpones their write."""
        if RIG in os.environ:
            self._solve.used_damage |= _is_off(self._solve, band.total, band.rows)
        follow(self, fista, band, steps)

    module.Offloaded.used_damage = False


@contextmanager
def _adding(passes, used, fresh):
    stepper = passes._stepper
    if RIG in os.environ and (fresh or not hasattr(stepper, "computed")):
        stepper.computed = -stepper.data_term.astype(float)
    stepper.local.adding = used, getattr(stepper, "computed", None)
    try:
        yield
    finally:
        del stepper.local.adding


@on_import("nearhit.backends.cpu.fista")
def _(module):
    @around(module.Fista, "catch_up")
    def _(catch_up, self):
        """Between two steps, only this may change the total."""
        passes = self.passes() if self._postponed and RIG in os.environ else None
        catch_up(self)
        if passes:
            _record_total(passes)

    @around(module.Fista, "_pass")
    @contextmanager
    def _(begin, self, *arguments, **options):
        """Within a step, note each row of the total as each pass gets it from memory or disk."""
        taken, seen = vars(self).get("taken"), set()

        def take_and_note(number):
            band = take(number)
            if taken is not None and band.total is not None and number not in seen:
                seen.add(number)
                taken.update(_row_checksums(band.total, band.rows.start))
            return band

        with begin(self, *arguments, **options) as (take, give):
            yield take_and_note, give


@on_import("nearhit.engine.reuse")
def _(module):
    @around(module.CachedSolve, "step")
    def _(step, self, *arguments, **options):
        """Hits add nothing to the total of the results, so it must be as the last step left it,
        and still be the sum of what was computed."""
        if RIG not in os.environ:  # the checksums suit only small jobs
            return step(self, *arguments, **options)
        passes = self.passes
        reach("reuse", passes.entries.gradient_rows)
        sums, changed = _watched(passes, lambda: step(self, *arguments, **options))
        if not passes._has_total:  # an exact step, which neither has hits nor leaves a total
            assert not self.planner.hits or not self.planner.hits[-1].any()
            vars(passes).pop("recorded", None)
            return sums
        _record_total(passes)
        if changed is not None and self.planner._since_fresh > 1:  # near misses build on it too
            is_off, hits = int(changed or passes.used_damage), int(self.planner.hits[-1].sum())
            note("reuse", misfits=[is_off] * max(hits, is_off))
        return sums


@on_import("nearhit.engine.offloaded")
def _(module):
    @around(module.OffloadedSolve, "step")
    def _(step, self, *arguments, **options):
        """The same for a total on disk. Every plane of a step that is no refresh builds on it."""
        if RIG not in os.environ:
            return step(self, *arguments, **options)
        reach("reuse", [*self.passes.gradient, *self.passes.remainders[0]])
        sums, changed = _watched(self.passes, lambda: step(self, *arguments, **options))
        _record_total(self.passes)
        if changed is not None and self._used and not self._used.is_refresh:
            note("reuse", misfits=[int(changed or self.passes.used_damage)] * self._planes)
        return sums


def _watched(passes, step):
    """The step's result, and whether it found another total than was recorded, if one was."""
    fista, recorded = passes._stepper.fista, vars(passes).get("recorded")
    fista.passes, fista.taken = weakref.ref(passes), set()
    sums = step()
    changed = vars(fista).pop("taken") != recorded
    return sums, None if recorded is None else changed


def _row_checksums(total, first=0):
    return {(number, zlib.crc32(row.tobytes())) for number, row in enumerate(total, first)}


def _record_total(passes):
    total = passes.entries.gradient_rows if hasattr(passes, "entries") else passes.gradient
    passes.recorded = _row_checksums(total)
    if passes._stepper.fista._postponed:
        note("path", name="postponed writes")
    else:
        passes.used_damage |= _is_off(passes, total, slice(None))


def _is_off(passes, total, rows):
    stepper = passes._stepper
    values = _values_of(total, passes.entries.gradient) if hasattr(passes, "entries") else total
    error = abs(values - stepper.computed[rows]).max()
    return not error <= 1e-3 * abs(stepper.data_term).max()


def _values_of(kept, table):
    """Read without the product's code, and with no regard to checksums."""
    pieces = kept.reshape(*kept.shape[:2], -1, 264 if table.bits == 16 else 516)
    if table.bits == 16:
        values = pieces[..., :256].view("i2") * pieces[..., 256:260].view("f")
    else:
        values = pieces[..., :512].view("f")
    return values.reshape(*kept.shape[:2], -1)[..., : table.width]


if __name__ == "__main__":
    os.execvpe(sys.argv[2], sys.argv[2:], os.environ | environment(Path(sys.argv[1]).resolve()))
