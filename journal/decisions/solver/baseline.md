---
summary: The plain first version, against which the others are timed
status: stands
release: 0.1.0
---

# The baseline

Commit `81bceba90ddef5e1cd22cd967ed35bd79e0f592f`, tagged `baseline`, is the first that ran the main
job and its benchmark. It has the plain design: planes move to their owners over sockets, and an owner
looks each whole plane up through `op.wrap`. Later versions are measured against it.

    python benchmarks/main_job.py --repeats 1 --quick [--weighting 0]

A 512²×128 chip on 8 nodes, on an idle 32-core AMD EPYC (Zen 3) virtual machine. Seconds from command
to volume, for three runs each:

| Objective | `--no-cache` | Cached | Ratio | Hits |
|---|---|---|---|---|
| Plain least squares | 34.6, 32.6, 31.8 | 35.3, 37.8, 34.3 | 0.98, 0.86, 0.93 | 0 to 1% |
| Default weighting | 32.5, 33.1, 31.9 | 34.6, 36.6, 37.5 | 0.94, 0.90, 0.85 | 0 to 1% |

Drift was under 0.01%, every run committed 3 or 4 saves, and the largest worker took 430 to 510 MiB.

**It missed its target of 1.3×, and it did harm.** An early estimate put a plane's convolution at 10.8 ms and
a hit at about 0.5 ms. By this commit the convolution was native code and several times cheaper, while
a hit still paid for both exchanges. The plane stage took 25 s of the 33, nearly all of it in the
exchange. The cost rule saw that hits saved nothing and stepped aside, which is why there are almost
none, and its probes still cost more than 5%.

We tagged it as it was, and did not slow the convolution or tune the plain design to pass. Two things
follow for anyone who compares against it:

- Much of the later gain is the repair of a poor exchange ([exchange](../iteration/exchange.md)), not reuse.
- It already has the native FFT, so it says nothing about what that gained
  ([native FFT](native-fft.md)).
