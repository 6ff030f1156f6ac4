"""Whether `cache.linear` stays on course where the inputs hide the operator's strongest modes.

    python -m benchmarks.reuse.hidden_modes [--solves 600] [--seed 0] [--understated 10]

Each solve draws an operator that is strong in a few modes, and a sample that has little of them.
Every iterate is judged, since a solve might end there, and a burst soon dies down. Fails if one
drifts by over 1%, or if any one value moves by over 10% of the detail. The cost rule is off.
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
from benchmarks.reuse.details import Outcome
from benchmarks.reuse.trials import on_each_core

OPERATORS = ("tomography", "spot", "one mode", "scaled rows")


class Setting(NamedTuple):
    """One solve. The operator's norm is at most 1."""

    operator: str = "tomography"
    step: float = 1.9
    has_momentum: bool = False
    falloff: float = 0.0  # the power of a slice's number by which it is weaker
    has_floor: bool = False
    is_split: bool = False
    detail: float = 0.5
    dtype: str = "f"
    shape: tuple[int, int, int] = (4, 48, 48)
    seed: int = 0

    @classmethod
    def drawn(cls, seed: int) -> "Setting":
        rng = np.random.default_rng([seed, 5])
        choices = (
            OPERATORS, (0.5, 1.0, 1.0, 1.9), (False, False, True), (0.0, 0.5, 1.0, 2.0),
            (False, False, True), (False, False, True), (0.1, 0.5, 0.5, 2.0), "ffd",
            ((1, 64, 64), (4, 48, 48), (8, 32, 32)),
        )  # fmt: skip
        drawn = cls(*(each[rng.integers(len(each))] for each in choices), seed)
        return drawn._replace(
            step=min(drawn.step, 1.0) if drawn.has_momentum else drawn.step,
            dtype="f" if drawn.is_split else drawn.dtype,
        )


def _problem(setting: Setting) -> tuple[Callable[[np.ndarray], np.ndarray], np.ndarray]:
    """The operator of the first slice, and the sample."""
    rng, n = np.random.default_rng([setting.seed, 6]), setting.shape[-1]
    radius = n * np.hypot(fft.fftfreq(n)[:, None], fft.rfftfreq(n))
    beads = 1.0 * (rng.random(setting.shape) < 0.03)
    moved = np.roll(beads, (1, 1), (1, 2)) - beads

    def filtered(x: np.ndarray, response: np.ndarray) -> np.ndarray:
        return fft.irfft2(fft.rfft2(x) * response)

    if setting.operator == "tomography":
        return partial(filtered, response=1 / (1 + 2 * radius)), moved
    if setting.operator == "one mode":
        response = rng.uniform(0.01, 0.08) / (1 + radius / n)
        response[0, 0] = rng.uniform(0.2, 1)
        return partial(filtered, response=response), moved
    weights = np.full((n, n), rng.uniform(0.02, 0.1))
    weights[4:7, 4:7], beads[:, :12, :12] = 1, 0
    blur = partial(ndimage.gaussian_filter, sigma=0.5, mode="wrap")
    if setting.operator == "spot":
        return lambda x: blur(weights * blur(x)), beads
    return lambda x: weights * blur(x), beads  # which is not symmetric


def measure(setting: Setting, understated: float = 1.0, iterations: int = 80) -> Outcome:
    """The worst of all iterates."""
    first, sample = _problem(setting)

    def normal(x: np.ndarray, z: int) -> np.ndarray:
        return (first(x) / (1 + z) ** setting.falloff).astype(setting.dtype)

    def exactly(xs: np.ndarray) -> list[np.ndarray]:
        return [normal(x, z) for z, x in enumerate(xs)]

    def iterates(many: Callable[[np.ndarray], Any]) -> np.ndarray:
        xs, ahead = [np.zeros_like(data)], np.zeros_like(data)
        for k in range(iterations):
            x = ahead - setting.step * (np.array(many(ahead)) - data)
            xs.append(np.maximum(x, -0.2) if setting.has_floor else x)
            ahead = xs[-1] + setting.has_momentum * k / (k + 3) * (xs[-1] - xs[-2])
        return np.array(xs[1:], float).reshape(iterations, -1)

    data, refused = np.array(exactly(sample)), False
    declared = {"momentum": setting.has_momentum, "detail": setting.detail, "spread": 1}
    declared["step"] = setting.step / understated
    options = {"tolerance": 0.1, "iterations": iterations, "cost_rule": False, "memory": "32M"}
    try:
        with nearhit.connect(None, job="j", geometry={}, **options) as cache:
            if setting.is_split:
                found = iterates(cache.split_operator("normal", None, **declared).wrap(normal))
            else:
                found = iterates(cache.linear(normal, **declared).many)
    except nearhit.NearhitError:
        refused = True
    errors = found - (exact := iterates(exactly))
    drift = np.max(np.linalg.norm(errors, axis=1) / np.linalg.norm(exact, axis=1))
    hits = cache.stats()["hits_local"] / (iterations * len(data))
    return Outcome(hits, float(drift), float(np.abs(errors).max() / setting.detail), refused)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--solves", type=int, default=600)
    parser.add_argument("--seed", type=int, default=0, help="of the first solve")
    parser.add_argument("--understated", type=float, default=1.0, help="true over declared step")
    options = parser.parse_args()
    logging.getLogger("nearhit").setLevel(logging.ERROR)
    settings = [Setting.drawn(options.seed + i) for i in range(options.solves)]
    outcomes = on_each_core(partial(measure, understated=options.understated), settings)
    groups: dict[str, list[Outcome]] = {}
    failures = 0
    for setting, outcome in zip(settings, outcomes, strict=True):
        groups.setdefault(setting.operator, []).append(outcome)
        if not (outcome.on_course or (outcome.refused and options.understated > 1)):
            print(f"OFF COURSE {setting}: {outcome}")
            failures += 1
    print("| Operator | Solves | Errors | Hits | Worst drift | Worst change |")
    print("|---|---|---|---|---|---|")
    for operator, each in sorted(groups.items()):
        hits, drift, change, _ = np.transpose([one for one in each if not one.refused])
        counts = f"{len(each)} | {sum(one.refused for one in each)}"
        figures = f"{hits.mean():.0%} | {drift.max():.2%} | {change.max():.1%}"
        print(f"| {operator} | {counts} | {figures} |")
    sys.exit(bool(failures))


if __name__ == "__main__":
    main()
