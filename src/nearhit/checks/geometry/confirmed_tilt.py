"""The tilt that a stop names, if two half volumes confirm where the views agree best.

They take more memory than a node's examination has, so only a command makes them.
"""

from concurrent.futures import Executor

import numpy as np
from msgspec.structs import replace

from nearhit.checks.geometry.agreement import lowest
from nearhit.checks.geometry.attempt import is_central
from nearhit.checks.geometry.examine import Given, examine
from nearhit.checks.geometry.examiner import Examiner
from nearhit.checks.geometry.finding import Finding
from nearhit.checks.geometry.ranking import Ranker
from nearhit.checks.geometry.sampling import Sampling, is_arc
from nearhit.checks.geometry.search import LEAST_TILT

_AROUND_DEGREES = np.linspace(-2.5, 2.5, 21)
_MOST_ERROR_DEGREES = 0.3
_MOST_APART_DEGREES = 0.3


def with_confirmed_tilt(
    finding: Finding, sampling: Sampling, copy: np.ndarray, pool: Executor | None = None
) -> Finding:
    """The same finding, with a `sure_tilt` if it lacks one and half volumes give it."""
    hint = finding.value
    if finding.cause != "tilt" or finding.sure_tilt is not None:
        return finding
    if abs(hint) < LEAST_TILT + _AROUND_DEGREES[-1] or is_arc(sampling.angles):
        return finding  # over an arc, a plain outline misleads the halves as it does the views
    found = examine(sampling, Given(hint), Examiner(sampling, copy, pool).do)
    if found.axis is None:
        return finding
    tilts = hint + _AROUND_DEGREES
    ranking = Ranker(sampling, copy, pool).tilts(tilts.tolist(), found.axis, True, found.roll)
    if not ranking or ranking.elsewhere or not ranking.signed:
        return finding
    tilt = lowest(tilts, ranking.misfits)
    is_sure = ranking.error <= _MOST_ERROR_DEGREES and tilts[0] < tilt < tilts[-1]
    # About an axis near the edge the halves share little, so the views must agree with them.
    is_close = abs(tilt - hint) < _MOST_APART_DEGREES
    is_confirmed = is_sure and (is_close or is_central(found.axis, sampling.width))
    return replace(finding, sure_tilt=round(tilt, 2)) if is_confirmed else finding
