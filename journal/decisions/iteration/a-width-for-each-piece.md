---
summary: Over sockets each piece of 128 values gets only the bits that its plane's allowed error needs, which saves 30 to 45% of the bytes
status: stands
release: 0.4.0
---

# A width for each piece

## The problem

On 16 machines a 2048-pixel chip sent 233 GB, where 3bf9bc0 sent 139, and took longer for it. [The rule](../reuse/one-rule.md) rounds more finely than the gates did, and a plan
had one width for all its planes. The lowest planes set that width, although the others' differences are many times smaller, and air needs no bits at all.

## Options

Emulated without hits on ten scans of 96 and 128 pixels, at equal error in faint contrast:

| Design | Bits saved, of 6 |
|---|---|
| Signs that alternate, against the bias of zeros | 0 |
| Error diffusion within groups of four values | 0.4 |
| Two groups of planes | 0.7 |
| A width for each plane | 1.0 |
| A width for each piece (in the engine, on 16 scans) | 1.5 |

Widths for planes would have needed other layouts in every stack and route. Instead each piece records its own width in its header, and stays at the plan's full stride.
Only a message drops the slack, by one more copy at each end. One spare bit of stride is as good as three.

## Sharing out the error

Streamed, with hits, on nine scans:

| Rule | Hits | Error, against the first | Plane bytes |
|---|---|---|---|
| One width for a plan | 43.4% | 1 | 11.4% |
| The same error for every piece | 42.3% | 1.02 | 7.9% |
| Twice that for inputs, but at most 0.15 of a plane's own difference | 42.8% | 0.99 | 7.5% |
| Three times, and far more in the first ten iterations | 42.4% | 1.08 | 7.2% |
| A third more for answers too, and no regard for a plane's softness | 41.8% | 1.28 | 6.7% |
| And coarser answers in the first four iterations | 42.0% | 1.96 | 6.5% |

An input's error that is large for its own plane passes for ringing, and costs hits. An early answer's error lasts. The rule is near the third row, with 2.5 times and 0.12.
Larger scans gain more: a chip of 512²×128 fell from 7.5 to 4.2% under the fourth row.

Stacks on a disk still hold the slack.
