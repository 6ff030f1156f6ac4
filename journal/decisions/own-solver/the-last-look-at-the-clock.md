---
summary: Check the deadline last, and undo a late hit
status: stands
release: 0.1.0
---

# The last look at the clock

## The problem

In seed 52 of the fault campaign a hit arrived 16 ms after the cache's last look at the clock, and waits
for a core explained only 8.5. The look was not last. Counting under a lock followed it, and in `wrap`
also the symmetric correction, the copy to `out` and the cost model. Any of those can collect garbage or
hand the interpreter to a background thread. Which of them it was in that run is not known.

## Options

| Option | Verdict |
|---|---|
| Look earlier, and leave a margin for the rest (0.7 and then 0.2 ms) | What we had. No margin covers a thread that holds the interpreter |
| Count a hit during the next call | `stats()` would lag, and the copy to `out` would still come last |
| **Do everything, look, and undo a late hit** | Chosen. It costs 1 to 2 µs a hit |

A late hit is taken out of the counts and the cost model. If `out` is also an input, that is put back
from a copy. `wrap` then computes, and stores nothing; the policy goes on believing that the result was
reused, which can only make it more careful.

**`if time.monotonic() > due` is not last either.** CPython switches threads on return from a built-in
function, after the clock has been read. It doesn't after a step of an iterator, or on return from a Python
function. So the look is `for now in iter(time.monotonic, None)`. The fault tests' recording clock had the same
gap, and now reads in the same way.

`tests/cache/test_deadline.py` pauses a hit at every start of a function and both ends of every built-in, in
turn, on eight paths. With a plain call as the last look, all of its 16 such cases fail.

## The first look

It is the first statement, and the same test shows that nothing comes before it. The checker's excuse
for a wait for a core before that look stays, because no function could do without it. One whose whole
body is `return time.monotonic()`, called in a loop by three processes on one core, began over 5 ms
after its caller's clock in 330 of 16 million calls.

## Wrong guess

A large result was allowed its further 5 ms a piece twice, "once to fetch it, and again to verify it". The
promise allows it once.

## Hits that still come late

In seed 104 of a campaign on an overloaded virtual machine, a hit took 8.9 ms, with no wait for a core. In the same few milliseconds another client,
a separate process, had a miss of 9.2 ms, also with no wait. The only other client was not running. So the whole machine most likely stood still. If that happens
before the first look or after the last, the cache can't know, and the kernel counts no wait. The record can't say which of the two it was.

The hit after 24 ms on 1,000 machines had the same mark: only 6 ms of it were spent waiting for the core. That run recorded nothing more, so this is the likely cause and no proof.
`benchmarks/cache/lateness.py` now keeps, for each slow call, the stolen time, garbage collection, page faults and what else ran. The campaign's rule was not loosened.
