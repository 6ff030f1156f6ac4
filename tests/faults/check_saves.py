"""Promise 4 and the save protocol, checked against a history. Imports nothing of nearhit."""

from collections import defaultdict
from dataclasses import dataclass
from itertools import pairwise
from pathlib import PurePath

from tests.faults.disks import NEVER, Disks
from tests.faults.history import Violation


@dataclass
class Save:
    """A generation that the job's record has named."""

    iteration: int
    epoch: int
    manifest: str
    tiles: dict  # name: pack
    began: float  # the leader had every node's tiles
    offered: float  # to the registry
    known: float  # some process had seen it in the record
    needed_until: float = NEVER
    copies: int = 2

    @property
    def packs(self):
        return {self.manifest, *self.tiles.values()}

    def __str__(self):
        return f"the save of iteration {self.iteration} in epoch {self.epoch}"


class Record:
    """The versions of one run's record, as its writers and readers saw them."""

    def __init__(self, history, run):
        self.run, self.job = run, run.rpartition(".")[0]
        self.sightings = [e for e in history.of("swapped", "read") if e.run == run]
        first = {event.version: event for event in reversed(self.sightings)}
        self.versions = [first[version] for version in sorted(first)]
        offered = {(e.version, e.sum): e.t for e in reversed(history.of("swap"))}
        commits = {(e.epoch, e.iteration): e for e in history.of("commit") if e.job == self.job}
        self.saves, last = [], None
        for version in self.versions:
            if version.status == "done" or version.discarded:
                for save in self.saves:
                    save.needed_until = min(save.needed_until, version.t)
            is_new = version.saved and (not last or last.manifest != version.saved[2])
            if last and is_new:
                last.needed_until = min(last.needed_until, version.t)
            if is_new:
                iteration, epoch, manifest = version.saved
                at = offered.get((version.version, version.sum), version.t)
                commit = commits.get((epoch, iteration))
                tiles = {name: place[0] for name, place in commit.tiles.items()} if commit else {}
                began = commit.t if commit else at
                last = Save(iteration, epoch, manifest, tiles, began, at, version.t)
                last.copies = getattr(version, "copies", last.copies)
                self.saves.append(last)


def records(history):
    runs = dict.fromkeys(event.run for event in history.of("swapped", "read"))
    return [Record(history, run) for run in runs]


def check(history, figures, skew=0.0):
    """`skew` is the most by which two machines' clocks may differ, in seconds."""
    disks = Disks(history)
    staged = {event.pack: event for event in history.of("stage")}
    for record in records(history):
        figures["commits"] += len(record.saves)
        yield from _one_record(record, skew)
        yield from _two_disks(history, record, disks, staged, skew)
        yield from _whole_generations(record, staged)
        yield from _collection(history, record, disks, skew)
        yield from _resumes(history, record, staged, figures)
    yield from _orders_to_collect(history)
    yield from _announcements(history, skew)
    yield from _synced_swaps(history)
    figures["reads of the record"] += len(history.of("read"))
    figures["fsyncs"] += len(history.of("fsync"))
    figures["collected packs"] += len(history.of("delete"))


def _orders_to_collect(history):
    """A damaged name seldom happens to be a needed pack's, so the disks alone don't show it."""
    obeyed = {pack for event in history.of("collection obeyed") for pack in event.packs}
    orders = history.refresh().of("collection ordered")  # its file may have been read too early
    for pack in obeyed.difference(*(event.packs for event in orders)):
        yield Violation("safe collection", f"no leader gave the order to delete {pack}")


def _one_record(record, skew):
    sums = {version.version: version.sum for version in record.versions}
    for seen in record.sightings:
        if seen.sum != sums[seen.version]:
            yield Violation("one record", f"version {seen.version} has two values")
        if any(v.version > seen.version and v.t + skew < seen.began for v in record.versions):
            yield Violation("one record", f"{seen.node} saw version {seen.version} after a later")
    for before, after in pairwise(record.versions):
        where = f"version {after.version} of the record"
        if after.epoch < before.epoch:
            yield Violation("fenced commit", f"{where} lowers the epoch to {after.epoch}")
        if after.saved and after.saved != before.saved and after.saved[1] != after.epoch:
            what = f"commits a save of epoch {after.saved[1]} in epoch {after.epoch}"
            yield Violation("fenced commit", f"{where} {what}")
        if before.saved and not after.discarded and (after.saved or [-1])[0] < before.saved[0]:
            yield Violation("no rollback", f"{where} goes from {before.saved} to {after.saved}")


def _two_disks(history, record, disks, staged, skew):
    several_hosts = len({copy.host for copies in disks.copies.values() for copy in copies}) > 1

    def shortfall(copies):
        if len({copy.host if several_hosts else copy.disk for copy in copies}) < 2:
            return f"was durable only on {[copy.node for copy in copies]}"

    for event in history.of("save.secured"):
        if event.run == record.run:
            copies = {c.disk: c for c in disks.copies[event.pack] if c.durable <= event.t + skew}
            if short := shortfall(copies.values()):
                yield Violation("two disks", f"{event.pack}, acknowledged to {event.node}, {short}")

    sights = {event.manifest: event.copies for event in history.of("sight")}
    for save in record.saves:
        for pack in save.packs:
            copies = disks.holders(pack, save.offered + skew, since=save.began)
            if short := shortfall(copies):
                yield Violation("two disks", f"{pack} of {save} {short}")
            elif save.manifest in sights and pack in staged:
                sight, given = sights[save.manifest], staged[pack].tiles.items()
                good = [
                    copy
                    for copy in copies
                    if min(copy.lost, copy.damaged) < save.known
                    or (str(copy.path) in sight and sight[str(copy.path)].items() <= given)
                ]
                if short := shortfall(good):
                    yield Violation("intact copies", f"{pack} of {save}, as staged, {short}")


def _whole_generations(record, staged):
    """A tile is this iteration's, or is the data term's. Before iteration 1 the rest is zero."""
    contents = defaultdict(set)
    for save in record.saves:
        for name, pack in save.tiles.items():
            if pack in staged:
                contents[name].add(staged[pack].tiles.get(name))
    for save in record.saves:
        needed = {name for name in contents if save.iteration or name.startswith("data")}
        if save.tiles and save.tiles.keys() != needed:
            yield Violation("whole save", f"{save} lacks {needed - save.tiles.keys()}")
        for name, pack in save.tiles.items():
            stage = staged.get(pack)
            carried = stage and (stage.epoch, stage.iteration) != (save.epoch, save.iteration)
            if carried and not name.startswith("data"):
                yield Violation("whole save", f"{save} has {name} of iteration {stage.iteration}")


def _collection(history, record, disks, skew):
    """A needed pack loses a copy only if a leader sheds it. At that very moment the sound copies
    that are left must be as many as the save has, and as far apart as that number allows."""
    several_hosts = len({copy.host for copies in disks.copies.values() for copy in copies}) > 1
    racks = {node: rack for e in history.of("racks") for node, rack in e.racks.items()}

    def was_surplus(save, pack, copy):
        at = copy.deleted + skew
        left = [other for other in disks.holders(pack, at) if other.damaged > at]
        places = {other.host if several_hosts else other.disk for other in left}
        kept = {racks.get(other.node) for other in left}
        return (
            any(pack in event.packs and event.t < at for event in history.of("shedding"))
            and len(places) >= save.copies
            and (racks.get(copy.node) in kept or len(kept) >= save.copies)
        )

    for save in record.saves:
        for pack in save.packs:
            for copy in disks.copies[pack]:
                if copy.deleted + skew < save.needed_until and not was_surplus(save, pack, copy):
                    what = f"{copy.node} deleted {pack} at {copy.deleted:.3f}"
                    yield Violation("safe collection", f"{what}, which {save} needed")


def _resumes(history, record, staged, figures):
    """An epoch must start from the last save of any earlier epoch, on every node, bit for bit."""
    by_epoch = defaultdict(lambda: defaultdict(list))
    for event in history.of("load", "iteration"):
        if event.job == record.job and any(v.epoch == event.epoch for v in record.versions):
            by_epoch[event.epoch][event.kind].append(event)
    planned = {e.epoch: e.planned for e in history.of("recovery") if e.job == record.job}
    for epoch, events in by_epoch.items():
        save = next((s for s in reversed(record.saves) if s.epoch < epoch), None)
        saved = save.iteration if save else 0
        figures["resumes"] += bool(events["load"])
        done = [event.iteration for event in events["iteration"]]
        if done != list(range(saved + 1, saved + 1 + len(done))):
            yield Violation("no rollback", f"epoch {epoch} ran {done[:3]}... after save {saved}")
        kept = max((s.iteration for s in record.saves if s.epoch <= epoch), default=0)
        following = min((later for later in planned if later > epoch), default=None)  # with a team
        if planned.get(following) and max(done, default=0) > kept:
            what = f"epoch {epoch} was ended by plan after iteration {done[-1]}"
            yield Violation("no needless rollback", f"{what}, and {kept} was saved")
        for load in events["load"]:
            if load.iteration != saved:
                what = f"{load.node} loaded iteration {load.iteration} in epoch {epoch}"
                yield Violation("no rollback", f"{what}, but {saved} was saved")
                continue
            for name, checksum in load.tiles.items():
                stage = staged.get(save.tiles.get(name))
                figures["tiles loaded"] += 1
                if stage and stage.tiles[name] != checksum:
                    yield Violation("intact resume", f"{load.node} got another {name} than {save}")
        loaded = {name for load in events["load"] for name in load.tiles}
        if done and save and (missing := save.tiles.keys() - loaded):
            yield Violation("intact resume", f"epoch {epoch} went on without {sorted(missing)}")


def _announcements(history, skew):
    known = {(r.job, s.iteration): s.known for r in records(history) for s in reversed(r.saves)}
    for event in history.of("told"):
        if event.saved is not None and known.get((event.job, event.saved), NEVER) > event.t + skew:
            what = f"{event.node} called iteration {event.saved} saved before it was committed"
            yield Violation("honest progress", what)


def _synced_swaps(history):
    """The folder registry must sync the new version, and then its folder, before it answers."""
    syncs = defaultdict(list)
    for event in history.of("fsync"):
        syncs[event.host, event.pid].append(event)
    for swap in history.of("swapped"):
        if swap.registry == "FolderRegistry":
            paths = [
                PurePath(e.path) for e in syncs[swap.host, swap.pid] if swap.began < e.t < swap.t
            ]
            if not any(path.parent in paths[n:] for n, path in enumerate(paths)):
                yield Violation("one record", f"version {swap.version} was not synced")
