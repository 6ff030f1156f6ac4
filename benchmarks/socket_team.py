"""What a cached solve between machines costs in processor time and bytes, on one machine.

    python -m benchmarks.socket_team FOLDER [--size 1024] [--slices 96] [--nodes 2] [--judge]

The nodes are processes that share out the cores, with encrypted sockets and the codes of slow
links. FOLDER keeps the simulated scan's data term, and with `--judge` its exact volume. Each row is
the mean of some iterations. Times are nanoseconds of a core for each value of the planes, and the
last column adds what the bytes cost on rented machines.
"""

import argparse
import multiprocessing
import os
import resource
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path

import msgspec
import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.reuse.one_node import budget_of, on_mesh
from benchmarks.reuse.samples import Case, simulator_of
from benchmarks.reuse.trials import local_change
from benchmarks.truth import Case as PreparedScan
from nearhit import libc
from nearhit.backends.alone import engine_alone
from nearhit.backends.host.hardware import Hardware
from nearhit.cache.policy.gates import DEFAULT_TOLERANCE
from nearhit.engine.problem import Problem
from nearhit.jobs.worker.listener import Listener
from nearhit.jobs.worker.saving import NOTICE_STEPS
from nearhit.lamino.operators.whole import Operator
from nearhit.lamino.solver.survey import Survey
from nearhit.recon.start.fresh_memory import touch_state
from nearhit.team.mesh import Mesh

SECRET = os.urandom(64)
NANOSECONDS_A_BYTE = 7
STRETCHES = 0, 1, 2, 3, 10, 20, 40, 60, 80


def prepare(case, folder, judge):
    """Leaves the problem, the data term and perhaps the exact volume in the folder."""
    cores = len(os.sched_getaffinity(0))
    if not (folder / "data.npy").exists():
        folder.mkdir(parents=True, exist_ok=True)
        with ThreadPoolExecutor(cores) as pool:
            scan = PreparedScan(simulator_of(case), pool)
            geometry = scan.geometry(case.weighting)
            problem = Problem(geometry, (case.tv,), case.iterations, True, DEFAULT_TOLERANCE)
            (folder / "problem").write_bytes(msgspec.msgpack.encode((problem, scan.survey)))
            data_term = Operator(geometry, pool).backproject(scan.padded(geometry))
        np.save(folder / "data.npy", data_term)
    if judge and not (folder / "exact.npy").exists():
        problem, survey = stored(folder)
        exact = msgspec.structs.replace(problem, tolerance=None)
        with engine_alone(exact, survey, cores) as (engine, backend):
            backend.data_term[...] = np.load(folder / "data.npy", "r")
            engine.run()
            np.save(folder / "exact.npy", backend.volumes[0])


def stored(folder):
    return msgspec.msgpack.decode((folder / "problem").read_bytes(), type=tuple[Problem, Survey])


def work(rank, folder, options, parent):
    each = len(usable := sorted(os.sched_getaffinity(0))) // options.nodes  # all must be alike
    cores = usable[rank * each : (rank + 1) * each]
    os.sched_setaffinity(0, cores)
    libc.keep_freed_arrays()
    address = f"127.0.0.{rank + 2}"  # calls come from 127.0.0.1, and so are encrypted
    listener = Listener(address, address, SECRET)
    parent.send(listener.endpoint)
    listener.open_mesh(1, mesh := Mesh(rank, list(map(str, range(options.nodes)))), parent.recv())
    (problem, survey), counts = stored(folder), []
    hardware = Hardware([len(cores)] * options.nodes, False, has_fast_links=options.fast_links)
    budget, data_term = (
        budget_of(problem, options.nodes, len(cores)),
        np.load(folder / "data.npy", "r"),
    )

    def count():
        used = resource.getrusage(resource.RUSAGE_SELF)
        counts.append([time.perf_counter(), *used[:2], used.ru_minflt, mesh.bytes_sent])

    with on_mesh(mesh, hardware, problem, survey, data_term, budget) as engine:
        with touch_state(engine.backend, engine):
            engine.backend.prepare(cached=True)
        mesh.barrier()
        count()
        while engine.iteration < options.iterations:
            if engine.iteration + NOTICE_STEPS in options.saves:
                engine.clear_debts()
            engine.iterate()
            count()
        engine.stop()
        mesh.barrier()
        parent.send((counts, engine.hit_rate, engine.backend.volumes[0] if options.judge else None))
        parent.recv()


def measure(folder, options):
    context, pipes, workers = multiprocessing.get_context("fork"), [], []
    for rank in range(options.nodes):
        ours, theirs = context.Pipe()
        workers.append(context.Process(target=work, args=(rank, folder, options, theirs)))
        workers[-1].start()
        theirs.close()
        pipes.append(ours)
    try:
        endpoints = [pipe.recv() for pipe in pipes]
        for pipe in pipes:
            pipe.send(endpoints)
        return zip(*[pipe.recv() for pipe in pipes], strict=True)
    finally:
        for worker in workers:
            worker.kill()
            worker.join()


def report(counts, geometry):
    """`counts[node, iteration]` are totals so far."""
    nodes, done = len(counts), counts.shape[1] - 1
    values = 2 * geometry.convolved_planes * geometry.n**2
    ends = [end for end in STRETCHES if end < done] + [done]
    print("| Iterations | Seconds | Own | Kernel | Page faults | Bits | With the links |")
    print("|---" * 7 + "|")
    for first, stop in [*pairwise(ends), (0, done)]:
        seconds, *times, faults, sent = (counts[:, stop] - counts[:, first]).sum(0) / (stop - first)
        own, kernel = 1e9 * np.array(times) / values
        crossing = sent / values * nodes / (nodes - 1)  # as in a large team
        print(
            f"| {first + 1} to {stop} | {seconds / nodes:.2f} | {own:.2f} | {kernel:.2f} "
            f"| {faults:.0f} | {4 * crossing:.2f} "
            f"| {own + kernel + NANOSECONDS_A_BYTE * crossing:.1f} |"
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--phantom", default="chip")
    parser.add_argument("--size", type=int, default=1024)
    parser.add_argument("--slices", type=int, default=96)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--nodes", type=int, default=2)
    parser.add_argument("--iterations", type=int, default=80, help="stop after so many of 80")
    parser.add_argument("--fast-links", action="store_true", help="use their codes")
    parser.add_argument("--saves", type=int, nargs="*", default=[], help="clear debts for these")
    parser.add_argument("--judge", action="store_true", help="compare with the exact volume")
    options = parser.parse_args()
    threadpool_limits(1)
    size = options.size
    case = Case(
        options.phantom, size, angles=3 * size // 4, slices=options.slices, seed=options.seed
    )
    folder = options.folder / str(case).replace(" ", "_")
    (
        preparing := multiprocessing.Process(target=prepare, args=(case, folder, options.judge))
    ).start()
    preparing.join()
    counts, hits, volumes = measure(folder, options)
    geometry = stored(folder)[0].geometry
    print(f"{case}: {geometry.convolved_planes} planes, {hits[0]:.0%} of hits")
    report(np.array(counts), geometry)
    if options.judge:
        change = local_change(np.concatenate(volumes), np.load(folder / "exact.npy"))
        print(f"Local change: {1e6 * change:.1f} millionths")


if __name__ == "__main__":
    main()
