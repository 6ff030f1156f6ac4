---
summary: Checks add questions as values and go on, and the run stops once with all of them
status: stands
release: 0.6.0
---

# One stop for all questions

**The problem.** Each check raised its own error, so a half turn without darks or a thickness took three runs to get going, and on a cluster three waits in the queue.
Replacing guesses by questions would have added more. The remedies were only text, which a program had to parse.

| Option | Verdict |
|---|---|
| Pass a list of questions to every check | Explicit, but it runs through about a dozen signatures that have no other use for it |
| Catch each error, assume its answer, and run the checks again | Reads a large scan once for each question |
| **`ask` adds to the enclosing `together` block, as `warnings.warn` does to its filter** | Chosen. Outside a block, or in a pool's thread, it raises at once, so no question can be lost |

A check goes on with the likeliest answer. An error that follows may be that answer's fault, so it is listed after the questions and doesn't replace them.
Screening makes attempts that it may discard, such as one before it knows of a dead block. Their questions are held back until the attempt stands.

**The nodes' questions** come from the examination, after the job is stored. A command that has to stop anyway examines a small copy itself, and adds them. It drops that examination's refusals,
since frames without their darks or beam can fit a wrong geometry. If only the nodes have questions, they store them as values for the command.

**Limits.** A file that can't be read stops alone. Under `--align` only the nodes have the aligned views, so their questions can make a second stop.

## How often ordinary scans are stopped

A model's census of 24 sound simulated plates, from a simulator that shares no code with nearhit: 160×112 pixels, tilts of 15° to 30°, 500 to 10,000 photons, 18 of them wide.
Fourteen have a beam that decays by 0.5% or 2%. A volume is wrong if its density is over 2% off. Each was run once.

| The user gives | 0.5.0: stopped | wrong with status 0 | Now: stopped | wrong with status 0 |
|---|---|---|---|---|
| The tilt and the true slab | 0 | 0 | 8, for the beam | 0 |
| The tilt alone | 24 | 0 | 24; 8 of them with two questions | 0 |
| The tilt and the slab that the stop suggested | 0 | 24, by 5 to 85% in the median | No slab is suggested | |

The eight are the seven wide plates under a decay of 2%, and one light plate under 0.5%. No steady scan was asked about its beam. Once answered, no run stopped again, and all densities were within 0.8%.
So on these scans the beam's question gained no accuracy: 0.5.0 fitted those decays rightly, unasked. Its gain is on [scans whose frames can't settle the beam](asking-about-the-beam.md).
The census doesn't show whether a user finds the true slab from the chart.
