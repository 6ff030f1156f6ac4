"""How far the exact volume moves if the set-up's spectra and planes are rounded as a cached job's.

python -m experiments.job_ends.rounded_set_up [TIMES_THE_STEPS ...]
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

import nearhit
from benchmarks.reuse.trials import Case, local_change, simulator_of
from nearhit.arrays import solving
from nearhit.backends.host.spectra_routes import StackedSpectra
from nearhit.engine.error_limits import steps_of_set_up
from nearhit.team.rounded import rounded_to

FAINT = {"width": 3, "plate": 1.25, "dose": 1e7}
CASES = [Case("chip", size=256), Case("chip", size=512), Case("particles", size=192)]
CASES += [Case("tissue", size=192, contrast=0.002, **FAINT), Case("solder", size=192, tv=0.3)]


def solve(frames, geometry, case, times):
    """The volume, and for each trip the bits of a float and its nanoseconds."""
    known, totals = [], np.zeros((2, 3))

    def make_problem(*arguments, make=solving.make_problem):
        known.extend(make(*arguments))
        return known

    def begin(self, backend, work, *more, begin=StackedSpectra.__init__):
        cached = replace(known[0], tolerance=0.1)
        steps = steps_of_set_up(cached, known[1], backend.lipschitz)

        def travel(values, trip):
            if packing := rounded_to(times * steps[trip]):
                began = time.thread_time()
                packing.spread(sent := packing.squeeze([values]), [values])
                totals[trip] += values.nbytes / 4, 8 * len(sent), 1e9 * (time.thread_time() - began)

        def rounded(plane, spectrum, out):
            travel(spectrum := spectrum.copy(), 0)
            work(plane, spectrum, out)
            travel(out, 1)

        begin(self, backend, rounded, *more)

    with (
        patch.object(solving, "make_problem", make_problem),
        patch.object(StackedSpectra, "__init__", begin),
    ):
        volume = nearhit.solve(frames, geometry, tv_weight=case.tv, no_cache=True)
    return volume, totals[:, 1:] / np.maximum(totals[:, :1], 1)


def main(*multiples):
    for case in CASES:
        frames = (simulator := simulator_of(case)).attenuation(ThreadPoolExecutor(4))
        geometry = nearhit.Geometry(simulator.degrees, 20, frames.shape[1:], simulator.slices)
        exact, _ = solve(frames, geometry, case, 0)
        for times in map(float, multiples or [1]):
            volume, figures = solve(frames, geometry, case, times)
            change = 1e6 * local_change(volume, exact)
            print(f"{case}, {times:g}: {change:.1f} millionths", figures.round(1).tolist())


if __name__ == "__main__":
    main(*sys.argv[1:])
