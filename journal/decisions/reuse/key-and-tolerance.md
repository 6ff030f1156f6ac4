---
summary: A key is a linear sketch, compared by distance
status: stands
release: 0.1.0
---

# The key, and the default tolerance

## The problem

A key must bound the distance between inputs, and cost far less than the transform. The published
system compares learned keys by cosine.

## Options

On the real solver, three scans of 128 pixels (`python -m benchmarks.reuse.study`; the current table
is in `docs/performance/reuse.md`):

- **Cosine on pooled keys** never met the limits. At 0.92 the solve diverges, and at 0.9999 it has
  25% hits and still 1.3% drift. Cosine cannot see scale, and pooling cannot see fine detail.
- **A sketch with the tolerance alone** is safe only near 0.01, where it has fewer hits and more
  drift than with the gates.
- **Key size** from 128 to 1,024 floats changes hits by one point at most. It buys only the
  guarantee. Two equal spikes cancel in a fold with a chance of 1 in 256, and must do so in three
  folds of four to read under the margin of 0.7.
- **Tolerance**, under the gates: hits rise to 0.03 and are flat from 0.1. We took 0.1, the smallest
  that costs nothing.

## Making it fast

| Loop, four folds, one core | GB/s |
|---|---|
| Plain C, left to the vectoriser | 0.9 |
| Explicit vectors, sums in registers, each segment held twice so that a rotation is an offset | 7 |
| Signs applied once for all folds; rows read in memory order | 14 |

Separate signs for each fold doubled the loads and added nothing: a segment's own sign and rotation
already make the folds independent. One mistake would have hurt only other machines. GCC's
`arch=haswell` clone is chosen by CPU model, so an AMD CPU without AVX-512 ran the baseline code.

## Inputs that a sketch can't judge

Squares overflow or vanish in single precision, and rounding hides differences under about 4e-6 of
the norm. For such inputs and tolerances the key is a digest of the bytes, in a scope of its own. The
store and the index then need no second kind of entry.
