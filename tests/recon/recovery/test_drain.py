"""What an operator sees of a draining node. The fault tests check the job's side."""

import signal
import subprocess
from contextlib import ExitStack

from nearhit.cluster.handle import Cluster
from nearhit.state.ledger import list_jobs
from tests.cluster.rig import up_names
from tests.recon.jobs import command, start_recon, wait_for


def test_a_node_shows_that_it_drains_and_sigint_cuts_that_short(scan, tmp_path, gate):
    cluster, log = Cluster.open(tmp_path / "cluster", create=True), tmp_path / "log"
    with ExitStack() as stack, gate.shut(3), open(log, "w") as output:
        for name in "ab":
            words = "--cluster", cluster.spec, "--name", name, "--cores", 1
            node = stack.enter_context(subprocess.Popen(command("node", *words), stderr=output))
            stack.callback(node.kill)
        wait_for(lambda: up_names(cluster) == set("ab"), "the nodes")
        recon = stack.enter_context(start_recon(scan, tmp_path / "v.h5", "--cluster", cluster.spec))
        stack.callback(recon.kill)
        wait_for(lambda: any(job.saved for job in list_jobs(cluster.registry).values()), "a save")
        node.terminate()
        wait_for(lambda: cluster.members()[1].draining, "its row")
        wait_for(lambda: "b: draining: waiting for job" in log.read_text(), "its log")
        status = subprocess.check_output(command("cluster", "status", cluster.spec), text=True)
        assert "draining" in status and node.poll() is None
        node.send_signal(signal.SIGINT)
        assert node.wait() == 0 and "in vain" not in log.read_text()
        assert up_names(cluster) == {"a"}


def test_a_drained_node_names_the_parts_of_volumes_that_only_it_holds(scan, nodes):
    nodes.start("ab")
    assert nodes.recon(scan, "--out-on-nodes", "--iterations", 2, "--nodes", 1).wait(120) == 0
    [part] = nodes.folder.glob("disks/*/volumes/*/v_y*")
    holder = part.parents[2].name
    assert nodes.stop("ab") == [0, 0]
    assert [str(part) in nodes.log(name) for name in "ab"] == [name == holder for name in "ab"]
