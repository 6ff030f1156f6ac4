"""How many lookups are late by the caller's clock while nodes fail, and where their time went.

    python -m benchmarks.cache.deadline --clients 20 --seconds 60

Each client has a node of its own, and looks up skewed locations over sockets. Every few seconds
one node's cache process is paused or killed. Nothing is excused: the causes are only named.
After each hit comes a call of an empty function, which shows what the scheduler alone adds.
"""

import argparse
import json
import multiprocessing
import os
import signal
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from itertools import filterfalse
from pathlib import Path
from types import SimpleNamespace

import numpy as np

import nearhit
from benchmarks.cache import lateness
from benchmarks.cache.large import send
from nearhit.cache import operator as first_look
from nearhit.cache import operator_entries as last_look
from nearhit.cache.entering import entered
from nearhit.cache.remote.fetch import SOCKETS_ONLY_VARIABLE
from nearhit.cluster.launch import local
from nearhit.cluster.resources import parse_size

PROMISED = 0.005
_FAULT_SECONDS = 2.0


def empty(looks: Callable[[], float], x: object, location: object = None) -> None:
    """The least that a lookup could be: a first look at the clock, and a last."""
    looks()
    for _ in iter(looks, None):
        return


def client(folder: str, node: str, rank: int, end: float, options: argparse.Namespace) -> tuple:
    """Its counts, and the story of each late lookup."""
    chance, looks = np.random.default_rng([options.seed, rank]), list[float]()
    # No Python runs in this clock, so it adds no point at which threads can switch.
    noting = filterfalse(looks.append, iter(time.monotonic, None)).__next__
    last_look.time = SimpleNamespace(monotonic=noting)
    first_look.entered = lambda first_line: looks.append(entered(first_line)) or looks[0]
    machine, counts, stories, unseen = lateness.Machine({}), Counter[str](), [], []
    with nearhit.connect(
        folder, job=f"j{rank % 3}", geometry={}, tolerance=0.1, node=node
    ) as cache:
        operator = cache.operator("f", solver="unchecked")
        while time.monotonic() < end:
            time.sleep(chance.exponential(options.pause))
            place = int(options.locations ** chance.random())
            x = np.random.default_rng(place).standard_normal(4096, np.float32)
            before = machine.read()
            looks.clear()
            began = time.monotonic()
            y = operator.lookup(x, location=place)
            ended = time.monotonic()
            counts["misses" if y is None else "hits"] += 1
            if ended - began > PROMISED:
                story = {name: value - before[name] for name, value in machine.read().items()}
                story |= {"ms": 1e3 * (ended - began), "hit": y is not None}
                story |= {"before": 1e3 * (looks[0] - began), "after": 1e3 * (ended - looks[-1])}
                stories.append({name: round(value, 3) for name, value in story.items()})
                stories[-1]["cause"] = lateness.cause(story)
            if y is not None:
                outside = looks[0] - began + ended - looks[-1]
                time.sleep(chance.exponential(options.pause))  # so that it runs as cold
                machine.read()
                looks.clear()
                began = time.monotonic()
                empty(noting, x, location=place)
                ended = time.monotonic()
                unseen.append((outside, looks[0] - began + ended - looks[-1]))
                assert (y == place).all(), "a hit was wrong"
            elif chance.random() < options.keep:
                size = options.sizes[place % len(options.sizes)]
                operator.put(x, np.full(size // 4, place, np.float32), location=place)
            del y  # or the next lookup's time would include freeing it
        counts["remote hits"] = cache.stats()["hits_remote"]
    return counts, stories, unseen


def measure(folder: str, options: argparse.Namespace) -> list[tuple]:
    chance = np.random.default_rng(options.seed)
    with (
        local.private(folder, 1, None, options.memory, cache_nodes=options.clients - 1) as cluster,
        multiprocessing.get_context("spawn").Pool(options.clients) as pool,
    ):
        end = time.monotonic() + options.seconds
        tasks = [(folder, each.name, i, end, options) for i, each in enumerate(cluster.members())]
        running = pool.starmap_async(client, tasks, 1)
        while not running.ready():
            running.wait(_FAULT_SECONDS)
            victim = {"cache": cluster.members()[chance.integers(options.clients)].pids.cache}
            send(victim, chance.choice([signal.SIGSTOP, signal.SIGKILL]))
            running.wait(_FAULT_SECONDS)
            send(victim, signal.SIGCONT)
        return running.get()


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--clients", type=int, default=20)
    add("--seconds", type=float, default=60)
    add("--pause", type=float, default=0.01, help="mean seconds between a client's lookups")
    add("--locations", type=int, default=5000)
    add("--sizes", type=parse_size, nargs="+", default=[1000, 16 << 10, 256 << 10, 4 << 20])
    add("--keep", type=float, default=0.3, help="share of misses whose result is put")
    add("--memory", type=parse_size, default="128M", help="of each node's cache")
    add("--seed", type=int, default=0)
    add("--out", type=Path, help="a JSON file for the stories of the late lookups")
    options = parser.parse_args()
    os.environ.update({SOCKETS_ONLY_VARIABLE: "1", "OPENBLAS_NUM_THREADS": "1"})
    with tempfile.TemporaryDirectory() as folder:
        each_count, each_story, unseen = zip(*measure(folder, options), strict=True)
    counts, stories = sum(each_count, Counter()), [s for each in each_story for s in each]
    prompt = 1 - len(stories) / (counts["hits"] + counts["misses"])
    print(f"{prompt:.3%} of lookups within 5 ms:", dict(counts))
    print("µs outside the looks at the clock (p50, 99, 99.9, most), and how many took over 0.5 ms:")
    both = 1e6 * np.array([pair for each in unseen for pair in each]).T
    for name, outside in zip(("a hit", "an empty function"), both, strict=True):
        print(f"  {name}:", np.percentile(outside, [50, 99, 99.9, 100]).round(), sum(outside > 500))
    print("late misses:", dict(Counter(s["cause"] for s in stories if not s["hit"]).most_common()))
    late_hits = [story for story in stories if story["hit"]]
    print(f"late hits: {len(late_hits)}", *late_hits[:10], sep="\n")
    if options.out:
        options.out.write_text(json.dumps(stories))


if __name__ == "__main__":
    main()
