"""Output that can't be written. A log is dropped, since no job should end over it."""

import io
import sys
from contextlib import suppress
from typing import Any, TextIO

from nearhit.errors import NearhitError


class _LossyFile(io.FileIO):
    def write(self, data: Any) -> int:
        with suppress(OSError):
            return super().write(data) or len(data)
        return len(data)


class _ExplainedFile(io.FileIO):
    _has_failed = False

    def write(self, data: Any) -> int:
        if self._has_failed:  # or the flush at the interpreter's exit would fail again
            return len(data)
        try:
            return super().write(data)
        except OSError as error:
            self._has_failed = True
            if isinstance(error, BrokenPipeError):  # a reader such as `head` has had enough
                return len(data)
            raise NearhitError(f"cannot write standard output: {error.strerror}") from None


def lossy(stream: TextIO) -> TextIO:
    """In place of one of the process's own streams. Any other stays as it is."""
    return _reopened(stream, _LossyFile)


def explained(stdout: TextIO) -> TextIO:
    """The same for a command's result, whose loss is an error."""
    return _reopened(stdout, _ExplainedFile)


def _reopened(stream: TextIO, kind: type[io.FileIO]) -> TextIO:
    raw = getattr(getattr(stream, "buffer", None), "raw", None)
    is_own = stream in (sys.__stdout__, sys.__stderr__) or isinstance(raw, _ExplainedFile)
    if stream is None or not is_own:
        return stream
    file = io.BufferedWriter(kind(stream.fileno(), "w", closefd=False))
    return io.TextIOWrapper(file, stream.encoding, stream.errors, line_buffering=True)
