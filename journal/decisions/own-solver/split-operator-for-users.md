---
summary: An adapter for MPI solvers that owns the exchange
status: stands
release: 0.1.0
---

# The split operator for users

**Problem.** The split operator was the fastest way to speed up an outside mpi4py solver, but its user had
to write a group, a sketch matrix and an exchange. It also trusted `solver=` without `wrap`'s checks.

**Choice.** `split_operator(name, communicator).wrap(f)`, where `f` works on one whole location. The
adapter owns the exchange, because near misses must round between its stages. Sums are `Reduce` and
`Bcast`, since every rank must decide from the same bits and `Allreduce` doesn't promise that.

Running `benchmarks.reuse.families` through it (`--split --quick --seeds 21`, 170 solves, near misses
forced on) changed two things.

| Design | Result |
|---|---|
| Undeclared solvers blend, as before | A line search that never fails when exact failed on a blend, and ended 1.7% off (one test problem) |
| Correct blends to second order, as `wrap` does | Not built: it reads every stored result on each miss, and needs another sum |
| **Undeclared solvers get only near misses; blends on request** | That solver ends at most 0.01% off |

The wrong guess was that 16-bit differences are harmless, since each end carries its rounding into the
next message. But the result is a running float32 sum, whose own rounding errors stay, and momentum
amplifies an error that lasts. That is the likely cause of the first row:

| Design | Off course | Undeclared FISTA on a bright background, 150 and 600 iterations |
|---|---|---|
| Differences only | 22 of 170 | 3.9% and 166% |
| Whole after 12 misses, times the input's contrast share | 2 of 170 | 0.00% and 0.00% |
| **And whole while an undeclared solver's path is bent** | 0 of 340, with seed 22 too | on course |

The two in the second row are Barzilai-Borwein, 0.01% from its exact answer but with a number of iterations
that differed by 53%. Hits of declared FISTA fell from 41% to 33%.

With every solver falsely declared, 5 of 340 end off course without an error: L-BFGS that neither announces
nor marks its iterations (within 0.9%, but 31 to 41% more or fewer iterations), and a line search that ends
1.03% off.
