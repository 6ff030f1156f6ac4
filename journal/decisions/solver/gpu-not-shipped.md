---
summary: The solver stays on the CPU
status: stands
release: 0.1.0
---

# The solver stays on the CPU

Users compute on GPUs, and the rule was to ship GPU support only once it had run on one. No GPU could
be had while this was written, so `recon` has no `--device` and there are no GPU figures.

`experiments/solver/gpu/` holds what was built: an iteration's operators over NumPy or CuPy, a drop-in for a
worker's `Planes` that sends each plane to the device, and a one-process solver whose state stays
there. On NumPy they match the native operators (`pytest experiments/solver/gpu`). Their CuPy branches have
never run.

`python -m experiments.solver.gpu.costs` would answer the two open questions:

- Does sending planes pay? A worker keeps its arrays on the host, so each plane and its kernel would
  cross the bus, while the native convolution takes only about 3 ms a core at 512². The z transform
  and TV move more bytes for less arithmetic, so the drop-in leaves them on the CPU.
- Does reuse pay? It compares a plane's cost on the device with the least that a hit can cost there,
  and with fetching one from the host, where the cache keeps its entries.
