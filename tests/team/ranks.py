"""A real mesh whose nodes are threads of this process."""

import threading
from concurrent.futures import ThreadPoolExecutor

from nearhit.jobs.worker.listener import Listener
from nearhit.team.mesh import Mesh


def on_each_rank(size, task, *options):
    doors = [Listener("127.0.0.1", "127.0.0.1", b"a secret of the mesh tests") for _ in range(size)]
    finished = threading.Barrier(size)

    def run(rank):
        mesh = Mesh(rank, [f"node{n}" for n in range(size)], *options)
        doors[rank].open_mesh(1, mesh, [listener.endpoint for listener in doors])
        try:
            return task(mesh)
        finally:
            finished.wait(60)
            mesh.end("the test is over")

    with ThreadPoolExecutor(size) as pool:
        return list(pool.map(run, range(size)))
