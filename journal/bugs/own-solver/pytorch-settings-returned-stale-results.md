---
summary: After a change of PyTorch's autocast type or default dtype `wrap` returned the old result, and version 2.3 raised
status: fixed
release: 0.4.0
---
# A change of PyTorch's settings returned a stale result

**Found by** a model that tried faults reported against other projects.

**Showed as** the bfloat16 result under float16 autocast (0.29% off), and float32 after `set_default_dtype(float64)`. On PyTorch 2.3 any call with a tensor raised `TypeError`.

**Cause.** A call's identity held only whether autocast was on, and only if an argument was a tensor. It was read through an argument that came with 2.4.

**Fix.** It holds the autocast type and the default dtype too, for any input, since a function of NumPy arrays may use PyTorch inside. The usual settings add nothing, so clients
that have not imported PyTorch still share results with those that have.

A review by a model later found that of oneDNN's three settings of precision, only that of products counted. Those of convolutions and recurrences now do too.

**Cost.** A few microseconds a call, once PyTorch is imported.

**Test.** `tests/cache/test_torch_modes.py`.
