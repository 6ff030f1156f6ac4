"""Ways to get more hits that lost to plain reuse.

See journal/decisions/reuse/why-hits-stop-near-two-thirds.md.

    python -m experiments.iteration.reuse_schemes

Every scheme recomputes each plane once in `period` iterations and predicts it in between. If one
could pass 80% hits, it would have to stay on course at a period of five.
"""

import numpy as np

from benchmarks.reuse.trials import Case, Trial, on_each_core
from nearhit.lamino.solver import serial

WARM_UP = 8
PERIODS = (2, 3, 4, 5)
SCHEMES = {
    "hold": {},
    "hold, staggered": {"stagger": True},
    "blend of 2": {"depth": 2},
    "blend of 2, staggered": {"depth": 2, "stagger": True},
    "blend of 4, staggered": {"depth": 4, "stagger": True},
    "blend of 2, staggered, errors paid back": {"depth": 2, "stagger": True, "payback": 0.5},
    "hold, staggered, lowest 1/4 exact": {"stagger": True, "band": 0.25},
    "hold, staggered, lowest 1/2 exact": {"stagger": True, "band": 0.5},
}


class Scheme:
    """A plane stage that sees whole planes, so that keys play no part.

    `payback` adds that share of a miss's error, times the hits before it, to its result (as SAGA
    does). `band` corrects every hit exactly below that share of the Nyquist frequency, free.
    """

    def __init__(self, operator, period, depth=1, stagger=False, payback=0.0, band=0.0):
        self.operator, self.period, self.depth = operator, period, depth
        self.stagger, self.payback, self.band = stagger, payback, band
        self.entries = [[] for _ in operator.every_plane]
        self.iteration = 0
        frequencies = 2 * np.fft.fftfreq(operator.geometry.n)
        self.low = (np.hypot(frequencies[:, None], frequencies) < band)[:, None]

    def __call__(self, v: np.ndarray, out: np.ndarray, compute: serial.Compute) -> None:
        inputs = np.empty_like(out)
        self.operator.z.forward(v, self.operator.every_plane, inputs)
        compute(self.operator.every_plane)
        self.iteration += 1
        for p, (x, entries) in enumerate(zip(inputs, self.entries, strict=True)):
            exact = out[p].copy()
            warm = self.iteration > WARM_UP
            error = exact - self.predict(x, entries) if warm else 0
            if not warm or (self.iteration + p * self.stagger) % self.period == 0:
                entries[:] = [*entries, (x.ravel(), exact)][-self.depth :]
                out[p] += self.payback * (self.period - 1) * error
            elif self.band:
                out[p] -= np.fft.ifft2(
                    np.fft.fft2(error, axes=(0, 2)) * ~self.low, axes=(0, 2)
                ).real
            else:
                out[p] -= error

    def predict(self, x, entries):
        if self.depth == 1:
            return entries[0][1]
        stored = np.array([key for key, _ in entries], float)
        weights = np.linalg.lstsq(stored @ stored.T, stored @ x.ravel(), rcond=1e-13)[0]
        return sum(float(weight) * y for weight, (_, y) in zip(weights, entries, strict=True))


def drifts(task):
    weighting, options = task
    trial = Trial(Case(size=96, weighting=weighting))
    with np.errstate(all="ignore"):
        volumes = [trial.solve(Scheme(trial.operator, k, **options))[0] for k in PERIODS]
        return [np.linalg.norm(x - trial.exact) / np.linalg.norm(trial.exact) for x in volumes]


def main():
    for weighting in (0.5, 0.0):
        print(f"drift at weighting {weighting:g}, for periods of", *PERIODS)
        rows = on_each_core(drifts, [(weighting, options) for options in SCHEMES.values()])
        for name, row in zip(SCHEMES, rows, strict=True):
            print(f"  {name:42}", *(f"{d:8.2%}" if d < 1 else "diverges" for d in row))


if __name__ == "__main__":
    main()
