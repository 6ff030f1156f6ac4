"""Check the promises from outside: `python -m tests.promises 0-59 --parallel 4`."""

import argparse
import shutil
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.promises.plan import draw
from tests.promises.play import play


def seeds(text):
    first, _, last = text.partition("-")
    return range(int(first), int(last or first) + 1)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("seeds", type=seeds, nargs="+", help="seeds, or ranges such as 0-59")
    add("--parallel", type=int, default=2, help="runs at once; allow about two cores for each")
    add("--folder", type=Path, help="where runs work, and failed ones keep their records")
    add("--python", default=sys.executable, help="the Python that has the nearhit to test")
    given = parser.parse_args()
    if given.folder:
        given.folder.mkdir(parents=True, exist_ok=True)
    root = Path(tempfile.mkdtemp(prefix="promises-", dir=given.folder)).resolve()

    def run(seed):
        began, plan = time.monotonic(), draw(seed)
        try:
            broken, figures = play(plan, root, given.python)
        except Exception as error:
            broken, figures = [f"harness: {error!r}"], Counter()
        names = ", ".join(fault.name for fault in plan.faults)
        lines = [f"seed {seed}: {'BROKEN' if broken else 'kept'}, {time.monotonic() - began:.0f} s"]
        lines[0] += f" ({plan.layout}; {names}) {dict(+figures)}"
        lines += [f"    {each}" for each in ([*broken[:8], plan] if broken else [])]
        print("\n".join(lines), flush=True)
        return bool(broken), figures

    chosen = sorted({seed for each in given.seeds for seed in each})
    with ThreadPoolExecutor(given.parallel) as pool:
        failures, figures = zip(*pool.map(run, chosen), strict=True)
    failed = [seed for seed, failure in zip(chosen, failures, strict=True) if failure]
    print(f"{len(failed)} of {len(chosen)} seeds failed {failed}: {dict(sum(figures, Counter()))}")
    if failed:
        sys.exit(f"their records are in {root}")
    shutil.rmtree(root)


if __name__ == "__main__":
    main()
