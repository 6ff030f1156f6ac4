"""The views on which a job's survey is made."""

import numpy as np

from nearhit.lamino.solver.survey import views_to_survey
from nearhit.scans.frames import in_threads
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.scan import Scan


def few_views(scan: Scan, preparer: Preparer) -> np.ndarray:
    chosen = views_to_survey(scan.angles)
    sample = np.empty((len(chosen), scan.height, scan.width), np.float32)

    def read(index: int) -> None:
        sample[chosen.index(index)] = preparer.view(scan, index)

    in_threads(read, chosen, max(preparer.raw_pixels, sample[0].size))
    return sample
