"""Reaching the scan and the output from a node: directly, or through the `recon` command.

A node that shares no file system with the command gets raw frames from it, and sends it rows.
"""

import os
import threading
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from typing import Any, Protocol

import msgspec
import numpy as np

from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.cluster.resources import machine_cores
from nearhit.errors import NearhitError
from nearhit.recon.comm.mesh import PATIENCE, Mesh
from nearhit.recon.comm.scatter import share_long
from nearhit.recon.job.records import JobRecords, Progress
from nearhit.recon.job.run_report import RunReport
from nearhit.recon.job.scan_stamp import ScanStamp
from nearhit.recon.job.spec import JobSpec
from nearhit.recon.job.synthetic import open_any
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.prepare.references import References
from nearhit.scans.scan import Scan
from nearhit.scans.volumes import writing
from nearhit.wire import WireError
from nearhit.wire.connection import Connection

_ANSWER_SECONDS = 120.0
_ANNOUNCE_SECONDS = 5.0
_PROMPT_SECONDS = 1.0
_RETRY_SECONDS = 0.5
WAITING = "waiting for the recon command: the nodes cannot see its files as they were submitted"


class FrameSource(Protocol):
    """What a worker reads of a scan."""

    def references(self) -> References: ...
    def read_raw(self, start: int, stop: int, /) -> np.ndarray: ...


class _References(msgspec.Struct, tag=True):
    pass


class _Read(msgspec.Struct, tag=True):
    start: int
    stop: int


class _RenewStamp(msgspec.Struct, tag=True):
    pass


class _CheckScan(msgspec.Struct, tag=True):
    stamp: str


class _Announce(msgspec.Struct, tag=True):
    final: bool


class _Write(msgspec.Struct, tag=True):
    volume: int
    y0: int
    shape: tuple[int, int, int]


class _Remake(msgspec.Struct, tag=True):
    volume: int
    wanted: writing.VolumeSpec


class _Finish(msgspec.Struct, tag=True):
    volume: int


class _Answer(msgspec.Struct):
    error: str = ""
    dtype: str = "u1"
    shape: tuple[int, ...] = (-1,)


_Request = _References | _Read | _RenewStamp | _CheckScan | _Announce | _Remake | _Write | _Finish


def is_published(volume: writing.VolumeSpec) -> bool:
    """Whether this job has given the volume its name already. It may have failed just after."""
    if writing.is_staged(volume) or not os.path.exists(volume.path):
        return False
    try:
        with writing.open_volume(volume.path) as found:
            return bool(found.parameters.get("job") == volume.parameters["job"])
    except NearhitError:
        return False


class Relay:
    """The command's side. `progress` and `report` are what the leader could not post."""

    def __init__(self, spec: JobSpec, scan: Scan, stamp: ScanStamp) -> None:
        self._spec, self._scan, self._stamp = spec, scan, stamp
        # Every thread of every node may ask at once, and each read has its own working memory.
        self._reading = threading.BoundedSemaphore(2 * machine_cores())
        self.progress: Progress | None = None
        self.report: RunReport | None = None

    def answer(self, link: Connection) -> None:
        request, _ = link.receive(_Request)
        spec, scan = self._spec, self._scan
        result = np.empty(0, np.uint8)
        try:
            match request:
                case _References():
                    result = np.frombuffer(msgspec.msgpack.encode(scan.references()), np.uint8)
                case _Read(start, stop):
                    with self._reading:
                        result = np.ascontiguousarray(scan.read_raw(start, stop))
                case _RenewStamp():
                    result = np.frombuffer(self._stamp.renew(scan).encode(), np.uint8)
                case _CheckScan(stamp):
                    self._stamp.check(stamp)
                case _Write(volume, y0, shape):
                    rows = np.frombuffer(link.receive_bytes(), np.float32).reshape(shape)
                    if not is_published(spec.volumes[volume]):
                        writing.write_rows(spec.volumes[volume], y0, rows)
                case _Remake(volume, wanted):
                    if not is_published(spec.volumes[volume]):
                        writing.remake(spec.volumes[volume], wanted)
                case _Finish(volume):
                    writing.finish(spec.volumes[volume])
                case _Announce(final=False):
                    self.progress = msgspec.json.decode(link.receive_bytes(), type=Progress)
                case _Announce(final=True):
                    self.report = msgspec.json.decode(link.receive_bytes(), type=RunReport)
        except NearhitError as error:
            link.send(_Answer(str(error)))
        else:
            link.send(_Answer("", result.dtype.str, result.shape), result.view(np.uint8))


class Files:
    """A worker's side. A request waits for the command to be run again if it has gone."""

    def __init__(self, spec: JobSpec, job_records: JobRecords, secret: bytes, mesh: Mesh) -> None:
        self._spec, self._job_records, self._secret, self._mesh = spec, job_records, secret, mesh
        self.notice = ""
        self._preparer: Preparer | None = None

    def preparer(self, last_use: bool = False) -> Preparer:
        """Collective. It is kept until its last use."""
        preparer = self._preparer or Preparer(self._spec.source, self._shared_references())
        self._preparer = None if last_use else preparer
        return preparer

    def _shared_references(self) -> References:
        """The command has measured them. On 64 nodes, reading them everywhere doubles the I/O."""
        stored = b""
        if self._mesh.rank == 0:
            if (answer := self._try(_References(), (), _PROMPT_SECONDS)) is not None:
                stored = answer.tobytes()
            else:
                with self.frames() as frames:
                    stored = msgspec.msgpack.encode(frames.references())
        return msgspec.msgpack.decode(share_long(self._mesh, stored).data, type=References)

    @contextmanager
    def frames(self) -> Iterator[FrameSource]:
        """The scan that was submitted. Leaving the block raises if it changed meanwhile."""
        with ExitStack() as stack:
            stamp = None
            with suppress(NearhitError):
                scan = stack.enter_context(open_any(self._spec.source))
                stamp = ScanStamp(scan)
            valid = self._spec.scan_stamp
            if not stamp or stamp.text != valid:
                valid = self._ask(_RenewStamp()).tobytes().decode()
            if stamp and stamp.text == valid:
                with stamp.unchanged():
                    yield scan
                return
        try:
            yield self
        except NearhitError:
            if not self.notice and not self._mesh.ended.is_set():
                self._ask(_CheckScan(valid))  # a change would explain the error
            raise
        self._ask(_CheckScan(valid))

    def announce(self, news: Progress | RunReport) -> None:
        """Post it, or tell the command itself if the registry takes no writes."""
        try:
            if isinstance(news, Progress):
                self._job_records.progress.post(news)
            else:
                self._job_records.report.post(news)
        except RegistryUnavailable:
            request = _Announce(final=isinstance(news, RunReport))
            if self._try(request, [msgspec.json.encode(news)], _ANNOUNCE_SECONDS) is None:
                raise

    def references(self) -> References:
        return msgspec.msgpack.decode(self._ask(_References()).data, type=References)

    def read_raw(self, start: int, stop: int) -> np.ndarray:
        return self._ask(_Read(start, stop))

    def remake(self, volume: int, wanted: writing.VolumeSpec) -> None:
        if writing.is_staged(self._spec.volumes[volume]):
            writing.remake(self._spec.volumes[volume], wanted)
        elif not is_published(self._spec.volumes[volume]):
            self._ask(_Remake(volume, wanted))

    def write_rows(self, volume: int, y0: int, rows: np.ndarray) -> None:
        if writing.is_staged(self._spec.volumes[volume]):
            writing.write_rows(self._spec.volumes[volume], y0, rows)
        elif not is_published(self._spec.volumes[volume]):
            self._ask(_Write(volume, y0, rows.shape), np.ascontiguousarray(rows))

    def finish(self, volume: int) -> None:
        spec = self._spec.volumes[volume]
        if writing.is_staged(spec) or is_published(spec):
            writing.finish(spec)
        else:
            self._ask(_Finish(volume))

    def _ask(self, request: _Request, *payload: Any) -> np.ndarray:
        for _ in range(int(PATIENCE / _RETRY_SECONDS)):
            if (answer := self._try(request, payload, _ANSWER_SECONDS)) is not None:
                self.notice = ""
                return answer
            self.notice = WAITING
            self._mesh.ended.wait(_RETRY_SECONDS)
            self._mesh.check()
        raise NearhitError(f"gave up {self.notice}. Run the command again to go on.")

    def _try(self, request: _Request, payload: Sequence[Any], timeout: float) -> np.ndarray | None:
        """None if no command answers."""
        with suppress(WireError, RegistryUnavailable):
            orders = self._job_records.orders.peek()
            if orders and orders.relay:
                with Connection.open(orders.relay, self._secret, timeout) as link:
                    link.send(request, *payload)
                    answer, _ = link.receive(_Answer)
                    if answer.error:
                        raise NearhitError(answer.error)
                    return np.frombuffer(link.receive_bytes(), answer.dtype).reshape(answer.shape)
        return None
