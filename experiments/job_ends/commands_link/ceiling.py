"""How fast a command on 8 cores takes a 2048² volume from 64 nodes, if its link is no limit.

    python experiments/job_ends/commands_link/ceiling.py VOLUME.h5 [SLICES] [FORMAT]

Every node sends the same block of a finished volume again and again, packed beforehand. Set VARIANT
and PYTHONPATH as run.sh does to switch parts off.
"""

import multiprocessing
import os
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import numpy as np

from nearhit.recon.command.serving import Relay
from nearhit.recon.job import relay_messages as asked
from nearhit.recon.job.packing import pack
from nearhit.scans.volumes import staging, writing
from nearhit.wire.connection import Connection
from nearhit.wire.server import Server

WIDTH, ROWS, DEPTH, SECRET, SENDERS = 2048, 32, 16, b"s" * 32, 4


def send(address, draft, payload, sender):
    def node(y0):
        with Connection.open(address, SECRET, 120) as link:
            link.send("job")
            requests = [asked.Write(draft, y0, z0) for z0 in range(0, draft.spec.shape[0], DEPTH)]
            for request in [*requests, asked.Commit(draft, [y0, y0 + ROWS])]:
                link.send(request, payload if isinstance(request, asked.Write) else b"")
                assert not link.receive(asked.Answer)[0].error

    with ThreadPoolExecutor(WIDTH // ROWS) as pool:
        list(pool.map(node, range(0, WIDTH, ROWS)[sender::SENDERS]))


def main(source, slices="512", kind="h5"):
    with writing.open_volume(source) as volume:
        z, y = (side // 2 for side in volume.shape[:2])
        lines = volume[z : z + DEPTH, y : y + ROWS].swapaxes(0, 1)
    lines = np.tile(lines, WIDTH // lines.shape[2])
    scales = np.maximum(lines.max(axis=2), 1e-30) / 32767
    payload = pack([np.rint(lines / scales[..., None]).astype("i2"), scales])
    cores = sorted(os.sched_getaffinity(0))
    with multiprocessing.Pool(SENDERS) as senders, tempfile.TemporaryDirectory() as folder:
        os.sched_setaffinity(0, cores[-8:])
        spec = writing.VolumeSpec(f"{folder}/v.{kind}", kind, (int(slices), WIDTH, WIDTH))
        relay = Relay("job", SimpleNamespace(volumes=[spec]), None, None)
        with Server("127.0.0.1", SECRET, relay.answer) as server:
            began, used = time.perf_counter(), time.process_time()
            staging.prepare(spec, "run")
            staging.begin(draft := staging.Draft(spec, "run", 1), spec)
            senders.starmap(send, [(server.address, draft, payload, n) for n in range(SENDERS)])
            writing.finish(draft)
            seconds, used = time.perf_counter() - began, time.process_time() - used
        with writing.open_volume(spec.path) as volume:
            assert np.allclose(volume[-DEPTH:, -ROWS:].swapaxes(0, 1), lines, atol=scales.max())
    print(f"{kind}: {seconds:.2f} s, {used:.1f} s of processor time")


if __name__ == "__main__":
    main(*sys.argv[1:])
