"""Opening the backend that a user has asked for."""

import threading
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial

import numpy as np
import xxhash

from nearhit.backends.cpu.backend import CpuBackend
from nearhit.backends.cuda.card import Card, count_cards
from nearhit.backends.host.backend import HostBackend
from nearhit.errors import NearhitError
from nearhit.team.base import Team

_opening = threading.Lock()


def warm_up(device: str, team: Team, hosts: Sequence[str]) -> None:
    """Load and check a GPU in the background, while the scan is examined. It takes seconds."""

    def open_card() -> None:
        with suppress(NearhitError):  # `backend_for` meets it again
            _own_card(team, hosts)

    if device != "cpu":
        threading.Thread(target=open_card, name="warm-up", daemon=True).start()


def backend_for(device: str, team: Team, hosts: Sequence[str]) -> Callable[..., HostBackend]:
    """Collective. What makes this node's backend, from the arguments of `HostBackend`.

    `hosts` names every node's machine. The nodes of one machine take its cards in turn.
    """
    if device == "cpu":
        return CpuBackend
    from nearhit.backends.cuda.backend import CudaBackend

    host, cards = hosts[team.rank], np.zeros(team.size, np.int64)
    card = _own_card(team, hosts)
    card.tidy()
    cards[team.rank] = own = xxhash.xxh3_64_intdigest(f"{host} {card.address}".encode()) >> 1
    room = card.room(sharers=int(np.count_nonzero(team.allreduce(cards) == own)))
    team.barrier()  # no node takes its room before the others have measured theirs
    return partial(CudaBackend, card, room)


def _own_card(team: Team, hosts: Sequence[str]) -> Card:
    from nearhit.backends.cuda.self_check import checked_card

    with _opening:
        return checked_card(hosts[: team.rank].count(hosts[team.rank]) % count_cards())
