"""Whether `cache.linear` keeps solvers with momentum on course, with the cost rule off.

    python -m benchmarks.reuse.momentum [--solves 300] [--seed 0] [--hide] [--noise 1e-6]

Each solve draws a volume, an operator, a length and a prior. The total variation's prox is a few
warm-started dual steps, with which many FISTAs never settle. Fails if a solve ends without an error
and drifts by over 1%, or any one value moves by over 10% of the detail.
`--hide` declares `momentum=False`. `--noise` uses no cache, and adds that share to each result.
"""

import argparse
import logging
import sys
from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from scipy import fft, ndimage

import nearhit
from benchmarks.reuse.details import Outcome, to_planes, to_slices
from benchmarks.reuse.trials import on_each_core

Many = Callable[[np.ndarray], Any]


class Setting(NamedTuple):
    """One solve."""

    solver: str = "FISTA"
    prior: str = "inexact TV"
    weight: float = 0.002  # of the prior, over the operator's gain
    inner: int = 2  # dual steps of the inexact prox
    gain: float = 0.9
    falloff: float = 1.0  # the power of a plane's number by which it is weaker
    blur: float = 1.0
    light: float = 0.3  # the density of the light part; the rest has 1
    detail: float = 0.3
    noise: float = 0.0
    has_floor: bool = False
    in_planes: bool = True  # or the chunks are slices
    is_warm: bool = False
    shape: tuple[int, int, int] = (8, 24, 24)
    iterations: int = 80
    seed: int = 0
    momentum: float = 0.9  # of the heavy ball

    @classmethod
    def drawn(cls, seed: int) -> "Setting":
        rng = np.random.default_rng([seed, 3])
        choices = (
            ("FISTA",) * 5 + ("heavy ball", "restarts"),
            ("inexact TV",) * 4 + ("L1", "none"),
            (10 ** rng.uniform(-3.5, 0),), (1, 2, 2, 3, 5, 10), (0.03, 0.1, 0.3, 0.9, 0.9),
            (0.0, 0.5, 1.0, 1.0), (0.7, 1.0, 1.5), (0.3, 0.3, 0.1, 0.01),
            (10 ** rng.uniform(-1.5, 0.5),), (0.0, 0.0, 0.003, 0.03), (False, True),
            (False, True, True), (False, True),
            ((4, 12, 12), (8, 16, 16), (16, 12, 12), (8, 32, 32)), (40, 60, 80, 80, 80, 100, 200),
        )  # fmt: skip
        return cls(*(each[rng.integers(len(each))] for each in choices), seed)


class Solve:
    """A problem, and its exact answer."""

    def __init__(self, setting: Setting) -> None:
        self.setting, rng = setting, np.random.default_rng([setting.seed, 4])
        count, side, _ = shape = setting.shape
        truth = np.where(
            ndimage.gaussian_filter(rng.normal(size=shape), 2) > 0.05, 1, setting.light
        )
        squares = fft.fftfreq(side)[:, None] ** 2 + fft.rfftfreq(side) ** 2
        gains = setting.gain / (1 + np.arange(count)[:, None, None]) ** setting.falloff
        self._responses = gains * np.exp(-2 * (np.pi * setting.blur) ** 2 * squares)
        self._data = self._through(self._exactly)(truth + setting.noise * rng.normal(size=shape))
        self._start = ndimage.gaussian_filter(truth, (0, 2, 2)) * setting.is_warm
        self.exact = self.solve(self._exactly)

    def plane(self, x: np.ndarray, location: int) -> np.ndarray:
        return fft.irfft2(fft.rfft2(x) * self._responses[location])

    def solve(self, many: Many) -> np.ndarray:
        setting, normal = self.setting, self._through(many)
        x = ahead = last = self._start
        dual, weight, age = np.zeros((3, *x.shape)), setting.weight * setting.gain, 0
        for _ in range(setting.iterations):
            new = ahead - normal(ahead) + self._data
            new += (setting.solver == "heavy ball") * setting.momentum * (x - last)
            floor = 0 if setting.has_floor else -np.inf
            if setting.prior == "inexact TV":
                for _ in range(setting.inner):
                    dual += _gradient(np.maximum(new + _divergence(dual), floor)) / 12
                    dual /= np.maximum(1, np.sqrt(np.square(dual).sum(0)) / weight)
                new += _divergence(dual)
            new -= (setting.prior == "L1") * np.clip(new, -weight / 10, weight / 10)
            last, x = x, np.maximum(new, floor)
            age *= not (setting.solver == "restarts" and np.vdot(ahead - x, x - last) > 0)
            ahead, age = (
                x + (setting.solver != "heavy ball") * age / (age + 3) * (x - last),
                age + 1,
            )
        return x

    def outcome(self, hides: bool = False) -> Outcome:
        setting, refused = self.setting, False
        declared = {"detail": setting.detail, "spread": None if setting.in_planes else 1}
        options = {"tolerance": 0.1, "iterations": setting.iterations, "cost_rule": False}
        answer = self.exact
        try:
            with nearhit.connect(None, job="j", geometry={}, memory="64M", **options) as cache:
                normal = cache.linear(self.plane, step=1, momentum=not hides, **declared)
                answer = self.solve(normal.many)
        except nearhit.NearhitError:
            refused = True
        hits = normal.stats()["hits_local"] / (setting.shape[0] * setting.iterations)
        return self._judged(answer, hits, refused)

    def with_noise(self, share: float) -> Outcome:
        rng = np.random.default_rng(0)
        noisy = self.solve(lambda xs: self._exactly(xs) * rng.normal(1, share, xs.shape))
        return self._judged(noisy, 0.0, False)

    def _judged(self, answer: np.ndarray, hits: float, refused: bool) -> Outcome:
        error, size = answer - self.exact, np.linalg.norm(self.exact) or 1.0
        change = np.abs(error).max() / self.setting.detail
        return Outcome(hits, float(np.linalg.norm(error) / size), float(change), refused)

    def _exactly(self, xs: np.ndarray) -> np.ndarray:
        return fft.irfft2(fft.rfft2(xs) * self._responses)

    def _through(self, many: Many) -> Many:
        if self.setting.in_planes:
            return lambda x: to_slices(many(to_planes(x)))
        return lambda x: np.asarray(many(x))


def _gradient(x: np.ndarray) -> np.ndarray:
    out = np.zeros((3, *x.shape))
    out[0, :-1], out[1, :, :-1], out[2, ..., :-1] = (np.diff(x, axis=a) for a in range(3))
    return out


def _divergence(p: np.ndarray) -> np.ndarray:
    out = p.sum(0)
    out[1:] -= p[0, :-1]
    out[:, 1:] -= p[1, :, :-1]
    out[..., 1:] -= p[2, ..., :-1]
    return out


def measure(setting: Setting, hides: bool = False, noise: float = 0.0) -> Outcome:
    return Solve(setting).with_noise(noise) if noise else Solve(setting).outcome(hides)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--solves", type=int, default=300)
    parser.add_argument("--seed", type=int, default=0, help="of the first solve")
    parser.add_argument("--hide", action="store_true")
    parser.add_argument("--noise", type=float, default=0.0)
    parser.add_argument("--heavy-ball", type=float, help="only that solver, with this momentum")
    options = parser.parse_args()
    logging.getLogger("nearhit").setLevel(logging.ERROR)
    settings = [Setting.drawn(options.seed + i) for i in range(options.solves)]
    if momentum := options.heavy_ball:
        settings = [each._replace(solver="heavy ball", momentum=momentum) for each in settings]
    work, failures = partial(measure, hides=options.hide, noise=options.noise), 0
    groups: dict[str, list[Outcome]] = {}
    for setting, outcome in zip(settings, on_each_core(work, settings), strict=True):
        groups.setdefault(f"{setting.solver}, {setting.prior}", []).append(outcome)
        if outcome.refused:
            print(f"An error at seed {setting.seed}: drift {outcome.drift:.2%}")
        elif not outcome.on_course:
            print(f"OFF COURSE {setting}: {outcome}")
            failures += 1
    print("| Solver | Solves | Errors | Hits | Worst drift | Worst change |")
    print("|---|---|---|---|---|---|")
    for solver, each in sorted(groups.items()):
        hits, drift, change, _ = np.transpose([one for one in each if not one.refused])
        counts = f"{len(each)} | {sum(one.refused for one in each)}"
        print(
            f"| {solver} | {counts} | {hits.mean():.0%} | {drift.max():.2%} | {change.max():.1%} |"
        )
    sys.exit(bool(failures))


if __name__ == "__main__":
    main()
