"""The program that each rank of a test's launch runs."""

PROGRAM = """
import json, os, psutil, signal, sys
from nearhit.cluster import jobs
from nearhit.cluster.launch import ranks, tasks
from nearhit.cluster.status import live_members
from tests.cluster.rig import STAND_INS, eventually, seen

folder, until = sys.argv[1:]
options = {"programs": STAND_INS, "interface": os.environ.get("INTERFACE")}
with ranks.cluster_of_ranks(folder, tasks.detect(), **options) as (cluster, rank):
    if rank == 0:
        told = []
        signal.signal(signal.SIGTERM, lambda *_: told.append(True))
        jobs.activate(cluster, "job")
        eventually(lambda: all(seen(cluster, "job", m.name) for m in cluster.members() if m.up))
        if until == "sigterm":
            print(flush=True)
            eventually(lambda: told)
            jobs.activate(cluster, "save")
            eventually(lambda: all(seen(cluster, "save", m.name) for m in cluster.members()))
        if until == "a file":
            print(flush=True)
            eventually(lambda: os.path.exists(f"{folder}/finish"))
        own = [c.laddr.ip for c in psutil.net_connections("tcp") if c.status == "LISTEN"]
        assert not os.environ.get("ALONE") or set(own) == {cluster.members()[0].control[0]}, own
        print(json.dumps({m.name: m.control[0] for m in live_members(cluster) if m.up}))
"""
