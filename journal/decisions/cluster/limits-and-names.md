---
summary: Heed `ulimit`, and take names that are not UTF-8
status: stands
release: 0.2.0
---

# Batch limits, and names that are not UTF-8

## ulimit

A 1 MB scan failed under `ulimit -f 1G`, and on large machines under `ulimit -v 4G`, with a bare `OSError`. The cache's
shared memory is a sparse file of a quarter of the machine's memory. It costs nothing, but both limits count it.

One run at each limit, for a scan of 96 columns on 32 cores:

| Change | Least `-f` that worked | Least `-v` that worked |
|---|---|---|
| The default cache memory heeds the limits | 10 MiB | 4 GiB |
| Also fewer malloc arenas | the same | 1 GiB (0.7 with several nodes) |

The first change was expected to be enough. But glibc reserves 64 MiB of address space for each thread that allocates,
so at 2 GiB memory ran out, and at 1 GiB threads could not start and the job went through 25 recoveries. The arenas are now held
to a sixteenth of the limit, and only where there is one.

Naming the limit where each error is raised would have touched every process, and missed HDF5's own messages. The command
instead looks at the text of any failure, and adds the limits that it has itself. On a standing cluster, a limit that only the
nodes have is therefore not named.

## Names

Paths go into JSON and MessagePack records in about fifty places, and both hold only UTF-8. Carrying them as bytes would change
stored formats, and escaping them would need the reverse at every use of a path. So a name that must be recorded is refused in one line
before any work, and commands that only read take any name. Files inside a TIFF folder are not recorded, so they may have any name.
Messages show such bytes as `\xe9`, so that a failure that names such a file can itself be recorded.

## TIFF stacks

Reading stacks with one page needed frames by offset, which every plain stack now uses. A file of 1,000 pages took 1.33 s of CPU time,
because each frame walked the pages before it, and takes 0.33 s. Folders of single frames are unchanged: 0.87 to 1.23 s before and
0.90 to 1.34 s after, in three alternating runs of `python -m benchmarks.scan_files --sizes 512 --only reading`.
