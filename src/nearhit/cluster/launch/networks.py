"""Choosing the network that ranks on several machines talk over.

A host name usually belongs to the slow management network. Names and stated speeds are not enough
to find the fast one: every machine may have a container bridge of its own, and a firewall may
close a fabric. So each network that all ranks have is tried with a short transfer.
"""

import fnmatch
import ipaddress
import socket
import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec

from nearhit.errors import NearhitError
from nearhit.wire import Address, WireError
from nearhit.wire.connection import Connection

_TRIALS = 4  # the best counts
_TRIAL_SECONDS = 0.03
_TRIAL_TIMEOUT = 3.0
_BLOCK = 1 << 18
_CLEARLY = 2.0  # measured rates within this factor are equal, as a busy machine blurs them


class Interface(msgspec.Struct, frozen=True):
    """One IPv4 address of a machine. `speed` is the stated Mbit/s, or 0 if none is stated."""

    name: str
    address: str
    subnet: str
    speed: int


class Host(msgspec.Struct, frozen=True):
    """A machine's ways in. `behind_name` is the interface of its host name, if that is known."""

    machine: str
    name: str
    behind_name: Interface | None
    interfaces: list[Interface]


class Network(NamedTuple):
    """An address for each rank, and the lowest speed that their interfaces state."""

    addresses: tuple[str, ...]
    speed: int


def this_host(machine: str) -> Host:
    import psutil  # it would slow every start

    states, interfaces = psutil.net_if_stats(), []
    for name, addresses in sorted(psutil.net_if_addrs().items()):
        state = states.get(name.partition(":")[0])
        for found in addresses:
            if found.family == socket.AF_INET and state and state.isup:
                address = ipaddress.ip_interface(f"{found.address}/{found.netmask}")
                if not address.is_loopback:
                    speed = state.speed or _infiniband_speed(name)
                    interfaces.append(Interface(name, found.address, str(address.network), speed))
    name, behind_name = socket.gethostname(), None
    with suppress(OSError):
        own = socket.gethostbyname(name)
        behind_name = next((each for each in interfaces if each.address == own), None)
    return Host(machine, name, behind_name, interfaces)


def named(hosts: Sequence[Host], wanted: str) -> Network:
    """The network of `--interface`: a name such as ib0, a pattern such as ib*, or a subnet."""
    chosen = []
    for host in hosts:
        matching = [each for each in host.interfaces if _matches(each, wanted)]
        if not matching:
            has = ", ".join(f"{each.name} ({each.subnet})" for each in host.interfaces)
            raise NearhitError(
                f"--interface {wanted} matches nothing on {host.name}, "
                f"which has {has or 'only loopback'}"
            )
        chosen.append(max(matching, key=lambda each: each.speed))
    return _network(chosen)


def candidates(hosts: Sequence[Host]) -> list[Network]:
    """The host names' network, then each subnet and each interface name that every rank has."""
    found: list[Network] = []
    first = hosts[0].interfaces
    for wanted in [*(each.subnet for each in first), *(each.name for each in first)]:
        with suppress(NearhitError):
            network = named(hosts, wanted)
            owners = set(zip(network.addresses, (host.machine for host in hosts), strict=True))
            if len(owners) == len(set(network.addresses)) and network not in found:
                found.append(network)  # else machines have the same address, as on docker0
    behind = _network([host.behind_name or Interface("", "", "", 0) for host in hosts])
    if not all(behind.addresses):
        behind = Network(tuple(host.name for host in hosts), behind.speed)
    return [behind, *(network for network in found if network != behind)]


def fastest(networks: Sequence[Network], rates: Sequence[float]) -> Network | None:
    """`rates` holds each network's lowest measured rate. Of equals, the first is taken."""
    if not (best := max(rates)):
        return None
    close = [each for each, rate in zip(networks, rates, strict=True) if rate * _CLEARLY >= best]
    return max(close, key=lambda each: each.speed)


def measure(address: Address, secret: bytes) -> float:
    """Bytes a second to a server that runs `take_trial`, or 0 if it cannot be reached."""
    with suppress(WireError), Connection.open(address, secret, _TRIAL_TIMEOUT) as link:
        link.settimeout(10 * _TRIAL_TIMEOUT)
        return max(_send_trial(link) for _ in range(_TRIALS))
    return 0.0


def take_trial(link: Connection) -> None:
    block = bytearray(_BLOCK)
    for _ in range(_TRIALS):
        while link.receive(bool)[0]:
            link.receive_into(block)
        link.send(True)


def _send_trial(link: Connection) -> float:
    block, sent, began = bytes(_BLOCK), 0, time.monotonic()
    while not sent or time.monotonic() - began < _TRIAL_SECONDS:
        link.send(True, block)
        sent += len(block)
    link.send(False)
    link.receive(bool)
    return sent / (time.monotonic() - began)


def _network(interfaces: Sequence[Interface]) -> Network:
    return Network(tuple(i.address for i in interfaces), min(i.speed for i in interfaces))


def _matches(interface: Interface, wanted: str) -> bool:
    try:
        return ipaddress.ip_address(interface.address) in ipaddress.ip_network(wanted, strict=False)
    except ValueError:
        return fnmatch.fnmatchcase(interface.name, wanted)


def _infiniband_speed(name: str) -> int:
    """Older kernels state no speed for IP over InfiniBand, but its port has one."""
    for rate in Path("/sys/class/net", name).glob("device/infiniband/*/ports/*/rate"):
        with suppress(OSError, ValueError):
            return int(float(rate.read_text().split()[0]) * 1000)  # "100 Gb/sec (4X EDR)"
    return 0
