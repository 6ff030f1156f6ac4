"""Counts of what became of the calls to an operator."""

import msgspec


class Counts(msgspec.Struct):
    """The counts of one operator's lookups and their outcomes."""

    lookups: int = 0
    hits_local: int = 0
    hits_remote: int = 0
    late: int = 0  # other than those that the store counts
    bypassed: int = 0  # calls that went straight to the function; these are not lookups
    near_misses: int = 0  # always 0, for programs that read it
    near: int = 0  # lookups that found an entry within the tolerance

    @property
    def hits(self) -> int:
        return self.hits_local + self.hits_remote

    def as_dict(self) -> dict[str, int]:
        return msgspec.structs.asdict(self)
