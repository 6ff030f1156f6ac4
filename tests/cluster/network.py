"""Imitation machines: each has its own network stack and host name, joined by a bridge.

Everything lives in namespaces of its own, so the real machine's network is never touched.
"""

import subprocess
from contextlib import contextmanager

import pytest

_HOLD = ["sh", "-c", "echo; exec cat"]  # keeps its namespaces until its input closes


class Network:
    """Machine i is called `machine{i}` and has the address 10.0.0.{i + 1}."""

    def __init__(self):
        self._holders = []

    def on(self, machine):
        """The prefix that runs a command on a machine, or with None on the switch."""
        holder = self._holders[0 if machine is None else machine + 1]
        spaces = ["-U", "-n"] if machine is None else ["-U", "-n", "-u", "-m", "--wd"]
        return ["nsenter", "--preserve-credentials", "-t", str(holder.pid), *spaces]

    def partition(self, side, other, *, one_way=False):
        """Drop what `side` sends to `other`, and unless `one_way` the reverse too."""
        for senders, receivers in [(side, other), (other, side)][: 1 if one_way else 2]:
            addresses = ", ".join(f"10.0.0.{sender + 1}" for sender in senders)
            for receiver in receivers:
                self.run(receiver, f"nft 'add rule ip cut in ip saddr {{ {addresses} }} drop'")

    def heal(self):
        for machine in range(len(self._holders) - 1):
            self.run(machine, "nft flush chain ip cut in")

    def add(self, name, subnet):
        """Another network, on which machine i has the interface `name` at 10.0.{subnet}.{i + 1}."""
        self.run(None, f"ip link add {name} type bridge; ip link set {name} up")
        for index, holder in enumerate(self._holders[1:]):
            self.run(
                None,
                f"ip link add {name}{index} type veth peer name {name} netns {holder.pid};"
                f"ip link set {name}{index} master {name} up",
            )
            address = f"10.0.{subnet}.{index + 1}/24"
            self.run(index, f"ip addr add {address} dev {name}; ip link set {name} up")

    def throttle(self, machine, interface):
        """Let in only 1 MB a second."""
        limit = "limit rate over 1 mbytes/second drop"
        self.run(machine, f"nft add rule ip cut in iifname {interface} {limit}")

    def _build(self, count, folder):
        if not self._hold(["unshare", "-rn"]):
            pytest.skip("this system does not allow network namespaces")
        self.run(None, "ip link add switch type bridge; ip link set switch up")
        hosts = folder / "hosts"
        names = (f"10.0.0.{index + 1} machine{index}\n" for index in range(count))
        hosts.write_text("127.0.0.1 localhost\n" + "".join(names))
        for index in range(count):
            assert self._hold([*self.on(None), "unshare", "-n", "-u", "-m"])
            self._cable(index, self._holders[-1].pid)
            self.run(None, f"ip link set port{index} master switch up")
            self.run(
                index,
                f"hostname machine{index}; mount --bind {hosts} /etc/hosts; ip link set lo up;"
                f"ip addr add 10.0.0.{index + 1}/24 dev eth0; ip link set eth0 up;"
                "nft 'add table cut; add chain cut in { type filter hook input priority 0; }'",
            )

    def _cable(self, machine, pid):
        """Join the switch's `port{machine}` to `eth0` in the namespace of that process."""
        self.run(None, f"ip link add port{machine} type veth peer name eth0 netns {pid}")

    def _hold(self, prefix):
        holder = subprocess.Popen(prefix + _HOLD, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self._holders.append(holder)
        return holder.stdout.readline()

    def run(self, machine, script):
        subprocess.run([*self.on(machine), "sh", "-ec", script], check=True)


@contextmanager
def machines(count, folder, network=None):
    if subprocess.run("type ip && type nft", shell=True, capture_output=True).returncode:
        pytest.skip("ip and nft are not installed (Debian: iproute2, nftables)")
    network = network or Network()
    try:
        network._build(count, folder)
        yield network
    finally:
        for holder in network._holders:
            holder.communicate()
