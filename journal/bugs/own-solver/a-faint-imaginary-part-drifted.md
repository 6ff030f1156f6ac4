---
summary: A true FISTA spoiled the faint imaginary part of a complex unknown
status: fixed
release: 0.3.0
replaced: The detection, by [channels-are-declared](../../decisions/own-solver/channels-are-declared.md)
---

# A true FISTA spoiled the faint imaginary part of a complex unknown

**Found by** an independent test of the clients, run by a model. In a refractive index whose imaginary part was a thousandth of the real one, that part ended 51 to 61% off, without an error. 0.2.0 has it too.

**Cause.** [Channels](a-faint-channel-drifted.md) were measured by the modulus of complex values.

**Fix.** The two parts are channels too, unless one is under 2e-5 of the norm, as rounding errors are. The six solves of the find now get no hits, and end exact.

**Cost.** Images with a phase keep their hits. A real image with noise in its imaginary part loses a quarter of them. Rounding errors grow in a long solve: a noiseless real image held as complex64 keeps 27 of 30 hits in 80 iterations, but 31 of 118 in 300.

**Test.** `test_a_complex_inputs_parts_are_channels_unless_one_is_mere_rounding`.
