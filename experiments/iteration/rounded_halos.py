"""What rounding the halos does to the volume, in one process.

    python -m experiments.iteration.rounded_halos [--rows 2 32] [--designs ...] [--seed 11]

Each scan of `benchmarks.reuse.drift` is solved through the cache, with a boundary every few rows.
`seam` is the error in the rows beside boundaries over that in the others, and `apart` the largest
gap between a row of the dual and its copy, where a dual has length 1 at most.

It runs at commit a86eac3, as `experiments/rounded_halos.py`.
"""

import argparse
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from queue import SimpleQueue

import numpy as np

from benchmarks.reuse.drift import CASES, HARD_CASES
from benchmarks.reuse.trials import Case, Trial, on_each_core
from nearhit.cache.policy.rounding import WHOLE
from nearhit.lamino.solver.fista import AFTER, BEFORE, Fista, Sums
from nearhit.lamino.solver.serial import Operator
from nearhit.recon.partition import split
from nearhit.recon.solve.normal import DAMPING_TV_WEIGHT
from nearhit.recon.solve.seam import Seam, halo_bits

SHORT = [
    Case("chip", iterations=2),
    Case("tissue", iterations=5, tv=10),
    Case("tissue", width=3, contrast=0.01, plate=1.25, dose=1e7, iterations=10),
    Case("tissue", width=3, contrast=0.01, plate=1.25, dose=1e7, tv=10),
    Case("tissue", width=3, contrast=0.01, plate=1.25, dose=1e7, tv=0.3),
]


class Shared:
    """The product's design: both nodes use both rounded rows, with twice the planes' bits."""

    def __init__(self, rank, queues, shape):
        self.rank, self.queues, self.bits = rank, queues, WHOLE
        self.sides = [side for side in (BEFORE, AFTER) if (rank, rank + side) in queues]
        self.seams = {side: Seam(side, *shape) for side in self.sides}

    def choose(self, planes):
        self.bits = halo_bits(planes) or WHOLE

    def send(self, side, row):
        own = self.seams[side].own
        self.queues[self.rank, self.rank + side].put(own.follow(row, self.bits))
        return own.values

    def is_late(self, side):
        return False

    def receive(self, side):
        message = self.queues[self.rank + side, self.rank].get(timeout=60)
        self.seams[side].other.take(message, self.bits)
        return self.seams[side].rows


class Whole(Shared):
    def choose(self, planes):
        self.bits = WHOLE


class Four(Shared):
    def choose(self, planes):
        self.bits = 4


class AsPlanes(Shared):
    def choose(self, planes):
        self.bits = planes or WHOLE


class Forecast(AsPlanes):
    """The difference is from the line through the last two rows."""

    def choose(self, planes):
        super().choose(planes)
        lasts, self.lasts = getattr(self, "lasts", []), []
        for seam in self.seams.values():
            self.lasts += [seam.own.values.copy(), seam.other.values.copy()]
        held = [row for seam in self.seams.values() for row in (seam.own, seam.other)]
        for row, last in zip(held, lasts, strict=False):
            if last.any():
                row.take(2 * row.values - last, WHOLE)


class OwnExact(Shared):
    """Each node uses its own row as it is, so TV needs no change."""

    def send(self, side, row):
        super().send(side, row.copy())
        return row

    def receive(self, side):
        super().receive(side)
        return self.seams[side].other.values


DESIGNS = {each.__name__: each for each in (Whole, Shared, Four, AsPlanes, Forecast, OwnExact)}


class Split:
    """Stands in for a serial solver's `Fista`, and steps its arrays as many nodes would."""

    def __init__(self, whole, rows, design, stream):
        self.stream, self.bits = stream, []
        self.whole, self.design, geometry = whole, design, whole.domain.geometry
        self.spans, self.parts = split(geometry.n, geometry.n // rows), []
        for span in self.spans:
            domain = Operator(geometry)
            domain.rows = slice(0, span.stop - span.start)
            part = Fista(domain, whole._size, whole._threshold, whole._nonnegative)
            part.ahead, part.volume, part.dual = (a[span] for a in whole.arrays().values())
            self.parts.append(part)
        self.reset()

    def __getattr__(self, name):
        return getattr(self.whole, name)

    def reset(self):
        pairs = [(rank, rank + 1) for rank in range(len(self.parts) - 1)]
        queues = {pair: SimpleQueue() for pair in pairs + [pair[::-1] for pair in pairs]}
        self.halos = []
        for rank, part in enumerate(self.parts):
            part.reset()
            part.dual_before = np.zeros_like(part.dual[:1]) if rank else None
            self.halos.append(self.design(rank, queues, part.ahead.shape[1:]))

    def step(self, iteration, planes, data_term, shortening):
        def node(part, span, halos):
            return part.step(iteration, planes[:, span], data_term[span], shortening, halos)

        for halos in self.halos:
            halos.choose(self.stream.bits[-1] if self.stream.near else None)
        self.bits.append(halos.bits)
        with ThreadPoolExecutor(len(self.parts)) as nodes:
            return Sums(*np.sum(list(nodes.map(node, self.parts, self.spans, self.halos)), 0))

    def apart(self):
        pairs = zip(self.parts, self.parts[1:], strict=False)
        return max(abs(a.dual[-1:] / 32767 - b.dual_before / 32767).max() for a, b in pairs)


def measure(options, case):
    trial, lines = Trial(case), []
    for rows in options.rows:
        for name in options.designs:
            cache, operator = trial.connect()
            with cache:
                stage = trial.stage(cache, operator, near=case.tv >= DAMPING_TV_WEIGHT)
                solver = trial.solver(stage)
                solver._fista = nodes = Split(
                    solver._fista, rows, DESIGNS[name], operator._streams[0]
                )
                solver.run(case.iterations)
            volume = trial.output(solver)
            outcome = trial.judge(volume, 0, 0)
            beside = np.zeros(trial.geometry.n, bool)
            for span in nodes.spans[1:]:
                beside[span.start - 1 : span.start + 1] = True
            beside = beside[trial.geometry.crop]
            errors = np.square(volume - trial.exact, dtype=float).mean((0, 2)) + 1e-60
            seam = np.sqrt(errors[beside].mean() / errors[~beside].mean()) if rows > 2 else 1
            lines.append(
                f"{case!s:72} {rows:2} {name:8} drift {outcome.drift:.4%} sample "
                f"{outcome.sample_drift:.4%} contrast {outcome.contrast:.2%} seam {seam:.2f} "
                f"apart {nodes.apart():.3f} bits {np.mean(nodes.bits):.1f} "
                f"{'' if outcome.on_course else 'OFF COURSE'}"
            )
    return "\n".join(lines)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--rows", type=int, nargs="+", default=[2, 32])
    parser.add_argument("--designs", nargs="+", choices=DESIGNS, default=list(DESIGNS))
    parser.add_argument("--seed", type=int, default=11)
    parser.add_argument("--size", type=int, default=128)
    parser.add_argument("--few", action="store_true", help="only the ten most telling scans")
    options = parser.parse_args()
    cases = [*SHORT, *HARD_CASES[:3], CASES[0], CASES[18]]
    cases = cases if options.few else [*SHORT, *HARD_CASES, *CASES]
    cases = [replace(c, size=options.size, seed=options.seed + i) for i, c in enumerate(cases)]
    for lines in on_each_core(partial(measure, options), cases):
        print(lines, flush=True)
