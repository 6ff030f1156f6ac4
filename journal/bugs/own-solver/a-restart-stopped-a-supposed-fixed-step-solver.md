---
summary: A hit made a FISTA that was declared "fixed-step" restart, and the short step met its stopping rule
status: open
release: 0.6.0
---

# A restart stopped a supposed fixed-step solver

Earlier sweeps of false declarations used `"plain-fista"`. Declared as `"fixed-step"`, a FISTA with restarts has no horizon, and hits where its gradient is as small as a hit's error. One restarted on a hit, stopped in iteration 339 of 600, and ended 19% off.

A steady path that bends by four steps after a near hit now ends in an error. Of 480 such solves under either declaration, three that were 2 to 19% off are refused, among 39 errors.
A first version ignored bends under 1e-4 of the input, and missed the worst. A FISTA's last evaluation of its answer looks the same, so the last announced iteration is exempt.

**Still open:** one of the 480 ends 1.8% off, and its path shows no restart. No error is too small to move a branch, so only giving `solver=` no near hits at all would end this.
