---
summary: A program writes its node's folder only while a node that stays serves that folder
status: fixed
release: 0.7.0
---

# A program went on writing to a retired folder

- **Found by:** an independent test, which a model ran.
- **How it showed:** The node on a program's machine was restarted on a new disk. Every later save also went to the old folder, where nothing deleted it, until that disk was full and no save succeeded.
- **Cause:** The saver followed its node by name, and kept the folder.
- **Fix:** It compares the host and the folder. It also stops writing there while the node drains, which could otherwise never find itself without an uncommitted pack, and begins again when the node is back.
- **Cost:** One save may still reach the old folder, and stays there.
- **Test:** `test_a_program_writes_its_nodes_folder_only_while_that_node_stays_and_serves_it`.
