"""A real Slurm of one machine, in a network namespace of its own."""

import os
import shutil
import socket
import subprocess
from contextlib import contextmanager, suppress

import psutil
import pytest

from tests.cluster.rig import eventually

_CONFIGURATION = """
ClusterName=test
SlurmctldHost={host}(127.0.0.1)
AuthInfo=socket={folder}/munge
SlurmUser=root
StateSaveLocation={folder}
SlurmdSpoolDir={folder}
SlurmctldPidFile={folder}/slurmctld.pid
SlurmdPidFile={folder}/slurmd.pid
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
MpiDefault=none
SlurmdParameters=config_overrides
NodeName={host} NodeAddr=127.0.0.1 CPUs=8
PartitionName=all Nodes=ALL Default=YES State=UP
"""
# Slurm resolves no address at all on a machine that has only loopback.
_START = """
ip link set lo up; ip link add eth0 type veth; ip addr add 10.0.0.1/24 dev eth0; ip link set eth0 up
(umask 077; head -c 128 /dev/urandom > key)
munged -F -f --socket "$PWD/munge" --key-file key --pid-file munge.pid --seed-file seed &
until [ -S munge ]; do sleep 0.1; done
slurmctld -D & slurmd -D &
touch started; wait
"""


@contextmanager
def running_slurm(folder):
    """Gives the prefix that runs a command where `srun` reaches it."""
    if not all(map(shutil.which, ("slurmctld", "slurmd", "srun", "munged", "ip"))):
        pytest.skip("needs Debian's slurmctld, slurmd, slurm-client and munge")
    if os.getuid() or subprocess.run(["unshare", "-n", "true"]).returncode:
        pytest.skip("needs root, and the right to make a network namespace")
    host = socket.gethostname().partition(".")[0]
    (folder / "slurm.conf").write_text(_CONFIGURATION.format(host=host, folder=folder))
    configured = ["env", f"SLURM_CONF={folder}/slurm.conf"]
    with open(folder / "log", "wb") as log:
        line = [*configured, "unshare", "-n", "sh", "-ec", _START]
        daemons = psutil.Popen(line, cwd=folder, stdout=log, stderr=log)
    try:
        eventually((folder / "started").exists)
        prefix = ["nsenter", "-t", str(daemons.pid), "-n", *configured]
        eventually(
            lambda: b"idle" in subprocess.run([*prefix, "sinfo"], stdout=subprocess.PIPE).stdout
        )
        yield prefix
    finally:
        for process in (*daemons.children(recursive=True), daemons):
            with suppress(psutil.NoSuchProcess):
                process.kill()
        daemons.wait()
