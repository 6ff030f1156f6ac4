"""How urgent a job is. Light to import, since the command line names it."""

from typing import Literal

Priority = Literal["low", "normal", "high"]
