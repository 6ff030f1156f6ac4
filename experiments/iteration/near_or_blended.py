"""The plane exchange's bytes with blends of two whole results, and with near misses.

python -m experiments.iteration.near_or_blended [SIZE]

It runs at commit a86eac3, as `experiments/near_or_blended.py`.
"""

import sys

from benchmarks.reuse.drift import measure
from benchmarks.reuse.trials import Case, Trial, on_each_core


def compare(case: Case) -> str:
    (alone, near), sent = measure(case)
    blended, _ = Trial(case).cached(blend=True)
    ways = {"in place": alone, "blended": blended}
    lines = [f"  {way:9}{1 - each.hits:6.1%} sent  {each}" for way, each in ways.items()]
    return "\n".join([str(case), *lines, f"  near     {sent:6.1%} sent  {near}"])


if __name__ == "__main__":
    size = int(sys.argv[1]) if sys.argv[1:] else 256
    kinds = [{}, {"weighting": 0}, {"phantom": "tissue"}, {"width": 2.5}, {"tilt": 0}]
    for text in on_each_core(compare, [Case(size=size, seed=53, **kind) for kind in kinds]):
        print(text)
