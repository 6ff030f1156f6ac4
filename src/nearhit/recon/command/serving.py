"""The command's side of the relay: it reads and writes for the nodes that can't see its files."""

import threading
from collections.abc import Sequence
from importlib.metadata import version
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from nearhit.cluster.registry.base import Registry
from nearhit.cluster.resources import machine_cores
from nearhit.errors import NearhitError
from nearhit.jobs.client.answering import Answerer
from nearhit.questions import OpenQuestions
from nearhit.recon.job import relay_messages as asked
from nearhit.recon.job.findings import Findings
from nearhit.recon.job.initial import GivenInitial
from nearhit.recon.job.run_report import RunReport
from nearhit.recon.job.scan_stamp import ScanStamp
from nearhit.recon.job.spec import JobSpec
from nearhit.scans.packing import pack, unpack_voxels
from nearhit.scans.scan import Scan
from nearhit.scans.volumes import staging, writing
from nearhit.scans.volumes.spec import VolumeSpec
from nearhit.scans.volumes.staging import Draft
from nearhit.wire import WireError


class ServedScan(NamedTuple):
    scan: Scan
    stamp: ScanStamp
    initial: GivenInitial | None = None


class Relay(Answerer[RunReport]):
    request_type = asked.Request

    def __init__(self, job: str, spec: JobSpec, served: ServedScan | None = None) -> None:
        super().__init__(job, RunReport)
        self._served, self._initial = served, spec.initial
        self._outputs = {volume.path: volume for volume in spec.volumes}
        """By the path under which the nodes know each."""
        # Every thread of every node may ask at once, and each request has its own working memory.
        self._working = threading.BoundedSemaphore(2 * machine_cores())
        self._naming = threading.Lock()
        """A node that has given up on a request sends it again, perhaps while it is served."""
        self._writers: dict[tuple[str, str, int], writing.Writer] = {}
        self._blocks: set[tuple[object, ...]] = set()
        self._checked: set[tuple[str, str, int]] = set()
        """The drafts that this command has made, or read through."""

    def error_of(self, registry: Registry, run: str) -> NearhitError | None:
        questions = Findings(registry, run).questions.get()
        return OpenQuestions(questions) if questions else None

    def serve_instead(self, scan: Scan) -> None:
        """The same files, with the corrections of a run that the job has gone over to."""
        self._served = self._files._replace(scan=scan)

    def _serve(self, request: msgspec.Struct, payload: bytearray) -> bytes:
        match request:
            case asked.GetReferences():
                return msgspec.msgpack.encode(self._files.scan.references())
            case asked.Read(start, stop):
                with self._working:
                    return pack([self._files.scan.read_raw(start, stop)])
            case asked.ReadInitial(content, (z, y, x), found):
                given, box = self._initial_file(content), (slice(*z), slice(*y), slice(*x))
                if not given.vouches_for(box, found):
                    with self._working:
                        return pack([given.read(box)])
            case asked.RenewStamp():
                return self._files.stamp.renew(self._files.scan).encode()
            case asked.CheckScan(stamp):
                self._files.stamp.check(stamp)
            case asked.Begin(draft, wanted, solve):
                with self._naming, staging.explained((own := self._own(draft)).spec):
                    solve = solve and f"{solve} of {version('nearhit')}"
                    is_due = staging.begin(own, self._placed(wanted), solve=solve)
                    self._checked.add(_key(draft))
                    return msgspec.msgpack.encode(own.committed() if is_due else None)
            case asked.CheckDraft(draft):
                with staging.explained(draft.spec):
                    self._own(draft).layout()
            case asked.Write(draft, y0, z0):
                with self._working:
                    values = unpack_voxels(payload).swapaxes(0, 1)
                    self._writer(draft).write(writing.Block(y0, z0, values))
                self._blocks.add((*_key(draft), y0, z0))
            case asked.Commit(draft, cuts, blocks):
                writer = self._writer(draft)
                if self._blocks.issuperset((*_key(draft), *block) for block in blocks):
                    writer.commit(cuts)
            case asked.Finish(draft, is_doubtful):
                with self._naming:
                    self._check_inherited(draft)
                    return writing.finish(self._own(draft), is_doubtful).encode()
        return super()._serve(request, payload)

    def _check_inherited(self, draft: Draft) -> None:
        """An earlier command may have written its rows, and then lost its machine."""
        own = self._own(draft)
        is_sound = _key(draft) in self._checked or staging.is_undamaged(own)
        if not (is_sound or staging.is_published(own.spec, own.run)):
            raise NearhitError(
                f"the unfinished volume {own.volume} was damaged or removed while the job had no "
                "command; run the command again to write it anew"
            )

    @property
    def _files(self) -> ServedScan:
        if not self._served:
            raise NearhitError(f"job {self._job} needs its scan; run its recon command again")
        return self._served

    def _initial_file(self, content: str) -> GivenInitial:
        file = self._served.initial if self._served else None
        if not (file and self._initial and self._initial.content == content):
            raise NearhitError(
                f"job {self._job} needs its --initial volume; run its recon command again"
            )
        return file

    def _own(self, draft: Draft) -> Draft:
        return replace(draft, spec=self._placed(draft.spec))

    def _placed(self, volume: VolumeSpec) -> VolumeSpec:
        if not (own := self._outputs.get(volume.path)):
            raise NearhitError(f"the command was not asked to write {volume.path}")
        volume = replace(volume, overwrite=own.overwrite, replaces=own.replaces)
        volume = replace(volume, replaces_doubtful=own.replaces_doubtful)
        return replace(volume, path=own.path, format=own.format)

    def _writer(self, draft: Draft) -> writing.Writer:
        if (key := _key(draft)) not in self._writers:
            self._writers.setdefault(key, writing.Writer(self._own(draft)))
        return self._writers[key]


def _key(draft: Draft) -> tuple[str, str, int]:
    return draft.spec.path, draft.run, draft.epoch


class Collector(Relay):
    """Writes a job's volumes to `places`, of which neither the nodes nor the registry learn.

    So nothing comes to those places once this process has gone, however it ended.
    """

    collects = True

    def __init__(self, job: str, spec: JobSpec, places: Sequence[VolumeSpec]) -> None:
        super().__init__(job, spec)
        self._outputs = dict(zip(self._outputs, places, strict=True))
        self.drafts: list[Draft] = []
        self.named: set[str] = set()
        self.keeps_a_volume = False
        """Whether a draft could not take its name. The error says where it lies."""

    def _outcome(self, request: msgspec.Struct, payload: bytearray) -> tuple[str, bytes]:
        error, content = super()._outcome(request, payload)
        if isinstance(request, asked.OfInputs):
            if not isinstance(request, asked.GetReferences):  # a node may measure those itself
                self.own_failure = error
            raise WireError(error)  # an answer would fail the job, which may wait for its command
        # A draft that was begun before this command came is missing, and is begun again.
        is_own = isinstance(request, asked.Begin) or (
            isinstance(request, asked.Write | asked.Commit | asked.Finish)
            and any(draft.epoch == request.draft.epoch for draft in self.drafts[-1:])
        )
        if error and is_own:
            self.keeps_a_volume |= isinstance(request, asked.Finish)
            self.own_failure = error
        elif isinstance(request, asked.Finish) and not error:
            self.named.add(content.decode())
        return error, content

    def _serve(self, request: msgspec.Struct, payload: bytearray) -> bytes:
        if isinstance(request, asked.Begin):
            self.drafts.append(draft := self._own(request.draft))
            staging.prepare(draft.spec, draft.run)
        return super()._serve(request, payload)
