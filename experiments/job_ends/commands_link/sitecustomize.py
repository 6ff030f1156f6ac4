"""Switches parts of the relay and of the writer off or on, in every process of a job.

    experiments/job_ends/commands_link/run.sh today plain-bytes page-cache,no-read-ahead \
        -- --routes relayed

Each word is one variant of `benchmarks.job_ends`, and they take turns.
"""

import importlib.machinery
import os

SWITCHES = os.environ.get("VARIANT", "").split(",")


def plain_bytes(packing):
    """Nothing is compressed."""
    import numpy as np

    def pack(values):
        return packing._Packed(values.dtype.str, values.shape, [memoryview(values.tobytes())])

    packing._pack = pack
    packing._unpack = lambda p: np.frombuffer(p.planes[0], p.dtype).reshape(p.shape)


def page_cache(writing):
    writing._DIRECT_FROM = float("inf")


def unallocated(libc):
    libc.allocate = lambda *_: None


def no_read_ahead(relay):
    relay._FETCHED_SHARE = 0


CHANGES = {
    "plain-bytes": ("nearhit.recon.job.packing", plain_bytes),
    "page-cache": ("nearhit.scans.volumes.writing", page_cache),
    "unallocated": ("nearhit.libc", unallocated),
    "no-read-ahead": ("nearhit.recon.job.relay", no_read_ahead),
}


def run_module(self, module, run=importlib.machinery.SourceFileLoader.exec_module):
    run(self, module)
    for switch, (name, change) in CHANGES.items():
        if switch in SWITCHES and name == module.__name__:
            change(module)


importlib.machinery.SourceFileLoader.exec_module = run_module
