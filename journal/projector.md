---
topic: The solver
summary: The public projector runs the solver's operators at the shortest periods that keep copies off the detector
---
# The public projector

## The problem

Users want line integrals on their real detector, and the true adjoint. The solver's operator gives neither. It works on a padded detector,
weighs the misfit, and [lets the shadow's rim fold over](fewer-planes.md) to save planes. The aim was also half the time of the same pair on FINUFFT.

## The design

It keeps the solver's three steps: along z, each plane to its lines, and lines to frames. So there is no second native operator.

**The shortest periods without copies.** A Fourier projector repeats its shadow. With a shadow that reaches `s` from its centre and a detector that reaches `d`,
no copy lands on the detector if the period is `s + min(s, d)`. That is up to half of the `2 s` that would keep the copies from each other.
The period along the rows sets the number of planes, and that along the columns the samples in each. `s` includes the volume's corners, since users' solvers put values there.

**Planes and spectra share memory.** A plane is wholly on the fine grid before its first sample is written, and the reverse. So each spectrum takes its plane's place.
At 512²×128 that is 435 MB in place of 792.
