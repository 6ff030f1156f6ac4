---
summary: A hit broadcast its result into an `out=` that PyTorch would have resized.
status: fixed
release: 0.5.0
---

# A hit did not resize a tensor

**Found by.** An independent test of the cache's clients, which a model ran.

**How it showed.** `torch.sum(x, 0, out=...)` with a 32×32 tensor gave the shape (32,) on a miss, and (32, 32) on a hit.

**Cause.** The hit only copied.

**Fix.** It first gives the tensor the stored result's shape.

**Test.** `tests/cache/test_argument_classes.py::test_a_hit_leaves_a_tensor_in_the_shape_that_the_call_would`.
