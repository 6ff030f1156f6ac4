"""Following a command to its first save, and to its end."""

from nearhit.cluster.handle import Cluster
from nearhit.state.ledger import list_jobs
from tests.recon.jobs import wait_for


def record_in(folder):
    if not (folder / "registry").exists():
        return None
    return next(iter(list_jobs(Cluster.open(folder).registry).values()), None)


def first_save(folder):
    return wait_for(lambda: (record := record_in(folder)) and record.saved, "a save").iteration


def finish(process):
    output, _ = process.communicate(timeout=200)
    assert process.returncode == 0, output


def first_save_of_the_state(folder):
    """The data term's comes before it."""
    return wait_for(lambda: (record := record_in(folder)) and record.saved_iteration, "a save")
