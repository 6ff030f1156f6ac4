"""The exchange over sockets. Planes are dealt out interleaved, and each keeps its owner.

An owner takes its planes in groups: it asks every node for its pieces of a group, works on the
group and sends the pieces back. A few groups are under way at a time, so transfers overlap work, a
node holds only a few whole planes, and nothing is sent that the receiver has no room for. One
message carries all of a node's pieces of a group, since a message costs as much as 100 KB.
Where memory is spare, the first groups are sent unasked, so a node that is ready doesn't wait.
"""

import math
from collections.abc import Callable, Sequence
from concurrent.futures import Executor, ThreadPoolExecutor

import numpy as np
from numpy.typing import DTypeLike

from nearhit.lamino.scratch import release, scratch
from nearhit.parallel import parallel_map
from nearhit.recon.comm.exchange import Allocate, Spread, Work, owned, owned_table
from nearhit.recon.comm.mesh import Mesh, Tag
from nearhit.recon.partition import batches, length
from nearhit.state.offload.pager import in_memory

_LANES = 4  # groups under way at a time, if they are small or memory is spare; otherwise half
_GROUP_BYTES = 24 << 20
_MESSAGE_BYTES = 128 << 10
_MOST_LENT = 512 << 20


def group_size(plane_bytes: int, threads: int, nodes: int) -> int:
    """The most planes in a group: as few as give each thread one and make a message worthwhile."""
    wanted = min(_MESSAGE_BYTES * nodes, _GROUP_BYTES)
    return max(wanted // plane_bytes // threads, 1) * threads


class SocketExchange:
    """The `Exchange` for workers that share no memory."""

    def __init__(
        self, mesh: Mesh, pool: Executor, threads: int, allocate: Allocate, spare: int = 0
    ) -> None:
        """`threads`, and the `spare` bytes for unasked pieces, must be the same on every node."""
        self._spare, self._lent = min(spare, 2 * _GROUP_BYTES), 0
        self._mesh, self._pool, self._threads, self._allocate = mesh, pool, threads, allocate
        self._owners = {n: ThreadPoolExecutor(n, "owner") for n in (_LANES // 2, _LANES)}
        self._offered: dict[tuple[int, int], list[np.ndarray]] = {}
        # Each node starts with its own neighbour, so that they don't all ask one node first.
        self._order = sorted(mesh.peers, key=lambda peer: (peer - mesh.rank) % mesh.size)
        mesh.on("want", self._answer)

    def lend(self, memory: int) -> None:
        """Bytes that nothing else will need, alike on every node, for more groups at a time."""
        self._lent = min(memory, _MOST_LENT)

    def spread(
        self, planes: int, spans: Sequence[slice], tail: tuple[int, ...], dtype: DTypeLike
    ) -> Spread:
        shape = (planes, length(spans[self._mesh.rank]), *tail)
        return Spread(in_memory(shape, dtype), spans)

    def table(
        self,
        name: str,
        planes: int,
        shape: tuple[int, ...],
        fill: Callable[[int, np.ndarray], None],
    ) -> dict[int, np.ndarray]:
        return owned_table(self._mesh, self._pool, self._allocate, name, planes, shape, fill)

    def run(self, planes: Sequence[int], source: Spread, work: Work, target: Spread) -> None:
        mesh = self._mesh
        call = mesh.next_call()
        each = max(_plane_bytes(source), _plane_bytes(target))
        most = group_size(each, self._threads, mesh.size)
        # A lane holds a group's sources and targets, and early pieces wait beside them.
        roomy = 3 * _LANES * most * each <= self._lent
        lanes = _LANES if roomy or most * each <= _GROUP_BYTES // 2 else _LANES // 2
        groups = [self._groups(planes, rank, most) for rank in range(mesh.size)]
        awaited = [(peer, n, group) for peer in self._order for n, group in enumerate(groups[peer])]
        for peer, number, group in awaited:
            self._offered[peer, number] = [source.local[plane] for plane in group]
            mesh.expect(peer, ("result", call, number), [target.local[plane] for plane in group])
        # An owner asks for a later group only once it has every node's pieces of an earlier one.
        unasked = lanes if roomy or lanes * most * each <= self._spare else 0
        if not unasked:
            mesh.barrier()
        for peer, number, _ in sorted(awaited, key=lambda each: each[1]):
            if number < unasked:
                self._answer(peer, ("want", call, number))

        def process(number: int) -> None:
            group = groups[mesh.rank][number]
            sources = _buffer(source, len(group), "source")
            targets = sources if target is source else _buffer(target, len(group), "target")
            self._pull(("piece", call, number), group, source, sources, number >= unasked)
            parallel_map(
                lambda i: work(group[i], sources[i], targets[i]), range(len(group)), self._pool
            )
            self._push(("result", call, number), group, target, targets)
            if not roomy:
                release("target")

        parallel_map(process, range(len(groups[mesh.rank])), self._owners[lanes])
        for peer, number, _ in awaited:
            mesh.receive(peer, ("result", call, number))

    def close(self) -> None:
        for owners in self._owners.values():
            owners.shutdown(cancel_futures=True)

    def _groups(self, planes: Sequence[int], rank: int, most: int) -> list[list[int]]:
        theirs = owned(planes, rank, self._mesh.size)
        return [theirs[batch] for batch in batches(len(theirs), most)]

    def _pull(
        self, tag: Tag, group: list[int], source: Spread, wholes: np.ndarray, ask: bool
    ) -> None:
        mesh = self._mesh
        for peer in self._order:
            mesh.expect(peer, tag, list(wholes[:, source.spans[peer]]))
            if ask:
                mesh.post(peer, ("want", *tag[1:]))
        for plane, whole in zip(group, wholes, strict=True):
            whole[source.spans[mesh.rank]] = source.local[plane]
        for peer in self._order:
            if len(early := mesh.receive(peer, tag)):
                pieces = wholes[:, source.spans[peer]]
                pieces[...] = early.view(pieces.dtype).reshape(pieces.shape)

    def _push(self, tag: Tag, group: list[int], target: Spread, wholes: np.ndarray) -> None:
        mesh = self._mesh
        sends = [mesh.post(peer, tag, *wholes[:, target.spans[peer]]) for peer in self._order]
        for plane, whole in zip(group, wholes, strict=True):
            target.local[plane] = whole[target.spans[mesh.rank]]
        for send in sends:
            send.result()

    def _answer(self, peer: int, tag: Tag) -> None:
        self._mesh.post(peer, ("piece", *tag[1:]), *self._offered.pop((peer, tag[2])))


def _plane_bytes(spread: Spread) -> int:
    return int(spread.spans[-1].stop * math.prod(spread.local.shape[2:]) * spread.local.itemsize)


def _buffer(spread: Spread, planes: int, role: str) -> np.ndarray:
    shape = (planes, spread.spans[-1].stop, *spread.local.shape[2:])
    return scratch(role, shape, spread.local.dtype)
