"""Which packs on one disk a job may still need, by the registry's word and the disk's own."""

import re
from pathlib import Path

from nearhit.cluster.handle import Cluster
from nearhit.state.disks.peers import Peers
from nearhit.state.disks.protocol import Disk, KeepReceipt
from nearhit.state.disks.store import PACK_NAME, PackStore
from nearhit.state.errors import StateLost
from nearhit.state.ledger import Ledger, job_of, may_delete
from nearhit.state.packs import EXTENT_SIZE, PAGE, aligned_buffer, checksum
from nearhit.state.records import LEAST_COPIES, PackContents, Saved, Tile, by_pack, copies_to_keep
from nearhit.state.saves.copies import Copies
from nearhit.state.saves.receipts import opened, sealed


class HeldRun:
    """One run, as a node that has a folder of it finds it now."""

    def __init__(self, cluster: Cluster, data_dir: Path, run: str) -> None:
        self._cluster, self._run, self.store = cluster, run, PackStore(data_dir, run)
        # First, so that a receipt is ahead of the record only if the registry has gone back.
        self._receipts = opened(cluster, run, self.store.receipts())
        found = Ledger(cluster.registry, job_of(run)).read()
        self.has_ended = may_delete(run, found)
        self.record = record = found if found and found.run == run else None
        last = record.saved if record else None
        receipts = self._receipts + ([record.set_aside] if record and record.set_aside else [])
        rivals = [each.saved for each in receipts if not record or record.may_go_over_to(each)]
        self.saves = [] if self.has_ended else [*dict.fromkeys(filter(None, (last, *rivals)))]
        """Those from which the job may yet go on."""
        self.epoch = max([record.epoch if record else 0, *(saved.epoch for saved in rivals)])
        if rivals:
            self.epoch = max(self.epoch, self.store.last_epoch())

    def packs_of_later_commits(self) -> set[str]:
        """Those here that are new enough for the present epoch's next commit to count them."""
        if not (record := self.record) or self.has_ended:
            return set()
        least = record.saved.iteration if record.saved else 0
        names = filter(None, (re.fullmatch(PACK_NAME, pack) for pack in self.store.packs()))
        return {name[0] for name in names if int(name[1]) >= record.epoch and int(name[2]) >= least}

    def copies_wanted(self, saved: Saved) -> int:
        if self.record and saved == self.record.saved:  # as its leader would
            return copies_to_keep(None, self.record)
        asked = self.record.copies if self.record else None
        return max(saved.copies, asked or LEAST_COPIES)

    def packs_of(self, saved: Saved, copies: Copies) -> dict[str, PackContents | None]:
        """By name. Without its manifest, those here that it may list, with no contents."""
        try:
            tiles = [*copies.manifest(saved).tiles, saved.manifest]
        except StateLost:
            names = filter(None, (re.fullmatch(PACK_NAME, pack) for pack in self.store.packs()))
            return {
                name[0]: None
                for name in names
                if int(name[1]) <= saved.epoch and int(name[2]) <= saved.iteration
            }
        return {contents.pack: contents for contents in by_pack(tiles)}

    def pass_on_receipt(self, saved: Saved, disks: list[Disk]) -> bool:
        """Only by that is the save found without its record. False if a disk didn't take it."""
        cluster, run = self._cluster, self._run
        for receipt in self._receipts:
            if receipt.saved.manifest == saved.manifest:
                order = KeepReceipt(sealed(cluster, run, receipt))
                return len(Peers(cluster.secret, run, None).broadcast(order, disks)) == len(disks)
        return True

    def as_it_lies(self, pack: str, node: str) -> PackContents:
        """All of a pack on this disk as one tile, so that it can be copied without its manifest."""
        size, buffer, sums = (self.store.folder / pack).stat().st_size, aligned_buffer(), []
        with self.store.reader(pack) as reader:
            for start in range(PAGE, size, EXTENT_SIZE):
                reader.read(start, data := buffer[: min(EXTENT_SIZE, size - start)])
                sums.append(checksum(data))
        return PackContents(pack, [Tile(pack, size - PAGE, pack, PAGE, tuple(sums), (node,))])
