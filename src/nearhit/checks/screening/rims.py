"""A beam's change beside a sample that fits the detector, but leaves no whole patch of air.

Such a sample absorbs as much in every view. So the views' means give the beam, if the air in the
outermost columns follows them on the lighter side.
"""

from collections.abc import Callable

import numpy as np

from nearhit.checks.screening.air import Trend

_RIM = 0.02  # of the width
_PROBES = 9
_AIR, _LEAST_CHANGE = 0.01, 0.02  # in attenuation
_IN_STEP = 0.15  # of the change


def from_rims(
    means: np.ndarray, flats_at: list[int], frame: Callable[[int], np.ndarray]
) -> np.ndarray | None:
    """What the beam adds to each view. `frame` reads the attenuation of one of them."""

    def rim(view: int) -> float:
        columns = frame(view).mean(axis=0)
        count = max(2, round(_RIM * len(columns)))
        return float(min(columns[:count].mean(), columns[-count:].mean()))

    def matches_the_flats(view: int) -> bool:
        trend = Trend.at(view, np.arange(len(means)), means, 1)
        return bool(abs(rim(view) - means[view] + trend.value) < _AIR + min(trend.error, _AIR))

    if len(means) < _PROBES or not np.ptp(means) > _LEAST_CHANGE:
        return None
    if not any(map(matches_the_flats, flats_at)):
        return None
    probes = [*np.linspace(0, len(means) - 1, _PROBES).astype(int), means.argmin(), means.argmax()]
    absorbed = np.array([means[view] - rim(int(view)) for view in probes])
    is_steady = np.abs(absorbed - absorbed.mean()).max() < _IN_STEP * np.ptp(means)
    return means - absorbed.mean() if is_steady and absorbed.min() > _AIR else None
