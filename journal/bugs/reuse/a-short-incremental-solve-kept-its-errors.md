---
summary: One machine's default changed faint features by up to 24% in a solve of 10 iterations, so a short one now ends with exact steps
status: fixed
release: 0.6.0
---

# A short incremental solve kept its errors

- **Found by:** the measurements for [ending a job early](../../decisions/job/steering.md). No release had it.
- **How it showed:** In two bead cubes of 128³, features of 300 millionths at the worst spots changed by 24 and 21% after 10 iterations, by 5.7 and 4.0% after 22, and by 1.2 and 1.1% after 80.

**Cause.** The error of an increment is in proportion to the step, and the first steps are long. Later iterations damp it, but a short solve has none.
We had taken it that length does increments no harm, and had tested only 80 iterations.

**Fix.** A solve of under 60 iterations makes its last twelve exactly. After 8 increments, the largest local change was 79 millionths with one exact step, 37 with four, 18 with eight and 11 with twelve.

**Test:** `tests/engine/test_changed_length.py`.
