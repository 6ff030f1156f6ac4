---
summary: The command faces a node on another machine, or goes by its own node's name
status: fixed
release: 0.5.0
---
# The command listened on loopback

**Found by** an independent test of the operator's tools, which a model ran.

**How it showed.** With Debian's `127.0.1.1 NAME` in the hosts file, a job waited for ever for its running command.

**Cause.** The command took its route to the last node alone, which was on its own machine.

**Fix.** It takes the first route that isn't loopback. If there is none, but a node here advertises a name, it listens everywhere under that name, for nodes that join later. Nodes on loopback still get loopback alone.

**Tests.** `tests/recon/command/test_reaching.py`.
