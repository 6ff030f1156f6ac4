"""Output that is dropped if it can't be written, since no job should end over its log."""

import io
import sys
from contextlib import suppress
from typing import Any, TextIO


class _LossyFile(io.FileIO):
    def write(self, data: Any) -> int:
        with suppress(OSError):
            return super().write(data) or len(data)
        return len(data)


def lossy(stream: TextIO) -> TextIO:
    """In place of one of the process's own streams. Any other stays as it is."""
    if stream is None or stream not in (sys.__stdout__, sys.__stderr__):
        return stream
    file = io.BufferedWriter(_LossyFile(stream.fileno(), "w", closefd=False))
    return io.TextIOWrapper(file, stream.encoding, stream.errors, line_buffering=True)
