---
summary: The fit of the levels read planes of 8 bits, and so turned tiny differences between volumes into changes of 38 to 240% in faint features
status: fixed
release: 0.7.0
---
# The levels read rounded planes

**Found** by an independent test, which a model ran. A plate with four wires was cached between machines, and the floor made it 3% too heavy. Features of 0.04% changed by 38 to 102%, and by 240% when we repeated it. Without levels it was 1%.

**Cause.** The fit took its gradient through the misfit's pass, which rounds seven eighths of the planes to 8 bits. Volumes that differ in their last bits round differently, and ten conjugate gradients enlarge that.
On a plate with pins, noise of a millionth of the 99th percentile moved the field by 9,000 to 18,000 millionths. `--no-cache` volumes had the same noise. No benchmark saw it, since they compared the backend's arrays.

**Fix.** Planes travel whole unless a caller asks for fewer bits, and only the misfit does. The same noise now moves the field by 2 millionths, and the plate's worst feature by 1%. `Trial.output` fits the levels, so every accuracy test and benchmark in one process judges the finished volume.

The other late steps were checked too. Refills use whole planes. The rounding of rows that travel to the command added at most 1.8 points to the worst spot's change, in 1,100 solves.

**Cost.** A job whose levels are fitted sends one more set of whole planes, which is half an exact iteration's bytes. For any other it is 0.1% of the exact solve's.

**Test.** `test_the_fit_does_not_enlarge_a_change_of_a_millionth`.
