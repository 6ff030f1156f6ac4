"""What entries that outlive a team would save, if every one of them survived.

    python -m experiments.iteration.surviving_entries

A solve goes back from the iteration of a fault to that of its last save, and on to the end. Its new
cache is cold, or has the entries as they were at the fault. "Undisturbed" is the same iterations
without a fault, which no way of keeping entries can beat. The figures are the planes computed from
the save on, and the bytes sent if misses travel as differences, both in whole iterations.

It runs at commit a86eac3, as `experiments/surviving_entries.py`.
"""

from itertools import product

import numpy as np

from benchmarks.reuse.trials import Case, Trial, on_each_core

CASES = [Case("chip", seed=11), Case("tissue", tilt=30, seed=12), Case("particles", seed=13)]
FAULTS = [(27, 28), (27, 32), (27, 60), (60, 61), (60, 70)]


def resume(trial, saved, fault, near, design):
    cache, split = trial.connect()
    solver, skipped = trial.solver(trial.stage(cache, split, near=near)), saved
    solver.run(saved)
    if design != "undisturbed":
        state = [array.copy() for array in (solver.x, solver.v, solver.dual)]
        solver.run(fault)
        solver.x[...], solver.v[...], solver.dual[...] = state
        solver._fista._last_step[...] = 0  # as in a new epoch
        old, (cache, split) = split, trial.connect(iterations=range(saved, trial.case.iterations))
        solver.iteration, solver.stage, skipped = saved, trial.stage(cache, split, near=near), 0
        if design == "surviving":
            new, kept = split._streams[0], old._streams[0]
            new.results, new.near, split._travelling = kept.results, kept.near, old._travelling
    solver.run(trial.case.iterations)
    stream = split._streams[0]
    missed = 1 - np.mean(stream.hits, axis=1)[skipped:]
    widths = np.array(stream.bits[-len(missed) :], float) if near else np.full(len(missed), 32.0)
    return missed @ widths / 32, trial.judge(trial.output(solver), 0, 0).drift


def compare(case):
    trial, designs = Trial(case), ("cold", "surviving", "undisturbed")
    return [
        [resume(trial, *fault, near, design) for design in designs]
        for near, fault in product((False, True), FAULTS)
    ]


if __name__ == "__main__":
    results = np.array(list(on_each_core(compare, CASES)))
    print("                            cold  surviving  undisturbed   largest drift")
    for row, (near, (saved, fault)) in enumerate(product((False, True), FAULTS)):
        means = "".join(f"{mean:10.2f}" for mean in results[:, row, :, 0].mean(0))
        drifts = " ".join(f"{most:.2%}" for most in results[:, row, :, 1].max(0))
        print(f"{'bytes ' if near else 'planes'} save {saved} fault {fault}{means}       {drifts}")
