"""The main job, from command to finished volume: seconds, drift, peak memory and three ratios.

    python -m benchmarks.main_job --size 512 --slices 128 --nodes 8
    python -m benchmarks.main_job --gbit 2 --quick         each node on an imitation machine
    python -m benchmarks.main_job --gbit 2 --quick --lose-at 0.75      and one of them is lost

The cached and the exact command take turns. Every cached volume is checked against the drift
limits, and the exit status is 1 if one breaks them.
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import ExitStack
from pathlib import Path

from benchmarks import imitation
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.lamino.simulation.scan_file import write_scan
from nearhit.scans.volumes import drift
from nearhit.scans.volumes.writing import open_volume

TILT = 20.0
SWEEP = "0.67,1,1.5,2.25"


class Job:
    def __init__(self, arguments, folder, machines=None):
        self.folder, self.machines, self.python = folder, machines, arguments.python
        self.simulator = Simulator(
            Simulation(
                phantom=arguments.phantom,
                size=arguments.size,
                slices=arguments.slices,
                tilt=TILT,
                seed=arguments.seed,
                sample_width=arguments.sample_width,
            )
        )
        self.scan = folder / "scan.h5"
        write_scan(self.simulator, self.scan)
        self.geometry = ["--lamino-angle", TILT, "--slices", arguments.slices]
        nodes = ["--cluster", folder / "cluster"] if machines else ["--nodes", arguments.nodes]
        self.words = [*nodes, *arguments.more]
        if arguments.sample_width:
            self.geometry += ["--beam", "steady"]
        if arguments.weighting is not None:
            self.geometry += ["--weighting", arguments.weighting]

    def path(self, name):
        return self.folder / f"{name}.h5"

    def recon(self, name, *words):
        """The run's report, with the seconds that the whole command took."""
        report = self.folder / "run.json"
        self.path(name).unlink(missing_ok=True)
        line = ["recon", self.scan, *self.geometry, *self.words, *words]
        line += ["--out", self.path(name), "--report", report]
        machines = self.machines
        before, began = machines and machines.bytes_sent(), time.perf_counter()
        run(*(machines.on(0) if machines else ()), self.python, "-m", "nearhit", *line)
        measured = {"seconds": time.perf_counter() - began}
        if machines:
            measured["wire_bytes"] = machines.bytes_sent() - before
        return json.loads(report.read_text()) | measured

    def recon_losing(self, machine, after):
        """A cached run, `after` seconds into which a machine is destroyed."""
        fault = threading.Timer(after, self.machines.destroy, [machine])
        fault.start()
        report = self.recon("disturbed")
        fault.join()
        if not report["resumed_from"]:
            sys.exit("the job was over before the machine was lost")
        self.machines.replace(machine)
        self.machines.wait_for_nodes()
        return report

    def drift(self, name):
        """From the exact volume: over all of it, over the sample, and in faint features."""
        with open_volume(self.path(name)) as volume, open_volume(self.path("exact")) as exact:
            found = drift.measure_drift(volume, exact)
            contrasts = map(self.simulator.phantom.contrasts, (volume, exact))
            return found.whole, found.sample, drift.contrast_change(*contrasts)

    def outside_baseline(self, *words):
        """Run to the cached volume's error from the truth, after a run that fills Numba's cache."""
        line = [sys.executable, "-m", "benchmarks.finufft_baseline", self.scan, *self.geometry]
        line += ["--out", self.path("outside"), *words]
        if not words:
            run(*line, "--iterations", 1)
        return json.loads(run(*line, "--target", self.path("cached")).splitlines()[-1])

    def first_as_close(self, distance, iterations):
        """The fewest exact iterations that come within `distance` of the last, and their time."""
        too_few, enough, seconds, gap = 0, iterations, None, 1
        while enough - too_few > 1:
            count = max(enough - gap, (too_few + enough) // 2)
            taken = self.recon("early", "--no-cache", "--iterations", count)["seconds"]
            if self.drift("early")[0] <= distance:
                enough, seconds, gap = count, taken, 4 * gap
            else:
                too_few = count
        return enough, seconds


def run(*words):
    done = subprocess.run(list(map(str, words)), capture_output=True, text=True)
    if done.returncode:
        sys.exit(done.stdout + done.stderr)
    return done.stdout


def sent(runs):
    return statistics.median(one["wire_bytes"] for one in runs)


def describe(name, runs):
    seconds = [one["seconds"] for one in runs]
    last = runs[-1]
    hits = (last["hits_local"] + last["hits_remote"]) / max(last["lookups"] + last["bypassed"], 1)
    print(
        f"{name:<7}{statistics.median(seconds):6.2f} s ({' '.join(f'{s:.2f}' for s in seconds)}), "
        f"hits {hits:.0%}, saves {' '.join(str(len(one['saved'])) for one in runs)}, "
        f"largest worker {last['peak_memory'] / 2**20:.0f} MiB"
        + (f", sent {sent(runs) / 1e9:.2f} GB" if "wire_bytes" in last else "")
    )
    print("   " + " ".join(f"{phase} {s:.2f}" for phase, s in last["phases"].items() if s >= 0.01))
    return statistics.median(seconds)


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--phantom", default="chip")
    parser.add_argument("--size", type=int, default=512, help="detector width")
    parser.add_argument("--slices", type=int, default=128)
    parser.add_argument("--sample-width", type=float)
    parser.add_argument("--seed", type=int, default=7)
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--weighting", type=float, help="0 is plain least squares")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--quick", action="store_true", help="only the first ratio")
    parser.add_argument("--sweep", action="store_true", help="also time four TV weights as one job")
    parser.add_argument("--python", default=sys.executable, help="with the nearhit to time")
    imitation.add_arguments(parser)
    parser.add_argument("more", nargs="*", help="after --, more options for recon")
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    with ExitStack() as stack:
        folder, machines = Path(stack.enter_context(tempfile.TemporaryDirectory())), None
        if arguments.gbit:
            cluster = imitation.cluster(arguments.nodes, arguments, folder, arguments.python)
            machines = stack.enter_context(cluster)
        job = Job(arguments, folder, machines)
        exact_runs, cached_runs, drifts = [], [], []
        for _ in range(arguments.repeats):
            exact_runs.append(job.recon("exact", "--no-cache"))
            cached_runs.append(job.recon("cached"))
            drifts.append(job.drift("cached"))
        exact, cached = describe("exact", exact_runs), describe("cached", cached_runs)
        worst = [max(each) for each in zip(*drifts, strict=True)]
        print("drift {:.3%}, in the sample {:.3%}, faint features {:.1%}".format(*worst))
        print(f"1. against --no-cache: {exact / cached:.2f}x")
        if machines:
            print(f"   bytes sent: {sent(cached_runs) / sent(exact_runs):.1%} of --no-cache's")
        if machines and arguments.lose_at:
            runs = []
            for _ in range(arguments.repeats):
                runs.append(job.recon_losing(arguments.nodes // 2, arguments.lose_at * cached))
                drifts.append(job.drift("disturbed"))
            ratio, resumed = describe("lost", runs) / cached, [one["resumed_from"] for one in runs]
            print(f"a machine lost: {ratio:.2f}x the time, resumed from iterations {resumed}")
        if arguments.sweep:
            sweep = describe("sweep", [job.recon("sweep", "--tv-weight", SWEEP, "--overwrite")])
            drifts.append(job.drift("sweep_tv1.0"))
            print(f"four weights: {sweep / cached:.2f}x the time of one, drift {drifts[-1][0]:.3%}")
        if not arguments.quick:
            count, seconds = job.first_as_close(worst[0], exact_runs[0]["iterations"])
            ratio = (seconds or exact) / cached
            print(f"2. against --no-cache stopped at iteration {count}: {ratio:.2f}x")
            for name, words in (("FINUFFT", []), ("its Toeplitz variant", ["--toeplitz"])):
                found = job.outside_baseline(*words)
                outcome = "reached" if found["reached"] else "did not reach"
                print(
                    f"3. against {name}, which {outcome} the same error in {found['iterations']} "
                    f"iterations and {found['seconds']:.1f} s: {found['seconds'] / cached:.1f}x"
                )
    limits = drift.DRIFT_LIMIT, drift.SAMPLE_DRIFT_LIMIT, drift.CONTRAST_LIMIT
    if any(found > limit for one in drifts for found, limit in zip(one, limits, strict=True)):
        sys.exit("the drift is over its limit")


if __name__ == "__main__":
    main()
