"""Drift of a truly declared FISTA on samples with bright parts, with the cost rule off.

    python -m benchmarks.reuse.bright_parts [--solves 400] [--seed 0] [--large-parts]

Each solve draws its own sample, scan and settings: no bright part, markers, half of the sample or
a background at 10 to 10,000 times the sample's density, limited arcs, few views, and a lower bound,
a box or no bound. It runs through `wrap` and through a split operator, with and without blends.
With `--large-parts`, 10 to 75% of each sample is 100 to 10,000 times as dense, under a bound, and
most scans have few views.
Fails if any solve ends over 1% from its exact answer, or over 2% away from the bright parts
with the mean removed.
"""

import argparse
import logging
import sys
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from scipy.ndimage import binary_dilation, gaussian_filter

import nearhit
from benchmarks.reuse.problems import projection
from benchmarks.reuse.trials import on_each_core
from nearhit.scans.volumes.drift import DRIFT_LIMIT, SAMPLE_DRIFT_LIMIT

KINDS = ("plain", "markers", "plate", "background", "half")
LARGE_PARTS = ("half", "most", "lumps")
WAYS = ("wrap", "split", "blend")


class Setting(NamedTuple):
    """One solve. The `plate` is as wide as the sample, and the `background` fills the image."""

    kind: str
    density: float
    size: int = 96
    views: int = 45
    arc: float = 180.0
    ramp: bool = False
    bound: str = "positive"  # or "box", or "none"
    iterations: int = 150
    side: int = 3  # of a marker
    seed: int = 0
    step: float = 1.0  # of the usual one

    @classmethod
    def drawn(cls, seed: int) -> "Setting":
        rng = np.random.default_rng(seed)
        choices = (
            (48, 64, 96, 128), (12, 24, 45), (90.0, 120.0, 180.0), (False, False, True),
            ("positive", "positive", "box", "none"), (40, 80, 150, 300, 600), (1, 2, 3, 6),
        )  # fmt: skip
        density = round(10 ** (1 + 3 * rng.random() ** 2))
        drawn = (each[rng.integers(len(each))] for each in choices)
        return cls(KINDS[seed % len(KINDS)], density, *drawn, seed)

    @classmethod
    def with_a_large_part(cls, seed: int) -> "Setting":
        rng = np.random.default_rng(seed)
        choices = (
            (48, 64, 64, 96), (8, 8, 12, 16, 24, 45), (120.0, 180.0, 180.0),
            (False, False, False, True), ("positive", "positive", "box"),
            (60, 80, 80, 80, 120, 150, 300), (3,), (seed,), (1.0, 1.0, 0.4),
        )  # fmt: skip
        density = round(100 * 100 ** rng.random())
        drawn = (each[rng.integers(len(each))] for each in choices)
        return cls(LARGE_PARTS[seed % len(LARGE_PARTS)], density, *drawn)


class Outcome(NamedTuple):
    hits: float
    drift: float
    sample_drift: float

    @property
    def on_course(self) -> bool:
        return self.drift <= DRIFT_LIMIT and self.sample_drift <= SAMPLE_DRIFT_LIMIT


def _sample(setting: Setting) -> tuple[np.ndarray, np.ndarray]:
    """Grains in a disc, and where that is clear of the markers."""
    n, side, rng = setting.size, setting.side, np.random.default_rng([setting.seed, 1])
    grains = gaussian_filter(rng.standard_normal((n, n)), n / 40)
    disc = np.hypot(*np.indices((n, n)) - (n - 1) / 2) < (
        n if setting.kind == "frame" else 0.45 * n
    )
    markers = np.zeros((n, n), bool)
    for y, x in rng.integers(n // 4, 3 * n // 4, (4, 2)) if setting.kind == "markers" else ():
        markers[y : y + side, x : x + side] = True
    bright = {"plate": disc, "background": True}.get(setting.kind, markers)
    truth = (0.3 + (grains > 0.5 * grains.std())) * disc + setting.density * bright
    if setting.kind in ("half", "most"):
        markers[:, : n * (2 if setting.kind == "half" else 3) // 4 - 5] = True
    elif setting.kind == "frame":  # which it fills, with no air around it
        markers[:, : 3 * n // 4] = True
    elif setting.kind == "lumps":
        field = gaussian_filter(rng.standard_normal((n, n)), n / 6)
        markers = field < np.quantile(field[disc], rng.uniform(0.1, 0.75))
    if setting.kind in (*LARGE_PARTS, "frame"):  # with their own texture
        truth = np.where(markers, setting.density * truth, truth)
    return truth, disc & ~binary_dilation(markers, iterations=3)


class Solve:
    """FISTA in single precision on a parallel-beam scan, and its exact answer."""

    def __init__(self, setting: Setting) -> None:
        self.setting, (self._truth, self._sample) = setting, _sample(setting)
        angles = np.radians(np.arange(setting.views) * setting.arc / setting.views)
        self._operator, self._norm = projection(setting.size, angles, setting.ramp), 1.0
        probe = np.random.default_rng(0).random(self._truth.shape)
        for _ in range(20):
            probe = self._normal(probe / np.linalg.norm(probe))
        self._norm = 1.05 * float(np.linalg.norm(probe)) / setting.step
        self._exact = self._solve(self._normal, lambda: None)

    def through(self, way: str) -> Outcome:
        setting = self.setting
        options = {"tolerance": 0.1, "iterations": setting.iterations, "cost_rule": False}
        detail = float(self._exact[self._sample].std())
        with nearhit.connect(None, job="bright", geometry=setting, **options) as cache:
            if way == "wrap":
                cached = cache.operator("normal", linear=True, solver="plain-fista", detail=detail)
            else:
                cached = cache.split_operator(
                    "normal", None, solver="plain-fista", detail=detail, blend=way == "blend"
                )
            error = self._solve(cached.wrap(self._normal), cache.next_iteration) - self._exact
            hits = cache.stats()["hits_local"] / setting.iterations
        whole = np.linalg.norm(error) / np.linalg.norm(self._exact)
        inside = np.sqrt(np.mean(error[self._sample] ** 2)) / self._exact[self._sample].std()
        return Outcome(hits, float(whole), float(inside))

    def _normal(self, x: np.ndarray, *_: object) -> np.ndarray:
        result = self._operator.rmatvec(self._operator.matvec(x.ravel())) / self._norm
        return result.astype(np.float32).reshape(x.shape)

    def _solve(self, normal: Callable, tick: Callable) -> np.ndarray:
        bounds = {"positive": (0, None), "box": (0, float(self._truth.max()))}
        low, high = bounds.get(self.setting.bound, (-np.inf, None))
        data = self._normal(self._truth[None])
        x = ahead = np.zeros_like(data)
        for i in range(self.setting.iterations):
            last, x = x, np.clip(ahead - normal(ahead) + data, low, high)
            ahead = x + i / (i + 3) * (x - last)
            tick()
        return x[0].astype(float)


def measure(setting: Setting) -> list[Outcome]:
    logging.getLogger("nearhit").setLevel(logging.ERROR)
    return list(map(Solve(setting).through, WAYS))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--solves", type=int, default=400)
    parser.add_argument("--seed", type=int, default=0, help="of the first solve")
    parser.add_argument("--large-parts", action="store_true")
    options = parser.parse_args()
    draw = Setting.with_a_large_part if options.large_parts else Setting.drawn
    settings = [draw(options.seed + i) for i in range(options.solves)]
    results = list(zip(settings, on_each_core(measure, settings), strict=True))
    for setting, outcomes in results:
        for way, outcome in zip(WAYS, outcomes, strict=True):
            if not outcome.on_course:
                print(f"OFF COURSE {way} {setting}: {np.round(outcome, 4)}")
    print("| Sample | Through | Hits | Worst drift | Over the sample |\n|---|---|---|---|---|")
    for kind in dict.fromkeys(setting.kind for setting in settings):
        tables = np.array([outcomes for setting, outcomes in results if setting.kind == kind])
        for way, (hits, drift, inside) in zip(WAYS, tables.transpose(1, 2, 0), strict=True):
            print(
                f"| {kind} | {way} | {hits.mean():.0%} | {drift.max():.2%} | {inside.max():.2%} |"
            )
    sys.exit(not all(outcome.on_course for _, outcomes in results for outcome in outcomes))


if __name__ == "__main__":
    main()
