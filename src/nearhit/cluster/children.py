"""Child processes that die with their parent.

The kernel ties a child to the thread that started it, so start them from the main thread.
`python -m nearhit.cluster.children PARENT NICENESS MODULE` runs a module as such a child.
"""

import ctypes
import os
import signal
import sys
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress

_PR_SET_PDEATHSIG = 1
_PR_SET_CHILD_SUBREAPER = 36
_STABLE = 10.0  # seconds after which a death no longer counts as a crash loop
_LONGEST_DELAY = 5.0
_prctl = ctypes.CDLL(None).prctl

# Parallelism comes from nearhit's own thread pools.
ONE_BLAS_THREAD = dict.fromkeys(("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS"), "1")


def python(module: str) -> list[str]:
    """A command that runs a module, and does not import from the user's current folder."""
    return [sys.executable, "-P", "-m", module]


def die_with(parent: int) -> None:
    _prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL), 0, 0, 0)
    if os.getppid() != parent:
        os._exit(1)


def leave_signals_to_parent() -> None:
    """A terminal or a batch system signals every process, but a job must first be able to save."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, signal.SIG_IGN)


def adopt_orphans() -> None:
    """Become the parent of descendants whose own has died, so that they can be waited for."""
    _prctl(_PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(1), 0, 0, 0)


class Child:
    def __init__(self, pid: int) -> None:
        self.pid = pid
        self.started = time.monotonic()
        self._exit: int | None = None

    def poll(self) -> int | None:
        """The exit code, negative for a signal, or None while it runs."""
        if self._exit is None:
            pid, status = os.waitpid(self.pid, os.WNOHANG)
            if pid:
                self._exit = os.waitstatus_to_exitcode(status)
        return self._exit

    def signal(self, number: int) -> None:
        if self._exit is None:
            os.kill(self.pid, number)

    def wait(self, timeout: float) -> None:
        deadline = time.monotonic() + timeout
        while self.poll() is None and time.monotonic() < deadline:
            time.sleep(0.005)


def fork(run: Callable[[], object], *, tied: bool = True) -> Child:
    """Run a function in a copy of this process, which must have no other threads."""
    parent = os.getpid()
    if pid := os.fork():
        return Child(pid)
    code = 1
    try:
        if tied:
            die_with(parent)
        run()
        code = 0
    except BaseException:
        sys.excepthook(*sys.exc_info())
    finally:
        with suppress(OSError):
            sys.stderr.flush()
        os._exit(code)


def spawn(
    module: str, descriptors: Sequence[int], niceness: int, environment: Mapping[str, str]
) -> Child:
    """Run a module in a new interpreter, whose descriptors 0, 1, ... are the given ones."""
    command = [*python(__name__), str(os.getpid()), str(niceness), module]
    spare = max(*descriptors, len(descriptors)) + 1  # a detour, so that no copy overwrites a source
    places = range(len(descriptors))
    actions: list[tuple[int, ...]] = [
        *((os.POSIX_SPAWN_DUP2, descriptors[place], spare + place) for place in places),
        *((os.POSIX_SPAWN_DUP2, spare + place, place) for place in places),
        *((os.POSIX_SPAWN_CLOSE, spare + place) for place in places),
    ]
    merged = {**os.environ, **ONE_BLAS_THREAD, **environment}
    return Child(os.posix_spawn(command[0], command, merged, file_actions=actions))


class Backoff:
    """When to start a child again: at once the first time, then ever more slowly."""

    def __init__(self) -> None:
        self.crashes = 0
        self.due = 0.0

    def died(self, started: float) -> None:
        now = time.monotonic()
        self.crashes = 1 if now - started > _STABLE else self.crashes + 1
        self.due = now + min(_LONGEST_DELAY, 0.25 * (2 ** min(self.crashes - 1, 8) - 1))


def _main() -> None:
    import runpy

    _, parent, niceness, module = sys.argv
    del sys.argv[1:]
    die_with(int(parent))
    os.nice(int(niceness))
    leave_signals_to_parent()
    runpy.run_module(module, run_name="__main__", alter_sys=True)


if __name__ == "__main__":
    _main()
