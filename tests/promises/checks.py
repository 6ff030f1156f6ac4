"""The promises, as checks on what the clients recorded. README.md explains the limits."""

import json
import math
from pathlib import Path

import h5py
import numpy as np

PATIENCE = 60
EXACT, DRIFT, SAMPLE_DRIFT = 1e-5, 0.01, 0.02
TOLERANCE = 0.1
DEADLINE, AROUND_A_LOOKUP, LATE_SHARE, STALL = 0.005, 0.002, 0.01, 0.25
STANDSTILLS = 1
"""Late hits that pass: a pause after the last look at the clock need not show as a wait."""


class Broken(Exception):
    """A promise, and the evidence that it was broken."""

    def __init__(self, promise, evidence):
        super().__init__(promise, evidence)
        self.promise = promise

    def __str__(self):
        return ": ".join(self.args)


def read_volume(path):
    with h5py.File(path) as file:
        return file["exchange/data"][...].astype("f8")


def distance(volume, reference):
    return float(np.linalg.norm(volume - reference) / np.linalg.norm(reference))


def check_volume(volume, exact, sample, cached):
    if not (off := distance(volume, exact)) <= (DRIFT if cached else EXACT):
        yield Broken("on course" if cached else "exact", f"{off:.2e} from the undisturbed solve")
    ours, theirs = volume[sample], exact[sample]
    if not (off := distance(ours - ours.mean(), theirs - theirs.mean())) <= SAMPLE_DRIFT:
        yield Broken("on course", f"{off:.2%} over the sample")


def check_saves(told, report):
    """`told` is a job's progress in the order in which it came. `report` may be None."""
    saved = {}  # the last save that each epoch announced
    for now in told:
        floor = max((save for epoch, save in saved.items() if epoch < now["epoch"]), default=0)
        if now["iteration"] and min(now["iteration"], now["saved_iteration"] or 0) < floor:
            yield Broken("saved", f"iteration {floor} had been saved, and then came {now}")
            return
        saved[now["epoch"]] = max(saved.get(now["epoch"], 0), now["saved_iteration"] or 0)
    if report is None:
        return
    resumed = report["resumed_from"]
    if lost := {*saved.values()} - {0, *report["saved"]}:
        yield Broken("saved", f"{lost} were announced, but the report has {report['saved']}")
    last = max((now["epoch"] for now in told if now["state"] == "solving"), default=0)
    floor = max((save for epoch, save in saved.items() if epoch < last), default=0)
    if resumed != sorted(resumed) or max(resumed, default=0) < floor:
        yield Broken("saved", f"iteration {floor} had been saved, but it resumed from {resumed}")


def check_job(job, exact, sample, memory, figures):
    out, path = Path(job.options["out"]), Path(job.options["report"])
    cached = not job.options["no_cache"]
    report = json.loads(path.read_text()) if job.ended and path.exists() else None
    yield from check_saves(job.told, report)
    if out.exists():  # a volume appears only when it is complete
        yield from check_volume(read_volume(out), exact, sample, cached)
        figures["volumes"] += 1
    if job.ended and not job.error and not (out.exists() and (report or job.interrupted)):
        yield Broken("job survives", "the command succeeded without a volume and a report")
    if report:
        figures["recoveries"] += len(report["resumed_from"])
        figures["plane hits"] += (hits := report["hits_local"] + report["hits_remote"])
        if hits and not cached:
            yield Broken("exact", f"{hits} hits under --no-cache")
        if len(report["change"]) != job.options["iterations"]:
            yield Broken("job survives", f"it reports {len(report['change'])} iterations")
        if memory and report["peak_memory"] > memory:
            yield Broken("memory", f"a worker took {report['peak_memory']} of {memory} bytes")


def check_hits(calls):
    puts = {call["label"]: call for call in calls if call["kind"] == "put"}
    for hit in (call for call in calls if call["kind"] == "lookup" and "label" in call):
        put = puts.get(hit["label"])
        if not put or put["checksum"] != hit["checksum"] or put["time"] > hit["time"]:
            yield Broken("right hits", f"nobody had put {hit}")
        elif (put["scope"], put["location"]) != (hit["scope"], hit["location"]):
            yield Broken("isolation", f"{hit} was served from {put}")
        elif 2 * math.sin(abs(put["turn"] - hit["turn"]) / 2) > TOLERANCE:
            yield Broken("right hits", f"{hit} is outside the tolerance of {put}")


def check_times(calls):
    def own(call):
        return call["seconds"] - call["waited"]

    # Many gated lookups never ask the store, so the others must also keep the share by themselves.
    for kinds in ["lookup"], ["lookup", "gated lookup"]:
        lookups = [call for call in calls if call["kind"] in kinds]
        late = [call for call in lookups if own(call) > DEADLINE + AROUND_A_LOOKUP]
        hits = sum(call.get("hit", "label" in call) for call in late)
        if len(late) > LATE_SHARE * len(lookups) or hits > STANDSTILLS:
            what = f"{len(late)} of {len(lookups)} lookups were late, {hits} as hits"
            yield Broken("deadline", what)
            break
    if stalls := [call for call in calls if "seconds" in call and own(call) > STALL]:
        yield Broken("deadline", f"{len(stalls)} calls stalled, such as {max(stalls, key=own)}")


def check_cache(calls, figures):
    yield from check_hits(calls)
    yield from check_times(calls)
    for call in calls:
        if call["kind"] == "solve":
            kind = "wrapped" if call["workload"] == "forced" else "usual"
            figures[f"{kind} solves"] += 1
            figures[f"{kind} hits"] += call["hits"]
            if (kind, call.get("solver")) == ("wrapped", "plain-fista"):
                figures["FISTA solves"] += 1
                figures["FISTA hits"] += call["hits"]
            if not call["drift"] <= DRIFT:
                yield Broken("on course", f"a wrapped solve drifted by {call['drift']:.2%}")
        elif call["kind"] == "lookup":
            figures["lookups"] += 1
            figures["hits"] += "label" in call
            figures["remote hits"] += "label" in call and not call["own"]
    if figures["FISTA solves"] and not figures["FISTA hits"]:
        yield Broken("harness", "no FISTA hit, so its gates went untested")
    if not (figures["hits"] and figures["wrapped hits"] and figures["usual hits"]):
        yield Broken("harness", "lookups or wrapped calls never hit, so they went untested")
