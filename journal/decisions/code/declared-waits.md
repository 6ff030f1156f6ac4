---
summary: Code is marked with what it waits for; watchdogs no longer go by modules' names
status: stands
release: 0.4.0
---

# Declared waits

## The problem

Three watchdogs (`file_waits`, `standstill`, `disk_wait`) told what a thread waited for by 19 prefixes of module names on its stack. The
packages were about to move. Code under a new name would have escaped without any test failing: a stalled scan would hang the job for
good, and a long wait for a save would end a sound epoch as a standstill.

## Options

| Option | Verdict |
|---|---|
| Keep the lists, and test that each prefix names a module | Catches a rename, but not a function that moves to another file |
| `with waiting(what):` round each wait, noted for the thread | Not built. A thread pool's tasks don't inherit it, a generator's block would carry it into its caller's code, and `reconstruct` raises exceptions into its thread at any bytecode, which can skip the exit |
| File I/O in a child process, with timeouts | Not built. Every frame would be copied once more |
| **`@waits.on(what)` on a function or class** | Chosen |

The decorator notes the code objects, with those nested in them, and returns the function itself. A watchdog still walks the stacks, but
looks only for these marks. So a call costs nothing, and a closure that runs in a pool is covered. Only the standard library is known by
name: `pathlib`, `os.path` and `shutil` wait for a file, and `threading` for another thread.

The price is that new code which touches a file needs its mark, where a package's prefix used to cover it. `tests/test_waits.py` runs whole
jobs under an audit hook, and fails if the scan or the draft is opened by unmarked code. The hook can't see HDF5's own opens.

`disk_wait` still picks the solver's threads by their names.
