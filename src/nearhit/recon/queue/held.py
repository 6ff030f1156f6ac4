"""Jobs that an earlier release stored wait for their command.

That release may have misread the scan or saved a wrong data term. Only a command can tell, as it
screens the scan again. It stores a new specification if the job is sound.
"""

from nearhit.cluster.handle import Cluster
from nearhit.recon.job.spec import read_spec
from nearhit.state.ledger import Ledger

WHY = "an earlier release began this job, so it waits until its command is run again"


def is_released(cluster: Cluster, job: str) -> bool:
    return not read_spec(Ledger(cluster.registry, job).spec()).family


def hold_if_released(cluster: Cluster, job: str) -> bool:
    """Stop such a job, and keep its saves. Returns whether it is one.

    A command calls this before it stores its own specification, so that a worker that has read the
    old one can't stop the job afterwards.
    """
    ledger = Ledger(cluster.registry, job)
    if not (record := ledger.read()) or not record.needs_state:
        return False
    if read_spec(stored := ledger.spec()).family:
        return False
    ledger.interrupt(stored, WHY)
    return True
