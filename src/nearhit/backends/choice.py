"""Opening the backend that a user has asked for."""

from collections.abc import Callable, Sequence
from functools import partial

import numpy as np
import xxhash

from nearhit.backends.cpu.backend import CpuBackend
from nearhit.backends.host.backend import HostBackend
from nearhit.team.base import Team


def backend_for(device: str, team: Team, hosts: Sequence[str]) -> Callable[..., HostBackend]:
    """Collective. What makes this node's backend, from the arguments of `HostBackend`.

    `hosts` names every node's machine. The nodes of one machine take its cards in turn.
    """
    if device == "cpu":
        return CpuBackend
    from nearhit.backends.cuda.backend import CudaBackend
    from nearhit.backends.cuda.card import count_cards
    from nearhit.backends.cuda.self_check import checked_card

    host, cards = hosts[team.rank], np.zeros(team.size, np.int64)
    card = checked_card(hosts[: team.rank].count(host) % count_cards())
    card.tidy()
    cards[team.rank] = own = xxhash.xxh3_64_intdigest(f"{host} {card.address}".encode()) >> 1
    room = card.room(sharers=int(np.count_nonzero(team.allreduce(cards) == own)))
    team.barrier()  # no node takes its room before the others have measured theirs
    return partial(CudaBackend, card, room)
