"""Three slices of a running job: asked for, answered and collected through the registry."""

import math
import time
from typing import NamedTuple

import msgspec
import numpy as np

from nearhit.clock import awake
from nearhit.cluster.handle import Cluster
from nearhit.cluster.registry.base import Registry
from nearhit.errors import NearhitError
from nearhit.jobs.records import JobRecords, PostedValue
from nearhit.state.ledger import list_jobs

PATIENCE = 60.0
_SILENCE = 10.0
_LOOK = 0.1


Wanted = tuple[int | None, int | None, int | None]
"""The z, y and x that the slices are to pass through. None is the middle."""


class Request(msgspec.Struct, frozen=True):
    """The nodes answer only the latest."""

    number: int
    wanted: Wanted


class Piece(msgspec.Struct, frozen=True):
    """One node's rows of the slices, as float32. All but every `step`th y and x are left out."""

    request: Request
    through: tuple[int, int, int]
    epoch: int
    nodes: int
    iteration: int
    shape: tuple[int, int]
    """The whole volume's thickness and width."""
    step: int
    across_z: bytes
    across_y: bytes
    """Empty on all nodes but one."""
    across_x: bytes
    moves: int = 0
    """How often rows had moved between the nodes in that epoch."""


class Preview(NamedTuple):
    """The slices `[y, x]`, `[z, x]` and `[z, y]`, of a volume of this thickness and width."""

    iteration: int
    shape: tuple[int, int]
    through: tuple[int, int, int]
    slices: list[np.ndarray]


class PreviewRecords:
    """The latest request, and each rank's answer."""

    def __init__(self, registry: Registry, job: str) -> None:
        self._registry, self._job = registry, job
        self.request = PostedValue(registry, f"previews/{job}/wanted", Request)

    def ask(self, wanted: Wanted) -> Request:
        last = self.request.peek()
        self.request.post(request := Request(last.number + 1 if last else 1, wanted))
        return request

    def piece(self, rank: int) -> PostedValue[Piece]:
        return PostedValue(self._registry, f"previews/{self._job}/{rank}", Piece)


def fetch_preview(cluster: Cluster, job: str, wanted: Wanted = (None, None, None)) -> Preview:
    records, progress = PreviewRecords(cluster.registry, job), JobRecords(cluster.registry, job)
    _check_running(cluster, job)
    request = records.ask(wanted)
    began = heard = awake()
    last = progress.progress.peek()
    while not (pieces := _answers(records, request)) or pieces[0].request.wanted != wanted:
        if pieces:  # another command has had its turn
            request = records.ask(wanted)
        time.sleep(_LOOK)
        _check_running(cluster, job)
        if (latest := progress.progress.peek()) != last:
            last, heard = latest, awake()
        if awake() - heard > _SILENCE:
            raise NearhitError(
                f"no node is working on job {job}: it is queued, or was interrupted. "
                "Run its `recon` command again to resume it"
            )
        if awake() - began > PATIENCE:
            raise NearhitError(
                f"job {job} has shown no volume in {PATIENCE:.0f} s: it is "
                f"{last.state if last else 'starting'}. Ask again once it is solving"
            )
    depth, size = pieces[0].shape
    for name, at, count in zip("zyx", wanted, (depth, size, size), strict=True):
        if at is not None and not 0 <= at < count:
            raise NearhitError(f"--{name} must be from 0 to {count - 1} in this job, not {at}")
    width = math.ceil(pieces[0].shape[1] / pieces[0].step)
    across_z, across_y, across_x = (
        np.frombuffer(b"".join(getattr(piece, name) for piece in pieces), np.float32)
        for name in ("across_z", "across_y", "across_x")
    )
    slices = [across_z.reshape(-1, width), across_y.reshape(-1, width)]
    slices.append(across_x.reshape(width, -1).T)
    return Preview(
        min(piece.iteration for piece in pieces), pieces[0].shape, pieces[0].through, slices
    )


def _check_running(cluster: Cluster, job: str) -> None:
    if not (record := list_jobs(cluster.registry).get(job)):
        raise NearhitError(f"{cluster.spec} has no job {job}; `nearhit jobs list` shows its jobs")
    if record.status != "running":
        raise NearhitError(f"job {job} is {record.status}, and only a running job has a preview")


def _answers(records: PreviewRecords, request: Request) -> list[Piece]:
    """One team's pieces for this request or a later one, or none while any is missing."""
    pieces: list[Piece] = []
    while not pieces or len(pieces) < pieces[0].nodes:
        piece = records.piece(len(pieces)).peek()
        if not piece or piece.request.number < request.number:
            return []
        pieces.append(piece)
    kinds = {(each.request, each.epoch, each.moves, each.shape) for each in pieces}
    return pieces if len(kinds) == 1 else []
