"""Whether the cache is worth using for a scan. No clock takes part in that choice."""

import os

from nearhit.engine import error_limits
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.solver.survey import Survey

ALWAYS_CACHE_VARIABLE = "NEARHIT_ALWAYS_CACHE"
"""For tests, whose small scans stand in for large ones."""
_LEAST_WIDTH, _LEAST_VOXELS = 256, 256 * 256 * 64
"""Under both, planning an iteration takes longer than its hits save."""


def reuse_pays(geometry: Geometry, survey: Survey, over_sockets: bool) -> bool:
    """Where planes cross sockets, even a few hits and near misses do."""
    if os.environ.get(ALWAYS_CACHE_VARIABLE):
        return True
    if geometry.n < _LEAST_WIDTH and geometry.n**2 * geometry.nz < _LEAST_VOXELS:
        return False
    return over_sockets or not error_limits.has_few_hits(geometry, survey)
