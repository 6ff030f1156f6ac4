"""A draining node's last step, after which nobody can come to rely on its disk."""

import threading
from collections.abc import Callable


class Departure:
    """Shared by the threads of one agent."""

    def __init__(self) -> None:
        self.is_draining = False
        self._has_left = False
        self._lock = threading.Lock()

    def leave_if(self, is_free: Callable[[], bool]) -> bool:
        """No answer for the disk gets out while `is_free` runs, nor ever again if it is true."""
        with self._lock:
            self._has_left = is_free()
            return self._has_left

    def check_present(self) -> None:
        """Call it between finding a pack on the disk and telling anyone so."""
        with self._lock:
            if self._has_left:
                raise OSError("it has been drained")
