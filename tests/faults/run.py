"""One scenario from start to verdict."""

import json
import random
import subprocess
import time
from collections import Counter
from dataclasses import dataclass
from itertools import groupby

import numpy as np

from nearhit.scans.volumes.drift import measure_drift
from tests.faults import (
    data_faults,
    faults,
    program,
    queue_faults,
    rack_faults,
    room_faults,
    team_faults,
)
from tests.faults.check import check
from tests.faults.history import Violation
from tests.faults.rig import ITERATIONS, NEARHIT, Broken, Rig
from tests.faults.scenarios import EVERY_SCAN
from tests.recon.jobs import distance, read

ROUNDING = 1e-5
DRIFT, SAMPLE_DRIFT = 0.01, 0.02
_FAULTS = vars(faults) | vars(data_faults) | vars(team_faults) | vars(rack_faults)
_FAULTS |= vars(queue_faults) | vars(room_faults)
_GEOMETRY = ["--lamino-angle", "20", "--slices", "16"]


@dataclass
class Outcome:
    violations: list
    figures: Counter
    seconds: float
    distance: float | None
    """From the uninterrupted `--no-cache` volume."""


def prepare(folder, scan):
    """Simulate a scan and solve it undisturbed, without the recorder."""
    path, volume = folder / f"{scan}.h5", folder / f"{scan}-volume.h5"
    if not volume.exists():
        for words in (
            ["simulate", path, *EVERY_SCAN[scan]],
            ["recon", path, "--out", volume, "--no-cache", "--nodes", "2"],
        ):
            subprocess.run([*NEARHIT, *words, *_GEOMETRY], check=True, stdout=subprocess.DEVNULL)
    return path, volume


def _exact(scan, iterations, folder):
    words = ["recon", scan, "--out", volume := folder / "exact.h5", "--no-cache", "--nodes", "2"]
    words += ["--iterations", str(iterations), *_GEOMETRY]
    subprocess.run([*NEARHIT, *words], check=True, stdout=subprocess.DEVNULL)
    return volume


def run(scenario, folder, scans):
    scan, reference = prepare(scans, scenario.scan)
    began, chance, found, off = time.monotonic(), random.Random(scenario.seed), [], None
    with Rig(folder, scenario, [scan, *_GEOMETRY]) as rig:
        try:
            rig.start()
            for name, *arguments in scenario.faults:
                rig.note("fault", what=[name, *arguments])
                _FAULTS[name](rig, chance, *arguments)
            if scenario.program:
                _finish(rig)
                if off := distance(np.load(rig.volume), program.result(rig.length)):
                    found.append(Violation("same volume", f"{off:.2g} from the right result"))
            elif not scenario.plant:
                _finish(rig)
                if rig.length != ITERATIONS:
                    reference = _exact(scan, rig.length, folder)
                off = distance(read(rig.volume), read(reference))
                for volume in (rig.volume, *rig.other_jobs.values()):
                    found += _judge_volume(rig, read(volume), read(reference))
                found += _judge_report(rig)
        except Broken as broken:
            during = [event.what for event in rig.history.refresh().of("fault")][-1:]
            found.append(Violation(broken.args[0], f"{broken.args[1]} (after {during})"))
    violations, figures = check(rig.history.refresh())
    figures["faults"] = len(rig.history.of("fault"))
    figures.update({f"runs with {event.name}" for event in rig.history.of("path")})
    return Outcome(found + violations, figures, time.monotonic() - began, off)


def _finish(rig):
    rig.release(ITERATIONS)
    running = {name: rig.processes[name] for name in ("command", *rig.other_jobs)}
    while running:  # queued jobs end in any order, and one wait must not span two of them
        name = rig.wait(
            lambda: next((name for name, each in running.items() if each.poll() is not None), None),
            f"one of {[*running]} to end",
        )
        del running[name]
        if rig.command_ends(name):
            raise Broken("job survives", rig.said(name))
    clients = [name for name in rig.processes if name.startswith("client")]
    for name in clients:
        rig.processes[name].terminate()
    rig.wait(lambda: not any(map(rig.family, clients)), "the cache clients to close")
    rig.wait(lambda: not any(map(rig.packs, rig.names)), "its packs to go", rule="clean-up")


def _judge_volume(rig, volume, reference):
    off = distance(volume, reference)
    if not rig.scenario.cached and not off <= ROUNDING:
        yield Violation("same volume", f"{off:.2g} from the uninterrupted volume")
    if rig.scenario.cached:
        sample = measure_drift(volume, reference).sample
        if not (off <= DRIFT and sample <= SAMPLE_DRIFT):
            yield Violation("drift", f"{off:.2%} in all and {sample:.2%} over the sample")


def _judge_report(rig):
    order = [job for job, _ in groupby(event.job for event in rig.history.of("iteration"))]
    if rig.scenario.queued and len(order) != rig.scenario.jobs:
        yield Violation("admission", f"jobs that can't share the nodes ran in the order {order}")
    report = json.loads(rig.report.read_text())
    if report["iterations"] != rig.length:
        yield Violation("steered", f"{report['iterations']} iterations, and not {rig.length}")
    saves = {save.iteration for save in rig.saves()}
    resumed = {event.iteration for event in rig.events("load")}
    if not {*report["saved"]} <= saves or not resumed <= {*report["resumed_from"]} <= saves | {0}:
        said = f"saved {report['saved']} and resumed from {report['resumed_from']}"
        yield Violation("honest progress", f"the report has {said}, not {saves} and {resumed}")
