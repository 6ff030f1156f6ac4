"""A linear operator whose inputs and results are split by rows over the nodes of a group.

Keys are linear, so each node can work out the keys of its own rows of every input before any input
has been made, and inner products of keys add up over nodes. One small sum therefore decides every
location. Each node keeps its own rows of every result, so a hit moves no data between nodes.
A location hits only if all nodes have verified their rows in time.
"""

import logging
import math
import time
from collections.abc import Callable
from concurrent.futures import Executor
from typing import Any

import numpy as np
import xxhash

from nearhit.cache.context import Context, Group
from nearhit.cache.keys.key import RESOLUTION, accepted_distance, fingerprint, is_in_range
from nearhit.cache.keys.scope import digest
from nearhit.cache.policy import energy
from nearhit.cache.policy.counts import Counts
from nearhit.cache.policy.declaration import FIXED_STEP, PASSED_UP, PLAIN_FISTA, Declaration, Ending
from nearhit.cache.policy.gates import DEPTH, Fit, Gate
from nearhit.cache.split.group import least_of_all, strictest, sums
from nearhit.cache.split.payoff import Payoff
from nearhit.cache.split.stream import Place, Stream
from nearhit.cache.untraced import untraced
from nearhit.cache.values import torch_modes

log = logging.getLogger("nearhit.cache")

_DIGEST = 16  # bytes


class SplitOperator:
    """A linear operator split by rows over a group of nodes, which all make the same calls.

    Made by `Cache.split_operator`, for one thread.
    """

    def __init__(
        self,
        context: Context,
        declared: Declaration,
        group: Group,
        locations: int,
        *,
        rows: tuple[int, int],
        shape: tuple[int, ...],
        streams: int = 1,
        blend: bool | None = None,
        norm: object = None,
        watch: object = None,
    ) -> None:
        self.counts = Counts()
        self._locations, self._first_row, self._shape = locations, rows[0], shape
        self._detail = least_of_all(group, declared.detail, declared.name)
        blend = declared.solver == PLAIN_FISTA if blend is None else blend
        depth = DEPTH if declared.gated and blend else 1
        kind = [declared.solver == each for each in (None, PLAIN_FISTA, FIXED_STEP)]
        context = strictest(group, context, declared.name, depth, *kind)
        self._context, self._group, self._declared = context, group, declared
        self._gate = Gate(declared.solver == PLAIN_FISTA, context.iterations)
        self._payoff = Payoff(context)
        self._payoff.schedule.resume = self._gate.opens - DEPTH
        self._warnings: set[str] = set()
        self._ending = Ending(declared, context.iterations, self._warn)
        if declared.why_exact != PASSED_UP:
            self._warn(declared.why_exact)
        store = context.store
        scopes = [digest(context.identity, declared.name, rows, p) for p in range(locations)]
        self._streams = [
            Stream(store, [Place(store, digest(scope, stream), depth) for scope in scopes])
            for stream in range(streams)
        ]
        self._iteration = self._called_in = 0
        self._key_seconds = 0.0

    @untraced
    def keys(
        self,
        rows: np.ndarray,
        matrix: np.ndarray | Callable[[np.ndarray], np.ndarray],
        pool: Executor | None = None,
    ) -> np.ndarray | None:
        """This node's keys of the inputs that `matrix[locations, c, m]` makes from `rows[r, m, n]`.

        A fast function from `[m, n]` to `[locations, c, n]` can stand for the matrix. None, on
        every node alike, while the cache has stepped aside.
        """
        if not self._asks_for_keys():
            return None
        started = time.perf_counter()
        with np.errstate(all="ignore"):
            keys = self._context.sketch.of_rows(rows, self._first_row, pool)
            keys = matrix(keys) if callable(matrix) else matrix.reshape(-1, len(keys)) @ keys
        keys = keys.reshape(self._locations, -1)
        if self._declared.solver is None:  # each input is made of all the rows
            common = fingerprint(rows, keys if callable(matrix) else matrix)
            keys = _with_digests(keys, [common] * len(keys))
        self._key_seconds = time.perf_counter() - started
        return np.ascontiguousarray(keys, np.float32)

    @untraced
    def keys_of(self, inputs: np.ndarray) -> np.ndarray | None:
        """`keys` for inputs that exist: float32 or complex64 `inputs[locations, r, ...]`."""
        if not self._asks_for_keys():
            return None
        started, width = time.perf_counter(), math.prod(self._shape[1:])
        lines = inputs.reshape(-1).view(np.float32).reshape(*inputs.shape[:2], width)
        keys = self._context.sketch.of_rows(lines.swapaxes(0, 1), self._first_row)
        keys = np.pad(keys, ((0, 0), (0, (math.prod(self._shape[1:-1]) - 1) * keys.shape[1])))
        if self._declared.solver is None:
            keys = _with_digests(keys, list(map(fingerprint, inputs)))
        self._key_seconds = time.perf_counter() - started
        return keys

    @untraced
    def apply(
        self,
        keys: np.ndarray | None,
        out: np.ndarray,
        compute: Callable[[np.ndarray], None],
        pool: object = None,
        stream: int = 0,
        stages: object = None,
        inputs: np.ndarray | None = None,
    ) -> None:
        """Fill `out[locations, r, ...]` with this node's rows of every result. Collective.

        `compute(missed)` must fill `out[missed]` exactly; it is not called if everything hits.
        The `inputs`, shaped like `out`, make the blends of a symmetric operator more exact, if
        `compute` leaves them alone. `pool` and `stages` have no effect.
        """
        started, solve, count = time.perf_counter(), self._streams[stream], len(out)
        self._called_in = max(self._iteration + 1, solve.calls + 1 if not self._iteration else 0)
        if keys is None:
            solve.calls += 1
            solve.interrupt()
            self._payoff.bypass()
            self.counts.bypassed += count
            return compute(np.arange(count))
        name, has_room = self._agree_on(solve, keys, out)
        if name in solve.answers:
            self.counts.bypassed += count
            if (answer := solve.answers[name]) is None:
                return compute(np.arange(count))
            return np.copyto(out, answer)
        digests = [b""] * count
        if self._declared.solver is None:
            keys, digests = keys[:, :-_DIGEST], [each.tobytes() for each in keys[:, -_DIGEST:]]
        xs = list(inputs) if inputs is not None and self._declared.gated else [None] * count
        across = np.array([place.across(x) for place, x in zip(solve.places, xs, strict=True)])
        with np.errstate(all="ignore"):
            fits, is_promising = self._decide(solve, keys, digests, across)
        pairs = list(zip(solve.places, fits, out, strict=True))
        read = [has_room and fit is not None and place.read(fit, y) for place, fit, y in pairs]
        hit = self._group.allreduce(np.array(read, np.float32)) == self._group.size
        missed, began = np.flatnonzero(~hit), time.perf_counter()
        if len(missed):
            compute(missed)
        computing = time.perf_counter() - began
        for p, place in enumerate(solve.places):
            if not hit[p]:
                place.keep(keys[p], xs[p], out[p], across[p])
                place.digest = digests[p]
            elif self._declared.gated:
                place.track.count_hit()
            self._ending.follow(place.track, self._called_in - 1)
        if self._iteration and self._declared.solver:  # or nothing says where an iteration ends
            solve.remember(name, out if hit.any() else None)
        solve.calls += 1
        self.counts.lookups += count
        self.counts.hits_local += int(hit.sum())
        spent = self._key_seconds + time.perf_counter() - started - computing
        seconds = self._group.allreduce(np.array([computing, spent])) / self._group.size
        self._payoff.record(seconds[0], seconds[1], float(hit.mean()), not is_promising)

    def next_iteration(self) -> None:
        self._iteration += 1
        self._payoff.next_round()
        for solve in self._streams:
            solve.next_iteration()

    def finish(self) -> None:
        """Raise, once, if a false declaration may have sent the solve off course."""
        self._ending.check(self._called_in)

    def stats(self) -> dict[str, Any]:
        return self.counts.as_dict() | self._payoff.report(self.counts)

    def _asks_for_keys(self) -> bool:
        """Also where a call may repeat an approximate answer."""
        may_repeat = any(solve.has_approximated for solve in self._streams)
        is_wanted = may_repeat or self._payoff.uses_cache
        return is_wanted and self._context.tolerance >= RESOLUTION

    def _agree_on(self, solve: Stream, keys: np.ndarray, out: np.ndarray) -> tuple[bytes, bool]:
        """Collective. A name for the whole call, and whether all could keep an inexact answer."""
        last, solve.modes = solve.modes, torch_modes()
        own = xxhash.xxh3_128_digest(keys.tobytes() + repr(solve.modes).encode(), self._group.rank)
        votes = [last not in (None, solve.modes), not solve.has_room_for(out)]
        total = self._group.allreduce(np.array([*votes, *np.frombuffer(own, np.uint32)], float))
        if total[0]:
            solve.interrupt()
        return total[2:].tobytes(), not total[1]

    def _decide(
        self, solve: Stream, keys: np.ndarray, digests: list[bytes], across: np.ndarray
    ) -> tuple[list[Fit | None], bool]:
        """Collective. The blends that may be reused, and whether any soon may."""
        places, declared = solve.places, self._declared
        across, among, products, squares, changed = sums(
            self._group,
            across,
            np.array([place.among for place in places]),
            np.array([place.products(key) for place, key in zip(places, keys, strict=True)]),
            np.array([place.track.measure(key) for place, key in zip(places, keys, strict=True)]),
            np.array([p.digest != each for p, each in zip(places, digests, strict=True)], float),
        )
        scale, done = math.sqrt(products[:, 0, 0].mean()), max(solve.calls, self._iteration)
        radius = accepted_distance(self._context.tolerance * scale, scale)
        fits, is_promising = list[Fit | None](), False
        for p, place in enumerate(places):
            place.track.follow(squares[p].tolist())
            fit = place.fit(products[p], radius) if is_in_range(scale) else None
            self.counts.near += fit is not None
            if fit and declared.gated:
                is_promising |= self._gate.is_promising(place.track, self._detail, done)
                used = slice(len(fit.weights))
                fit = energy.corrected(fit, place.track.norm, across[p, used], among[p, used, used])
                fit = fit if self._gate.admits(place.track, fit, self._detail, done) else None
            elif fit and changed[p]:
                self._warn(declared.why_exact)
                fit = None
            fits.append(fit)
        return fits, is_promising or any(fits)

    def _warn(self, message: str) -> None:
        """Once for each message, and on one node."""
        if message not in self._warnings and self._group.rank == 0:
            log.warning("the operator %s: %s", self._declared.name, message)
        self._warnings.add(message)


def _with_digests(keys: np.ndarray, digests: list[bytes]) -> np.ndarray:
    """Equal keys don't prove equal inputs, so each is followed by the bytes of a digest."""
    numbers = np.frombuffer(b"".join(digests), np.uint8).reshape(-1, _DIGEST)
    return np.concatenate([keys, numbers], axis=1)
