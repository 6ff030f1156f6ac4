"""Real etcd members on loopback."""

import shutil
import socket
import subprocess
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass

import pytest

from nearhit.cluster.registry.etcd import EtcdRegistry


@dataclass
class Etcd:
    processes: list[subprocess.Popen]
    ports: list[int]
    scheme: str

    @property
    def url(self):
        return f"{self.scheme}://" + ",".join(f"127.0.0.1:{port}" for port in self.ports)


def reserve_port(stack):
    """Linux picks it for nobody else while this socket is bound, but etcd may listen on it."""
    holder = stack.enter_context(socket.socket())
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind(("127.0.0.1", 0))
    return holder.getsockname()[1]


@contextmanager
def running_etcd(folder, count=3, tls=None):
    """`tls` holds etcd's options for serving its clients with TLS."""
    if shutil.which("etcd") is None:
        pytest.skip("etcd is not installed (Debian: etcd-server)")
    reserved = ExitStack()
    ports = [reserve_port(reserved) for _ in range(2 * count)]
    clients = [f"http{'s' if tls else ''}://127.0.0.1:{port}" for port in ports[:count]]
    peers = [f"http://127.0.0.1:{port}" for port in ports[count:]]
    everyone = ",".join(f"m{index}={url}" for index, url in enumerate(peers))
    etcd = Etcd([], ports[:count], "etcds" if tls else "etcd")
    try:
        for index in range(count):
            options = {
                "name": f"m{index}",
                "data-dir": folder / f"m{index}",
                "listen-client-urls": clients[index],
                "advertise-client-urls": clients[index],
                "listen-peer-urls": peers[index],
                "initial-advertise-peer-urls": peers[index],
                "initial-cluster": everyone,
            } | (tls or {})
            command = ["etcd", *(f"--{name}={value}" for name, value in options.items())]
            with open(folder / f"m{index}.log", "wb") as log:
                etcd.processes.append(subprocess.Popen(command, stdout=log, stderr=log))
        for port in etcd.ports:
            EtcdRegistry(f"{etcd.scheme}://127.0.0.1:{port}", b"", timeout=60).get("ready")
        yield etcd
    finally:
        for process in etcd.processes:
            process.kill()
            process.wait()
        reserved.close()
