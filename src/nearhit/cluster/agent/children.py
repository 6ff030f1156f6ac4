"""Child processes that die with their parent.

The kernel ties a child to the thread that started it, so start them from the main thread.
`python -m nearhit.cluster.agent.children PARENT MODULE:FUNCTION` runs a function as such a child.
"""

import ctypes
import fcntl
import os
import pkgutil
import signal
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress

_PR_SET_PDEATHSIG = 1
_PR_SET_NAME = 15
_PR_SET_CHILD_SUBREAPER = 36
_STABLE = 10.0  # seconds after which a death no longer counts as a crash loop
_LONGEST_DELAY = 5.0
_prctl = ctypes.CDLL(None).prctl

_STOPPING = (signal.SIGINT, signal.SIGTERM, signal.SIGUSR1, signal.SIGUSR2)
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
    for number in _STOPPING:
        signal.signal(number, signal.SIG_IGN)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, _STOPPING)


@contextmanager
def signals_held() -> Iterator[None]:
    """A process that is started in the block is safe until it calls `leave_signals_to_parent`."""
    before = signal.pthread_sigmask(signal.SIG_BLOCK, _STOPPING)
    try:
        yield
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, before)


def name_process(role: str) -> None:
    """What `top` and `ps` show, which tells forks of one command apart."""
    _prctl(_PR_SET_NAME, f"nearhit-{role}".encode(), 0, 0, 0)


def adopt_orphans() -> None:
    """Become the parent of descendants whose own has died, so that they can be waited for."""
    _prctl(_PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(1), 0, 0, 0)


class Child:
    """A process that this one started, and must reap."""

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
    sys.stdout.flush()
    if pid := os.fork():
        return Child(pid)
    code = 1
    try:
        if tied:
            die_with(parent)
        run()
        code = 0
    except SystemExit as request:
        code = request.code or 0 if isinstance(request.code, int | None) else 1
        if isinstance(request.code, str):
            print(request.code, file=sys.stderr)
    except BaseException:
        sys.excepthook(*sys.exc_info())
    finally:
        with suppress(OSError):
            sys.stdout.flush()
            sys.stderr.flush()
        os._exit(code)


def spawn(program: str, descriptors: Sequence[int], environment: dict[str, str]) -> Child:
    """Call MODULE:FUNCTION in a new interpreter, whose descriptors 0, 1, ... are the given ones."""
    command = [*python(__name__), str(os.getpid()), program]
    # Copies that lie above every place, so that filling one place overwrites no other's source.
    copies = [fcntl.fcntl(fd, fcntl.F_DUPFD_CLOEXEC, len(descriptors)) for fd in descriptors]
    actions = [(os.POSIX_SPAWN_DUP2, copy, place) for place, copy in enumerate(copies)]
    environment = os.environ | ONE_BLAS_THREAD | environment
    try:
        return Child(os.posix_spawn(command[0], command, environment, file_actions=actions))
    finally:
        for copy in copies:
            os.close(copy)


class Backoff:
    """When to start a child again: at once the first time, then ever more slowly."""

    def __init__(self) -> None:
        self.crashes = 0
        self.due = 0.0

    def died(self, started: float) -> None:
        now = time.monotonic()
        self.crashes = 1 if now - started > _STABLE else self.crashes + 1
        self.due = now + min(_LONGEST_DELAY, 0.25 * (2 ** min(self.crashes - 1, 8) - 1))


if __name__ == "__main__":
    die_with(int(sys.argv[1]))
    leave_signals_to_parent()
    pkgutil.resolve_name(sys.argv[2])()
