"""Playing one plan, and judging its record."""

import fcntl
import json
import shutil
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

from tests.cluster.network import machines
from tests.promises.checks import Broken, check_cache, check_job, read_volume
from tests.promises.failures import Failures
from tests.promises.nodes import Nodes, alive, until
from tests.promises.users import User, Users

_CACHE_CLIENT = Path(__file__).with_name("cache_client.py")


def play(plan, root, python=sys.executable):
    """Returns the broken promises and the run's figures. A run that broke one keeps its folder."""
    folder = root / f"seed-{plan.seed}"
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    inputs = _prepare(plan.scan, root, python)
    memory = _tight_memory(plan, inputs, python) if plan.tight_memory else None
    broken, figures = [], Counter()
    with machines(1 + plan.nodes + plan.cache_nodes, folder) as network:
        nodes = Nodes(plan, folder, network, python, memory)
        users = Users(
            User(f"user{number}", nodes, _options(plan, inputs, nodes, cached))
            for number, cached in enumerate(plan.cached)
        )
        try:
            _act(plan, nodes, users, figures)
        except Broken as promise:
            broken.append(promise)
        finally:
            for user in users:
                user.enough = True
                user.may_start.acquire()  # for good
            nodes.close()
    exact, sample = read_volume(inputs / "exact.h5"), read_volume(inputs / "truth.h5") > 0
    for job in users.jobs():
        for promise in check_job(job, exact, sample, memory, figures):
            broken.append(Broken(promise.promise, f"{job.name}: {promise.args[1]}"))
    if plan.cache_clients:
        texts = [path.read_text() for path in folder.glob("client*.jsonl")]
        calls = [json.loads(line) for text in texts for line in text.split("\n")[:-1]]
        broken += check_cache(calls, figures)
    if not broken:
        shutil.rmtree(folder)
    return broken, figures


def _act(plan, nodes, users, figures):
    nodes.open()
    clients = _start_cache_clients(plan, nodes) if plan.cache_clients else []
    for user in users:
        user.start()
    users.wait(lambda: all(user.jobs for user in users), "the users began")
    failures = Failures(nodes, users)
    for fault in plan.faults:
        try:
            failures.inflict(fault)
        except Broken as broken:
            raise Broken(broken.promise, f"in {fault.name}: {broken.args[1]}") from None
        figures["faults"] += 1
    for user in users:
        user.enough = True
    users.wait(lambda: not any(user.is_alive() for user in users), "the last jobs ended")
    users.wait(lambda: True, "the end")
    for client in clients:
        client.terminate()
    until(lambda: not any(map(alive, clients)), "deadline", "the cache clients to close")
    if any(client.wait() for client in clients):
        raise Broken("clients survive", "a cache client failed; see client*.log")
    until(lambda: not _state_files(nodes), "state is deleted", "finished jobs' saves to go")


def _state_files(nodes):
    try:
        return list(nodes.folder.glob("**/state/*/*.pack"))
    except FileNotFoundError:
        return True


def _start_cache_clients(plan, nodes):
    names, clients = nodes.full[:2] + nodes.cache_only[:1], []
    for number, name in enumerate(names):
        words = [nodes.python, _CACHE_CLIENT, nodes.cluster, name, number, len(names), plan.seed]
        with open(path := nodes.folder / f"client{number}.jsonl", "w") as record:
            clients.append(nodes.spawn(nodes.machine(name), words, path.stem, record))
    records = list(nodes.folder.glob("client*.jsonl"))
    until(lambda: all(r.stat().st_size for r in records), "clients survive", "them to connect")
    time.sleep(1)
    return clients


def _options(plan, inputs, nodes, cached):
    scan = plan.scan
    options = {"scan": str(inputs / "scan.h5"), "lamino_angle": scan.tilt, "slices": scan.slices}
    options |= {"iterations": scan.iterations, "save_every": plan.save_every}
    if plan.layout == "private":
        options["nodes"] = plan.nodes
    else:
        options |= {"cluster": nodes.cluster, "nodes": plan.nodes - 1 if plan.spare else None}
    return options | {"no_cache": not cached, "tolerance": 0.1 if cached else None}


def _nearhit(python, *words):
    command = [python, "-m", "nearhit", *map(str, words)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=600)
    if done.returncode:
        raise RuntimeError(f"{command} failed: {done.stderr}")
    return done.stdout


def _prepare(scan, root, python):
    """The scan, its true volume, and its exact solve on one undisturbed node. Runs share them."""
    folder = root / "-".join(map(str, scan))
    folder.mkdir(exist_ok=True)
    shape = ["--lamino-angle", scan.tilt, "--slices", scan.slices]
    with open(folder / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (folder / "exact.h5").exists():
            made = ["--phantom", scan.phantom, "--size", scan.size, "--truth", folder / "truth.h5"]
            _nearhit(python, "simulate", folder / "scan.h5", *shape, *made, "--overwrite")
            solve = ["--no-cache", "--nodes", 1, "--iterations", scan.iterations]
            solve += ["--out", folder / "exact.h5"]
            _nearhit(python, "recon", folder / "scan.h5", *shape, *solve)
    return folder


def _tight_memory(plan, inputs, python):
    """A little over the least that `nearhit plan` allows when one node is down."""
    words = ["--shape", *read_volume(inputs / "scan.h5").shape, "--sample-fits", "--json"]
    words += ["--lamino-angle", plan.scan.tilt, "--slices", plan.scan.slices]
    words += ["--nodes", plan.nodes - 1, "--cores", plan.threads]
    if python == sys.executable:  # earlier releases lack the option, and allow for no roll
        words += ["--rotation-axis-roll", 0]
    least = json.loads(_nearhit(python, "plan", *words))["least_memory"]
    return ((least >> 20) + 2 + plan.seed % 5 * 4) << 20
