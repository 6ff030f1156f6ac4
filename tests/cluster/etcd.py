"""Three real etcd members on loopback."""

import shutil
import socket
import subprocess
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass

import pytest

from nearhit.cluster.etcd_registry import EtcdRegistry


@dataclass
class Etcd:
    processes: list[subprocess.Popen]
    ports: list[int]

    @property
    def url(self):
        return "etcd://" + ",".join(f"127.0.0.1:{port}" for port in self.ports)


def free_ports(count):
    with ExitStack() as stack:
        sockets = [
            stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)
        ]
        return [sock.getsockname()[1] for sock in sockets]


@contextmanager
def running_etcd(folder):
    if shutil.which("etcd") is None:
        pytest.skip("etcd is not installed (Debian: etcd-server)")
    ports = free_ports(6)
    urls = [f"http://127.0.0.1:{port}" for port in ports]
    everyone = ",".join(f"m{index}={urls[3 + index]}" for index in range(3))
    etcd = Etcd([], ports[:3])
    try:
        for index in range(3):
            options = {
                "name": f"m{index}",
                "data-dir": folder / f"m{index}",
                "listen-client-urls": urls[index],
                "advertise-client-urls": urls[index],
                "listen-peer-urls": urls[3 + index],
                "initial-advertise-peer-urls": urls[3 + index],
                "initial-cluster": everyone,
            }
            command = ["etcd", *(f"--{name}={value}" for name, value in options.items())]
            with open(folder / f"m{index}.log", "wb") as log:
                etcd.processes.append(subprocess.Popen(command, stdout=log, stderr=log))
        for port in etcd.ports:
            EtcdRegistry(f"etcd://127.0.0.1:{port}", b"", timeout=60).get("ready")
        yield etcd
    finally:
        for process in etcd.processes:
            process.kill()
            process.wait()
