"""A distributed approximate-memoization cache, and a laminography reconstruction built on it."""

from importlib import import_module
from typing import Any

from nearhit.errors import NearhitError

# Loaded on first use, so that agents and cache processes never import the solver.
_HOMES = {
    "DoubtfulVolume": "nearhit.recon.job.run_report",
    "Geometry": "nearhit.arrays.geometry",
    "OpenQuestions": "nearhit.questions",
    "Projector": "nearhit.arrays.projector",
    "connect": "nearhit.cache.client",
    "find_geometry": "nearhit.trials.search",
    "find_shifts": "nearhit.arrays.instrument",
    "finish_job": "nearhit.jobs.client.steering",
    "list_jobs": "nearhit.recon.command.listing",
    "open_state": "nearhit.jobs.own.state",
    "reconstruct": "nearhit.recon.api",
    "reconstruct_batch": "nearhit.recon.batch.api",
    "set_job": "nearhit.jobs.client.steering",
    "reconstruct_mosaic": "nearhit.mosaic.api",
    "solve": "nearhit.arrays.solving",
}

__all__ = ["NearhitError"]
__all__.extend(_HOMES)


def __getattr__(name: str) -> Any:
    if name not in _HOMES:
        raise AttributeError(f"module 'nearhit' has no attribute {name!r}")
    return getattr(import_module(_HOMES[name]), name)
