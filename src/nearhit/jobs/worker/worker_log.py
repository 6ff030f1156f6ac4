"""A worker's log. It lies on the node's disk, and no thread may wait for that if it stalls."""

import faulthandler
import logging
import os
import queue
import threading
from logging.handlers import QueueHandler, QueueListener
from typing import NoReturn

_LAST_WORDS_SECONDS = 2.0
_writers: list[QueueListener] = []


def start() -> None:
    records: queue.SimpleQueue[logging.LogRecord] = queue.SimpleQueue()
    line = "%(asctime)s %(levelname)s %(message)s"
    logging.basicConfig(level=logging.INFO, format=line, handlers=[QueueHandler(records)])
    _writers.append(QueueListener(records, logging.StreamHandler()))
    _writers[-1].start()


def end_process(status: int, *, with_stacks: bool = False) -> NoReturn:
    """At once, but for what the log can take in a moment."""

    def write() -> None:
        while _writers:
            _writers.pop().stop()
        if with_stacks:
            os.write(2, _stacks().encode(errors="replace"))

    (writing := threading.Thread(target=write, daemon=True)).start()
    writing.join(_LAST_WORDS_SECONDS)
    os._exit(status)


def _stacks() -> str:
    """`faulthandler` holds the interpreter's lock while it writes, so it writes to memory."""
    with open(os.memfd_create("stacks"), "w+", errors="replace") as memory:
        faulthandler.dump_traceback(memory)
        memory.seek(0)
        return memory.read()
