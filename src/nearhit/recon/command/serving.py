"""The command's side of the relay: it reads and writes for the nodes that can't see its files."""

import threading

import msgspec

from nearhit.cluster.resources import machine_cores
from nearhit.errors import NearhitError
from nearhit.recon.job import relay_messages as asked
from nearhit.recon.job.packing import pack, unpack
from nearhit.recon.job.records import Progress
from nearhit.recon.job.run_report import RunReport
from nearhit.recon.job.scan_stamp import ScanStamp
from nearhit.recon.job.spec import JobSpec
from nearhit.scans.scan import Scan
from nearhit.scans.volumes import staging, writing
from nearhit.scans.volumes.staging import Draft
from nearhit.wire import WireError
from nearhit.wire.connection import Connection


class Relay:
    """`progress` and `report` are what the leader could not post."""

    def __init__(self, job: str, spec: JobSpec, scan: Scan, stamp: ScanStamp) -> None:
        self._job, self._scan, self._stamp = job, scan, stamp
        self.gathers = bool(spec.gathered)
        self._outputs = {volume.path for volume in spec.volumes}
        # Every thread of every node may ask at once, and each request has its own working memory.
        self._working = threading.BoundedSemaphore(2 * machine_cores())
        self._writers: dict[tuple[str, str, int], writing.Writer] = {}
        self.progress: Progress | None = None
        self.report: RunReport | None = None
        self.report_epoch = 0

    def answer(self, link: Connection) -> None:
        if link.receive(str)[0] != self._job:
            return
        while True:
            request, _ = link.receive(asked.Request)
            try:
                content = self._serve(request, link.receive_bytes())
            except NearhitError as error:
                link.send(asked.Answer(str(error)))
            except WireError:
                raise
            except Exception as error:  # or the node would ask again for an hour
                link.send(asked.Answer(f"the command failed to serve a node: {error!r}"))
            else:
                link.send(asked.Answer(), content)

    def _serve(self, request: asked.Request, payload: bytearray) -> bytes:
        scan = self._scan
        match request:
            case asked.GetReferences():
                return msgspec.msgpack.encode(scan.references())
            case asked.Read(start, stop):
                with self._working:
                    return pack([scan.read_raw(start, stop)])
            case asked.RenewStamp():
                return self._stamp.renew(scan).encode()
            case asked.CheckScan(stamp):
                self._stamp.check(stamp)
            case asked.Begin(draft, wanted):
                return bytes([staging.begin(self._own(draft), wanted)])
            case asked.Write(draft, y0, z0):
                with self._working:
                    self._writer(draft).write(writing.Block(y0, z0, *unpack(payload)))
            case asked.Commit(draft, cuts):
                self._writer(draft).commit(cuts)
            case asked.Finish(draft):
                writing.finish(self._own(draft))
            case asked.Announce(final=False):
                self.progress = msgspec.json.decode(payload, type=Progress)
            case asked.Announce(final=True, epoch=epoch):
                self.report_epoch = epoch
                self.report = msgspec.json.decode(payload, type=RunReport)
        return b""

    def _own(self, draft: Draft) -> Draft:
        if draft.spec.path not in self._outputs:
            raise NearhitError(f"the command was not asked to write {draft.spec.path}")
        return draft

    def _writer(self, draft: Draft) -> writing.Writer:
        if (key := (draft.spec.path, draft.run, draft.epoch)) not in self._writers:
            self._writers.setdefault(key, writing.Writer(self._own(draft)))
        return self._writers[key]
