"""The kinds of solve. `payoff.choose_form` picks one for each epoch, and all else only reads it."""

from enum import Enum, auto


class Form(Enum):
    """A kind of solve, named for what it keeps beside its state."""

    EXACT = auto()
    INCREMENTS = auto()
    """The default on one machine: in memory, or as `STEPS` on its disk."""
    LEDGERS = auto()
    """That between machines: in memory, or as `CARRIED_STEPS` on their disks."""
    STEPS = auto()
    CARRIED_STEPS = auto()

    @property
    def on_disk(self) -> "Form":
        return {Form.INCREMENTS: Form.STEPS, Form.LEDGERS: Form.CARRIED_STEPS}.get(self, self)
