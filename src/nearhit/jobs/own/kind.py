"""How a user's own solver is stored as a job."""

import hashlib
from dataclasses import dataclass
from typing import NoReturn, Self

import msgspec

from nearhit.errors import NearhitError
from nearhit.jobs.kinds import Job


def job_id(name: str) -> str:
    return hashlib.sha256(f"own solver {name}".encode()).hexdigest()[:16]


@dataclass
class OwnSolver(Job):
    """It is never queued, so the nodes only hold and guard its saves."""

    name: str
    iterations: int = 0
    kind: str = f"{__name__}:OwnSolver"
    home: str = ""
    most_nodes = 0

    def __post_init__(self) -> None:
        self.outputs = (self.name,)

    @classmethod
    def load(cls, stored: bytes) -> Self:
        return msgspec.json.decode(stored, type=cls)

    def sizing(self, *_: object) -> NoReturn:
        self.run_epoch()

    def run_epoch(self, *_: object) -> NoReturn:
        raise NearhitError(f"only its own program can run the job {self.name}")
