---
summary: Kernels were sent as they were to nodes whose processors lay them out differently
status: fixed
release: 0.6.0
---

# Kernels moved to another vector width

**Found** by reading, before any release had it. When a team [shared its planes anew](../../decisions/iteration/shares-by-speed.md), kernels went to their new owners as bytes.
A kernel's layout follows its processor's vectors and radices. Between a node with AVX2 and one with AVX-512, the sizes differ if the angles have a symmetry, and the epoch failed.
Without one the sizes are equal, so the gains went to the wrong frequencies, and a small volume came out 38% wrong without an error. Unlike processors are just the ones whose speeds differ.

**The fix.** The nodes compare their widths at a move, and if those differ they make the kernels again, which costs two or three iterations' convolutions.
A portable order was the other option. It needs a second table of indices as large as a kernel, for a rare team.

**The test** is in `tests/engine/test_vector_widths.py`. It failed without the fix.
