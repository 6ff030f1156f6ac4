"""How a backend's device fails."""

from typing import ClassVar

from nearhit.errors import NearhitError


class DeviceUnfit(NearhitError):
    """This node has no GPU that can do the job. Other nodes may."""


class DeviceFailed(NearhitError):
    """A GPU reported an error. This process can't trust it again, but a new one may."""

    first: ClassVar[str] = ""
    """The first in this process. Whichever thread met it may not have been able to pass it on."""

    def __init__(self, message: str) -> None:
        super().__init__(message)
        DeviceFailed.first = DeviceFailed.first or message
