---
summary: `wrap` kept the location from a TorchScript function, and raised on a conjugated argument
status: fixed
release: 0.3.0
---

# `wrap` kept the location from a TorchScript function, and raised on a conjugated argument

- **Found by:** an independent test of the clients, run by a model.
- **How it showed:** `torch.jit.script(f)` with `location: int = 0` computed every chunk as chunk 0, as did `module.__call__`. And `g(x, kernel.conj())` raised PyTorch's `RuntimeError`.
- **Cause:** A function whose signature Python can't read was taken to have only `*args`. The check for shared memory asked a lazy view for its numbers.
- **Fix:** The parameters are read from TorchScript's schema, or from the first line of the docstring, where pybind11 and f2py put them. The check looks at the view's memory.
- **Cost:** None. pybind11 and f2py were tested only by imitating their docstrings.
- **Test:** `tests/cache/test_forwarded_keywords.py`.
