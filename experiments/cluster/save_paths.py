"""Ways to put one node's share of a save on a disk, and to get it to a partner.

    python experiments/cluster/save_paths.py [FOLDER]

The state is that of a real solve after 40 iterations, one tile for each row of each array. The
figures are medians of five. The product uses the first line of each group.
"""

import os
import socket
import statistics
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from numcodecs import Blosc

from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.operators.spectra import pad
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.lamino.solver import serial, survey
from nearhit.state.packs import BLOCK_SIZE, PAGE, PackReader, PackWriter, aligned_buffer, checksum


def solver_state(phantom):
    scan = Simulator(Simulation(phantom=phantom, size=256, slices=64, tilt=20.0, seed=1))
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        frames = scan.attenuation(pool)
        found = survey.survey(frames[::16], 20.0)
        geometry = make_geometry(
            scan.angles,
            20.0,
            scan.height,
            scan.width,
            slices=64,
            weighting=survey.DEFAULT_WEIGHTING,
        )
        operator = serial.Operator(geometry, pool)
        weight = survey.tv_threshold(
            geometry, found, operator.planes.lipschitz, survey.DEFAULT_TV_WEIGHT
        )
        solver = serial.Solver(operator, operator.backproject(pad(geometry, frames)), weight)
        for _ in range(40):
            solver.step()
    return [row for array in (solver.x, solver.v, solver.dual) for row in array]


def report(name, action, megabytes, after=lambda: None):
    walls, cpus = [], []
    for _ in range(5):
        wall, cpu = time.perf_counter(), time.process_time()
        note = action()
        walls.append(time.perf_counter() - wall)
        cpus.append(time.process_time() - cpu)
        after()
    wall, cpu = (1e3 * statistics.median(t) for t in (walls, cpus))
    print(f"  {name:38} {wall:7.1f} ms {cpu / megabytes:6.3f} CPU ms/MB  {note or ''}")


def write_file(path, parts, sync):
    with open(path, "wb", buffering=0) as file:
        for part in parts:
            file.write(part)
        if sync:
            os.fsync(file.fileno())


def compare(rows, folder):
    size = sum(row.nbytes for row in rows)
    snapshot, buffer = aligned_buffer(size), aligned_buffer()
    starts = range(0, size, BLOCK_SIZE)

    def measure(name, action, keep=False):
        def clean():
            for path in [] if keep else folder.iterdir():
                path.unlink()

        report(name, action, size / 1e6, clean)

    def copy():
        offset = 0
        for row in rows:
            target = snapshot[offset : offset + row.nbytes]
            np.copyto(np.frombuffer(target, row.dtype), row.reshape(-1))
            checksum(target)
            offset += row.nbytes

    def write_direct(name="pack", block=lambda start: snapshot[start : start + BLOCK_SIZE]):
        with PackWriter(folder / name, folder / "part", PAGE + size) as writer:
            for start in starts:
                writer.write(PAGE + start, block(start))
            writer.finish()

    def file_for_each_tile():
        for index, row in enumerate(rows):
            write_file(folder / str(index), [row], sync=True)

    print(f"{size / 1e6:.0f} MB in {len(rows)} tiles. What the solver waits for:")
    measure("copy to memory, with checksums", copy)
    measure("buffered write, no checksums", lambda: write_file(folder / "pack", rows, sync=False))
    measure("copy, checksums and direct write", lambda: copy() or write_direct())
    print("A durable copy:")
    measure("one pack, direct", write_direct)
    measure("one pack, buffered", lambda: write_file(folder / "pack", rows, sync=True))
    measure("a file for each tile", file_for_each_tile)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        sender = socket.create_connection(listener.getsockname())
        receiver, _ = listener.accept()

    def partner(fill):
        def block(start):
            data = buffer[: min(BLOCK_SIZE, size - start)]
            fill(start, data)
            checksum(data)
            return data

        write_direct("copy", block)

    def over_socket(send):
        thread = threading.Thread(target=send)
        thread.start()
        partner(lambda _, data: receiver.recv_into(data, 0, socket.MSG_WAITALL))
        thread.join()

    def send_file():
        with open(folder / "pack", "rb") as file:
            sender.sendfile(file, PAGE)

    def read_neighbour():
        with PackReader(folder / "pack") as reader:
            partner(lambda start, data: reader.read(PAGE + start, data))

    print("The partner's verified, durable copy, both ends together:")
    write_direct()
    measure("socket, from memory", lambda: over_socket(lambda: sender.sendall(snapshot)), True)
    measure("socket, sendfile (cached)", lambda: over_socket(send_file), True)
    measure("same host: read the first copy", read_neighbour, True)

    def shrunk(encode):
        return lambda: f"leaves {sum(len(encode(row)) for row in rows) / size:.0%}"

    def nonzero_pages(row):
        pages = row.reshape(-1).view(np.uint64).reshape(-1, PAGE // 8)
        return range(int(pages.any(axis=1).sum()) * PAGE)

    print("Making it smaller (the product doesn't):")
    measure("skip pages of zeros", shrunk(nonzero_pages))
    measure("LZ4 with byte shuffle", shrunk(Blosc("lz4", 1, Blosc.SHUFFLE).encode))


if __name__ == "__main__":
    for phantom in ("chip", "tissue"):
        print(f"\n{phantom}")
        with tempfile.TemporaryDirectory(dir=sys.argv[1] if sys.argv[1:] else None) as scratch:
            compare(solver_state(phantom), Path(scratch))
