"""Which of a trial's candidates to suggest, and how far to trust it."""

from concurrent.futures import Executor

import numpy as np

from nearhit.checks.geometry.agreement import lowest
from nearhit.checks.geometry.ranking import EFFORT, Ranker, Ranking
from nearhit.checks.geometry.sampling import Sampling
from nearhit.parallel import parallel_map
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.scan import Scan
from nearhit.trials.folder import Trial
from nearhit.trials.options import TrialOptions
from nearhit.trials.sharpness import stands_out

_LEAST_REFINEMENT = 0.02  # degrees; a candidate this near the best value is kept in its place
_LOOSE_DEGREES, _LOOSE_COLUMNS = 0.1, 0.5  # standard errors worth a warning


def rank(scan: Scan, options: TrialOptions, values: list[float], pool: Executor) -> Ranking | None:
    """The misfit of each value, unless the projections share too little to tell."""
    sampling = Sampling(scan.angles, scan.height, scan.width, EFFORT)
    if len(values) < 3 or not sampling.is_enough:
        return None
    preparer = Preparer(scan.source, scan.references())

    def shrink(view: int) -> np.ndarray:
        return sampling.shrink(preparer.view(scan, view))

    ranker = Ranker(sampling, np.array(parallel_map(shrink, sampling.views.tolist(), pool)), pool)
    axis, roll = scan.axis(options.rotation_axis), options.rotation_axis_roll or 0.0
    if options.reconstruction_type == "try":
        found = ranker.axes([scan.axis(value) for value in values], options.lamino_angle, roll)
        if found and found.elsewhere is not None:
            return found._replace(elsewhere=scan.column(found.elsewhere))
        return found
    if options.reconstruction_type == "try_lamino":
        return ranker.tilts(values, axis, options.rotation_axis is not None, roll)
    return ranker.rolls(values, options.lamino_angle)


def with_best_angle(values: list[float], misfits: list[float]) -> dict[float, float]:
    """Each angle's misfit, and that of the best one between them if it is far from them all."""
    table = dict(zip(values, misfits, strict=True))
    best = round(lowest(np.array(values), np.array(misfits)), 2) + 0.0
    if min(abs(best - value) for value in values) > _LEAST_REFINEMENT:
        near = slice(int(np.argmin(misfits)) - 1, int(np.argmin(misfits)) + 2)
        table[best] = float(np.polyfit(np.array(values[near]) - best, misfits[near], 2)[2])
    return dict(sorted(table.items()))


def suggest(
    trials: list[Trial], ranking: Ranking | None, options: TrialOptions
) -> tuple[float, str | None]:
    """The value with the least misfit, or else the sharpest, and any reason to distrust it."""
    sharpness = np.array([trial.sharpness for trial in trials])
    best = int(np.argmin([trial.misfit or 0 for trial in trials] if ranking else -sharpness))
    loose = _LOOSE_COLUMNS if options.varies_axis else _LOOSE_DEGREES
    doubt = None
    if len(trials) < 3:
        doubt = "there are too few candidates to compare"
    elif ranking and ranking.elsewhere is not None:
        doubt = f"{ranking.elsewhere:.2f} fits far better; search again around it"
    elif not ranking and options.reconstruction_type == "try_lamino":
        doubt = "the views show no tilt in this range, and the sharpest slice may be degrees off"
    elif not ranking and not stands_out(sharpness):
        doubt = "no candidate is clearly better; try --binning, or another slice with --nsino"
    elif best in (0, len(trials) - 1):
        doubt = "it is at the end of the range; search again around it"
    elif ranking and not ranking.signed:
        doubt = f"only the rim shows it, to about ±{2 * ranking.error:.1f}, and not its sign"
    elif ranking and ranking.error > loose:
        doubt = f"the scan settles it only to about ±{2 * ranking.error:.1f}"
    return trials[best].value, doubt
