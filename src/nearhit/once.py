"""Attributes that are computed once, in objects that a forked child may use."""

import functools
import os
import threading
from collections.abc import Callable
from typing import Any, TypeVar

Value = TypeVar("Value")


class cached_property(functools.cached_property[Value]):
    """Python 3.11's has one lock for all instances, which a child could inherit while it's held."""

    def __init__(self, func: Callable[[Any], Value]) -> None:
        super().__init__(func)
        os.register_at_fork(after_in_child=self._renew_lock)

    def _renew_lock(self) -> None:
        self.lock = threading.RLock()
