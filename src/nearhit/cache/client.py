"""`nearhit.connect`: one job's client of the cache."""

import logging
import math
import os
import threading
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from typing import Any, Self, cast, overload

import numpy as np
from msgspec.structs import astuple

from nearhit.cache.context import UNCHARGED, Context, Group
from nearhit.cache.keys.geometry import identity_of, seed_of
from nearhit.cache.keys.key import FOLDS, Sketch
from nearhit.cache.linear.calls import Calls
from nearhit.cache.linear.operator import Linear
from nearhit.cache.mpi import MpiGroup, is_communicator
from nearhit.cache.operator import Operator
from nearhit.cache.operator_entries import OperatorEntries
from nearhit.cache.policy.counts import Counts
from nearhit.cache.policy.declaration import DETAIL, Declaration, declare, positive_number
from nearhit.cache.split.function import SplitFunction
from nearhit.cache.split.group import OneNode, gathered, strictest
from nearhit.cache.split.operator import SplitOperator
from nearhit.cache.store import EntryStore
from nearhit.cache.turns import doubts
from nearhit.cache.turns.lives import Lives
from nearhit.cache.uncached import NO_ROOM, UncachedOperator
from nearhit.cache.untraced import untraced
from nearhit.cluster.handle import Cluster
from nearhit.cluster.resources import parse_size
from nearhit.errors import NearhitError

log = logging.getLogger("nearhit.cache")

_SPREAD = "the number of input values that each value of the unknown is spread over"
_OPERATOR = 20 << 10  # bytes that one takes, without its locations


def connect(
    cluster: Cluster | str | os.PathLike[str] | None,
    *,
    job: str,
    geometry: object,
    tolerance: float,
    node: str | None = None,
    memory: int | str | None = None,
    iterations: int | range | None = None,
    cost_rule: bool = True,
) -> "Cache":
    """Open the cache for one job.

    Args:
        cluster: a cluster's folder, an etcd URL, or None for this process alone.
        job, geometry: results are shared only between clients that give equal ones. The geometry
            is plain data (numbers, text, arrays, lists, dicts): all that the operators depend on.
        tolerance: a stored result is used only if `‖x − stored‖ ≤ tolerance × scale`.
        node: the node that holds this client's results; by default one on this machine.
        memory: bytes of results that this client may hold, or a size such as "16G".
        iterations: how many the solver will run, or their range if it resumes. A "plain-fista"
            needs this for near hits, and a "fixed-step" solver gets more with it.
        cost_rule: False never steps aside for what calls cost, so that hits don't depend on a
            clock. It is for comparing a small case with its exact solve.
    """
    if not isinstance(job, str) or not job:
        raise NearhitError(f"job must be a name, not {job!r}")
    if not 0 <= tolerance < math.inf:
        raise NearhitError(f"tolerance must be finite and not negative, not {tolerance}")
    if isinstance(iterations, int | np.integer):
        iterations = range(iterations)
    if iterations is not None and not isinstance(iterations, range):
        raise NearhitError(f"iterations must be a whole number or a range, not {iterations!r}")
    if isinstance(memory, str):
        memory = parse_size(memory)
    identity = identity_of(job, geometry, FOLDS)
    seed = seed_of(job, geometry, FOLDS)
    if isinstance(cluster, str | os.PathLike):
        cluster = Cluster.open(os.fspath(cluster))
    return Cache(
        Context(
            store=EntryStore(cluster, job, node, None if memory is None else int(memory)),
            identity=identity,
            tolerance=float(tolerance),
            sketch=Sketch(seed),
            gauge=Sketch(seed, 1),
            iterations=iterations,
            cost_rule=cost_rule,
        )
    )


class Cache:
    """One job's client of the cache. Made by `connect`; threads may share one."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._operators: dict[str, Operator | Linear | SplitOperator | SplitFunction] = {}
        self._thread = threading.local()  # with the `marks` that each has made
        self._was_full = False
        self._groups: list[MpiGroup] = []
        self._lives: list[Lives] = []
        self._lock = threading.Lock()

    @untraced
    def operator(
        self,
        name: str,
        linear: bool = False,
        per_location: bool = True,
        solver: str | None = None,
        channels: object = None,
        *,
        detail: float | None = None,
    ) -> Operator:
        """The operator of this name. One name stands for one function, on every node.

        With `per_location=False` the operator is the same everywhere, so a result from one location
        may serve another. Only identical inputs hit, unless `solver` is one of these:

        - "fixed-step": ISTA, SIRT, primal-dual, or ADMM with a fixed number of inner steps. There
          is no momentum, and no branch that depends on a result. The operator must be `linear`.
        - "plain-fista": this is the `linear` normal operator in FISTA with a fixed step and number
          of iterations and no restarts.
        - "unchecked": the tolerance is the only gate, and keeping a solve on course is up to you.

        The first two also need `detail`: the faintest contrast that matters, in the units of the
        input's values. It bounds the errors of hits. "plain-fista" needs `connect`'s `iterations`
        too. Without them, only identical inputs hit. `channels` has no effect.
        """
        declared = declare(name, linear, per_location, solver, detail, self._context.iterations)
        with self._lock:
            if (operator := self._operators.get(name)) is None:
                if not self._has_room():
                    return UncachedOperator(self._context, declared)
                operator = self._operators[name] = Operator(self._context, declared)
                if len(self._operators) > UNCHARGED:
                    self._context.store.charge(_OPERATOR)
                self._catch_up(operator)
        if not isinstance(operator, Operator) or operator.declared != declared:
            raise NearhitError(f"the operator {name!r} has already been declared differently")
        return operator

    @untraced
    def linear(
        self,
        function: Callable[..., Any],
        *,
        step: float,
        momentum: bool,
        detail: float,
        spread: int | None = None,
        name: str | None = None,
    ) -> Linear:
        """The linear `function(chunk, location)`, with results that serve up to four calls.

        It is the normal operator of a solver that makes one call at each location in each step,
        and whose course never branches on a result. It may be given an input that lies a little
        ahead of the caller's.

        Args:
            step: the factor by which the solver multiplies results; the largest, if it varies.
            momentum: whether the solver has any, as FISTA does. It then needs `iterations`.
            detail: the faintest contrast that matters, in the units of the input's values.
            spread: over how many input values a transform has spread each value of the unknown.
                1 if the chunks are pieces of it. By default, the number of locations.
            name: the same for this function on every client. By default it follows from the
                function's own name and the order of declaration.
        """
        if not callable(function):
            raise NearhitError(f"linear needs a function, not {function!r}")
        lives = _lives(self._context, step, momentum, detail, spread)
        with self._lock:
            own_name = getattr(function, "__name__", type(function).__name__)
            linears = sum(isinstance(each, Linear) for each in self._operators.values())
            name = f"{own_name} {linears}" if name is None else name
            if name in self._operators:
                raise NearhitError(f"the operator {name!r} has already been declared")
            calls = Calls(OperatorEntries(self._context, Declaration(name)), lives)
            operator = self._operators[name] = Linear(name, function, calls)
            self._join_solve(operator, lives)
        return operator

    @overload
    def split_operator(
        self, name: str, group: Any, *, locations: int, **options: Any
    ) -> SplitOperator: ...

    @overload
    def split_operator(
        self, name: str, group: Any, *, locations: None = None, **options: Any
    ) -> SplitFunction: ...

    @untraced
    def split_operator(
        self, name: str, group: Any, *, locations: int | None = None, **options: Any
    ) -> SplitOperator | SplitFunction:
        """A linear operator whose inputs are split by rows over a `group`. Collective.

        The group is an mpi4py communicator, a `Group`, or None for this process alone. Without
        `locations`, call the result's `wrap`. With them, you move the data: see `SplitOperator`.

        Options:
            step, momentum, detail, spread: as for `linear`, without `locations`. The least of the
                nodes' details counts.
            solver: in place of `step`, as for `operator`.
            blend: whether a `solver` keeps four results of each location, which it needs for
                near hits. By default only a "plain-fista" does.
            rows, shape: with `locations`, the range of rows that this node holds of each input,
                which is a float32 array of `shape`.
            streams: with `locations`, how many solves run in lockstep through the operator.
        """
        if name in self._operators:
            raise NearhitError(f"the operator {name!r} has already been declared")
        options.pop("channels", None)
        context = self._context
        make: Callable[..., Any]
        lives = None
        if "step" in options or "momentum" in options:
            if locations is not None:
                raise NearhitError("step= needs a split operator's `wrap`: leave out `locations`")
            make = partial(_planned_split, context, name, lives := _lives(context, **options))
        else:
            solver, detail = options.pop("solver", None), options.pop("detail", None)
            declared = declare(name, True, True, solver, detail, context.iterations)
            make = partial(SplitOperator, context, declared, **options)
        if is_communicator(group):
            self._groups.append(group := MpiGroup(group))
        group = OneNode() if group is None else group
        make = cast(Callable[..., Any], partial(make, group))
        operator = SplitFunction(name, group, make, lives) if locations is None else make(locations)
        with self._lock:
            self._operators[name] = operator
            if lives:
                self._join_solve(operator, lives)
            else:
                self._catch_up(operator)
        return operator

    def _has_room(self) -> bool:
        """For one more operator. Hold the lock."""
        if len(self._operators) < UNCHARGED or self._context.store.room_for_records >= _OPERATOR:
            return True
        if not self._was_full:
            self._was_full = True
            log.warning("further operators bypass the cache, since %s", NO_ROOM)
        return False

    def _catch_up(self, operator: Operator | Linear | SplitOperator | SplitFunction) -> None:
        """Tell a new operator of the iterations that have already ended. Hold the lock."""
        for _ in range(self._context.store.iteration):
            operator.next_iteration()

    def _join_solve(self, operator: Linear | SplitOperator | SplitFunction, lives: Lives) -> None:
        """Tell a new operator with lives how far this thread's solve has come, if that is known."""
        self._lives.append(lives)
        doubts.watch(lives)
        length = len(self._context.iterations or ())
        for _ in range(vars(self._thread).get("marks", 0) % length if length else 0):
            operator.next_iteration()

    @untraced
    def next_iteration(self) -> None:
        """Say that the solver has finished an iteration.

        A thread that uses some `linear` or split operators ends only theirs.
        """
        self._thread.marks = vars(self._thread).get("marks", 0) + 1
        with self._lock:
            every = list(self._operators.values())
            driven = [each for each in every if isinstance(each, Linear | SplitFunction)]
            others = {each for each in driven if not each.is_this_threads()}
            for operator in every:
                if operator not in others or len(others) == len(driven):
                    operator.next_iteration()
            self._context.store.next_iteration()

    @untraced
    def flush(self, timeout: float = 2.0) -> bool:
        """Wait until other nodes can see what was put. False if they can't by then."""
        return self._context.store.flush(timeout)

    @untraced
    def stats(self) -> dict[str, Any]:
        """Totals of this client's calls, and each operator's own figures under `operators`."""
        each = {name: operator.stats() for name, operator in list(self._operators.items())}
        totals = {field: sum(one[field] for one in each.values()) for field in Counts().as_dict()}
        totals["late"] += self._context.store.late
        return totals | {"operators": each, "store": self._context.store.stats()}

    @untraced
    def close(self) -> None:
        """Raises, once closed, if reused results may have sent the solve off course."""
        self._close_store()
        while self._groups:
            self._groups.pop().close()
        with ExitStack() as stack:  # all are finished, so that closing again raises nothing
            for operator in reversed(list(self._operators.values())):
                stack.callback(operator.finish)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: object, *error: object) -> None:
        if kind is None:
            self.close()
        else:  # that error is why the solver stopped
            while self._lives:
                doubts.abandon(self._lives.pop())
            self._close_store()

    def _close_store(self) -> None:
        with ExitStack() as stack:
            stack.callback(self._context.store.close)
            for operator in list(self._operators.values()):
                if isinstance(operator, Linear):
                    operator.leave_cluster()


def _lives(
    context: Context,
    step: object = None,
    momentum: object = None,
    detail: object = None,
    spread: object = None,
    **others: object,
) -> Lives:
    """Check what the user has said of a solver's step."""
    if others:
        raise NearhitError(f"step= does not go with {', '.join(f'{each}=' for each in others)}")
    if not isinstance(momentum, bool | np.bool_):
        raise NearhitError(f"momentum must be True or False, not {momentum!r}")
    return Lives(
        positive_number(step, "step", "the factor by which the solver multiplies results"),
        bool(momentum),
        positive_number(detail, "detail", DETAIL),
        context.tolerance,
        None if spread is None else max(positive_number(spread, "spread", _SPREAD), 1.0),
        context.iterations,
    )


def _planned_split(
    context: Context, name: str, lives: Lives, group: Group, *layout: object, **more: object
) -> Calls:
    """Collective. The nodes must decide alike, so the strictest declaration counts."""
    context = strictest(group, context, name)
    own = lives.step, lives.momentum, lives.spread, not lives.is_spread_told, -lives.detail
    lives.step, momentum, lives.spread, is_untold, detail = gathered(group, own).max(0).tolist()
    lives.momentum, lives.detail, lives.tolerance = bool(momentum), -detail, context.tolerance
    lives.is_spread_told = not is_untold
    doubt = lives.settling.inherited  # not every node need have opened the state
    table = gathered(group, [bool(doubt), *astuple(doubt or doubts.Doubt())]).tolist()
    lives.inherit(doubts.worst(doubts.Doubt(a, b, c, bool(d)) for has, a, b, c, d in table if has))
    return Calls(OperatorEntries(context, Declaration(name)), lives, group)
