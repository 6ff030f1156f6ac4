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
