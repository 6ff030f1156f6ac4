"""Bugs that are planted in a cluster's processes, to show that the checker catches them."""

import os
import threading
import time

from tests.faults.recorder import around, on_import

PLANTS = {}


def plant(module):
    """Decorates a function that breaks `module`."""

    def register(patch):
        PLANTS[patch.__name__] = lambda: on_import(module)(patch)

    return register


def _on_partner():
    return "NEARHIT_NODE" not in os.environ


@plant("nearhit.state.packs")
def early_acknowledgement(module):
    """The partner answers at once, and syncs a minute later."""

    @around(module.PackWriter, "finish")
    def _(finish, self):
        if not _on_partner():
            return finish(self)
        os.replace(self.partial, self._path)
        threading.Timer(60, os.fsync, [os.dup(self._descriptor())]).start()


@plant("nearhit.team.trip")
def deaf_to_the_end(module):
    """A wait for planes never hears that its epoch has ended."""

    def wait(self):
        while not self.arrived.all():
            time.sleep(0.001)

    around(module.Trip, "wait")(lambda _, self: wait(self))


@plant("nearhit.state.packs")
def unsynced_folder(module):
    module.sync_folder = lambda folder: None


@plant("nearhit.state.ledger")
def old_epoch_commit(module):
    def commit(self, run, saved, version=None):
        return self._change(lambda record: module.replace(record, saved=saved))

    module.Ledger.commit = commit


@plant("nearhit.state.saves.saver")
def early_collection(module):
    """The previous generation goes before the swap, not after it."""

    @around(module.Saver, "_store_manifest")
    def _(store, self, manifest):
        if self._saved:
            self._collect(manifest.iteration, module.by_pack(manifest.tiles))
        return store(self, manifest)


@plant("nearhit.state.ledger")
def older_save_resumed(module):
    """A new epoch forgets the last save, and starts from the beginning."""

    @around(module.Ledger, "raise_epoch")
    def _(advance, self, *arguments):
        self._change(lambda record: module.replace(record, saved=None))
        return advance(self, *arguments)


@plant("nearhit.cache.local.codes")
def skipped_plane_checksum(module):
    module.Update.check = lambda self, what: None
    module.Table.is_sound = lambda self, *_: True


@plant("nearhit.backends.cpu.entries")
def unmended_total(module):
    """Neither the file nor the table notices damage to the total's rows on disk."""
    from nearhit.cache.local import codes
    from nearhit.state.offload.checked_file import MirroredFile

    codes.Update.check = MirroredFile.verify = lambda self, *_: None


@plant("nearhit.state.packs")
def skipped_tile_checksum(module):
    """The manifest, which is one extent, is still checked: damage to it is too easy to notice."""
    around(module.Block, "damaged")(lambda f, self, data: [] if self.extents[1:] else f(self, data))


@plant("nearhit.state.disks.protocol")
def skipped_message_checksum(module):
    around(module, "checksum")(lambda *_: 0)


@plant("nearhit.cache.local.payloads")
def skipped_entry_checksum(module):
    module.is_sound = lambda *_: True


@plant("nearhit.cache.client")
def scope_without_job(module):
    around(module, "connect")(lambda connect, *a, **k: connect(*a, **k | {"job": "any"}))


@plant("nearhit.cache.client")
def scope_without_geometry(module):
    around(module, "connect")(lambda connect, *a, **k: connect(*a, **k | {"geometry": None}))


@plant("nearhit.cache.client")
def loose_tolerance(module):
    @around(module, "connect")
    def _(connect, *arguments, tolerance, **options):
        return connect(*arguments, tolerance=3 * tolerance, **options)


@plant("nearhit.cache.operator_entries")
def no_deadline(module):
    module.DEADLINE = 1.0
