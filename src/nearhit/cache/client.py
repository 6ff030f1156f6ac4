"""`nearhit.connect`: one job's client of the cache."""

import math
import os
import threading
from typing import Any, Self

import numpy as np

from nearhit.cache.context import Context
from nearhit.cache.operator import Operator
from nearhit.cache.operator_entries import Declaration
from nearhit.cache.policy.counts import Counts
from nearhit.cache.policy.gates import Gates
from nearhit.cache.policy.key import FOLDS, Sketch
from nearhit.cache.policy.reuse import gates_for
from nearhit.cache.policy.scope import digest
from nearhit.cache.split import Group, SplitOperator
from nearhit.cache.split_results import SplitLayout
from nearhit.cache.store import EntryStore
from nearhit.cluster.handle import Cluster
from nearhit.errors import NearhitError


def connect(
    cluster: Cluster | str | os.PathLike[str] | None,
    *,
    job: str,
    geometry: object,
    tolerance: float,
    node: str | None = None,
    memory: int | None = None,
    iterations: int | range | None = None,
    gates: Gates | None = None,
    cost_rule: bool = True,
    key_folds: int = FOLDS,
) -> "Cache":
    """Open the cache for one job.

    Args:
        cluster: a cluster's folder, an etcd URL, or None for this process alone.
        job, geometry: results are shared only between clients that give equal ones. The geometry
            is plain data (numbers, text, arrays, lists, dicts): all that the operators depend on.
        tolerance: a stored result is used only if `‖x − stored‖ ≤ tolerance × scale`.
        node: the node that holds this client's results; by default one on this machine.
        memory: bytes of results that this client may hold.
        iterations: how many the solver will run, or their range if it resumes. Early errors fade,
            so knowing this allows more reuse. Without it any iteration may be the last.
        gates, cost_rule, key_folds: for studies of the reuse rule. Without the cost rule, hits
            don't depend on timing. Fewer folds than the default weaken the key's guarantee.
    """
    if not isinstance(job, str) or not job:
        raise NearhitError(f"job must be a name, not {job!r}")
    if not 0 <= tolerance < math.inf:
        raise NearhitError(f"tolerance must be finite and not negative, not {tolerance}")
    if isinstance(iterations, int | np.integer):
        iterations = range(iterations)
    if iterations is not None and not isinstance(iterations, range):
        raise NearhitError(f"iterations must be a whole number or a range, not {iterations!r}")
    identity = digest(job, geometry, key_folds)
    seed = int.from_bytes(identity[:8], "little")
    if isinstance(cluster, str | os.PathLike):
        cluster = Cluster.open(os.fspath(cluster))
    return Cache(
        Context(
            store=EntryStore(cluster, job, node, None if memory is None else int(memory)),
            identity=identity,
            tolerance=float(tolerance),
            sketch=Sketch(seed, key_folds),
            gauge=Sketch(seed, 1),
            gates=gates or Gates(),
            iterations=iterations,
            cost_rule=cost_rule,
        )
    )


class Cache:
    """One job's client of the cache. Made by `connect`; threads may share one."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._operators: dict[str, Operator | SplitOperator] = {}
        self._lock = threading.Lock()

    def operator(
        self, name: str, linear: bool = False, per_location: bool = True, solver: str | None = None
    ) -> Operator:
        """The operator of this name. One name stands for one function, on every node.

        Results of a `linear` operator may be blended. With `per_location=False` the operator is
        the same everywhere, so a result from one location may serve another. `solver="plain-fista"`
        says that it is the gradient or normal operator in FISTA with a fixed step and number of
        iterations and no restarts, which bears larger errors.
        """
        declared = Declaration(name, linear, per_location, gates_for(solver, self._context.gates))
        with self._lock:
            operator = self._operators.setdefault(name, Operator(self._context, declared))
        if not isinstance(operator, Operator) or operator.declared != declared:
            raise NearhitError(f"the operator {name!r} has already been declared differently")
        return operator

    def split_operator(
        self,
        name: str,
        group: Group,
        *,
        locations: int,
        rows: tuple[int, int],
        shape: tuple[int, ...],
        norm: float,
        streams: int = 1,
        blend: bool | None = None,
        solver: str | None = None,
    ) -> SplitOperator:
        """A linear operator on float32 arrays of `shape`, of which this node holds `rows`.

        `norm` bounds how much it amplifies any input. `streams` solves run in lockstep through it.
        With `blend`, results are stored, blended and shared among the streams; without, each is
        reused where it lies. By default only an undeclared `solver` (see `operator`) blends.
        """
        if name in self._operators:
            raise NearhitError(f"the operator {name!r} has already been declared")
        scope = digest(self._context.identity, name, shape, rows)
        gates = gates_for(solver, self._context.gates)
        layout = SplitLayout(
            scope, locations, streams, rows[0], rows[1] - rows[0], shape, gates.depth
        )
        operator = SplitOperator(self._context, group, layout, gates, norm, blend)
        with self._lock:
            self._operators[name] = operator
        return operator

    def next_iteration(self) -> None:
        """Say that the solver has finished an iteration."""
        for operator in list(self._operators.values()):
            operator.next_iteration()
        self._context.store.next_iteration()

    def flush(self, timeout: float = 2.0) -> bool:
        """Wait until other nodes can see what was put. False if that took too long."""
        return self._context.store.flush(timeout)

    def stats(self) -> dict[str, Any]:
        """Totals of this client's calls, and each operator's own figures under `operators`."""
        each = {name: operator.stats() for name, operator in list(self._operators.items())}
        totals = {field: sum(one[field] for one in each.values()) for field in Counts().as_dict()}
        totals["late"] += self._context.store.late
        return totals | {"operators": each, "store": self._context.store.stats()}

    def close(self) -> None:
        """Raises, once closed, if a false `solver=` may have sent the solve off course."""
        self._context.store.close()
        for operator in list(self._operators.values()):
            if isinstance(operator, Operator):
                operator.finish()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: object, *error: object) -> None:
        if kind is None:
            self.close()
        else:  # that error is why the solver stopped
            self._context.store.close()
