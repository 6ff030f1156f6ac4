"""The nodes as they are right now."""

import msgspec

from nearhit.cluster.handle import Cluster
from nearhit.cluster.membership import control
from nearhit.cluster.membership.member import Member


def live_members(cluster: Cluster) -> list[Member]:
    """The members, each asked directly: `up` only if it answers, and with its workers' pids."""

    def checked(member: Member) -> Member:
        health = control.probe(member, cluster.secret) if member.up else None
        if health is None:
            return msgspec.structs.replace(member, up=False)
        return msgspec.structs.replace(member, pids=health.pids)

    return control.for_each(cluster.members(), checked)
