"""How many of another node's results a client finds, by the size of the cluster.

    python -m benchmarks.cache.found --nodes 16 17 64 1000

One client stores results and flushes. A client on another node then looks each up once, over
sockets, and checks it. On a cluster that is up, run the first line on one machine, and when it has
printed, the second on another:

    python -m benchmarks.cache.found --cluster etcd://HOST:PORT --run NAME --only put
    python -m benchmarks.cache.found --cluster etcd://HOST:PORT --run NAME --only look
"""

import argparse
import os
import tempfile
import time
from contextlib import ExitStack

import numpy as np

import nearhit
from nearhit.cache.remote.fetch import SOCKETS_ONLY_VARIABLE
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local
from nearhit.cluster.resources import parse_size


def measure(cluster: Cluster, options: argparse.Namespace) -> None:
    random = np.random.default_rng(0)
    inputs = random.standard_normal((options.results, options.size // 4), np.float32)
    names = [member.name for member in cluster.members()]
    with ExitStack() as stack:

        def connect(node: str) -> tuple:
            settings = {"job": options.run, "geometry": {}, "tolerance": 0.1}
            cache = nearhit.connect(cluster, node=None if options.only else node, **settings)
            return stack.enter_context(cache), cache.operator("f", solver="unchecked")

        if options.only != "look":
            cache, operator = connect(names[1])
            for place, x in enumerate(inputs):
                operator.put(x, 2 * x, location=place)
            assert cache.flush(60), "the results could not be published"
        if options.only == "put":
            return print("stored", flush=True)
        cache, operator = connect(names[-2])
        hits, seconds = 0, []
        for i in random.permutation(len(inputs)).tolist():
            time.sleep(options.pause)
            began = time.perf_counter()
            y = operator.lookup(inputs[i], location=i)
            seconds.append(time.perf_counter() - began)
            assert y is None or np.array_equal(y, 2 * inputs[i]), "a hit was wrong"
            hits += y is not None
        store, ms = cache.stats()["store"], 1e3 * np.array(seconds)
    print(
        f"{len(names)} nodes: found {hits / len(inputs):.1%},"
        f" median {np.median(ms):.2f} ms, {np.mean(ms <= 5):.2%} within 5 ms,"
        f" {store['connections']} connections made, {store['links']} open",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--nodes", type=int, nargs="+", default=[16, 17, 64])
    add("--results", type=int, default=3000)
    add("--size", type=parse_size, default="32K")
    add("--pause", type=float, default=0.002, help="seconds between lookups")
    add("--cluster", help="use this running cluster, a folder or an etcd URL")
    add("--run", default=str(os.getpid()), help="with --only: a new name, the same for both")
    add("--only", choices=["put", "look"])
    options = parser.parse_args()
    os.environ[SOCKETS_ONLY_VARIABLE] = "1"
    for nodes in [0] if options.cluster else options.nodes:
        with ExitStack() as stack:
            if options.cluster:
                cluster = Cluster.open(options.cluster)
            else:
                folder = stack.enter_context(tempfile.TemporaryDirectory())
                private = local.private(folder, 1, None, 512 << 20, cache_nodes=nodes - 1)
                cluster = stack.enter_context(private)
            measure(cluster, options)


if __name__ == "__main__":
    main()
