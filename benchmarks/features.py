"""Seconds for each feature, through the command and through Python, beside a plain job's.

    python benchmarks/features.py FOLDER SIZE [FEATURE ...]

Scans are a quarter as thick as they are wide, unless the feature says otherwise. Each line has the
seconds, those of the iterations, and the longest other phases. The script needs nothing else from
this repository, so it can time an older version too.
"""

import json
import subprocess
import sys
import time
from pathlib import Path

import numpy as np

import nearhit

SEED, TILT = 311, 20


def commands(n):
    """For each feature, the options of `simulate` and of `recon`."""
    region = f"--region {3 * n // 8}:{5 * n // 8},{3 * n // 8}:{5 * n // 8}"
    offset = f"--rotation-axis {n // 4}"
    return {
        "plain": ("", ""),
        "wide": ("--sample-width 2", ""),
        "thin": (f"--slices {n // 32}", f"--slices {n // 32}"),
        "untilted": ("--lamino-angle 0", "--lamino-angle 0"),
        "offset": (f"{offset} --sample-width 1.4", offset),
        "uneven": (f"--angles {n + 1}", "--skip-proj 5,6,7,30"),
        "sweep": ("", "--tv-weight 0.3,0.6,1"),
        "align": ("--jitter 2", "--align"),
        "fbp": ("", "--reconstruction-type fbp"),
        "try": ("", "--reconstruction-type try"),
        "region": ("", region),
        "approximate": ("", f"{region} --approximate-region"),
    }


def run(words):
    done = subprocess.run([sys.executable, "-m", "nearhit", *words.split()], capture_output=True)
    if done.returncode:
        raise RuntimeError(done.stderr.decode()[-200:])


def through_the_command(folder, n, simulated, solved):
    scan = folder / f"scan{n}{simulated.replace(' ', '')}.h5"
    if not scan.exists():
        run(f"simulate {scan} --size {n} --seed {SEED} {simulated}")
    is_trial, began = solved.endswith("try"), time.perf_counter()
    outputs = f"{folder}/out" if is_trial else f"{folder}/out.h5 --report {folder}/out.json"
    job = f"recon {scan} --lamino-angle {TILT} --slices {n // 4} --overwrite --out {outputs}"
    run(f"{job} {solved}")
    line = f"{time.perf_counter() - began:.1f} s"
    if is_trial:
        return line
    report = json.loads((folder / "out.json").read_text())
    inside = "forward", "planes", "descend", "tv", "agree"
    others = sorted((-t, name) for name, t in report["phases"].items() if name not in inside)
    longest = ", ".join(f"{name} {-t:.1f}" for t, name in others[:3])
    return f"{line}; iterations {sum(report['iteration_seconds']):.1f}, {longest}"


def through_python(n):
    g = nearhit.Geometry(np.arange(n) * 360 / n, TILT, (5 * n // 8, n), n // 4)
    projector, seconds = nearhit.Projector(g), []
    y, x = np.ogrid[-1 : 1 : n * 1j, -1 : 1 : n * 1j]
    volume = np.broadcast_to((np.hypot(y, x) < 0.8) / np.float32(n), projector.volume_shape).copy()

    def timed(name, call, *arguments):
        began, result = time.perf_counter(), call(*arguments)
        seconds.append(f"{name} {time.perf_counter() - began:.2f}")
        return result

    for _ in range(2):
        frames = timed("forward", projector.forward, volume)
        timed("adjoint", projector.adjoint, frames)
        timed("normal", projector.normal, volume)
    frames += np.random.default_rng(SEED).standard_normal(frames.shape, np.float32) / 100
    timed("solve", nearhit.solve, frames, g)
    return ", ".join(seconds)


def main(folder, size, *features):
    n = int(size)
    for name in features or [*commands(n), "python"]:
        try:
            if name == "python":
                print(name, through_python(n))
            else:
                print(name, through_the_command(Path(folder), n, *commands(n)[name]))
        except RuntimeError as error:
            print(name, "failed:", error)


if __name__ == "__main__":
    main(*sys.argv[1:])
