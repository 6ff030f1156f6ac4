"""The workers of one epoch, as the job's record names them."""

import msgspec

from nearhit.cluster.member import Member
from nearhit.recon.board import Seat
from nearhit.recon.run_report import Recovery
from nearhit.state.records import JobRecord


class Team(msgspec.Struct):
    """An epoch's nodes and their workers, in order of rank, and the recoveries that led to it."""

    members: list[Member]
    seats: list[Seat]
    recoveries: list[Recovery]

    @classmethod
    def of(cls, record: JobRecord) -> "Team":
        if not record.team:
            return cls([], [], [])
        return msgspec.msgpack.decode(record.team, type=cls)
