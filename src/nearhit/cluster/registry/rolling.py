"""A registry value that is swapped for as long as a cluster lives, yet leaves no growing history.

A folder registry keeps every version of a key. So the value moves on to a new key, `NAME/1`,
`NAME/2`, ..., once the current one has `_VERSIONS`, and the older keys are deleted. A full key is
never written again, which makes the first write of the next one a swap like any other.
"""

from collections.abc import Callable

from nearhit.cluster.registry.base import Race, Record, Registry

_VERSIONS = 16


class RollingRecord:
    """One value, changed atomically. It is empty at first."""

    def __init__(self, registry: Registry, name: str) -> None:
        self._registry, self._prefix = registry, f"{name}/"

    def read(self) -> bytes:
        return self._latest()[1].value

    def change(self, update: Callable[[bytes], bytes]) -> bytes:
        """Apply `update` and return the result. It may be called again on its own result."""
        race = Race(self._prefix)
        while True:
            number, (version, old) = self._latest()
            if (new := update(old)) == old:
                return new
            if version >= _VERSIONS:
                number, version = number + 1, 0
            if not self._registry.swap(self._key(number), version, new):
                race.lost()
                continue
            if version:
                return new
            # A writer that slept may have just made anew a key that had been deleted.
            *older, latest = self._registry.keys(self._prefix)
            for key in older:
                self._registry.delete(key)
            if latest == self._key(number):
                return new

    def _latest(self) -> tuple[int, Record]:
        while keys := self._registry.keys(self._prefix):
            if record := self._registry.get(keys[-1]):
                return int(keys[-1].removeprefix(self._prefix)), record
        return 1, Record(0, b"")

    def _key(self, number: int) -> str:
        return f"{self._prefix}{number:012d}"
