"""What one hit costs after encoding, by size and by where its payload is.

    python -m benchmarks.cache.hit

The time runs from the finished key to the verified payload. Lookups go round 256 MB of entries, so
payloads come from memory and not from the CPU's caches. The last size is a 2560² plane.
"""

import os
import time

import numpy as np

from benchmarks.cache import lockstep
from nearhit.cache.fetch import SOCKETS_ONLY_VARIABLE
from nearhit.cache.store import DEADLINE, Store

SIZES = (64 << 10, 512 << 10, 4 << 20, 2560 * 2560 * 8)
_LOOKUPS = 300


def measure(store: Store, scopes: list[bytes], keys: np.ndarray, payloads: np.ndarray) -> str:
    out, seconds = np.ones_like(payloads[0]), []
    for i in np.arange(_LOOKUPS if out.nbytes < 1e7 else 30) % len(scopes):
        began = time.monotonic()
        found = store.find(scopes[i], keys[i], 0.1, 1, began + DEADLINE)
        good = found and store.read(found[0], out, began + DEADLINE)
        seconds.append(time.monotonic() - began if good else np.nan)
        assert not good or np.array_equal(out, payloads[i])
        time.sleep(0 if good else 0.05)
    hits = np.isfinite(seconds).mean()
    p50, p99 = np.nanpercentile(seconds, [50, 99]) * 1e3 if hits else (np.nan, np.nan)
    return f"{p50:.2f} / {p99:.2f} ms, {hits:.0%} hit"


def main() -> None:
    random = np.random.default_rng(0)
    with lockstep.cluster_for(lockstep.parser(__doc__, nodes=2).parse_args()) as cluster:
        first, second = (member.name for member in cluster.members()[:2])
        for size in SIZES:
            payloads = random.integers(0, 1 << 62, ((256 << 20) // size, size // 8))
            keys = random.standard_normal((len(payloads), 512), np.float32)
            scopes, maker = [random.bytes(16) for _ in keys], Store(cluster, "hit", first)
            maker.put_many(scopes, keys, payloads)
            maker.flush()
            figures = [f"own {measure(maker, scopes, keys, payloads)}"]
            for name, sockets in (("other node", ""), ("by socket", "1")):
                os.environ[SOCKETS_ONLY_VARIABLE] = sockets
                reader = Store(cluster, "hit", second, memory=0)
                figures.append(f"{name} {measure(reader, scopes, keys, payloads)}")
                reader.close()
            maker.close()
            print(f"{size / 2**20:.2f} MB, p50 / p99:", "; ".join(figures), flush=True)


if __name__ == "__main__":
    main()
