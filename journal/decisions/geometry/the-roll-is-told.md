---
summary: A run solves with the user's roll or none, and asks about any that it sees
status: stands
release: 0.6.0
---

# The roll is told, and only checked

**Problem.** A full turn's found roll was used unasked. It could be half a degree off, and about one plain shape in a hundred feigned one. Each rule against false rolls then hid true ones.

**Decision.** The roll is a constant of the instrument, like the tilt. A run uses the given one, or 0. If the search sees one that moves the edge by over 0.2 pixels, it asks, as it [already did on an arc](asking-about-arcs.md). A parameter file keeps the answer.
`--no-checks` still takes what is found.

A false roll now costs a question and not a volume, so we tried loosening the rules against them. There were 180 upright scans and the same 180 rolled by 1.5°: plain, textured and partly opaque.

| Rule | False rolls | Rolls missed in silence |
|---|---|---|
| As it was | 2 | 53 |
| The floor on the gain times the tilt's cosine | 2 | 53 |
| A full turn's moving part need not gain | 2 | 53 |
| No extra caution over an arc | 2 | 52 |
| No veto by what moves | 2 | 53 |
| All four | 2 | 51 |

So those rules are not what hides rolls: in these scans the views' agreement doesn't show them. The first also left the known miss under 60°, and put another scan's roll 0.5° off, so none is taken.
The search could not be deleted, since it is the check.

**Not built.** Reading a constant tilt or roll from the file. NeXus can hold both as transformations, but we have no file that does, and a wrong guess at their signs would be worse than asking.

**Still open.** A roll that the views don't show passes as 0: 30% of rolls of 1.5° in those scans. Only telling the roll avoids that.
