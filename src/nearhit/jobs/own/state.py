"""`nearhit.open_state`: arrays that may exceed memory, and that outlive a crash.

See docs/own-state.md, and journal/decisions/own-solver/state-for-any-solver.md.
"""

import logging
import operator
import os
import threading
from collections import deque
from collections.abc import Collection, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any, Literal, Self

import numpy as np
import xxhash
from numpy.lib.array_utils import byte_bounds
from numpy.typing import DTypeLike

from nearhit.cache.turns import doubts
from nearhit.cluster import data_folder
from nearhit.cluster.handle import Cluster, Member
from nearhit.cluster.resources import machine_identity, parse_size, size_text
from nearhit.errors import NearhitError, check_recordable
from nearhit.jobs.client import reaching, submit
from nearhit.jobs.own import declaring
from nearhit.jobs.own.kind import OwnSolver
from nearhit.jobs.own.ranks import Ranks
from nearhit.jobs.own.registering import Registration
from nearhit.jobs.worker.saving import Order, Saving
from nearhit.spans import batches
from nearhit.state.arrays import Array, Rows, Saves
from nearhit.state.errors import TransferFailed
from nearhit.state.node_arrays import NodeArrays
from nearhit.state.offload.pager import Pager
from nearhit.state.records import LEAST_COPIES, JobRecord, Manifest
from nearhit.state.saves import tiling
from nearhit.state.saves.saver import Saver
from nearhit.team.mesh import MeshBroken

log = logging.getLogger("nearhit.state")

LEAST_MEMORY = 64 << 20
_BANDS_AHEAD = 2
_BANDS_IN_MEMORY = _BANDS_AHEAD + 3
"""Those being read, the one in use, and two being written."""
_BANDS_SHARE = 0.25
_MOST_BAND_BYTES = 128 << 20
_MOST_THREADS = 4
_NEWS_SECONDS = 2.0


def open_state(
    cluster: Cluster | str | os.PathLike[str],
    communicator: Any = None,
    *,
    job: str,
    geometry: object,
    memory: int | str | None = None,
    iterations: int = 0,
    copies: int | None = None,
    scratch: str | os.PathLike[str] | None = None,
) -> "State":
    """Open a solver's state on every rank. Use it in a `with` block.

    Args:
        cluster: the folder or etcd URL of a running cluster, whose nodes hold the saves.
        communicator: an mpi4py one, or None for a single process.
        job: the name by which a relaunched program finds its save.
        geometry: plain data (numbers, text, arrays, lists, dicts) that says what is being solved.
            A save of another geometry is refused.
        memory: bytes for this rank's arrays, or a size such as "100G". The rest lies on disk.
        iterations: how many there will be, for `nearhit jobs list`.
        copies: the disks that hold each save; by default 2, or as many as before.
        scratch: the folder for what exceeds `memory`; by default that of a node on this machine.
    """
    ranks = Ranks(communicator)
    try:
        state = ranks.together(
            lambda: State(cluster, ranks, job, iterations, geometry, memory, copies, scratch)
        )
        ranks.connect(state.host, state.secret)
    except BaseException:
        ranks.close(together=False)
        raise
    return state


class State:
    """One rank's arrays. `resume`, `save`, `wait`, `finish` and the block's end are collective."""

    def __init__(
        self,
        cluster: Cluster | str | os.PathLike[str],
        ranks: Ranks,
        job: str,
        iterations: int,
        geometry: object,
        memory: int | str | None,
        copies: int | None,
        scratch: str | os.PathLike[str] | None,
    ) -> None:
        if not (isinstance(job, str) and job):
            raise NearhitError(f"job= must be a name, not {job!r}")
        check_recordable(job := str(job))
        iterations = declaring.whole_number("iterations=", iterations or 0, 0)
        if copies is not None:
            copies = declaring.whole_number("copies=", copies, LEAST_COPIES)
        memory = parse_size(memory) if isinstance(memory, str) else memory
        self._memory = None if memory is None else declaring.whole_number("memory=", memory, 0)
        if self._memory is not None and self._memory < LEAST_MEMORY:
            raise NearhitError(f"memory= must be at least {size_text(LEAST_MEMORY)}")
        self.values: dict[str, Any] = {}
        """Python's own numbers, text and lists. The first rank's are saved, and all get them."""
        self._cluster = cluster if isinstance(cluster, Cluster) else Cluster.open(cluster)
        self._ranks, self._name, self._copies = ranks, job, copies
        self._geometry = declaring.Geometry.of(geometry)
        solver = OwnSolver(job, iterations, home=str(self._cluster.folder or ""))
        self._registration = Registration(self._cluster, solver)
        if not ranks.rank:
            reaching.check_releases(self._cluster)
        self._nodes = submit.nodes_up(self._cluster)
        self.host, self.secret = reaching.facing(self._nodes), self._cluster.secret
        here = [node for node in self._nodes if _is_own_disk(node)]
        self._has_own_disk, choice = bool(here), here or self._nodes
        self._node = choice[ranks.rank % len(choice)]
        if self._memory and not (scratch or here):
            raise NearhitError(
                "memory= needs scratch=, a folder on a local disk, since no node of yours runs on "
                "this machine"
            )
        self._band_bytes = min(
            int(_BANDS_SHARE * (self._memory or 0)) // _BANDS_IN_MEMORY, _MOST_BAND_BYTES
        )
        room = self._memory and self._memory - _BANDS_IN_MEMORY * self._band_bytes
        self._exits, self._pid = ExitStack(), os.getpid()
        folder = Path(scratch or Path(self._node.data_dir, "scratch"))
        self._pager = self._exits.enter_context(Pager(folder, room, is_strict=True))
        self._arrays = NodeArrays(self._pager, ranks.size, ranks.rank)
        self._declared: list[tuple[Array, np.ndarray]] = []
        self._threads = min(len(os.sched_getaffinity(0)), _MOST_THREADS)
        self._pool = self._exits.enter_context(ThreadPoolExecutor(self._threads, "saving"))
        self._saving: Saving | None = None
        self._first = self._last = 0
        """The iterations that were loaded, and last given to `save`."""
        self._commits_before_last = 0
        self._frozen: dict[str, int] = {}
        """The checksums of the arrays that are saved once, from the first save or load on."""
        self._is_over, self._is_closed, self._notice = False, False, ""

    def array(
        self,
        name: str,
        shape: int | Sequence[int],
        dtype: DTypeLike,
        *,
        axis: int = 0,
        save: Literal["always", "once", "never"] = "always",
    ) -> np.ndarray:
        """This rank's part, zeroed, of an array whose `shape` the ranks share along an `axis`.

        Those that are asked for first get the memory. One that is saved `"once"` is read-only
        from the first save or load on.
        """
        array = declaring.declared(name, shape, dtype, axis, save, self._ranks.size)
        if any(name == each.name for each, _ in self._declared):
            raise NearhitError(f"there is already an array named {name}")
        if self._saving and array.saves is not Saves.NEVER:
            raise NearhitError(f"{name} is saved, so ask for it before resume()")
        values = self._arrays.allocate(array).view()  # the caller may give theirs another shape
        self._declared.append((array, values))
        self._pager.watch_forks(values)
        return values

    def rows(self, values: np.ndarray) -> slice:
        """Which indices of its shared axis this rank holds of an array."""
        for array, own in self._declared:
            if own is values and isinstance(array.layout, Rows):
                return self._arrays.region(array)[array.layout.axis]
        raise NearhitError("rows() takes an array as array() gave it")

    def bands(self, *arrays: np.ndarray, halo: int = 0) -> Iterator[slice]:
        """Ranges of these arrays' first axis, each in memory with `halo` more rows on either side.

        If nothing of them lies on disk, there is one band.
        """
        if len({len(each) for each in arrays}) != 1 or halo < 0:
            raise NearhitError("bands() takes arrays of one length, and no negative halo")
        count, paged = len(arrays[0]), [*filter(self._pager.is_offloaded, arrays)]
        if os.getpid() != self._pid:  # a forked child has private copies, and no pager
            yield slice(0, count)
            return
        if paged and self._is_closed:
            raise NearhitError("bands() works only inside the state's `with` block")
        rows, ahead = self._band_of(paged, halo) if paged else (count, 0)
        cuts = batches(count, rows)

        def views(rows: slice) -> list[np.ndarray]:
            return [each[max(rows.start - halo, 0) : rows.stop + halo] for each in paged]

        with _hinting_at_bands():
            yield from self._pager.stream(cuts, views, ahead, may_change=True)

    def _band_of(self, paged: list[np.ndarray], halo: int) -> tuple[int, int]:
        """A band's rows, and how many bands are read ahead.

        All that lies between a band's first and last byte comes into memory.
        """
        bounds = (byte_bounds(each[: 1 + 2 * halo]) for each in paged)
        least, step = sum(high - low for low, high in bounds), sum(abs(a.strides[0]) for a in paged)
        if least <= self._band_bytes:
            return 1 + (self._band_bytes - least) // max(step, 1), _BANDS_AHEAD
        if least > _BANDS_SHARE * (self._memory or 0):
            raise NearhitError(
                f"one row of these arrays spans {size_text(least)} with its halo, so bands() needs "
                f"memory= of {size_text(int(least / _BANDS_SHARE))}. Or pass a view with smaller "
                "rows, along the axis that comes first in memory"
            )
        return 1, 0

    def resume(self) -> int:
        """Fill the arrays and `values` from the last save, and return its iteration, or else 0."""
        if self._saving or self._is_over:
            raise NearhitError("resume() is called once, after asking for the arrays")
        described = [(tiling.described(each), each.saves.value) for each in self._saved_arrays]
        said = declaring.Geometry.of([self._name, self._geometry.digest, described]).digest
        if len(set(self._ranks.of_all(said, str))) > 1:
            raise NearhitError("the ranks differ in their job, geometry or saved arrays")
        if not any(each.saves is Saves.ALWAYS for each in self._saved_arrays):
            raise NearhitError("ask for the arrays to be saved before resume()")
        iteration = self._ranks.together(self._resume)
        threading.Thread(target=self._keep_up, name="news", daemon=True).start()
        return iteration

    def save(self, iteration: int) -> None:
        """Wait for the save before, copy the arrays, and save that copy in the background."""
        doubt = doubts.worst(self._ranks.of_all(doubts.to_save(self), doubts.Doubt | None))
        self._ranks.together(lambda: self._save(operator.index(iteration), doubt))

    def wait(self) -> int | None:
        """Wait for the running save. Returns the last iteration that two disks hold, if any."""
        return self._ranks.together(self._wait)

    def finish(self) -> None:
        """Delete the saves, once the results are safe. The next launch begins from nothing."""
        saving = self._running()
        self._ranks.together(self._verify_offloaded)  # and every rank has got so far
        self._saver.close()
        self._ranks.together(saving.wait_until_idle)
        self._is_over = True
        self._ranks.together(lambda: None if self._ranks.rank else self._registration.finish())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: type | None, *_: object) -> None:
        """The saves stay. After an exception it doesn't wait, since other ranks may be gone."""
        if os.getpid() != self._pid:  # a forked child shares the parent's connections
            return
        with self._exits:
            try:
                if not kind:
                    self._ranks.together(lambda: None if self._is_over else self._check_the_end())
            finally:
                self._is_over = self._is_closed = True
                self._ranks.close(together=not kind)

    @property
    def _saved_arrays(self) -> list[Array]:
        return [array for array, _ in self._declared if array.saves is not Saves.NEVER]

    def _running(self) -> Saving:
        if self._is_over or not self._saving:
            raise NearhitError(
                "the state must be open and unfinished, and resume() must come first"
            )
        return self._saving

    def _resume(self) -> int:
        mesh, registration = self._ranks.mesh, self._registration
        record = None if mesh.rank else registration.begin(self._values_of, self._copies)
        record = mesh.share(record, JobRecord)
        saved = sum(part.values.nbytes for part in self._arrays.saved(Saves.ALWAYS, Saves.ONCE))
        snapshot = self._pager.set_aside(self, saved)
        self._saver = Saver(
            self._cluster, registration.job, record.epoch, self._node, self._nodes, self._pager,
            snapshot, has_own_disk=self._has_own_disk,
        )  # fmt: skip
        saving = Saving(self._saver, mesh, record.saves, 0, None, self._arrays, False)
        doubts.open_state(self, None)
        self._exits.callback(doubts.close_state, self)
        if record.saved:
            self.values.update(self._values_of(manifest := saving.open(record)))
            doubts.open_state(self, declaring.doubt_of(manifest))
            self._pager.part_from_forks(values for _, values in self._declared)
            saving.load(saving.parts(Order.EVERYTHING), self._threads)
            saving.take_over(is_whole=True)
            self._freeze()
        self._saving, self._first = saving, record.saved.iteration if record.saved else 0
        if not mesh.rank and (listener := self._ranks.listener):
            registration.announce(listener.endpoint.address, self._first)
        return self._first

    def _values_of(self, manifest: Manifest) -> dict[str, Any]:
        try:
            return declaring.values_of(manifest, self._geometry, self._saved_arrays)
        except NearhitError as error:
            raise NearhitError(
                f"{error}. It stays. Give this job another name than {self._name!r}, or delete "
                f"that save with: nearhit jobs cancel {self._cluster.spec} {self._registration.job}"
            ) from None

    def _freeze(self) -> None:
        """A view that the caller took earlier stays writable, so each later save compares."""
        for array, values in self._declared:
            if array.saves is Saves.ONCE:
                values.flags.writeable, checksum = False, xxhash.xxh3_64()
                self._pager.note_frozen(values)
                for piece in self._pieces(self._arrays.values(array)):
                    checksum.update(piece.data)
                if self._frozen.setdefault(array.name, now := checksum.intdigest()) != now:
                    raise NearhitError(
                        f"{array.name} is saved once, but has changed since its first save or load"
                    )

    def _pieces(self, whole: np.ndarray) -> Iterator[np.ndarray]:
        """The bytes of an array in order, each piece verified if it comes from the disk."""
        flat = whole.ravel(order="K").view(np.uint8)
        pieces = [flat[cut] for cut in batches(flat.size, self._band_bytes or flat.size)]
        with _hinting_at_bands():
            yield from self._pager.stream(pieces, lambda piece: [piece], _BANDS_AHEAD)

    def _verify_offloaded(self, kinds: Collection[Saves] = tuple(Saves)) -> None:
        """The program may have read them outside `bands`, where nothing checks."""
        for array, values in self._declared:
            if array.saves in kinds and self._pager.is_offloaded(values):
                deque(self._pieces(values), maxlen=0)

    def _save(self, iteration: int, doubt: doubts.Doubt | None) -> None:
        saving, mesh = self._running(), self._ranks.mesh
        if iteration < (least := max(self._last + 1, self._first)):
            raise NearhitError(f"save() takes rising iterations: {least} or more, not {iteration}")
        notes = (
            b""
            if mesh.rank
            else declaring.encoded(declaring.Notes(self._geometry.digest, self.values, doubt))
        )
        self._wait()
        self._freeze()
        self._verify_offloaded([Saves.NEVER])  # the others are verified as they are copied
        order = Order.NONE if mesh.rank else saving.decide(iteration, urgent=True)
        leaders, ordered = mesh.share((iteration, int(order)), tuple[int, int])
        if leaders != iteration:
            raise NearhitError(f"the ranks differ in their iterations: {leaders} and {iteration}")
        self._last, self._commits_before_last = iteration, len(saving.confirmed)
        if ordered:
            with _hinting_at_bands():
                saving.start(iteration, Order(ordered), notes, self._pool)
        self._warn()

    def _wait(self) -> int | None:
        saving = self._running()
        saving.wait_until_idle()
        self._warn()
        saved: int | None = self._ranks.mesh.share(max(saving.confirmed, default=None), int | None)
        return saved

    def _warn(self) -> None:
        before, self._notice = self._notice, "" if self._ranks.rank else self._running().notice
        if self._notice not in ("", before):
            log.warning("job %s: %s", self._name, self._notice)

    def _check_the_end(self) -> None:
        """Raise unless the last save was committed, and all that was read from the disk sound."""
        mesh = self._ranks.mesh
        if self._last:
            with suppress(MeshBroken):  # it may have ended after that save
                self._wait()
            confirmed = self._running().confirmed
            if len(confirmed) <= self._commits_before_last and not mesh.rank:
                last = f"that of iteration {max(confirmed)}" if confirmed else "no save"
                why = mesh.ending.reason if mesh.ending else self._notice
                raise NearhitError(
                    f"iteration {self._last} was not saved, and this launch had {last}: {why}"
                )
        self._verify_offloaded()

    def _keep_up(self) -> None:
        """After each save, tell `jobs list`, and learn of nodes that have come or gone."""
        seen = self._last
        while not self._ranks.mesh.ended.wait(_NEWS_SECONDS):
            if seen != self._last and not self._is_over:
                seen = self._last
                self._saver.follow_the_nodes()
                if not self._ranks.rank:
                    self._registration.post(seen)


@contextmanager
def _hinting_at_bands() -> Iterator[None]:
    try:
        yield
    except TransferFailed as error:
        raise TransferFailed(f"{error}. Or was it changed outside a bands() that had it?") from None


def _is_own_disk(node: Member) -> bool:
    """Whether this process may write packs into that node's folder, and its agent read them."""
    folder = Path(node.data_dir)
    is_here = node.host == machine_identity() and data_folder.holds_disk(folder, node.disk)
    return is_here and folder.stat().st_uid == os.geteuid()
