---
summary: Native functions built with Python 3.12's headers returned `True` and `None` without counting the reference.
status: fixed
release: 0.5.0
---
# The portable wheel aborts on Python 3.11

**Found by** the check of other set-ups, `.ci/elsewhere`, which a model ran.

**How it showed.** With the portable wheel on Python 3.11, the interpreter aborted. Every test passed on Python 3.12.

**Cause.** From Python 3.12 on, `True` and `None` are immortal, and its `Py_RETURN_TRUE` and `Py_RETURN_NONE` count no reference, whatever `Py_LIMITED_API` says. On 3.11 each call therefore took one reference away. The checked copy returns `True` on every hit. Four functions that return `None` had the same fault in 0.4.0.

**Fix.** All five return through `Py_NewRef`.

**Tests.** `test_native_code_counts_the_references_that_it_returns` in `tests/test_conventions.py`, and `.ci/elsewhere`.
