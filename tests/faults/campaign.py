"""Many seeded fault runs: `python -m tests.faults.campaign`."""

import argparse
import os
import shutil
import sys
import tempfile
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from tests.faults.check import summary
from tests.faults.history import Violation
from tests.faults.run import Outcome, prepare, run
from tests.faults.scenarios import EVERY_SCAN, RUNS, scenario


def _one(seed, folder):
    """A run that fails keeps its history, logs and disks."""
    place = folder / f"seed-{seed}"
    try:
        outcome = run(scenario(seed), place, folder)
    except KeyboardInterrupt:
        raise
    except BaseException:
        return Outcome([Violation("the rig itself", traceback.format_exc())], Counter(), 0, None)
    shutil.rmtree(place / "etcd" if outcome.violations else place, ignore_errors=True)
    return outcome


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--runs", type=int, default=RUNS, help="seeds 0, 1, ...")
    add("--seeds", type=int, nargs="+", help="these seeds instead")
    add("--parallel", type=int, default=len(os.sched_getaffinity(0)), help="runs at a time")
    add("--folder", type=Path, help="a new folder, on a real disk; by default a temporary one")
    options = parser.parse_args()
    folder = (options.folder or Path(tempfile.mkdtemp(prefix="nearhit-faults-"))).resolve()
    folder.mkdir(parents=True, exist_ok=True)
    began, outcomes = time.monotonic(), {}
    for scan in EVERY_SCAN:
        prepare(folder, scan)
    with ProcessPoolExecutor(options.parallel) as pool:
        seeds = options.seeds or range(options.runs)
        running = {pool.submit(_one, seed, folder): seed for seed in seeds}
        for future in as_completed(running):
            seed = running[future]
            outcome = outcomes[seed] = future.result()
            faults = "; ".join(" ".join(map(str, filter(None, f))) for f in scenario(seed).faults)
            verdict = "FAILED" if outcome.violations else "ok"
            print(f"seed {seed}: {verdict} in {outcome.seconds:.0f} s: {faults}", flush=True)
            if outcome.violations:
                print(f"  {scenario(seed)}\n{summary(outcome.violations)}", flush=True)

    for name, figure in sum((outcome.figures for outcome in outcomes.values()), Counter()).items():
        print(f"{figure:>12,} {name}")
    for cached, kind in enumerate(("--no-cache", "cached")):
        ends = [o.distance for s, o in outcomes.items() if scenario(s).cached == cached]
        if ends := [distance for distance in ends if distance is not None]:
            print(f"{len(ends)} {kind} volumes, at most {max(ends):.2g} from the uninterrupted one")
    failed = sorted(seed for seed, outcome in outcomes.items() if outcome.violations)
    print(
        f"{len(outcomes)} runs in {time.monotonic() - began:.0f} s, {len(failed)} failed", *failed
    )
    if failed:
        sys.exit(f"their histories and logs are in {folder}")
    if not options.folder:
        shutil.rmtree(folder)


if __name__ == "__main__":
    main()
