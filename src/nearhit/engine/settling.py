"""`--iterations auto`: when a volume has settled.

While TV fills the missing cone, FISTA's steps hardly shrink. They fall when that is nearly done,
and then level off, at a size that depends on the weight. So they are compared with an earlier step,
and with no fixed size. See journal/decisions/job/automatic-settings.md.
"""

from collections.abc import Sequence

MOST_TO_SETTLE = 120
_YARDSTICK = 20  # the iteration by which the measured frequencies have converged
_YARDSTICK_IF_OFFSET = 30
_SHARE = 0.45


def is_settling(changes: Sequence[float], is_offset_scan: bool) -> bool:
    """Whether a solve with steps of these sizes needs only its closing iterations."""
    yardstick = _YARDSTICK_IF_OFFSET if is_offset_scan else _YARDSTICK
    return len(changes) > yardstick and changes[-1] <= _SHARE * changes[yardstick - 1]
