"""The checker's own reckoning of when a pack is durable, on hand-made histories."""

from types import SimpleNamespace

from tests.faults.disks import NEVER, Disks


class History(list):
    def of(self, *kinds):
        return sorted((event for event in self if event.kind in kinds), key=lambda e: e.t)

    def note(self, kind, t, path, **details):
        self.append(SimpleNamespace(kind=kind, t=t, began=t, host="h", path=path, **details))


def durable(named, folders_synced_in):
    """The disk /n is moved to /old at time 10, and the pack's folders are synced at time 20."""
    history = History()
    history.note("folder moved", 10, "/n", to="/old", done=10)
    history.note("fsync", named - 1, "/n/state/run/draft")
    history.note("rename", named, "/n/state/run/a.pack", source="/n/state/run/draft", disk="d")
    for folder in ("", "/state", "/state/run"):
        history.note("fsync", 20, folders_synced_in + folder)
    return Disks(history).copies["a.pack"][0].durable


def test_a_sync_that_a_wipe_overtook_counts_only_for_the_old_disk():
    assert durable(named=5, folders_synced_in="/old") == 20
    assert durable(named=15, folders_synced_in="/old") == NEVER
    assert durable(named=15, folders_synced_in="/n") == 20
