"""Choosing how a team exchanges its planes."""

from concurrent.futures import Executor

import numpy as np

from nearhit.team.alone import LocalExchange
from nearhit.team.base import Team
from nearhit.team.exchange import Allocate, Exchange
from nearhit.team.mesh import Mesh
from nearhit.team.shared_exchange import SharedExchange
from nearhit.team.socket_exchange import SocketExchange


def open_exchange(
    team: Team, pool: Executor, allocate: Allocate, may_share: bool, by_owner: bool = False
) -> Exchange:
    """Collective. A mesh uses shared memory if every node `may_share` it and can map it."""
    if not isinstance(team, Mesh):
        return LocalExchange(pool, allocate)
    shared = SharedExchange(team, pool, by_owner)
    if team.allreduce(np.array([int(may_share)]))[0] == team.size and shared.start():
        return shared
    return SocketExchange(team, pool, allocate)
