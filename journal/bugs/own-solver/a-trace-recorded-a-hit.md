---
summary: `torch.jit.trace` took a hit of a wrapped function for a constant
status: fixed
release: 0.7.0
---

# A trace recorded a hit

**Found by** an independent test, which a model ran. The trace failed its own check, or without that check gave one answer for any input.

**Cause.** A hit is made outside PyTorch.

**Fix.** A wrapped function is computed while a trace records.

**Cost.** None.

**Test.** `tests/cache/test_torch_modes.py`.
