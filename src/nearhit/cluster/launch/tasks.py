"""What `srun`, `mpirun` or `mpiexec` tells a process about the tasks that it started."""

import os
import subprocess
from collections.abc import Mapping
from contextlib import suppress
from typing import NamedTuple

UNKNOWN = 0
_PROGRAM = "nearhit"
_OF_MPIEXEC = ("PMI_FD", "PMI_PORT", "MPI_LOCALRANKID")  # its rank and size may equal the shell's
_SHELLS = ("sh", "bash", "dash", "zsh", "ksh", "csh", "tcsh", "fish", "tmux", "screen")


class Ranks(NamedTuple):
    """One process's place among several. `size` is `UNKNOWN` if the launcher does not give it."""

    rank: int
    size: int


class _Launcher(NamedTuple):
    """The names of one launcher's variables."""

    rank: str
    size: str | None
    launch: tuple[str, ...] = ()  # variables that tell one launch from the next


_OPEN_MPI = _Launcher("OMPI_COMM_WORLD_RANK", "OMPI_COMM_WORLD_SIZE", ("PMIX_NAMESPACE",))
_SLURM = _Launcher(  # a batch script itself has no step
    "SLURM_PROCID", "SLURM_STEP_NUM_TASKS", ("SLURM_JOB_ID", "SLURM_STEP_ID", "SLURM_RESTART_COUNT")
)
_LAUNCHERS = (  # mpirun first: inside a Slurm job its ranks see Slurm's variables too
    _OPEN_MPI,
    _Launcher("PMI_RANK", "PMI_SIZE", ("PALS_APID", "PMI_JOBID")),
    _SLURM,
    _Launcher("PALS_RANKID", None, ("PALS_APID",)),
    _Launcher("ALPS_APP_PE", None, ("ALPS_APP_ID",)),
    _Launcher("PMIX_RANK", None, ("PMIX_NAMESPACE",)),
)


def detect(environment: Mapping[str, str] = os.environ) -> Ranks | None:
    """This process's place, if it is one of several that a launcher started."""
    if environment.get("OMPI_MCA_ess") == "singleton":  # a lone program has imported mpi4py
        return None
    for launcher in _LAUNCHERS:
        if found := _place(launcher, environment):
            return found if found.size != 1 else None
    return None


def launch_identity() -> list[str | None]:
    """Equal for the tasks of one launch, and where the launcher allows, for no others."""
    return [os.environ.get(name) for name in _launcher().launch]


def typed_in_shell() -> bool:
    """Whether this task is an interactive shell, as with `srun --pty bash`.

    Slurm's MPI plug-ins give that shell the variables of other launchers too. A launcher that is
    typed in the shell changes some of them.
    """
    if "SLURM_TASK_PID" not in os.environ:
        return False
    import psutil  # it would slow every start

    with suppress(ValueError, psutil.Error):
        task = psutil.Process(int(os.environ["SLURM_TASK_PID"]))
        program, *arguments = task.cmdline()
        no_script = all(argument.startswith("-") for argument in arguments)
        is_shell = os.path.basename(program).lstrip("-") in _SHELLS
        if not (is_shell and no_script and task.terminal()):
            return False
        launcher, given = _launcher(), task.environ()
        names = (launcher.rank, launcher.size or launcher.rank, *launcher.launch, *_OF_MPIEXEC)
        return all(os.environ.get(name) == given.get(name) for name in names)
    return False


def all_run_nearhit() -> bool:
    """Whether the launcher says that it started nearhit itself, with one command for all tasks."""
    variable = os.environ.get
    if _launcher() is _OPEN_MPI:
        program = os.path.basename(variable("OMPI_COMMAND", ""))  # a path since Open MPI 5
        return program == _PROGRAM and variable("OMPI_NUM_APP_CTX") == "1"
    if variable("SLURM_TASK_PID") != str(os.getpid()):
        return False
    # A step is named after its program, or after the file given to --multi-prog.
    step = f"--steps={variable('SLURM_JOB_ID')}.{variable('SLURM_STEP_ID')}"
    with suppress(OSError, subprocess.SubprocessError):
        command = ["squeue", "--noheader", "--format=%j", step]
        return subprocess.check_output(command, text=True, timeout=10).strip() == _PROGRAM
    return False


def _launcher() -> _Launcher:
    return next(launcher for launcher in _LAUNCHERS if _place(launcher, os.environ))


def _place(launcher: _Launcher, environment: Mapping[str, str]) -> Ranks | None:
    with suppress(KeyError, ValueError):
        size = int(environment[launcher.size]) if launcher.size else UNKNOWN
        return Ranks(int(environment[launcher.rank]), size)
    return None
