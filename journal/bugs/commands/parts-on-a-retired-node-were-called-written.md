---
summary: The command reported parts whose node had gone, and a restored report had the wrong length
status: fixed
release: 0.7.0
---
# Parts on a retired node were called written

**Found by** an independent test, which a model ran.

**How it showed.** A node that held a finished part was drained and retired. The same command then printed "wrote" for it. After `jobs finish` and a restore of the registry, the report gave 10,000 iterations for parts of 300.

**Cause.** Only the nodes that answered were asked for their parts. The rebuilt report took its length from the stored job.

**Fix.** A part whose node doesn't answer is an error that names it, and `--overwrite` makes the volume anew. A node's note of its parts has their iterations.

**Cost.** One more question to each node at the end of every `--out-on-nodes` job. If a node is down just then, the command must be run again once it is back.

**Tests.** `tests/recon/volumes/test_finished_parts.py`.
