"""Real NFS on one machine: a user-mode Linux that exports a folder and mounts it twice.

The two mounts share no cache, so each behaves as another machine's. They also differ in host name
and server address, or an NFS 4 server would take them for one client. /run/a2 is such a second
mount by the first client. The guest sees this machine's files read-only, and has only loopback.
"""

import os
import shlex
import shutil
import signal
import subprocess
import sys
from contextlib import suppress

import pytest

from tests.cluster.rig import ROOT

_PATH = "/usr/sbin:/usr/bin:/sbin:/bin"
_INIT = """#!/bin/sh
export PATH={path} PYTHONDONTWRITEBYTECODE=1 OPENBLAS_NUM_THREADS=1 TMPDIR=/run HOME=/run
(
set -e
mount -t proc proc /proc
mount -t sysfs sys /sys
mkdir -p /dev/shm
for folder in /run /var/lib/nfs /dev/shm; do mount -t tmpfs none $folder; done
mkdir /run/lib /run/rpcbind /run/export /run/a /run/b /run/a2
ln -s /usr/lib/uml/modules /run/lib/modules
modprobe -d /run -a nfsd nfsv3 nfsv4
ip link set lo up
mount -t nfsd nfsd /proc/fs/nfsd
mount -t tmpfs -o size=512m none /run/export
cd /var/lib/nfs
mkdir v4recovery sm sm.bak
touch etab rmtab
rpcbind
rpc.statd
exportfs -i -o rw,fsid=0,no_root_squash,no_subtree_check 127.0.0.0/8:/run/export
rpc.mountd
rpc.nfsd --grace-time 10 --lease-time 10 4
mount="mount -t nfs -o vers={version},nosharecache"
$mount 127.0.0.1:{export} /run/a
$mount 127.0.0.1:{export} /run/a2
unshare --uts sh -c "hostname other; $mount 127.0.0.2:{export} /run/b"
cd {root}
{command}
)
echo "the guest ended with $?"
echo o > /proc/sysrq-trigger
sleep 60
"""


def run_in_guest(folder, version, *command, timeout=280):
    """Runs a command where /run/a and /run/b are the two mounts, and returns what it printed."""
    if not all(shutil.which(name, path=_PATH) for name in ("linux.uml", "rpc.nfsd", "modprobe")):
        pytest.skip("needs Debian's user-mode-linux, nfs-kernel-server and kmod")
    init = folder / "init"
    init.write_text(
        _INIT.format(
            path=f"{os.path.dirname(sys.executable)}:{_PATH}",
            version=version,
            export="/run/export" if version == "3" else "/",
            root=shlex.quote(str(ROOT)),
            command=shlex.join(map(str, command)),
        )
    )
    init.chmod(0o755)
    root = ["root=/dev/root", "rootfstype=hostfs", "rootflags=/", "ro", f"init={init}"]
    console = ["con=null", "con0=null,fd:1", "quiet", f"uml_dir={folder}", "umid=guest"]
    source, library = ROOT / "tests/cluster/whole_registers.c", folder / "whole_registers.so"
    subprocess.run(
        ["cc", "-O2", "-shared", "-fPIC", "-Wl,-z,now", source, "-o", library, "-ldl"], check=True
    )
    with subprocess.Popen(
        ["linux.uml", "mem=3G", *root, *console],
        env=os.environ | {"LD_PRELOAD": str(library)},
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        errors="replace",
        start_new_session=True,
    ) as guest:
        try:
            said, _ = guest.communicate(timeout=timeout)
        finally:
            with suppress(ProcessLookupError):
                os.killpg(guest.pid, signal.SIGKILL)
    assert "the guest ended with 0" in said, said
    return said
