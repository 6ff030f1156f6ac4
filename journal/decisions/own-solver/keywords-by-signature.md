---
summary: A function gets `location=` and `scale=` by its signature, and an ambiguous call stops
status: stands
release: 0.4.0
---
# Keywords go by the signature

## The problem

`location=` and `scale=` are the cache's keywords, but the wrapped function may want them too. If it takes `**kwargs`, passing one may raise and
withholding it may compute the wrong chunk. [Six attempts](../../bugs/own-solver/wrap-drops-the-location.md) read bytecode, walked closures and traced calls to tell which.
A function that picks its plan by the input's values still returned results 67% off, without an error. So did a callee in another thread.

## Options

| Option | Result |
|---|---|
| Read and trace more | Can't be complete: a later input can choose another callee |
| Always pass them into `**kwargs` | Libraries raise in their own words, and a `scale=` that was meant for the tolerance [replaces the callee's own](../../bugs/own-solver/wrap-forced-its-scale-on-callees.md) |
| Never pass them, and warn | The wrong chunk is still computed |
| Go by the signature, and stop where that can't tell | Chosen. No wrong value, and about 440 lines fewer |

The error names both remedies, and a test runs the two as they are printed. A function without a signature counts as taking `**kwargs`.
Three declarations besides Python's own count as a signature: a PyTorch module's `forward`, a TorchScript schema, and the first line of a compiled function's docstring.
Without the last, `np.negative` and `torch.fft.fft2` could not be given a location. Any other object's `forward` no longer counts, since its `__call__` may supply arguments itself.

`functools.wraps` is believed, or most of SciPy would be refused. A keyword that the decorator itself names is passed too.

**Cost.** A program that wrapped a function with `**kwargs` and gave a location needs a `lambda`.

**Test.** `tests/cache/test_own_keywords.py`.
