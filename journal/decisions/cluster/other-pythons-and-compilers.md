---
summary: Build with older GCC, clang and conda-forge's Python
status: stands
release: 0.1.0
---

# Other Pythons and compilers

## The problem

nearhit had only been built with GCC 12 for one Python. On conda-forge's Python nothing solved, GCC 8
and 9 refused the source, and a clang build was 3.6 times slower.

## What was wrong

| Fault | Cause | Remedy |
|---|---|---|
| No `os.memfd_create` | That Python is built against glibc 2.17. Of all the names we use in `os`, `fcntl`, `mmap`, `signal`, `select`, `resource` and `time`, it lacks only this one | `ctypes`, and the raw system call on a glibc without the function. A file in `/dev/shm` would outlive a `SIGKILL` |
| GCC 8 and 9 | They can't initialise a struct of `may_alias` vectors, and GCC 8 has no `__builtin_convertvector` | Neither is needed |
| GCC 8's TV step took 24 ms in place of 5 | Loading 16-bit vectors with `memcpy` | Typed loads |
| clang | It ignores `#pragma GCC target`, so it ran the 128-bit build | `setup.py` passes the instruction sets |
| A wheel from 3.12 aborted on 3.11 | `Py_RETURN_NONE` takes no reference in 3.12's headers | `Py_NewRef`. For a like reason no `#` formats are used: newer headers drop the renaming that 3.11 needs for them |

Four 256²×64 jobs ran at once on the same three cores, twice. The builds took 11.7 and 12.0 s
(GCC 12), 12.8 and 10.9 s (GCC 8), 12.1 and 11.5 s (GCC 9), and 10.5 and 10.9 s (clang 23).

## The wheel

The usual manylinux image needs a container runtime and a registry. conda-forge's compiler with its
glibc 2.17 sysroot needs only micromamba, and takes 18 s. `auditwheel` checks the symbols; the wheel
has not been run on a system that old. It is built on Python 3.12 on purpose, so that CI, which runs
it on 3.11, meets faults like the last one above.

## The minimums

CI turns each `>=` in `pyproject.toml` into `==`, so every minimum must name a real release. Typer
0.16 lacks `Literal` options, Matplotlib 3.8 lacks `get_figure(root=)`, and with msgspec 0.18.0 no
node started. The tests of hostile frames also showed that msgspec up to 0.21 raises `TypeError` for
a map used as a key, where 0.23 raises `DecodeError`.
