"""Named steps of saving, committing, collecting and recovering, as Python audit events.

Nothing in the product listens. A tracer or a fault test does so with `sys.addaudithook`, in other
processes from a `sitecustomize` module. Its hook gets the event `"nearhit.state"` with the
arguments `(step, details)`, and may record it, end the process, sleep, or raise `OSError` as a
failing disk would.
"""

import sys
from typing import Literal

EVENT = "nearhit.state"

Step = Literal[
    # On whichever process writes a pack. Details: folder, pack.
    "pack.opened",
    "pack.writing",  # before each block
    "pack.written",
    "pack.synced",
    "pack.renamed",
    "pack.durable",
    # On each worker. Details: run, epoch, iteration.
    "save.staged",
    "save.secured",  # also pack, holders
    "recover.manifest_read",
    "recover.loaded",
    # On the leader. Details: run, epoch, iteration.
    "commit.started",
    "commit.manifest_stored",
    "commit.copies_checked",
    "commit.swapped",
    "commit.collected",
    "recover.epoch_raised",  # iteration is None before the first save
    "repair.started",
    "repair.copied",  # details: run, pack, node
    "repair.finished",
    # On whichever process deletes. Details: folder, and for the first, pack.
    "collect.deleting",
    "discard.deleting",
]


def reached(step: Step, **details: object) -> None:
    sys.audit(EVENT, step, details)
