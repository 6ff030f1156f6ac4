# Resuming on fewer nodes kept the others' copies, and could fill a disk that had held the job

- **Found by:** an independent test of the operator's tools, run by a model.
- **How it showed:** After `--nodes 8`, SIGTERM and `--nodes 2` on a disk of 40 MB, the job never saved again and could not write its volume.
- **Cause:** The two nodes made copies of their own, and only a running agent deletes old packs.
- **Fix:** Before a private cluster or a launch starts, its command renames the other nodes' packs to nodes that lack them.
- **Not built:** Having the leader delete there after each commit. Four copies of the loaded save would still lie on the disk until then.
- **Limit:** A pack stays until the job ends if every remaining node has it, as under `--nodes 1`, or if its node's folder is a file system of its own.
- **Cost:** A rename for each such pack.
- **Test:** `test_fewer_nodes_take_over_the_others_saves`.
