---
summary: A roll call finds the tasks that run one command
status: stands
release: 0.1.0
---

# Which of a launcher's tasks work together, and on which network

**Problem.** A launcher's rank variables were taken to mean that every task runs the same command. An
`srun --pty` shell and a task farm waited 120 s and failed. With `--cluster`, every task but the
first exited 0 with nothing done.

| Option | Why not, or what it costs |
|---|---|
| Read it from the environment | Under Slurm 22.05, `srun` with and without `--multi-prog` differed only in ids, ports and the job's name. A wrapper script can do either |
| Make the user opt in | Breaks `srun nearhit recon`, as documented |
| Tasks post their commands in the home folder | Settles a farm at once, but needs a shared, writable home, and still a time limit for tasks that never call nearhit |
| **A roll beside the work folder or output, named after the command** | No wait when all come. A farm's task waits 10 s: a farm of two small jobs took 12.4 s |

The risk is a task that starts more than 10 s after the first: the job would run without it. So
before a short roll closes, the launcher is asked whether it started nearhit itself (the step's name
from `squeue`, or `OMPI_COMMAND`). If so, everyone is counted in. Only wrappers stay exposed, and
`NEARHIT_RANKS=all` covers them. A late task is [taken in](#tasks-that-come-late)
at a save. PALS was tested only with made-up variables.

## Stopping under Open MPI 5

Open MPI 5.0.11 killed its rank 0.2 s after passing SIGTERM on, with or without
`odls_base_sigkill_timeout`. Both it and Debian's Open MPI 4 passed SIGUSR1 on and let the rank run.
So ranks treat SIGUSR1 as SIGTERM.

## The network

Link speeds alone would pick a fabric that a firewall closes, and cannot rank virtual interfaces,
which all state the same speed. Measuring alone cannot tell 25 from 100 Gbit/s with one Python
thread. So a transfer rules out what is unreachable or under half the best rate, and the link speed
decides among the rest.

The first version timed one transfer of 0.1 s, and counted the host names and their subnet as two
networks. On a busy machine the two measured more than twofold apart, and a test caught it. Now the
best of four transfers counts, and a host name is replaced by its address where that is known.
Nothing here was run on real InfiniBand.

## Tasks that come late

If one task came 10 s before the rest, it ran the whole job while they waited for it.

| Option | Verdict |
|---|---|
| Wait longer | Not built. Every task of a farm pays that wait |
| The late task joins the running cluster | Not built. A task that began alone listens on loopback and has taken all the cores that it sees, and the network was chosen without the newcomer |
| Stop at a save, call the roll again, and resume | Kept. It is the path of SIGTERM and a second run, which works on any number of nodes |

The leader waits until all have come or none has for 10 s, so that stragglers cost one stop and not one
each. Only tasks that answer the new call are counted, since one of the old group may have died. Past
half of the iterations the job is left alone. A `--no-cache` job whose second task came 13 s late resumed
from iteration 245 and gave the volume of an undisturbed run.
