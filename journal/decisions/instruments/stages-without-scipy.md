---
summary: Shifts and Paganin's filter use NumPy's transforms in strips, since importing SciPy was most of their cost in a small job
status: stands
release: 0.4.0
---
# Stages without SciPy

Shifts added 22% to a job of 256 pixels, and Paganin's filter 18%, against a target of a tenth. Yet a frame took only half a millisecond.
Importing `scipy.fft` takes 0.3 s, in the command and then in the workers, and a plain job never does.

NumPy's transforms seemed up to three times as slow, but with `norm="ortho"` they are as quick. It has no cosine transform, so that is folded into a real one.
Strips of 65,536 values stay in the cache. Results differ by under 10⁻⁶.

| | Shifts before | Now | Filter before | Now |
|---|---|---|---|---|
| Added to a job of 5.1 s: medians of nine | 19% | 6% | 11% | 0% |
| The same, quickest runs | 13% | 8% | 9% | 3% |
| A frame of 148×256, in ms | 0.6 | 1.3 | 0.5 | 1.0 |
| Of 1184×2048 | 42 | 31 | 40 | 39 |
| Of 2048² | 134 | 44 | 72 | 45 |

The jobs ran in turn on three cores of a busy machine, and single runs differ by a quarter: two sets of three gave 5% and 16% for shifts, and 6% and 19% for the filter.
All three options together added 12% and 13% in those sets, which misses the target. Small frames have become slower, and that was left for lack of time.
No whole job of 2048 pixels was timed, nor any on an idle machine.
