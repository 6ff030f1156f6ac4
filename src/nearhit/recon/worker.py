"""The worker process: it serves one job, epoch after epoch, until the job ends."""

import gc
import logging
import sys

import msgspec

from nearhit.cluster import jobs
from nearhit.cluster.handle import Cluster
from nearhit.errors import NearhitError
from nearhit.recon.board import Board
from nearhit.recon.door import Door
from nearhit.recon.epoch import RECOVERABLE, Epoch
from nearhit.recon.mesh import Mesh
from nearhit.recon.spec import read_spec
from nearhit.recon.team import Election
from nearhit.state.errors import StateLost
from nearhit.state.ledger import Ledger

log = logging.getLogger(__name__)


def serve(assignment: jobs.Assignment) -> None:
    cluster, job, node = Cluster.open(assignment.cluster), assignment.job, assignment.node
    spec = read_spec(Ledger(cluster.registry, job).spec())
    door = Door(assignment.host, node.agent[0], cluster.secret)
    Board(cluster.registry, job).seat(node.name).post(door.seat)
    election = Election(cluster, job, node.name, door, spec)
    reason, lost = "", None
    while elected := election.next_epoch(reason):
        record, team = elected
        mesh = Mesh(team.seats.index(door.seat), [member.name for member in team.members])
        log.info("epoch %d: rank %d of %d", record.epoch, mesh.rank, mesh.size)
        try:
            door.open_mesh(record.epoch, mesh, team.seats)
            if team.recoveries:
                gc.collect()  # or cycles would keep the last epoch's planes and threads
            Epoch(cluster, job, spec, record, team, mesh).run()
        except (*RECOVERABLE, NearhitError) as error:
            if isinstance(error, StateLost) and lost == record.saved:
                # Every node was reachable twice running, so the copies themselves are damaged.
                election.refuse(record.epoch, str(error))
            lost = record.saved if isinstance(error, StateLost) else lost
            reason = str(error)
            log.warning("epoch %d ended: %s", record.epoch, reason)
        except Exception:
            log.exception("epoch %d failed", record.epoch)
        finally:
            mesh.end(f"node {node.name} left the epoch")
    jobs.deactivate(cluster, job)


def main() -> None:
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    # A thread that returns from native code or a socket should not wait long for the interpreter.
    sys.setswitchinterval(0.0005)
    if line := sys.stdin.readline():
        serve(msgspec.json.decode(line, type=jobs.Assignment))


if __name__ == "__main__":
    main()
